package query

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/genswitch/genswitch/internal/engine/search"
)

// Metrics holds the durations of the phases of calls.
type Metrics struct {
	barrier, index, slot, run prometheus.Observer
}

// NewMetrics registers the metrics, unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	phases := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "genswitch_node_search_phase_seconds",
		Help:    "Time that calls of searches wait for the read barrier, the index and slots, and time that they run in a slot.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 11),
	}, []string{"phase"})
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "genswitch_node_chunk_cache_bytes",
		Help: "Memory of the chunk tables and impact maps that searches of many terms have derived.",
	}, func() float64 { return float64(search.GetChunkCacheBytes()) })
	return &Metrics{
		phases.WithLabelValues("barrier"), phases.WithLabelValues("index"), phases.WithLabelValues("slot"), phases.WithLabelValues("run"),
	}
}
