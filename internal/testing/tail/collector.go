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

// Group is the queries of one class and one latency bucket.
type Group struct {
	Class  Class
	Bucket int
}

// Key is a stage on a machine, for the queries of one group.
type Key struct {
	Group
	Stage   Stage
	Machine string
}

// Totals has the critical paths of queries, summed by group. Its size does not grow with their number.
type Totals struct {
	QueryCounts  map[Group]int
	Milliseconds map[Key]float64
	Work         map[Class]Work
}

func newTotals() Totals { return Totals{map[Group]int{}, map[Key]float64{}, map[Class]Work{}} }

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
	return &Collector{nameMachine: nameMachine, totals: newTotals()}
}

// AddQuery adds the critical path of query.
func (c *Collector) AddQuery(query Query) {
	class, work := classifyQuery(query)
	group, path := Group{class, int(math.Floor(math.Log(query.LatencyMS) / math.Log(bucketRatio)))}, findCriticalPath(query)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totals.QueryCounts[group]++
	c.totals.Work[class] = c.totals.Work[class].addScaled(work, 1)
	for wait, milliseconds := range path {
		if milliseconds <= 0 {
			continue
		}
		machine := generatorName
		if wait.address != "" {
			machine = c.nameMachine(wait.address)
		}
		c.totals.Milliseconds[Key{group, wait.stage, machine}] += milliseconds
	}
}

// TakeTotals returns the totals since its last call.
func (c *Collector) TakeTotals() (totals Totals) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals, c.totals = c.totals, newTotals()
	return totals
}

// Wait is the time that the slowest queries spent in a stage, on a machine, or both.
type Wait struct {
	Stage   Stage  `json:"stage,omitempty"`
	Machine string `json:"machine,omitempty"`
	// MeanMS is the mean over all the slowest queries.
	MeanMS float64 `json:"mean_ms"`
}

// Report describes the slowest share of the answered queries, rounded up to a whole latency bucket.
type Report struct {
	QueryCount    int     `json:"queries"`
	MinLatencyMS  float64 `json:"min_latency_ms"`
	MeanLatencyMS float64 `json:"mean_latency_ms"`
	// Each of these adds up to MeanLatencyMS, and has the longest wait first.
	ByStage           []Wait `json:"by_stage"`
	ByMachine         []Wait `json:"by_machine"`
	ByStageAndMachine []Wait `json:"by_stage_and_machine"`
}

// BuildReport merges the totals of all load generators, and describes the slowest 1%. It returns nil if they have no query.
func BuildReport(generators ...Totals) *Report { return buildReport(ClassAll, tailShare, generators) }

func buildReport(class Class, share float64, generators []Totals) *Report {
	queryCounts, queryCount := map[int]int{}, 0
	for _, totals := range generators {
		for group, count := range totals.QueryCounts {
			if class.includesClass(group.Class) {
				queryCounts[group.Bucket], queryCount = queryCounts[group.Bucket]+count, queryCount+count
			}
		}
	}
	if queryCount == 0 {
		return nil
	}
	report, firstBucket := &Report{}, 0
	for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(queryCounts))) {
		if float64(report.QueryCount) < share*float64(queryCount) {
			report.QueryCount, firstBucket = report.QueryCount+queryCounts[bucket], bucket
		}
	}
	report.MinLatencyMS = math.Pow(bucketRatio, float64(firstBucket))
	byStage, byMachine, byBoth := map[Wait]float64{}, map[Wait]float64{}, map[Wait]float64{}
	for _, totals := range generators {
		for key, milliseconds := range totals.Milliseconds {
			if mean := milliseconds / float64(report.QueryCount); key.Bucket >= firstBucket && class.includesClass(key.Class) {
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

func limitWaits(waits []Wait) []Wait { return waits[:min(len(waits), listedRowCount)] }

// FormatTables returns the longest waits as tables whose cells end in tabs, or "" if r is nil.
func (r *Report) FormatTables() string {
	if r == nil {
		return ""
	}
	text := fmt.Sprintf("The slowest 1%%: %d answered queries of at least %.1f ms, with a mean of %.1f ms\nStage\tMachine\tMean wait\tShare\n",
		r.QueryCount, r.MinLatencyMS, r.MeanLatencyMS)
	for _, waits := range [][]Wait{r.ByStage, r.ByMachine, r.ByStageAndMachine} {
		for _, wait := range limitWaits(waits) {
			text += fmt.Sprintf("%s\t%s\t%.1f ms\t%.0f%%\n", cmp.Or(wait.Stage, "all"), cmp.Or(wait.Machine, "all"), wait.MeanMS, 100*wait.MeanMS/r.MeanLatencyMS)
		}
	}
	return text
}
