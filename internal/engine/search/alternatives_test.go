package search

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// TestPresetsMatchReference covers the bounds of boosts, and segments that have only some spellings of a word or phrase.
func TestPresetsMatchReference(t *testing.T) {
	for seed, preset := range []string{"english", "technical", "english", "technical"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 400+uint64(seed), 5000, 1)
			m.scheme = getPreset(t, preset)
			m.builder = segment.NewBuilder(m.scheme)
			for _, documentCount := range []int{700, 300, 10, 1, 1} {
				m.addBatch(0, documentCount)
			}
			require.NotZero(t, m.pinState().checkQueries(t, m.random, 60))
		})
	}
}

func TestPhraseWithOtherSpellingsProposesOnlyItsOccurrences(t *testing.T) {
	scheme := getPreset(t, "technical")
	for _, occurrences := range [][]string{{"reset the token"}, {"reset the token", "resetTheToken", "resetthetoken"}, {}} {
		var documents []reference.Document
		for i := range 2000 {
			documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: "token the reset" + strings.Repeat(" and", i%7)})
		}
		for i, text := range occurrences {
			documents[500*i+1].Body = text
		}
		proposedCount := 0
		hits := searchView(t, buildIndex(scheme, documents...).GetView(), parser.ParseQuery(scheme, `"reset the token"`, false), Options{
			Limit: 10, Accept: func(Ordinal, uint64) bool {
				proposedCount++
				return true
			},
		})
		require.NoError(t, reference.CompareHits(reference.NewIndex(scheme, documents).Search(`"reset the token"`, false), convertHits(hits), 10))
		require.Equal(t, len(occurrences) > 0, len(hits) > 0)
		require.LessOrEqual(t, proposedCount, 2*len(occurrences))
	}
}
