package search

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestLongQueriesHoldFewSegmentsAtATime(t *testing.T) {
	for seed, suffix := range []string{"", " to*", ` "the vpn"`, " -reset", " (error AND NOT token)"} {
		m := newModel(t, 400+uint64(seed), 1000, 1)
		for range 30 {
			m.addBatch(0, 8)
		}
		var documents []reference.Document
		for _, document := range m.documents {
			documents = append(documents, document.Document)
		}
		var words []string
		for i := range []int{2400, 300}[min(seed, 1)] {
			words = append(words, fmt.Sprintf("%c%c%c", 'w'+i/676, 'a'+i%26, 'a'+i/26%26))
		}
		text := strings.Join(words, " ") + suffix
		query, view := ParseQuery(m.scheme, text, true), m.indexes[0].GetView()
		lookup, pairCount := view.NewLookup(query), 0
		lookup.Checkpoint = func() error {
			pairCount = max(pairCount, len(lookup.postings))
			return nil
		}
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		hits, total, err := lookup.SearchAndCount(t.Context(), Options{Statistics: statistics, Limit: 150})
		require.NoError(t, err)
		expected := reference.NewIndex(m.scheme, documents).SearchWithMinWords(text, true, 0)
		require.NoError(t, reference.CompareHits(expected, convertHits(hits), 150))
		require.Len(t, expected, total)
		require.Positive(t, pairCount)
		require.LessOrEqual(t, pairCount, max(maxPairCount, len(query.terms)))
		require.Empty(t, lookup.postings)
	}
}
