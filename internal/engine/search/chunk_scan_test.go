package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func generateLongQuery(random *rand.Rand) string {
	items := strings.Fields("vpn reset error of wab wbc wcd")
	for range random.IntN(20) {
		items = append(items, generateWord(random))
	}
	return strings.Join(append(items, selectOne(random, "", "", `"the"`, `"wda"`, `"the vpn"`, "-token", "-wea", "use*")), " ")
}

func parseChunkedScheme(t *testing.T, chunker, scorer string) *analysis.Scheme {
	return mustParseScheme(t, `{"analyzer":{"tokenizer":"simple","filters":["lowercase"]},"chunker":`+chunker+`,"scorer":`+scorer+`}`)
}

// Chunks of four tokens make the segment span several windows.
func TestLongQueriesMatchReference(t *testing.T) {
	const smallWindows, deepWindows = `{"type":"window","size":4,"overlap":1}`, `{"type":"window","size":40,"overlap":35}`
	for name, scheme := range map[string]*analysis.Scheme{
		"english": getPreset(t, "english"), "technical": getPreset(t, "technical"), "simple": getPreset(t, "simple"),
		"small chunks":      parseChunkedScheme(t, smallWindows, `{"type":"bm25","title_boost":2}`),
		"deep overlap":      parseChunkedScheme(t, deepWindows, `{"type":"tfidf"}`),
		"weightless titles": parseChunkedScheme(t, `{"type":"paragraph"}`, `{"type":"bm25","k1":0,"title_boost":0}`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, documents := rand.New(rand.NewPCG(uint64(len(name)), 1)), make([]reference.Document, 1600)
			for i := range documents {
				if documents[i] = generateDocument(random, fmt.Sprint(i)); i%8 == 0 {
					documents[i].Body = generateText(random, 1200)
				}
			}
			built, index, referenceIndex := buildIndex(scheme, documents...).GetView(), NewIndex(), reference.NewIndex(scheme, documents)
			require.True(t, name != "small chunks" || built.sources[0].GetTotals().Chunks > maxWindowChunks)
			index.Add(copyToFile(t, built.sources[0]), built.segments[0].ordinals)
			for i := range 36 {
				if i == 18 {
					require.NoError(t, index.GetView().segments[0].deriveImpactMaps(t.Context().Err))
				}
				text, matchAny := generateLongQuery(random), i%6 != 0
				options, acceptedStride := Options{Limit: selectOne(random, 1, 10, 100, 5000)}, selectOne(random, 1, 1, 7)
				options.Accept = func(ordinal Ordinal, _ uint64) bool { return int(ordinal)%acceptedStride == 0 }
				options.ListCandidates = func() (*bitset.BitSet, error) {
					candidates := bitset.New(uint(len(documents)))
					for ordinal := 0; ordinal < len(documents); ordinal += acceptedStride {
						candidates.Set(uint(ordinal))
					}
					return candidates, nil
				}
				expected := slices.DeleteFunc(referenceIndex.Search(text, matchAny), func(hit reference.Hit) bool {
					ordinal, err := strconv.Atoi(hit.ID)
					return err != nil || ordinal%acceptedStride != 0
				})
				for range 2 {
					hits := searchView(t, index.GetView(), parser.ParseQuery(scheme, text, matchAny), options)
					require.NoError(t, reference.CompareHits(expected, convertHits(hits), options.Limit), text)
					if len(hits) > 0 {
						options.MinScore = hits[len(hits)-1].Score
					}
				}
			}
		})
	}
}

func TestASaturatedChunkSumRulesNothingOut(t *testing.T) {
	scheme, text := getPreset(t, "simple"), buildDistinctWords(200)
	view := buildIndex(scheme, reference.Document{ID: "a", Body: strings.Repeat(text+" ", 500)}, reference.Document{ID: "b", Body: "other"}).GetView()
	query := parser.ParseQuery(scheme, text, true)
	expected := searchView(t, view, query, Options{Limit: 1})
	require.Len(t, expected, 1)
	require.Equal(t, expected, searchView(t, view, query, Options{Limit: 1, MinScore: expected[0].Score}))
}

func TestALongQueryWorksLessThanSummingItsLists(t *testing.T) {
	source := corpus.NewSynthetic(corpus.Config{Seed: 7, DocumentCount: 3000, OrgCount: 1})
	scheme, c, random := mustParseScheme(t, analysis.BenchmarkSchemeJSON), loadCorpus(source), rand.New(rand.NewPCG(7, 7))
	view := c.buildIndexes(segment.NewBuilder(scheme), 2*c.textBytes)[0].GetView()
	var work, chunkCount int
	for range 20 {
		text := corpus.NewShapedQueryText(source, random, source.GetOrgs()[0], corpus.ParagraphShape)
		lookup := view.NewLookup(parser.ParseQuery(scheme, text, true).Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		_, err = lookup.Search(t.Context(), Options{Statistics: statistics, Limit: 10})
		require.NoError(t, err)
		work += lookup.GetTotalWork()
		for _, frequency := range statistics.ChunkFrequencies {
			chunkCount += int(frequency)
		}
	}
	// Summing costs 2 for each position, and a term has about two in each of its chunks.
	require.Less(t, work, 2*chunkCount)
}
