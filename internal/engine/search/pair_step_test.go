package search

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// A page with room for all documents has no threshold, so its search takes no step for pairs and prunes nothing.
func TestPagesOfNeighboringWordsEqualTheStartOfAllHits(t *testing.T) {
	const documentCount = 3000
	source := corpus.NewSynthetic(corpus.Config{Seed: 8, DocumentCount: documentCount, OrgCount: 1, MeanBytes: 1200})
	c, scheme, random := loadCorpus(source), getPreset(t, "english"), rand.New(rand.NewPCG(8, 8))
	view := c.buildIndexes(segment.NewBuilder(scheme), 3*c.textBytes/4)[0].GetView()
	for step := range 300 {
		words := strings.Fields(string(selectOne(random, c.documents...).Body))
		words = words[random.IntN(len(words)):]
		if words = words[:min(len(words), 2+random.IntN(4))]; step%3 == 0 {
			random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		}
		text := strings.Join(words, " ")
		query, options := parser.ParseQuery(scheme, text, step%2 == 0), Options{Limit: 1 + random.IntN(8)}
		expected := searchView(t, view, query, Options{Limit: documentCount})
		expected = expected[:min(len(expected), options.Limit)]
		for range 2 {
			require.ElementsMatch(t, expected, searchView(t, view, query, options), "step=%d, query=%q, MinScore=%g", step, text, options.MinScore)
			if len(expected) > 0 {
				options.MinScore = expected[len(expected)-1].Score
			}
		}
	}
}
