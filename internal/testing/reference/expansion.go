package reference

import (
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// word is a word, a prefix or a phrase of a query.
type word struct {
	analysis.QueryText
	text                                        string
	index                                       int
	isQuoted, isPrefix, isTitleOnly, isExcluded bool
	weight                                      float64
	// variants are its synonyms and corrections.
	variants   []sequence
	correction *correctedWord // nil unless the word is a suggestion
}

func (w *word) listSequences() (sequences []sequence) {
	for _, alternative := range w.Alternatives {
		sequences = append(sequences, sequence{Sequence: alternative, isTitleOnly: w.isTitleOnly, weight: w.weight})
	}
	for _, variant := range w.variants {
		variant.isTitleOnly = w.isTitleOnly
		sequences = append(sequences, variant)
	}
	return sequences
}

func (b *treeBuilder) endRunIf(isEnd bool) {
	if isEnd {
		b.runs = append(b.runs, nil)
	}
}

func (b *treeBuilder) addWord(w *word) *word {
	w.index, w.weight, b.wordCount = b.wordCount, 1-w.RespelledShare, b.wordCount+1
	if b.endRunIf(w.isQuoted || w.isPrefix); !w.isQuoted && !w.isPrefix {
		b.runs[len(b.runs)-1] = append(b.runs[len(b.runs)-1], w)
	}
	return w
}

func joinTerms(s analysis.Sequence) (joined string) {
	for _, term := range s.Terms {
		joined += term.Text + " "
	}
	return joined
}

// An entry of a set is its spellings, from the written one.
type entry []analysis.Sequence

func formatSpelling(s analysis.Sequence) string { return fmt.Sprint(s.Terms, s.Parts) }

// analyzeCompounds returns the scheme's compounds with the initial of one of spellings. Analyzing all for each query would take most of a test's time.
func analyzeCompounds(scheme *analysis.Scheme, spellings []analysis.Sequence) (sets [][]entry) {
	for _, set := range scheme.ListCompounds() {
		if slices.ContainsFunc(spellings, func(s analysis.Sequence) bool { return s.Terms[0].Text[0] == set[0][0] }) {
			sets = append(sets, []entry{scheme.AnalyzeQuery(set[0], false).Alternatives, scheme.AnalyzeQuery(set[1], false).Alternatives})
		}
	}
	return sets
}

// analyzeSet returns the distinct entries of set.
func analyzeSet(scheme *analysis.Scheme, set []string) (entries []entry) {
	for _, text := range set {
		spellings := entry(scheme.AnalyzeQuery(text, false).Alternatives)
		if spellings == nil {
			continue
		}
		for _, compound := range analyzeCompounds(scheme, spellings[:1]) {
			for i, written := range compound {
				other := compound[1-i][0]
				if joinTerms(written[0]) == joinTerms(spellings[0]) && !slices.ContainsFunc(spellings, func(s analysis.Sequence) bool { return formatSpelling(s) == formatSpelling(other) }) {
					spellings = append(spellings, other)
				}
			}
		}
		if !slices.ContainsFunc(entries, func(other entry) bool { return fmt.Sprint(other) == fmt.Sprint(spellings) }) {
			entries = append(entries, spellings)
		}
	}
	return entries
}

// expandWords adds the synonyms and the joined numbers of every span of each run.
func expandWords(scheme *analysis.Scheme, request Request, runs [][]*word) {
	var typed []analysis.Sequence
	for _, w := range slices.Concat(runs...) {
		typed = append(typed, w.Alternatives...)
	}
	sets := analyzeCompounds(scheme, typed)
	for _, set := range request.Synonyms {
		sets = append(sets, analyzeSet(scheme, set))
	}
	for _, run := range runs {
		for first := range run {
			addSynonyms(sets, run[first:])
		}
		addNumbers(scheme, run)
	}
}

// findEntries returns the indexes of the entries that are written as span, or else that of the first one that has it as a spelling.
func findEntries(set []entry, span string) (indexes []int) {
	for i, spellings := range set {
		if joinTerms(spellings[0]) == span {
			indexes = append(indexes, i)
		}
	}
	for i, spellings := range set {
		if indexes == nil && slices.ContainsFunc(spellings, func(s analysis.Sequence) bool { return s.Parts == nil && joinTerms(s) == span }) {
			indexes = []int{i}
		}
	}
	return indexes
}

// addEntries expands words if they match set as span.
func addEntries(set []entry, span string, words []*word) (isMatch bool) {
	for _, i := range findEntries(set, span) {
		for _, other := range slices.Concat(set[:i], set[i+1:]) {
			for _, spelling := range other {
				for _, w := range words {
					weight := min(1, float64(len(set[i][0].Terms))/float64(len(spelling.Terms)))
					w.variants = append(w.variants, sequence{Sequence: spelling, weight: weight, sources: words, share: 1 / float64(len(other))})
				}
			}
		}
		isMatch = true
	}
	return isMatch
}

// maxRespelledWords covers the entries of the tests, and bounds the combinations of spellings.
const maxRespelledWords = 4

// addSynonyms expands the spans that start words. A set that has none as typed is expanded at its first span of other spellings.
func addSynonyms(sets [][]entry, words []*word) {
	for _, set := range sets {
		typedSpan, spans, isMatch, maxSpanBytes := "", []string{""}, false, 0
		for _, spelling := range slices.Concat(set...) {
			maxSpanBytes = max(maxSpanBytes, len(joinTerms(spelling)))
		}
		for i := 0; i < len(words) && len(typedSpan) <= maxSpanBytes; i++ {
			typedSpan += joinTerms(words[i].Alternatives[0])
			isMatch = addEntries(set, typedSpan, words[:i+1]) || isMatch
		}
		for i := 0; i < min(len(words), maxRespelledWords) && !isMatch; i++ {
			var longer []string
			for _, span := range spans {
				for _, spelling := range words[i].Alternatives {
					if spelling.Parts == nil {
						longer = append(longer, span+joinTerms(spelling))
						isMatch = isMatch || addEntries(set, span+joinTerms(spelling), words[:i+1])
					}
				}
			}
			spans = longer
		}
	}
}

func addNumbers(scheme *analysis.Scheme, run []*word) {
	for len(run) > 0 {
		var texts []string
		for len(texts) < len(run) && scheme.MayContinueNumber(run[len(texts)].text) {
			texts = append(texts, run[len(texts)].text)
		}
		for i := 0; i < len(texts) && 2 <= len(texts) && len(texts) <= 8; i++ {
			for _, spelling := range scheme.AnalyzeQuery(strings.Join(texts, " "), false).Alternatives[1:] {
				run[i].variants = append(run[i].variants, sequence{Sequence: spelling, weight: 1, sources: run[:len(texts)], share: 1})
			}
		}
		run = run[max(len(texts), 1):]
	}
}
