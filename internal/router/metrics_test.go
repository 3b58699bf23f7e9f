package router

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestUnreadBulkRequestCountsAsFailedRevocation(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	selector := regexp.MustCompile(`(?s)GenswitchRevocationsFailing.*?class=~"(.*?)"`).FindSubmatch(rules)
	require.NotNil(t, selector)
	alertedClass := regexp.MustCompile("^(" + string(selector[1]) + ")$")
	for admittedClass, expectedCount := range map[requestClass]float64{"": 1, classBulk: 0} {
		registry := prometheus.NewRegistry()
		newRouterMetrics(registry).recordRequest(&exchange{endpoint: &endpoint{class: classBulk}, class: admittedClass}, http.StatusServiceUnavailable)
		families, err := registry.Gather()
		require.NoError(t, err)
		alertedCount := 0.0
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == "genswitch_request_failures_total" && alertedClass.MatchString(metric.Label[0].GetValue()) {
					alertedCount += metric.Counter.GetValue()
				}
			}
		}
		require.InDelta(t, expectedCount, alertedCount, 0, "class %q", admittedClass)
	}
}
