package compare

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
)

func newJudgedResult(query string, judgments map[string]int, baselineIDs, candidateIDs string) Result {
	return Result{
		Query:    api.ComparedQuery{Query: query, Judgments: judgments},
		Baseline: Answer{IDs: strings.Fields(baselineIDs)}, Candidate: Answer{IDs: strings.Fields(candidateIDs)},
	}
}

func TestRelevanceAveragesTheQueriesWithARelevantDocument(t *testing.T) {
	report := BuildReport("g1", "g2", []Result{
		// The ideal gain is 2 + 1/log2(3), and the candidate's 1/log2(3) + 2/log2(4): an nDCG of 0.6199.
		newJudgedResult("reordered", map[string]int{"a": 2, "b": 1, "c": -1}, "a b", "c b a"),
		newJudgedResult("lost", map[string]int{"a": 1}, "a", ""),
		newJudgedResult("never found", map[string]int{"a": 1}, "", ""),
		newJudgedResult("nothing relevant", map[string]int{"a": 0}, "a", "b"),
		newJudgedResult("unjudged", nil, "a", "b"),
		{Query: api.ComparedQuery{Judgments: map[string]int{"a": 1}}, IsSkipped: true},
	})
	relevance := report.Relevance
	require.Equal(t, [2]int{3, 1}, [2]int{relevance.QueryCount, relevance.SkippedCount})
	require.InDeltaSlice(t, []float64{2. / 3, 2. / 3, 0.6199 / 3, 1. / 3},
		[]float64{relevance.Baseline.NDCGAt10, relevance.Baseline.RecallAt10, relevance.Candidate.NDCGAt10, relevance.Candidate.RecallAt10}, 1e-4)
	require.Len(t, relevance.Losses, 2)
	require.Equal(t, api.ComparedQuery{Query: "lost"}, relevance.Losses[0].Query)
	require.Nil(t, report.ChangedQueries[0].Judgments)

	require.Nil(t, BuildReport("g1", "g2", []Result{newJudgedResult("unjudged", nil, "a", "b")}).Relevance)
}

func TestIdealGainHasOnlyTenDocuments(t *testing.T) {
	judgments := map[string]int{}
	for id := range 40 {
		judgments[fmt.Sprint(id)] = 1
	}
	relevance := summarizeRelevance([]Result{newJudgedResult("many", judgments, "0 1 2 3 4 5 6 7 8 9", "")})
	require.Equal(t, api.RelevanceMeasures{NDCGAt10: 1, RecallAt10: 0.25}, relevance.Baseline)
}
