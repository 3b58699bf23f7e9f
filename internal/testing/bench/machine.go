package bench

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// The counters of a machine. The first six are CPU-seconds, so their rates are cores, and the others are megabytes.
const (
	// usageNodes excludes the nodes' worker processes, which build and merge.
	usageNodes   = "node_cores"
	usageWorkers = "worker_cores"
	usageRouters = "router_cores"
	// usageKernel overlaps the three counters above.
	usageKernel      = "kernel_cores"
	usageStolen      = "stolen_cores"
	usageIdle        = "idle_cores"
	usageDiskReads   = "disk_read_mb_per_second"
	usageDiskWrites  = "disk_write_mb_per_second"
	usageNetworkSent = "sent_mb_per_second"
)

const syncProbeBytes = 4096

// machineSample is one reading of a machine, and the body of a monitor's response.
type machineSample struct {
	// Time is on the machine's own clock.
	Time           time.Time `json:"time"`
	Counters       counters  `json:"counters"`
	ProcessCount   int       `json:"process_count"`
	AnonymousBytes uint64    `json:"anonymous_bytes"`
	// SyncDuration is that of one write and fsync. It is a part of Duration, the time that the sample took.
	SyncDuration time.Duration `json:"sync_ns"`
	Duration     time.Duration `json:"duration_ns"`
}

// localMachine describes what to sample on the machine of the calling process.
type localMachine struct {
	nodePIDs, routerPIDs []int
	// cpus, if not empty, are the only logical CPUs that count.
	cpus []int
	// probeDirectory is on the disk whose syncs are timed.
	probeDirectory string
}

func (m localMachine) takeSample(context.Context) (*machineSample, error) {
	sample := &machineSample{Time: time.Now(), Counters: counters{}, ProcessCount: len(m.nodePIDs) + len(m.routerPIDs)}
	err := errors.Join(m.readSystemCounters(sample), m.readProcessCounters(sample.Counters), m.probeSync(sample))
	sample.Duration = time.Since(sample.Time)
	return sample, err
}

func (m localMachine) readSystemCounters(sample *machineSample) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, statisticsErr := system.Stat()
	for number, cpu := range statistics.CPU {
		if len(m.cpus) == 0 || slices.Contains(m.cpus, int(number)) {
			sample.Counters[usageKernel] += cpu.System + cpu.IRQ + cpu.SoftIRQ
			sample.Counters[usageStolen] += cpu.Steal
			sample.Counters[usageIdle] += cpu.Idle + cpu.Iowait
		}
	}
	memory, memoryErr := system.Meminfo()
	if memory.AnonPagesBytes != nil {
		sample.AnonymousBytes = *memory.AnonPagesBytes
	}
	devices, devicesErr := system.NetDev()
	delete(devices, "lo")
	for _, device := range devices {
		// A sum would count the packets of a tunnel twice.
		sample.Counters[usageNetworkSent] = max(sample.Counters[usageNetworkSent], float64(device.TxBytes)/bytesPerMegabyte)
	}
	return errors.Join(statisticsErr, memoryErr, devicesErr)
}

// readProcessCounters skips a process that has exited.
func (m localMachine) readProcessCounters(totals counters) error {
	table, err := readProcessTable()
	for _, pid := range m.nodePIDs {
		status, statusErr := readProcessStatus(pid)
		treeTime, treeErr := table.readTreeCPUTime(pid)
		transfers, transfersErr := table.readTreeIO(pid)
		if errors.Join(statusErr, treeErr, transfersErr) == nil {
			ownTime := convertTicks(status.UTime + status.STime)
			totals[usageNodes] += ownTime.Seconds()
			totals[usageWorkers] += (treeTime - ownTime).Seconds()
			totals[usageDiskReads] += float64(transfers.ReadBytes) / bytesPerMegabyte
			totals[usageDiskWrites] += float64(transfers.WriteBytes) / bytesPerMegabyte
		}
	}
	for _, pid := range m.routerPIDs {
		if status, err := readProcessStatus(pid); err == nil {
			totals[usageRouters] += status.CPUTime()
		}
	}
	return err
}

// MachineMonitor answers each HTTP request with a sample of its machine, for a benchmark on another one.
type MachineMonitor struct {
	// NodePIDPath and RouterPIDPath name files with a process ID. They are read for each sample, so that
	// a restart is followed. A path without such a file means that there is no process.
	NodePIDPath, RouterPIDPath string
	// ProbeDirectory is on the disk whose syncs are timed.
	ProbeDirectory string

	// mutex limits the load that requests can cause.
	mutex sync.Mutex
}

func readPIDFile(path string) []int {
	text, readErr := os.ReadFile(path)
	pid, parseErr := strconv.Atoi(strings.TrimSpace(string(text)))
	if readErr != nil || parseErr != nil {
		return nil
	}
	return []int{pid}
}

func (m *MachineMonitor) takeSample(ctx context.Context) (*machineSample, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return localMachine{nodePIDs: readPIDFile(m.NodePIDPath), routerPIDs: readPIDFile(m.RouterPIDPath), probeDirectory: m.ProbeDirectory}.takeSample(ctx)
}

// CheckSampling returns the error, if any, with which requests would fail.
func (m *MachineMonitor) CheckSampling(ctx context.Context) error {
	_, err := m.takeSample(ctx)
	return err
}

func (m *MachineMonitor) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	sample, err := m.takeSample(request.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(w).Encode(sample) // The client notices an incomplete body.
}

func (m localMachine) probeSync(sample *machineSample) error {
	file, err := os.CreateTemp(m.probeDirectory, "sync-probe-")
	if err != nil {
		return err
	}
	start := time.Now()
	_, err = file.Write(make([]byte, syncProbeBytes))
	err = errors.Join(err, file.Sync())
	sample.SyncDuration = time.Since(start)
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

func fetchMachineSample(ctx context.Context, address string) (*machineSample, error) {
	body, err := fetchURL(ctx, "http://"+address)
	if err != nil {
		return nil, err
	}
	sample := new(machineSample)
	return sample, json.Unmarshal(body, sample)
}
