package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func generateLongQuery(random *rand.Rand) string {
	items := strings.Fields("vpn reset error of wab wbc wcd")
	for range random.IntN(20) {
		items = append(items, generateWord(random))
	}
	return strings.Join(append(items, selectOne(random, "", "", `"the"`, `"wda"`, `"the vpn"`, "-token", "-wea", "use*")), " ")
}

func TestChunkListsChangeNoAnswer(t *testing.T) {
	for seed, preset := range []string{"english", "technical", "simple"} {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			scheme, random := getPreset(t, preset), rand.New(rand.NewPCG(uint64(seed), 1))
			documents := make([]reference.Document, 6000)
			for i := range documents {
				documents[i] = generateDocument(random, fmt.Sprint(i))
			}
			plain := buildIndex(scheme, documents...).GetView()
			plain.segments[0].hasDeepOverlap.Store(true)
			credited := NewIndex()
			credited.Add(copyToFile(t, plain.sources[0]), plain.segments[0].ordinals)
			view := grantChunkCredit(credited.GetView())
			for i := range 60 {
				text, options := generateLongQuery(random), Options{Limit: selectOne(random, 1, 10, 100)}
				query := parser.ParseQuery(scheme, text, i%6 != 0)
				expected := searchView(t, plain, query, options)
				if len(expected) > 0 && i%2 == 0 {
					options.MinScore = expected[len(expected)-1].Score
				}
				require.Equal(t, expected, searchView(t, view, query, options), text)
			}
			_, hasLocator := chunkCache.GetIfPresent(chunkKey{view.indexID, view.segments[0].id, segment.NoTerm})
			require.True(t, hasLocator)
		})
	}
}

func TestChunkListsAreDerivedOnlyOnceLongQueriesHaveRepaidThem(t *testing.T) {
	scheme, random := getPreset(t, "english"), rand.New(rand.NewPCG(1, 1))
	documents := make([]reference.Document, 2000)
	for i := range documents {
		documents[i] = reference.Document{ID: fmt.Sprint(i), Body: generateText(random, 300)}
	}
	view := buildIndex(scheme, documents...).GetView()
	hasListAfter := func(text string, searchCount int) bool {
		for range searchCount {
			searchView(t, view, parser.ParseQuery(scheme, text, true), Options{Limit: 10})
		}
		var location segment.Term
		require.NoError(t, view.sources[0].Read(func() error {
			location = view.sources[0].FindTerm([]byte("the"))
			return nil
		}))
		_, exists := chunkCache.GetIfPresent(chunkKey{view.indexID, view.segments[0].id, location})
		return exists
	}
	const longQuery = "the vpn of reset token a error café wab"
	require.False(t, hasListAfter("the vpn of", 50))
	require.False(t, hasListAfter(longQuery, 1))
	require.True(t, hasListAfter(longQuery, 50))
}
