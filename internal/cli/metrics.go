package cli

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// maxConcurrentScrapes bounds the surveys that callers without a token can start.
const maxConcurrentScrapes = 4

// newMetricsRegistry returns a registry with the metrics of every process.
func newMetricsRegistry(role string) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "genswitch_build_info", Help: "Always 1.",
		ConstLabels: prometheus.Labels{"version": describeBuild().Version, "role": role}}).Set(1)
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: "genswitch_sent_messages_total", Help: "Raft messages, small calls and their replies that the process has sent."},
		func() float64 { return float64(transport.CountSentMessages()) })
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: "genswitch_sent_frames_total", Help: "The batches in which the process has sent messages, and its keepalives."},
		func() float64 { return float64(transport.CountSentFrames()) })
	return registry
}

func newMetricsHandler(registry *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	return mux
}
