package analysis

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// analyzedText holds the terms at each position of a text.
type analyzedText [][]string

func newAnalyzedText(scheme *Scheme, text string) (analyzed analyzedText) {
	for _, token := range scheme.Analyze([]byte(text)) {
		terms := []string{token.Term}
		for _, variant := range token.Variants {
			terms = append(terms, variant.Term)
		}
		analyzed = append(analyzed, terms)
	}
	return analyzed
}

func (a analyzedText) startsWith(sequence Sequence) bool {
	for i, expected := range sequence.Terms {
		isPrefix := sequence.Prefix != "" && i == len(sequence.Terms)-1
		isMatch := func(term string) bool {
			return term == expected.Text || isPrefix && strings.HasPrefix(term, sequence.Prefix)
		}
		if int(expected.Offset) >= len(a) || !slices.ContainsFunc(a[expected.Offset], isMatch) {
			return false
		}
	}
	return true
}

func (a analyzedText) matchesQuery(query QueryText) bool {
	for position := range a {
		if slices.ContainsFunc(query.Alternatives, a[position:].startsWith) {
			return true
		}
	}
	return false
}

// checkPresetRules requires that each word of text under the simple tokenizer finds text in any letter case, and that
// each of its prefixes does. It returns the number of words.
func checkPresetRules(t *testing.T, scheme *Scheme, text string) (wordCount int) {
	t.Helper()
	analyzed := newAnalyzedText(scheme, text)
	hasLetter := func(text string) bool {
		return strings.ContainsFunc(text, func(r rune) bool { return getRuneClass(r)&classAlphanumeric != 0 && getFoldedRune(r) != "" })
	}
	for _, token := range buildScheme(tokenizerSimple).Analyze([]byte(text)) {
		word := text[token.Start:token.End]
		if !hasLetter(word) || len(word) > MaxTermBytes {
			continue
		}
		wordCount++
		for _, query := range []string{word, strings.ToLower(word), strings.ToUpper(word), cases.Upper(language.Und).String(word)} {
			if !analyzed.matchesQuery(scheme.AnalyzeQuery(query, false)) {
				t.Fatalf("%v: the query %+q does not find the word %+q in %+.200q", scheme.Analyzer, query, word, text)
			}
		}
		for start, r := range word {
			// The words tokenizer attaches emoji modifiers to the symbol before them, and not to the word after them.
			if end := start + len(string(r)); strings.TrimFunc(word[:end], isEmojiModifier) != "" && !analyzed.matchesQuery(scheme.AnalyzeQuery(word[:end], true)) {
				t.Fatalf("%v: the prefix %+q does not find the word %+q in %+.200q", scheme.Analyzer, word[:end], word, text)
			}
		}
	}
	return wordCount
}

func TestPresetsFindWordsAndPrefixesOfGeneratedText(t *testing.T) {
	for _, preset := range Presets[1:] {
		scheme, random, wordCount := mustParseScheme(t, preset.SchemeJSON), rand.New(rand.NewPCG(6, 6)), 0
		for wordCount < 20_000 {
			wordCount += checkPresetRules(t, scheme, string(generateText(random, random.IntN(12))))
		}
	}
}

func TestPresetsFindWordsAndPrefixesOfRealText(t *testing.T) {
	data, err := os.ReadFile("testdata/translations.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, preset := range Presets[1:] {
		scheme, wordCount := mustParseScheme(t, preset.SchemeJSON), 0
		for line := range strings.Lines(string(data)) {
			wordCount += checkPresetRules(t, scheme, line)
		}
		if wordCount < 3000 {
			t.Errorf("%s: wordCount=%d, expected at least 3000", preset.Name, wordCount)
		}
	}
}

func TestUnicodeFoldingIgnoresCaseAndNormalizationForm(t *testing.T) {
	scheme := buildScheme("words fold_unicode")
	for r := range rune(0x20000) {
		if !unicode.IsLetter(r) || unicode.Is(unicode.Deprecated, r) {
			continue
		}
		word := "x" + string(r)
		analyzed := newAnalyzedText(scheme, word)
		fullUpperCase := cases.Upper(language.Und).String(word)
		for _, query := range []string{strings.ToLower(word), strings.ToUpper(word), fullUpperCase, norm.NFD.String(word)} {
			if !analyzed.matchesQuery(scheme.AnalyzeQuery(query, false)) {
				t.Errorf("the query %+q does not find %+q", query, word)
			}
		}
	}
}
