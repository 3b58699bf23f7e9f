package tail

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
)

const (
	tailShare = 0.01
	// Each bucket of latencies starts at bucketRatio times the one before. Bucket 0 starts at 1 ms.
	bucketRatio   = 1.05
	generatorName = "load generator"
	// listedRowCount limits each table of the text.
	listedRowCount = 8
)

// Key is a stage on a machine, for the queries of one latency bucket.
type Key struct {
	Bucket  int
	Stage   Stage
	Machine string
}

// Totals has the critical paths of queries, summed by latency bucket. Its size does not grow with their number.
type Totals struct {
	QueryCounts  map[int]int
	Milliseconds map[Key]float64
}

// Collector is safe for concurrent use.
type Collector struct {
	nameMachine func(address string) string

	mutex  sync.Mutex
	totals Totals
}

// NewCollector returns a Collector that groups the addresses of nodes and routers by nameMachine or, if that is nil, by host.
func NewCollector(nameMachine func(address string) string) *Collector {
	if nameMachine == nil {
		nameMachine = func(address string) string {
			host, _, _ := net.SplitHostPort(address) // A router's URL may have no port.
			return cmp.Or(host, address)
		}
	}
	return &Collector{nameMachine: nameMachine, totals: Totals{map[int]int{}, map[Key]float64{}}}
}

// AddQuery adds the critical path of query.
func (c *Collector) AddQuery(query Query) {
	bucket, path := int(math.Floor(math.Log(query.LatencyMS)/math.Log(bucketRatio))), findCriticalPath(query)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totals.QueryCounts[bucket]++
	for wait, milliseconds := range path {
		if milliseconds <= 0 {
			continue
		}
		machine := generatorName
		if wait.address != "" {
			machine = c.nameMachine(wait.address)
		}
		c.totals.Milliseconds[Key{bucket, wait.stage, machine}] += milliseconds
	}
}

// GetTotals returns a copy of the totals so far.
func (c *Collector) GetTotals() Totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Totals{maps.Clone(c.totals.QueryCounts), maps.Clone(c.totals.Milliseconds)}
}

// Wait is the time that the slowest queries spent in a stage, on a machine, or both.
type Wait struct {
	Stage   Stage  `json:"stage,omitempty"`
	Machine string `json:"machine,omitempty"`
	// MeanMS is the mean over all the slowest queries.
	MeanMS float64 `json:"mean_ms"`
}

// Report describes the slowest 1% of the answered queries, rounded up to a whole latency bucket.
type Report struct {
	QueryCount    int     `json:"queries"`
	MinLatencyMS  float64 `json:"min_latency_ms"`
	MeanLatencyMS float64 `json:"mean_latency_ms"`
	// Each of these adds up to MeanLatencyMS, and has the longest wait first.
	ByStage           []Wait `json:"by_stage"`
	ByMachine         []Wait `json:"by_machine"`
	ByStageAndMachine []Wait `json:"by_stage_and_machine"`
}

// BuildReport merges the totals of all load generators. It returns nil if they have no query.
func BuildReport(generators ...Totals) *Report {
	queryCounts, queryCount := map[int]int{}, 0
	for _, totals := range generators {
		for bucket, count := range totals.QueryCounts {
			queryCounts[bucket], queryCount = queryCounts[bucket]+count, queryCount+count
		}
	}
	if queryCount == 0 {
		return nil
	}
	report, firstBucket := &Report{}, 0
	for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(queryCounts))) {
		if float64(report.QueryCount) < tailShare*float64(queryCount) {
			report.QueryCount, firstBucket = report.QueryCount+queryCounts[bucket], bucket
		}
	}
	report.MinLatencyMS = math.Pow(bucketRatio, float64(firstBucket))
	byStage, byMachine, byBoth := map[Wait]float64{}, map[Wait]float64{}, map[Wait]float64{}
	for _, totals := range generators {
		for key, milliseconds := range totals.Milliseconds {
			if mean := milliseconds / float64(report.QueryCount); key.Bucket >= firstBucket {
				report.MeanLatencyMS += mean
				byStage[Wait{Stage: key.Stage}] += mean
				byMachine[Wait{Machine: key.Machine}] += mean
				byBoth[Wait{Stage: key.Stage, Machine: key.Machine}] += mean
			}
		}
	}
	report.ByStage, report.ByMachine, report.ByStageAndMachine = sortWaits(byStage), sortWaits(byMachine), sortWaits(byBoth)
	return report
}

func sortWaits(means map[Wait]float64) (waits []Wait) {
	for wait, mean := range means {
		wait.MeanMS = mean
		waits = append(waits, wait)
	}
	slices.SortFunc(waits, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(b.MeanMS, a.MeanMS), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.Machine, b.Machine))
	})
	return waits
}

// FormatTables returns the longest waits as tables whose cells end in tabs, or "" if r is nil.
func (r *Report) FormatTables() string {
	if r == nil {
		return ""
	}
	text := fmt.Sprintf("The slowest 1%%: %d answered queries of at least %.1f ms, with a mean of %.1f ms\nStage\tMachine\tMean wait\tShare\n",
		r.QueryCount, r.MinLatencyMS, r.MeanLatencyMS)
	for _, waits := range [][]Wait{r.ByStage, r.ByMachine, r.ByStageAndMachine} {
		for _, wait := range waits[:min(len(waits), listedRowCount)] {
			text += fmt.Sprintf("%s\t%s\t%.1f ms\t%.0f%%\n", cmp.Or(wait.Stage, "all"), cmp.Or(wait.Machine, "all"), wait.MeanMS, 100*wait.MeanMS/r.MeanLatencyMS)
		}
	}
	return text
}
