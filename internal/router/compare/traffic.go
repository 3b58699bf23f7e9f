package compare

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// latencyCount is the number of a generation's latest searches from which its percentiles are computed.
const latencyCount = 1000

// Traffic counts answered searches by generation: in metrics, and in a summary that restarts with each route. It is safe for concurrent use.
type Traffic struct {
	durations *prometheus.HistogramVec
	searches  *prometheus.CounterVec

	mutex     sync.Mutex
	epoch     uint64
	startTime time.Time
	// generations has an entry for each name that has series.
	generations map[string]*generationTraffic
}

type generationTraffic struct {
	searchCount, staleCount, emptyCount int
	// latencies is a ring of milliseconds, indexed by searchCount.
	latencies [latencyCount]float64
}

// NewTraffic registers nothing if registerer is nil.
func NewTraffic(registerer prometheus.Registerer, durationBuckets []float64) *Traffic {
	factory := promauto.With(registerer)
	return &Traffic{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{Name: "genswitch_generation_search_duration_seconds", Buckets: durationBuckets,
			Help: "Time from the headers to the result of a first page that names no generation."}, []string{"generation"}),
		searches: factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_generation_searches_total",
			Help: "Answered first pages that name no generation."}, []string{"generation", "stale", "empty"}),
		generations: map[string]*generationTraffic{},
	}
}

// RecordSearch counts reply. The configuration is the router's latest.
func (t *Traffic) RecordSearch(configuration *pb.Configuration, reply *pb.SearchResponse, latency time.Duration) {
	name, isEmpty := reply.GenerationName, len(reply.Hits) == 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followRoute(configuration)
	t.durations.WithLabelValues(name).Observe(latency.Seconds())
	t.searches.WithLabelValues(name, strconv.FormatBool(reply.Stale), strconv.FormatBool(isEmpty)).Inc()
	generation := t.generations[name]
	if generation == nil {
		generation = &generationTraffic{}
		t.generations[name] = generation
		// Series that start at 0 give a value to a share of 0 or 1.
		for _, labels := range [][2]string{{"false", "false"}, {"false", "true"}, {"true", "false"}, {"true", "true"}} {
			t.searches.WithLabelValues(name, labels[0], labels[1])
		}
	}
	generation.latencies[generation.searchCount%latencyCount] = convertToMilliseconds(latency)
	generation.searchCount++
	if reply.Stale {
		generation.staleCount++
	}
	if isEmpty {
		generation.emptyCount++
	}
}

// followRoute restarts the summary if the route has changed, and then deletes the series of dropped generations.
func (t *Traffic) followRoute(configuration *pb.Configuration) {
	epoch := configuration.GetRoute().GetEpoch()
	if epoch == t.epoch && !t.startTime.IsZero() {
		return
	}
	t.epoch, t.startTime = epoch, time.Now()
	for name, generation := range t.generations {
		*generation = generationTraffic{}
		if !slices.ContainsFunc(configuration.GetGenerations(), func(other *pb.Generation) bool { return other.Name == name }) {
			delete(t.generations, name)
			t.durations.DeleteLabelValues(name)
			t.searches.DeletePartialMatch(prometheus.Labels{"generation": name})
		}
	}
}

// BuildSummary lists the generations that have answered a search under the route of configuration.
func (t *Traffic) BuildSummary(configuration *pb.Configuration) *api.QuerySummary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followRoute(configuration)
	summary := &api.QuerySummary{Epoch: t.epoch, Since: t.startTime.UTC()}
	for _, name := range slices.Sorted(maps.Keys(t.generations)) {
		if generation := t.generations[name]; generation.searchCount > 0 {
			row := api.GenerationTraffic{SearchCount: generation.searchCount, StaleCount: generation.staleCount}
			row.Generation, row.EmptyCount = name, generation.emptyCount
			row.P50Milliseconds, row.P99Milliseconds = computePercentiles(generation.latencies[:min(generation.searchCount, latencyCount)])
			summary.Generations = append(summary.Generations, row)
		}
	}
	return summary
}
