package compare

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestTrafficRestartsWithRouteAndForgetsDroppedGenerations(t *testing.T) {
	registry := prometheus.NewRegistry()
	traffic := NewTraffic(registry, []float64{1})
	configuration := &pb.Configuration{Route: &pb.Route{Epoch: 2}, Generations: []*pb.Generation{{Name: "g1"}, {Name: "g2"}}}
	for i := range 2 * latencyCount {
		traffic.RecordSearch(configuration, &pb.SearchResponse{GenerationName: "g2", Stale: i%4 == 0}, time.Duration(i+1)*time.Millisecond)
	}
	traffic.RecordSearch(configuration, &pb.SearchResponse{GenerationName: "g1", Hits: []*pb.Hit{{}}}, time.Millisecond)
	require.Equal(t, []api.GenerationTraffic{
		{GenerationSummary: api.GenerationSummary{Generation: "g1", P50Milliseconds: 1, P99Milliseconds: 1}, SearchCount: 1},
		{GenerationSummary: api.GenerationSummary{Generation: "g2", EmptyCount: 2000, P50Milliseconds: 1500, P99Milliseconds: 1990}, SearchCount: 2000, StaleCount: 500},
	}, traffic.BuildSummary(configuration).Generations)

	configuration.Route.Epoch, configuration.Generations = 3, configuration.Generations[:1]
	require.Empty(t, traffic.BuildSummary(configuration).Generations)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 2)
	total := 0.0
	for _, family := range families {
		require.NotContains(t, family.String(), `"g2"`)
		for _, metric := range family.Metric {
			total += metric.GetCounter().GetValue()
		}
	}
	require.Equal(t, 1.0, total)
}
