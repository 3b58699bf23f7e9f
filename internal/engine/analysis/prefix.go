package analysis

import (
	"bytes"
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
	if name := s.Analyzer.Tokenizer; s.HasPartMarkers() && (name == tokenizerUnicode || name == tokenizerWhitespace) {
		return nil, false // A pair of parts omits the punctuation between them.
	}
	if bytes.ContainsAny(term, "0123456789") && slices.Contains(s.Analyzer.Filters, filterNumberVariants) {
		return nil, false
	}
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
