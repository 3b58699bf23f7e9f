package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestShortPrefixesFindTheBestHitsUnderGroupsAndRejections(t *testing.T) {
	const documentCount = 8000
	scheme, random := getPreset(t, "english"), rand.New(rand.NewPCG(1, 1))
	drawText := func(wordCount int) string {
		words := make([]string, wordCount)
		for i := range words {
			words[i] = fmt.Sprintf("%c%c%c", "sctm"[random.IntN(4)], 'a'+random.IntN(26), 'a'+random.IntN(1+random.IntN(26)))
		}
		return strings.Join(words, " ")
	}
	documents := make([]reference.Document, documentCount)
	for i := range documents {
		documents[i] = reference.Document{ID: fmt.Sprint(i), Title: drawText(2 + random.IntN(5)), Body: drawText(10 + random.IntN(60))}
	}
	view, referenceIndex := buildIndex(scheme, documents...).GetView(), reference.NewIndex(scheme, documents)
	runSearch := func(text string, options Options) []Hit {
		return searchView(t, view, parser.ParseQuery(scheme, text, false), options)
	}
	getGroup := func(ordinal Ordinal) uint64 { return 1 + uint64(ordinal%3) }
	isRare := func(ordinal Ordinal, _ uint64) bool { return ordinal%2000 == 7 }
	for _, test := range []struct {
		text    string
		options Options
	}{{"s* c*", Options{}}, {"s*", Options{GetGroup: getGroup}}, {"s*", Options{Accept: isRare}}, {"s* c*", Options{GetGroup: getGroup, Accept: isRare}}} {
		expected := runSearch(test.text, Options{Limit: documentCount})
		require.NoError(t, reference.CompareHits(referenceIndex.Search(test.text, false), convertHits(expected), documentCount))
		seenGroups := map[uint64]bool{}
		expected = slices.DeleteFunc(expected, func(hit Hit) bool {
			if test.options.Accept != nil && !isRare(hit.Ordinal, 0) || test.options.GetGroup != nil && seenGroups[getGroup(hit.Ordinal)] {
				return true
			}
			seenGroups[getGroup(hit.Ordinal)] = true
			return false
		})
		test.options.Limit = 10
		actual := runSearch(test.text, test.options)
		require.Equal(t, convertHits(expected[:min(len(expected), 10)]), convertHits(actual), test.text)
	}
}
