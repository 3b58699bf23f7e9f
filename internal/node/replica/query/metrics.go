package query

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/genswitch/genswitch/internal/engine/search"
)

// Metrics holds the durations of the phases of calls, and the documents that they search.
type Metrics struct {
	barrier, index, slot, run         prometheus.Observer
	plainDocuments, extendedDocuments prometheus.Counter
}

// NewMetrics registers the metrics, unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	phases := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "genswitch_node_search_phase_seconds",
		Help:    "Time that calls of searches wait for the read barrier, the index and slots, and time that they run in a slot.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 11),
	}, []string{"phase"})
	documents := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "genswitch_node_searched_documents_total",
		Help: "Sum over the searches of partitions of the organization's documents there, by the kind of their segments.",
	}, []string{"segment"})
	return &Metrics{
		phases.WithLabelValues("barrier"), phases.WithLabelValues("index"), phases.WithLabelValues("slot"), phases.WithLabelValues("run"),
		documents.WithLabelValues("plain"), documents.WithLabelValues("extended"),
	}
}

func (m *Metrics) recordSearchedDocuments(index *search.View) {
	plainCount, extendedCount := index.CountDocuments()
	m.plainDocuments.Add(float64(plainCount))
	m.extendedDocuments.Add(float64(extendedCount))
}
