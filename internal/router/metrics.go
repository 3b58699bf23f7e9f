package router

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

// durationBuckets have bounds at the targets for revocations (25 ms) and queries (150 ms).
var durationBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .15, .25, .5, 1, 2.5, 5, 10}

// classUnreadBulk is the label of a bulk request that fails before its admission has classified it. It may hold revocations.
const classUnreadBulk requestClass = "unread bulk"

// routerMetrics have no label that a client chooses, so their number is bounded and they reveal no data.
type routerMetrics struct {
	// durations holds resolved series, so that a successful request hashes no labels.
	durations                         map[*endpoint]prometheus.Observer
	revocationDuration                prometheus.Observer
	freshSearches, staleSearches      prometheus.Counter
	exactThresholds, missedThresholds prometheus.Counter
	splitSearches                     [len(coordinator.ExtraRoundNames)]prometheus.Counter
	failures, failedLines             *prometheus.CounterVec
}

// newRouterMetrics registers nothing if registerer is nil.
func newRouterMetrics(registerer prometheus.Registerer) *routerMetrics {
	factory := promauto.With(registerer)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{Name: "genswitch_request_duration_seconds", Buckets: durationBuckets,
		Help: "Time from the headers of a successful request to its result."}, []string{"endpoint"})
	searches := factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_searches_total", Help: "Answered searches."}, []string{"stale"})
	thresholds := factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_score_thresholds_total",
		Help: "Scoring rounds over several partitions with an estimated threshold. A missed one is repeated."}, []string{"missed"})
	metrics := &routerMetrics{
		durations: map[*endpoint]prometheus.Observer{},
		revocationDuration: factory.NewHistogram(prometheus.HistogramOpts{Name: "genswitch_revocation_duration_seconds", Buckets: durationBuckets,
			Help: "Time until an ACL change, a membership change or a delete is acknowledged, and so in effect for every later query."}),
		freshSearches:    searches.WithLabelValues("false"),
		staleSearches:    searches.WithLabelValues("true"),
		exactThresholds:  thresholds.WithLabelValues("false"),
		missedThresholds: thresholds.WithLabelValues("true"),
		failures: factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_request_failures_total",
			Help: "Requests with a status of 400 or more, by admission class."}, []string{"class", "status"}),
		failedLines: factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_bulk_line_failures_total",
			Help: "Lines of bulk requests with a status of 400 or more."}, []string{"op", "status"}),
	}
	splitSearches := factory.NewCounterVec(prometheus.CounterOpts{Name: "genswitch_split_searches_total",
		Help: "Answered searches of split organizations, by the reason for which they called a partition more than once."}, []string{"extra_round"})
	for round, name := range coordinator.ExtraRoundNames {
		metrics.splitSearches[round] = splitSearches.WithLabelValues(name)
	}
	for _, e := range endpoints {
		metrics.durations[e] = durations.WithLabelValues(e.method + " " + e.pattern)
	}
	// A series that starts at 0 makes rate() count its first failures.
	for _, status := range []string{"429", "503"} {
		for _, class := range []requestClass{classQuery, classBulk, classEdit, classRefusedEdit, classPermission, classPermissionBulk, classUnreadBulk, classExport, classAdmin, classRollback} {
			metrics.failures.WithLabelValues(string(class), status)
		}
		for _, kind := range append([]pb.OperationKind{kindEraseOrg}, writeRoleKinds...) {
			metrics.failedLines.WithLabelValues(operationNames[kind], status)
		}
	}
	return metrics
}

func (m *routerMetrics) recordRequest(x *exchange, status int) {
	class := requestClass("none")
	if x.endpoint != nil {
		class = cmp.Or(x.class, x.endpoint.class)
	}
	if status >= http.StatusBadRequest {
		if status == http.StatusServiceUnavailable && class == classBulk && x.class == "" {
			class = classUnreadBulk
		}
		m.failures.WithLabelValues(string(class), strconv.Itoa(status)).Inc()
		return
	}
	seconds := time.Since(x.startTime).Seconds()
	m.durations[x.endpoint].Observe(seconds)
	if class == classPermission {
		m.revocationDuration.Observe(seconds)
	}
}

func (m *routerMetrics) recordSearch(isStale bool) {
	if isStale {
		m.staleSearches.Inc()
	} else {
		m.freshSearches.Inc()
	}
}

func (m *routerMetrics) recordThreshold(isExact bool) {
	if isExact {
		m.exactThresholds.Inc()
	} else {
		m.missedThresholds.Inc()
	}
}

func (m *routerMetrics) recordExtraRound(round coordinator.ExtraRound) { m.splitSearches[round].Inc() }

func (m *routerMetrics) recordFailedLine(kind pb.OperationKind, status int) {
	m.failedLines.WithLabelValues(cmp.Or(operationNames[kind], "none"), strconv.Itoa(status)).Inc()
}
