package analysis

import (
	"slices"
	"strings"
)

// maxRewrittenBytes is the longest ending that the English stemmer substitutes, as in "dying" -> "die".
// Substituted endings consist of rewrittenLetters.
const (
	maxRewrittenBytes = 2
	rewrittenLetters  = "eily"
)

// GetSourcePrefix returns a non-empty prefix of term that every ASCII text with a token of term contains, apart from
// case. isKnown is false if the filters guarantee no such prefix.
func (s *Scheme) GetSourcePrefix(term []byte) (prefix []byte, isKnown bool) {
	for i, name := range s.Analyzer.Filters {
		if !filters[name].isStemmer {
			continue
		}
		if name != "stem_english" || i != len(s.Analyzer.Filters)-1 {
			return nil, false
		}
		for minLength := max(len(term)-maxRewrittenBytes, 1); len(term) > minLength && strings.IndexByte(rewrittenLetters, term[len(term)-1]) >= 0; {
			term = term[:len(term)-1]
		}
	}
	return term, true
}

// PrefixWord is a query word that may be incomplete.
type PrefixWord struct {
	LeadingTokens []Token
	// Prefix is the last token without stemming and stop word removal, which apply to complete words only.
	Prefix string
	// Stem is the last token's term if the word is complete, or empty if a filter removes it.
	Stem string
}

// AnalyzePrefixWord analyzes the plain text before a trailing '*'. found is false if it has no token.
func (s *Scheme) AnalyzePrefixWord(text []byte) (word PrefixWord, found bool) {
	plain := s.WithoutHTML()
	complete := plain.Analyze(text)
	plain.Analyzer.Filters = slices.DeleteFunc(slices.Clone(s.Analyzer.Filters), func(name string) bool {
		return filters[name].isStemmer || name == filterStopEnglish
	})
	partial := plain.Analyze(text)
	if len(partial) == 0 {
		return word, false
	}
	last := partial[len(partial)-1]
	word = PrefixWord{LeadingTokens: complete, Prefix: last.Term}
	if index := len(complete) - 1; index >= 0 && complete[index].Start >= last.Start {
		word.LeadingTokens, word.Stem = complete[:index], complete[index].Term
	}
	return word, true
}
