package search

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Generations that share an index search segments whose impacts were computed for another scorer.
func TestSegmentsOfAnotherScorerMatchReference(t *testing.T) {
	newBM25 := func(k1, b, titleBoost float64) analysis.ScorerConfig {
		return analysis.ScorerConfig{Type: analysis.ScorerBM25, K1: k1, B: b, TitleBoost: titleBoost}
	}
	usual, tfidf := newBM25(1.2, 0.75, 2), analysis.ScorerConfig{Type: analysis.ScorerTFIDF, TitleBoost: 1}
	for i, test := range []struct{ built, searched analysis.ScorerConfig }{
		{newBM25(1.2, 0.75, 0), usual}, {newBM25(9, 0, 2), newBM25(0.3, 0, 2)},
		{newBM25(5, 1, 2), newBM25(1.2, 0, 0)}, {usual, newBM25(0, 1, 2)}, {tfidf, newBM25(0.3, 1, 1)}, {newBM25(20, 0, 1), tfidf},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 500+uint64(i), 20_000, 1)
			built := *m.scheme
			built.Scorer, m.scheme.Scorer = test.built, test.searched
			m.builder = segment.NewBuilder(&built)
			m.addBatch(0, 1200)
			m.addBatch(0, 600)
			m.pinState().checkQueries(t, m.random, 60)
		})
	}
}

func TestPrefixFindsTitlesUnderAHigherBoost(t *testing.T) {
	for _, builtBoost := range []float64{0, 0.01} {
		scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"simple"},"scorer":{"type":"bm25","title_boost":1.5}}`)
		built := *scheme
		built.Scorer.TitleBoost = builtBoost
		builder, index, ordinals := segment.NewBuilder(&built), NewIndex(), make([]Ordinal, 500)
		for i := range ordinals {
			title, body := "other other", fmt.Sprintf("word%04d", i)
			if i >= 400 {
				title, body = body+" other", "other"
			}
			if ordinals[i] = Ordinal(i); i == 499 {
				title = "word0499"
			}
			builder.Add(segment.Document{ID: fmt.Sprint(i), TextTimestamp: uint64(i + 1), Title: []byte(title), Body: []byte(body)})
		}
		index.Add(builder.Finish(), ordinals)
		lookup := index.GetView().NewLookup(parser.ParseQuery(scheme, "word*", false).Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		hits, err := lookup.Search(t.Context(), Options{Statistics: statistics, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, "499", hits[0].ID)
	}
}

func TestSearchesWithAnotherScorerRepayOneRewrite(t *testing.T) {
	m := newModel(t, 501, 20_000, 1)
	built := *m.scheme
	built.Scorer, m.scheme.Scorer = analysis.ScorerConfig{Type: analysis.ScorerBM25, K1: 1.2, B: 0.75}, analysis.ScorerConfig{Type: analysis.ScorerTFIDF}
	m.builder = segment.NewBuilder(&built)
	m.addBatch(0, 2*minRewrittenDocuments)
	index := m.indexes[0]
	planAfterSearches := func() *Merge {
		m.pinState().checkQueries(t, m.random, 20)
		return index.PlanMerge()
	}
	merge := planAfterSearches()
	require.NotNil(t, merge)
	require.NoError(t, merge.Run())
	index.FinishMerge(merge)
	require.True(t, index.GetView().segments[0].segment.HasImpactsOf(&m.scheme.Scorer))
	require.Nil(t, planAfterSearches())
}
