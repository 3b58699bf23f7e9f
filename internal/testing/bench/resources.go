package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	memorySampleInterval = 250 * time.Millisecond

	// The cluster is idle once each process uses less than idleCoresPerProcess, on average, for
	// idleSampleInterval.
	idleCoresPerProcess = 0.05
	idleSampleInterval  = time.Second
	idleTimeout         = 2 * time.Minute
)

// CPUUsage is user plus system time by kind of process. Nodes and Routers include descendants.
type CPUUsage struct {
	Nodes         time.Duration `json:"nodes_ns"`
	Routers       time.Duration `json:"routers_ns"`
	LoadGenerator time.Duration `json:"load_generator_ns"`
}

func (u CPUUsage) getClusterTime() time.Duration { return u.Nodes + u.Routers }

func (u CPUUsage) subtract(earlier CPUUsage) CPUUsage {
	return CPUUsage{u.Nodes - earlier.Nodes, u.Routers - earlier.Routers, u.LoadGenerator - earlier.LoadGenerator}
}

// MemoryUsage is the peak memory of the largest process of one kind, with its descendants. It is
// sampled every memorySampleInterval.
type MemoryUsage struct {
	// ResidentBytes includes mapped files, once for each process that maps them.
	ResidentBytes uint64 `json:"resident_bytes"`
	// AnonymousBytes excludes mapped files, and includes a node's index cache.
	AnonymousBytes uint64 `json:"anonymous_bytes"`
}

// Resources is what a local cluster used.
type Resources struct {
	LoadCPU CPUUsage `json:"load_cpu"`
	// RebuildCPU runs from the creation of the generation until the rebuild clock stops. Without
	// traffic it runs on until the cluster is idle, so it includes merges that end after cutover.
	RebuildCPU   CPUUsage    `json:"rebuild_cpu"`
	TotalCPU     CPUUsage    `json:"total_cpu"`
	NodeMemory   MemoryUsage `json:"peak_node_memory"`
	RouterMemory MemoryUsage `json:"peak_router_memory"`
	// DiskBytes is the size of the files of all nodes after the main job, by category.
	DiskBytes map[string]int64 `json:"disk_bytes"`
}

// resourceMonitor measures a local cluster through procfs. The methods of a nil monitor do nothing.
type resourceMonitor struct {
	nodePIDs, routerPIDs []int
	dataDirectories      []string
	// resources belongs to the sampling goroutine until stopSampling returns.
	resources    Resources
	stopSampling func()
	err          error // the failures of readCPUUsage
}

// startResourceMonitor returns nil if the processes are not known or the system has no procfs.
func (e *environment) startResourceMonitor() *resourceMonitor {
	m := &resourceMonitor{nodePIDs: e.config.PeerProcessIDs}
	if e.cluster != nil {
		for _, node := range e.cluster.Nodes {
			m.nodePIDs, m.dataDirectories = append(m.nodePIDs, node.GetPID()), append(m.dataDirectories, node.DataDirectory)
		}
		for _, router := range e.cluster.Routers {
			m.routerPIDs = append(m.routerPIDs, router.GetPID())
		}
	}
	if _, err := procfs.Self(); err != nil || len(m.nodePIDs) == 0 {
		return nil
	}
	m.stopSampling = callPeriodically(memorySampleInterval, m.sampleMemory)
	return m
}

func (m *resourceMonitor) sampleMemory() {
	if table, err := readProcessTable(); err == nil {
		m.resources.NodeMemory.raisePeak(table, m.nodePIDs)
		m.resources.RouterMemory.raisePeak(table, m.routerPIDs)
	}
}

func (u *MemoryUsage) raisePeak(table processTable, pids []int) {
	for _, pid := range pids {
		sample := table.measureMemory(pid)
		u.ResidentBytes, u.AnonymousBytes = max(u.ResidentBytes, sample.ResidentBytes), max(u.AnonymousBytes, sample.AnonymousBytes)
	}
}

func (m *resourceMonitor) readCPUUsage() CPUUsage {
	if m == nil {
		return CPUUsage{}
	}
	table, tableErr := readProcessTable()
	sumCPUTime := func(pids []int) (total time.Duration) {
		for _, pid := range pids {
			used, err := table.readTreeCPUTime(pid)
			total, m.err = total+used, errors.Join(m.err, err)
		}
		return total
	}
	self, err := readProcessStatus(os.Getpid())
	m.err = errors.Join(m.err, tableErr, err)
	return CPUUsage{sumCPUTime(m.nodePIDs), sumCPUTime(m.routerPIDs), convertTicks(self.UTime + self.STime)}
}

// waitUntilIdle reports whether background work, such as merges, ended within idleTimeout.
func (m *resourceMonitor) waitUntilIdle(ctx context.Context) bool {
	if m == nil {
		return true
	}
	limit := time.Duration(idleCoresPerProcess * float64(len(m.nodePIDs)+len(m.routerPIDs)) * float64(idleSampleInterval))
	for start := time.Now(); time.Since(start) < idleTimeout; {
		before := m.readCPUUsage()
		if ctxtime.Sleep(ctx, idleSampleInterval) != nil {
			return false
		}
		if m.readCPUUsage().subtract(before).getClusterTime() < limit {
			return true
		}
	}
	return false
}

func (m *resourceMonitor) stop() {
	if m != nil {
		m.stopSampling()
	}
}

// collectResources ends the sampling, and returns the totals with the given CPU usage.
func (m *resourceMonitor) collectResources(loadCPU, rebuildCPU CPUUsage) (*Resources, error) {
	if m == nil {
		return nil, nil
	}
	m.stopSampling()
	m.sampleMemory()
	r := &m.resources
	r.LoadCPU, r.RebuildCPU, r.TotalCPU, r.DiskBytes = loadCPU, rebuildCPU, m.readCPUUsage(), map[string]int64{}
	for _, directory := range m.dataDirectories {
		m.err = errors.Join(m.err, addDiskUsage(r.DiskBytes, directory))
	}
	return r, m.err
}

// addDiskUsage adds the size of each file under directory to its category in diskBytes.
func addDiskUsage(diskBytes map[string]int64, directory string) error {
	// The separator makes WalkDir follow a directory that is a symbolic link.
	return filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				diskBytes[classifyFile(path[len(directory):])] += info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A merge or compaction removed it.
		}
		return err
	})
}

var (
	generationPathPattern = regexp.MustCompile(`/segments/\d+/(\d+)[-/]`)
	componentPathPattern  = regexp.MustCompile(`/(texts|log|wal)/`)
)

// classifyFile returns the category of a path in a data directory. This is the benchmark's only
// knowledge of that layout: under another layout, the total is still right.
func classifyFile(path string) string {
	if match := generationPathPattern.FindStringSubmatch(path); match != nil {
		return "generation " + match[1]
	}
	if match := componentPathPattern.FindStringSubmatch(path); match != nil {
		return match[1]
	}
	if strings.Contains(path, "/store/") {
		return "store"
	}
	return "other"
}
