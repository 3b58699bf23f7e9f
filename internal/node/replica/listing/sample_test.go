package listing

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/reference/lists"
)

// checkEstimates allows five times the documented standard error, and three sampled matches more for a rare value.
func checkEstimates(t *testing.T, request *pb.SearchRequest, expected lists.Answer, answer *pb.SearchResponse) {
	total, minSize := float64(len(expected.Hits)), float64(request.MinSampleSize)
	require.True(t, minSize > 0 && request.GroupBy == "" && total >= minSize && float64(answer.Total) >= minSize, "total=%v of %v", total, request)
	requireEstimate := func(expectedCount int64, count uint64) {
		require.InDelta(t, expectedCount, count, 5*math.Sqrt(float64(expectedCount)*total/minSize)+3*total/minSize, "%v", request)
	}
	requireEstimate(int64(total), answer.Total)
	for i, name := range request.Facets {
		for j, value := range answer.Facets[i].Values {
			valueJSON, err := attribute.FormatScalar(value)
			require.NoError(t, err)
			require.Contains(t, expected.FacetCounts[name], string(valueJSON))
			requireEstimate(expected.FacetCounts[name][string(valueJSON)], answer.Facets[i].Counts[j])
		}
	}
	for i, facet := range request.RangeFacets {
		for key, count := range answer.RangeCounts[i].Counts {
			requireEstimate(expected.RangeCounts[facet.Attribute][key], count)
		}
	}
}

// The estimates are those of the readable documents alone, whether or not the others match.
func TestEstimatesAreCloseAndRevealNoUnreadableMatch(t *testing.T) {
	const documentCount, readableShare, minSampleSize = 24_000, 3, 1000
	m := newModel(t, 1)
	for i := range documentCount {
		m.timestamp++
		next := modelDocument{"secret", api.Attributes{"status": []string{"open", "open", "open", "solved"}[i%4]}, &pb.ACL{Allow: []string{"user:other"}}, m.timestamp}
		if i%readableShare == 0 {
			next.body, next.acl.Allow = "vpn", []string{"user:reader"}
		}
		m.writeDocument(fmt.Sprint(i), next)
	}
	m.updateIndex()
	state := modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
	var answers []*pb.SearchResponse
	for _, query := range []string{"vpn", "vpn OR secret", "*"} {
		request := &pb.SearchRequest{Query: query, Limit: 10, CountTotal: true, Facets: []string{"status"}, MinSampleSize: minSampleSize}
		hits, answer, err := state.findHits(t, request, []string{"user:reader"}, nil)
		require.NoError(t, err)
		require.Len(t, hits, 10)
		answers = append(answers, answer)
		require.True(t, answer.IsSampled && answer.EqualVT(answers[0]), "query=%q: %v, expected %v", query, answer, answers[0])
	}
	require.InEpsilon(t, documentCount/readableShare, answers[0].Total, 0.1)
	require.InEpsilonSlice(t, []uint64{documentCount / readableShare * 3 / 4, documentCount / readableShare / 4}, answers[0].Facets[0].Counts, 0.2)
}
