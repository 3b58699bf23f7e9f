package analysis

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
)

// listOccurrences returns the selected tokens and variants of field, in an order that does not depend on their IDs.
func listOccurrences(a *Analyzer, field *Field, isSelected func([]byte) bool) (occurrences []string) {
	addOccurrence := func(o FieldVariant) {
		if term := a.GetTerm(o.Term); isSelected(term) {
			occurrences = append(occurrences, fmt.Sprintf("%d %d %d %s", o.TokenIndex, o.Start, o.End, term))
		}
	}
	for i, term := range field.Terms {
		addOccurrence(FieldVariant{term, uint32(i), field.Starts[i], field.Ends[i]})
	}
	for _, variant := range field.Variants {
		addOccurrence(variant)
	}
	slices.Sort(occurrences)
	// Two markers are equal if their terms differ only in the byte that is cut off.
	return slices.Compact(occurrences)
}

func TestSectionsHaveTheAnalysisOfTheWholeText(t *testing.T) {
	random, sectionCount := rand.New(rand.NewPCG(5, 6)), 0
	isSelected := func(term []byte) bool { return !bytes.Equal(term, []byte{byte(ordinalMarker)}) && len(term)%5 != 0 }
	selector := TermSelector{IsSelected: isSelected, CheckSection: func(_, _, _ int) error {
		sectionCount++
		return nil
	}}
	const textCount = 150
	for i := range textCount {
		scheme := generateScheme(random)
		if i%2 == 0 {
			scheme = mustParseScheme(t, Presets[i/2%len(Presets)].SchemeJSON)
		}
		text := generateText(random, 6000)
		if i%10 < 2 {
			text = bytes.Repeat(bytes.Map(func(r rune) rune { return max(r, '0') }, text), 6) // A long piece.
		}
		var expected, actual Field
		whole, sectioned := NewAnalyzer(scheme), NewAnalyzer(scheme)
		whole.AnalyzeContent(text, document.PlainText, &expected)
		sectioned.analyzeVisibleText(text, document.PlainText, &actual, func(text []byte, field *Field) {
			require.NoError(t, sectioned.selectOccurrences(text, field, selector, sectionSize{1 + random.IntN(300), 100}))
		})
		isEqual := slices.Equal(expected.Starts, actual.Starts) && slices.Equal(expected.Ends, actual.Ends) && slices.Equal(expected.Positions, actual.Positions) &&
			slices.Equal(expected.Chunks, actual.Chunks) && slices.Equal(listOccurrences(whole, &expected, isSelected), listOccurrences(sectioned, &actual, isSelected))
		require.True(t, isEqual, "text %d under %v: %+.300q", i, scheme.Analyzer, text)
	}
	require.Greater(t, sectionCount, 3*textCount)
}

// generateIdentifiers returns byteCount bytes of random identifiers of 16 parts, each followed by separator.
func generateIdentifiers(byteCount int, separator string) (text []byte) {
	for random := rand.New(rand.NewPCG(1, 2)); len(text) < byteCount; text = append(text, separator...) {
		for range 8 {
			text = append(text, byte('g'+random.IntN(20)), byte('0'+random.IntN(10)))
		}
	}
	return text
}

func TestSectionsAreBoundedWhateverSeparatesTheTokens(t *testing.T) {
	texts := [][]byte{[]byte(strings.Repeat("東京", maxSectionOccurrenceCount/2))}
	for _, separator := range []string{" ", "-", "+", "、"} {
		texts = append(texts, generateIdentifiers(300_000, separator))
	}
	scheme := mustParseScheme(t, Presets[2].SchemeJSON)
	for _, text := range texts {
		var field Field
		require.False(t, NewAnalyzer(scheme).TryAnalyzeContent(text, document.PlainText, &field), "%.40s", text)
		require.NoError(t, scheme.AnalyzeSections(text, document.PlainText, &field, func(a *Analyzer, occurrences []FieldVariant) error {
			require.Less(t, len(occurrences), maxSectionOccurrenceCount*3/2, "%.40s", text)
			require.Less(t, a.GetTermCount(), maxSectionTermCount*3/2, "%.40s", text)
			return nil
		}))
		require.Empty(t, field.Variants)
	}
}

func TestErrorOfASectionEndsTheAnalysis(t *testing.T) {
	expected, sectionCount := errors.New("no memory"), 0
	var field Field
	err := NewAnalyzer(mustParseScheme(t, Presets[2].SchemeJSON)).AnalyzeSelected(generateIdentifiers(400_000, "-"), document.HTML, &field, TermSelector{
		IsSelected: func([]byte) bool { return true },
		CheckSection: func(_, _, _ int) error {
			sectionCount++
			return expected
		},
	})
	require.ErrorIs(t, err, expected)
	require.Equal(t, 1, sectionCount)
	require.Empty(t, field.Starts)
}

func TestFoldingOfOneHugeTokenIsBounded(t *testing.T) {
	scheme, unbounded := mustParseScheme(t, Presets[2].SchemeJSON), mustParseScheme(t, Presets[2].SchemeJSON)
	// This filter changes no folded term, but it keeps fold_unicode from cutting one.
	unbounded.Analyzer.Filters = slices.Insert(unbounded.Analyzer.Filters, slices.Index(unbounded.Analyzer.Filters, filterFoldUnicode)+1, "lowercase")
	text := []byte("Running " + strings.Repeat("ﷺ", 100_000) + " printers")
	require.Equal(t, unbounded.Analyze(text), scheme.Analyze(text))
	var p pipeline
	NewAnalyzer(scheme).runPipeline(&p, text)
	require.Less(t, len(p.termBytes)-len(text), 2*maxFoldedBytes)
}

func TestPrefixOfVisibleTextEndsWithinALongToken(t *testing.T) {
	for _, contentType := range []document.ContentType{document.HTML, document.Undeclared} {
		var prefix, whole VisibleText
		source := []byte("<p>" + strings.Repeat("a  &lt;", 10_000))
		prefix.ExtractPrefix(source, contentType, -1, 100)
		whole.Extract(source, contentType)
		require.InDelta(t, 101, len(prefix.Text), 1)
		require.True(t, bytes.HasPrefix(whole.Text, prefix.Text))
	}
}

func TestFieldOfSectionsCanBeReused(t *testing.T) {
	a, selector := NewAnalyzer(mustParseScheme(t, InitialSchemeJSON)), TermSelector{IsSelected: func([]byte) bool { return false }, CheckSection: func(_, _, _ int) error { return nil }}
	for wordCount := 100; wordCount < 3000; wordCount += 100 {
		var field Field
		require.NoError(t, a.selectOccurrences([]byte(strings.Repeat("word ", wordCount)), &field, selector, sectionSize{50, 50}))
		for _, laterCount := range []int{wordCount + 1, 2 * wordCount} {
			a.AnalyzeField([]byte(strings.Repeat("word ", laterCount)), &field)
			require.Len(t, field.Ends, laterCount)
		}
	}
}

func TestRespellingsOfSectionsAreAnalyzedWithoutTheirParts(t *testing.T) {
	var field Field
	var lastTerms []string
	require.NoError(t, mustParseScheme(t, Presets[2].SchemeJSON).AnalyzeSections([]byte("a1b2-c3d4"), document.PlainText, &field, func(a *Analyzer, _ []FieldVariant) error {
		lastTerms = nil
		for id := range TermID(a.GetTermCount()) {
			lastTerms = append(lastTerms, string(a.GetTerm(id)))
		}
		return nil
	}))
	require.Equal(t, []string{"a1b2c3d4"}, lastTerms)
}
