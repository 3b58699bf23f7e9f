package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	pagingSampleInterval = 250 * time.Millisecond
	// switchDuration is the start of a phase after a switch, which is reported separately.
	switchDuration = 5 * time.Second
)

// The counters of a PagingPhase, over all nodes and their workers.
const (
	pagingSeconds         = "seconds"
	pagingQueries         = "queries"
	pagingReads           = "disk_reads"
	pagingReadBytes       = "disk_read_bytes"
	pagingWorkerReadBytes = "worker_disk_read_bytes"
	pagingHits            = "index_cache_hits"
	pagingMisses          = "index_cache_misses"
	pagingKills           = "out_of_memory_kills"
)

var pagingNamesByMetric = map[string]string{"genswitch_node_index_cache_hits_total": pagingHits, "genswitch_node_index_cache_misses_total": pagingMisses}

// Paging is what the nodes of a profile with NodeLimits have read from their disks.
type Paging struct {
	Phases []PagingPhase `json:"phases"`
	// TextFileBytes is the size of the text files of all replicas at the start of the build.
	TextFileBytes int64 `json:"text_file_bytes"`
}

// PagingPhase has the increase of each counter during a phase. It lacks one that the measured binary does not export.
type PagingPhase struct {
	Name     string   `json:"phase"`
	Counters counters `json:"counters"`
	// CacheBytes is the size of the mean node's index cache at the end.
	CacheBytes int64 `json:"index_cache_bytes"`
}

// startPagingRecorder returns an idempotent function that ends the recording. That returns nil without NodeLimits.
func (e *environment) startPagingRecorder(ctx context.Context) (stop func() *Paging) {
	if e.config.Profile.NodeLimits == (localcluster.NodeLimits{}) {
		return func() *Paging { return nil }
	}
	paging, clock, previous, phaseName, phaseStart := new(Paging), e.workload, counters{}, loadPhase, time.Now()
	stopSampling := callPeriodically(pagingSampleInterval, func() {
		totals, cacheBytes, err := readPagingCounters(ctx, e.cluster.Nodes)
		if err != nil {
			return // The next sample covers this interval too.
		}
		totals[pagingSeconds], totals[pagingQueries] = time.Duration(clock.GetTime()).Seconds(), float64(clock.GetCounters().Queries)
		if name := cmp.Or(clock.GetPhaseName(), loadPhase); name != phaseName {
			phaseName, phaseStart = name, time.Now()
			if name == string(workload.PhaseBuild) {
				paging.TextFileBytes = measureTextFiles(e.cluster.Nodes)
			}
		}
		paging.addSample(namePagingPhase(phaseName, time.Since(phaseStart)), previous, totals, cacheBytes)
		previous = totals
	})
	return func() *Paging {
		stopSampling()
		return paging
	}
}

func namePagingPhase(name string, elapsed time.Duration) string {
	followsSwitch := slices.Contains([]workload.Phase{workload.PhaseServe, workload.PhaseServePrevious, workload.PhaseServeAgain}, workload.Phase(name))
	if followsSwitch && elapsed < switchDuration {
		return fmt.Sprintf("%s, first %s", name, switchDuration)
	}
	return name
}

func measureTextFiles(nodes []*localcluster.Process) int64 {
	sizes := map[string]int64{}
	for _, node := range nodes {
		_ = addDiskUsage(sizes, node.DataDirectory) // collectResources reports an unreadable directory.
	}
	return sizes["texts"]
}

// readPagingCounters counts only the cgroup of a node that is not running.
func readPagingCounters(ctx context.Context, nodes []*localcluster.Process) (totals counters, cacheBytes int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	totals = counters{}
	table, err := readProcessTable()
	for _, node := range nodes {
		group, groupErr := node.Cgroup.ReadCounters()
		totals[pagingReads] += float64(group.ReadCount)
		totals[pagingReadBytes] += float64(group.ReadBytes)
		totals[pagingKills] += float64(group.OutOfMemoryKillCount)
		if err = errors.Join(err, groupErr); !node.IsRunning() {
			continue
		}
		workerBytes, workerErr := table.readDescendantReadBytes(node.GetPID())
		totals[pagingWorkerReadBytes] += float64(workerBytes)
		metrics, metricsErr := fetchMetrics(ctx, node.MetricsAddress)
		for metric, name := range pagingNamesByMetric {
			if value, isExported := metrics[metric]; isExported {
				totals[name] += value
			}
		}
		cacheBytes += int64(metrics["genswitch_node_index_cache_bytes"]) / int64(len(nodes))
		err = errors.Join(err, workerErr, metricsErr)
	}
	return totals, cacheBytes, err
}

func (p *Paging) addSample(phaseName string, previous, next counters, cacheBytes int64) {
	if len(p.Phases) == 0 || p.Phases[len(p.Phases)-1].Name != phaseName {
		p.Phases = append(p.Phases, PagingPhase{Name: phaseName, Counters: counters{}})
	}
	phase := &p.Phases[len(p.Phases)-1]
	phase.CacheBytes = cacheBytes
	for name, value := range next {
		phase.Counters[name] += value - previous[name]
	}
}

// formatTables returns "" for a nil p.
func (p *Paging) formatTables(replicaCount int) string {
	if p == nil {
		return ""
	}
	text, buildText, killCount := "Disk, with background work\tSeconds\tReads a second\tMB/s\tReads a search\tIndex cache: misses a search\thits\tMB on a node\n", "", 0.0
	for _, phase := range p.Phases {
		c := phase.Counters
		killCount += c[pagingKills]
		if phase.Name == string(workload.PhaseBuild) && p.TextFileBytes > 0 {
			textBytes := p.TextFileBytes / int64(replicaCount)
			buildText = fmt.Sprintf("Bytes read in the build, over one replica's text files of %s: %.2f by the workers, %.2f with the nodes and their searches\n",
				formatMegabytes(textBytes), c[pagingWorkerReadBytes]/float64(textBytes), c[pagingReadBytes]/float64(textBytes))
		}
		text += fmt.Sprintf("%s\t%.1f\t%s\t%s\t%s\t%s\t%s\t%.0f\n", phase.Name, c[pagingSeconds], c.formatRatio(pagingReads, c[pagingSeconds]),
			c.formatRatio(pagingReadBytes, c[pagingSeconds]*bytesPerMegabyte), c.formatRatio(pagingReads, c[pagingQueries]),
			c.formatRatio(pagingMisses, c[pagingQueries]), c.formatRatio(pagingHits, c[pagingQueries]), float64(phase.CacheBytes)/bytesPerMegabyte)
	}
	return text + buildText + fmt.Sprintf("Processes killed for lack of memory: %.0f\n", killCount)
}

func (c counters) formatRatio(name string, divisor float64) string {
	if value, isMeasured := c[name]; isMeasured && divisor > 0 {
		return fmt.Sprintf("%.1f", value/divisor)
	}
	return "-"
}
