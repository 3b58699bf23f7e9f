package search

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestExplanationSumsToScoreOfSearch(t *testing.T) {
	matchCount := 0
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 0))
		scheme := generateScheme(t, random)
		scheme.Analyzer.StripHTML = seed%2 == 1
		documents := make([]reference.Document, 12)
		for i := range documents {
			documents[i] = generateDocument(random, fmt.Sprint(i))
			if scheme.Analyzer.StripHTML {
				documents[i].Title, documents[i].Body = markup.Replace(documents[i].Title), markup.Replace(documents[i].Body)
			}
		}
		view := buildIndex(scheme, documents...).GetView()
		for range 5 {
			text := generateQuery(random)
			query := parser.ParseQuery(scheme, text, random.IntN(2) == 0)
			statistics, err := view.NewLookup(query.Plan).CollectStatistics()
			require.NoError(t, err)
			scores := map[string]float64{}
			for _, hit := range searchView(t, view, query, Options{Limit: len(documents)}) {
				scores[hit.ID] = hit.Score
			}
			for _, document := range documents {
				explanation, err := Explain(t.Context(), query.Plan, segment.Document{Title: []byte(document.Title), Body: []byte(document.Body)}, 0, nil, statistics)
				require.NoError(t, err)
				sum := 0.0
				for _, term := range append(explanation.Title.Terms, explanation.Chunk.Terms...) {
					sum += term.Score
				}
				expected, matches := scores[document.ID]
				if explanation.Matches != matches || explanation.Score != expected || matches && math.Abs(explanation.Factor*sum-expected) > 1e-9*expected {
					t.Fatalf("seed %d, query %q: %+v sums to %v, expected %v (matches=%v)", seed, text, explanation, sum, expected, matches)
				}
				if matches {
					matchCount++
				}
			}
		}
	}
	if matchCount < 100 {
		t.Errorf("only %d documents matched", matchCount)
	}
}

// buildAttachment returns about byteCount bytes of Base64, whose terms are nearly all distinct.
func buildAttachment(random *rand.Rand, byteCount int) string {
	var text []byte
	for len(text) < byteCount {
		line := make([]byte, 57)
		for i := range line {
			line[i] = byte(random.Uint32())
		}
		text = append(base64.StdEncoding.AppendEncode(text, line), '\n')
	}
	return string(text)
}

func TestExplanationOfALongTextHasTheScoreOfSearch(t *testing.T) {
	scheme, random := getPreset(t, "technical"), rand.New(rand.NewPCG(1, 1))
	text := reference.Document{ID: "d", Title: "vpn getUserName", Body: generateText(random, 300) + buildAttachment(random, 50_000) + " get_companies_by_company isUserInTheGroup"}
	view, matchCount := buildIndex(scheme, text).GetView(), 0
	queries := []string{"companies_by*", "UserInThe*", `"user in the group"`, "userGroup", "vpn -comp*", `"company is"`, "get_company", "byCompanies*"}
	for range 20 {
		queries = append(queries, generateQuery(random))
	}
	for _, queryText := range queries {
		query := parser.ParseQuery(scheme, queryText, false)
		statistics, err := view.NewLookup(query.Plan).CollectStatistics()
		require.NoError(t, err)
		explanation, err := Explain(t.Context(), query.Plan, segment.Document{Title: []byte(text.Title), Body: []byte(text.Body)}, 0, nil, statistics)
		require.NoError(t, err)
		scores := mapScores(searchView(t, view, query, Options{Limit: 1}))
		require.Equal(t, len(scores) > 0, explanation.Matches, queryText)
		require.Equal(t, scores["d"], explanation.Score, queryText)
		matchCount += len(scores)
	}
	require.Greater(t, matchCount, 8)
}

func TestExplanationIndexesOnlyTheQuerysTermsOfALongText(t *testing.T) {
	scheme, body := getPreset(t, "technical"), []byte("vpn "+buildAttachment(rand.New(rand.NewPCG(1, 1)), 300_000))
	query := parser.ParseQuery(scheme, "vpn", false)
	statistics, err := buildIndex(scheme).GetView().NewLookup(query.Plan).CollectStatistics()
	require.NoError(t, err)
	measureAllocation := func(run func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	explainBytes := measureAllocation(func() {
		_, err = Explain(t.Context(), query.Plan, segment.Document{Body: body}, 0, nil, statistics)
	})
	require.NoError(t, err)
	require.Less(t, explainBytes, measureAllocation(func() { buildIndex(scheme, reference.Document{Body: string(body)}) }))
}

func TestExplanationOfMillionsOfMatchesIsNotRefused(t *testing.T) {
	const matchCount = maxExplainedBytes/bytesPerExplainedOccurrence + 1
	scheme := getPreset(t, "simple")
	query := parser.ParseQuery(scheme, "a", false)
	statistics, err := buildIndex(scheme).GetView().NewLookup(query.Plan).CollectStatistics()
	require.NoError(t, err)
	explanation, err := Explain(t.Context(), query.Plan, segment.Document{Body: bytes.Repeat([]byte("a "), matchCount)}, 0, nil, statistics)
	require.NoError(t, err)
	require.True(t, explanation.Matches)
	require.EqualValues(t, matchCount, explanation.Chunk.Terms[0].Frequency)
	require.Equal(t, explanation.Chunk.Score, explanation.Score)
}
