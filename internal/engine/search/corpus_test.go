package search

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// TestLiveQueriesMatchReference covers a large vocabulary, long documents and pasted paragraphs, with deletes between queries.
func TestLiveQueriesMatchReference(t *testing.T) {
	source := corpus.NewSynthetic(corpus.Config{Seed: 5, DocumentCount: 700, OrgCount: 1, MeanBytes: 2500})
	c, org := loadCorpus(source), source.GetOrgs()[0]
	for _, preset := range append(analysis.Presets[:3:3], analysis.Preset{Name: "benchmark", SchemeJSON: analysis.BenchmarkSchemeJSON}) {
		t.Run(preset.Name, func(t *testing.T) {
			t.Parallel()
			scheme, random := mustParseScheme(t, preset.SchemeJSON), rand.New(rand.NewPCG(5, 5))
			index := c.buildIndexes(segment.NewBuilder(scheme), 3*c.textBytes/4)[0]
			texts := []string{string(slices.MaxFunc(c.documents,
				func(a, b segment.Document) int { return len(a.Body) - len(b.Body) }).Body[:4000])}
			for range 12 {
				texts = append(texts, corpus.NewQueryText(source, random, org), corpus.NewPrefixQueryText(source, random, org))
				for _, shape := range corpus.QueryShapes {
					texts = append(texts, corpus.NewShapedQueryText(source, random, org, shape))
				}
			}
			var documents []reference.Document
			for i, document := range c.documents {
				if random.IntN(5) > 0 {
					documents = append(documents, reference.Document{ID: document.ID, Title: string(document.Title),
						Body: string(document.Body)})
					continue
				}
				index.Remove(Ordinal(i))
				_, err := index.GetView().NewLookup(parser.ParseQuery(scheme, selectOne(random, texts...), true).Plan).CollectStatistics()
				require.NoError(t, err)
			}
			referenceIndex := reference.NewIndex(scheme, documents)
			for _, text := range texts {
				matchAny := len(text) > 80 || random.IntN(2) == 0
				expected, options := referenceIndex.Search(text, matchAny), Options{Limit: 5}
				for range 2 {
					hits := searchView(t, index.GetView(), parser.ParseQuery(scheme, text, matchAny), options)
					if err := reference.CompareHits(expected, convertHits(hits), options.Limit); err != nil {
						t.Fatalf("query=%q, matchAny=%t, MinScore=%g: %v", text, matchAny, options.MinScore, err)
					}
					if len(hits) > 0 {
						options.MinScore = hits[len(hits)-1].Score
					}
				}
			}
		})
	}
}

func TestCheckpointCanEndEveryKindOfSearchAnywhere(t *testing.T) {
	random, scheme := rand.New(rand.NewPCG(6, 6)), mustParseScheme(t, analysis.BenchmarkSchemeJSON)
	documents := make([]reference.Document, 1500)
	for i := range documents {
		documents[i] = generateDocument(random, "d")
	}
	view, errEnded := buildIndex(scheme, documents...).GetView(), errors.New("ended")
	for _, text := range []string{"vpn", "w*", "vpn-t* w*", `"the vpn" -"of the"`, "*", generateText(random, 400)} {
		for remaining, isEnded := 0, true; isEnded; remaining += 1 + remaining/2 {
			lookup, callCount := view.NewLookup(parser.ParseQuery(scheme, text, true).Plan), 0
			statistics, err := lookup.CollectStatistics()
			require.NoError(t, err)
			lookup.Checkpoint = func() error {
				if callCount++; callCount > remaining {
					return errEnded
				}
				return nil
			}
			_, _, err = findHitsAndCount(t, lookup, Options{Statistics: statistics, Limit: 10})
			if isEnded = callCount > remaining; callCount == 0 || callCount > remaining+1 || errors.Is(err, errEnded) != isEnded {
				t.Fatalf("query=%.40q: error=%v after %d checkpoints, of which %d pass", text, err, callCount, remaining)
			}
		}
	}
}
