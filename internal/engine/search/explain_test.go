package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
			query := ParseQuery(scheme, text, random.IntN(2) == 0)
			statistics, err := view.NewLookup(query).CollectStatistics()
			require.NoError(t, err)
			scores := map[string]float64{}
			for _, hit := range searchView(t, view, query, Options{Limit: len(documents)}) {
				scores[hit.ID] = hit.Score
			}
			for _, document := range documents {
				explanation, err := query.Explain(t.Context(), segment.Document{Title: []byte(document.Title), Body: []byte(document.Body)}, 0, statistics)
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
