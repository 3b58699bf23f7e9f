package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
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
		text := buildDistinctWords([]int{2400, 300}[min(seed, 1)]) + suffix
		query, view := parser.ParseQuery(m.scheme, text, true), m.indexes[0].GetView()
		lookup, pairCount := view.NewLookup(query.Plan), 0
		lookup.Checkpoint = func() error {
			pairCount = max(pairCount, len(lookup.postings))
			return nil
		}
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		hits, total, err := findHitsAndCount(t, lookup, Options{Statistics: statistics, Limit: 150})
		require.NoError(t, err)
		expected := reference.NewIndex(m.scheme, documents).SearchWithMinWords(text, true, 0)
		require.NoError(t, reference.CompareHits(expected, convertHits(hits), 150))
		require.Len(t, expected, total)
		require.Positive(t, pairCount)
		require.LessOrEqual(t, pairCount, max(maxPairCount, len(query.Terms)))
		require.Empty(t, lookup.postings)
	}
}

func buildDistinctWords(count int) string {
	words := make([]string, count)
	for i := range words {
		words[i] = fmt.Sprintf("%c%c%c", 'w'+i/676, 'a'+i%26, 'a'+i/26%26)
	}
	return strings.Join(words, " ")
}

// Each prefix adds to the score, so the page holds documents of many lengths, and its threshold rules out most by their bounds.
func TestManyPrefixesMatchReference(t *testing.T) {
	for seed := range uint64(6) {
		m := newModel(t, 500+seed, 2000, 1)
		for _, documentCount := range []int{300, 200, 5} {
			m.addBatch(0, documentCount)
		}
		var documents []reference.Document
		for _, document := range m.documents {
			documents = append(documents, document.Document)
		}
		index := reference.NewIndex(m.scheme, documents)
		for _, suffix := range []string{"", " vpn", " (error AND NOT token)", " -reset"} {
			text := "wa* wb* wc* wd* we* inter* us* caf* to*" + suffix
			query := parser.ParseQuery(m.scheme, text, true)
			require.True(t, hasManyPrefixes(query.Plan))
			hits := searchView(t, m.indexes[0].GetView(), query, Options{Limit: 7})
			require.NoError(t, reference.CompareHits(index.Search(text, true), convertHits(hits), 7), text)
		}
	}
}

func TestRepeatedPrefixesAndPhrasesAreMatchedOnce(t *testing.T) {
	for seed := range uint64(6) {
		m := newModel(t, 600+seed, 2000, 1)
		for _, documentCount := range []int{300, 200, 5} {
			m.addBatch(0, documentCount)
		}
		var documents []reference.Document
		for _, document := range m.documents {
			documents = append(documents, document.Document)
		}
		index, random := reference.NewIndex(m.scheme, documents), rand.New(rand.NewPCG(seed, 1))
		measureWork := func(text string, matchAny bool) int {
			lookup := m.indexes[0].GetView().NewLookup(parser.ParseQuery(m.scheme, text, matchAny).Plan)
			statistics, err := lookup.CollectStatistics()
			require.NoError(t, err)
			hits, total, err := findHitsAndCount(t, lookup, Options{Statistics: statistics, Limit: 7})
			require.NoError(t, err)
			expected := index.Search(text, matchAny)
			require.NoError(t, reference.CompareHits(expected, convertHits(hits), 7), text)
			require.Len(t, expected, total, text)
			return lookup.GetTotalWork()
		}
		const groups = `(w* OR -w*) ("the w*" OR -"the w*") `
		require.Less(t, measureWork(strings.Repeat(groups, 40), false), 5*measureWork(groups, false))
		drawItem := func() string {
			return selectOne(random, "", "NOT ") + selectOne(random, "w*", "title:t*", `"the vpn"`, `"of t*"`, "error")
		}
		for range 10 {
			text := selectOne(random, "", "vpn ", "re* ")
			for range 20 {
				text += "(" + drawItem() + " OR " + drawItem() + " OR (" + drawItem() + " AND " + drawItem() + ")) " + selectOne(random, "", "OR ", "OR ")
			}
			measureWork(text+"token", random.IntN(3) == 0)
		}
	}
}
