package analysis

import (
	"slices"
	"strings"
	"unicode"
)

// KeepsUnstemmed reports whether an index has each word as it was written, apart from folding.
func (s *Scheme) KeepsUnstemmed() bool {
	stemmer := slices.IndexFunc(s.Analyzer.Filters, func(name string) bool { return strings.HasPrefix(name, "stem_") })
	return stemmer < 0 || slices.Contains(s.Analyzer.Filters[:stemmer], filterKeepUnstemmed)
}

// ListInflections returns the regular English forms of word, which is its own stem, that have the same stem. Some are no words.
func (s *Scheme) ListInflections(word string) (forms []string) {
	if len(word) < 3 || !slices.Contains(s.Analyzer.Filters, "stem_english") || strings.ContainsFunc(word, func(r rune) bool { return r < 'a' || r > 'z' }) {
		return nil
	}
	p := queryPipelines.Get().(*pipeline)
	defer queryPipelines.Put(p)
	last, plural, base := word[len(word)-1:], word+"s", strings.TrimSuffix(word, "e")
	if strings.Contains("sxzh", last) {
		plural = word + "es"
	}
	text := plural + " " + base + "ed " + base + "ing"
	if strings.Contains("bdgmnprt", last) && strings.Contains("aeiou", word[len(word)-2:len(word)-1]) {
		text += " " + word + last + "ed " + word + last + "ing"
	}
	p.tokenizeText(tokenizers[tokenizerSimple], []byte(text))
	filters["stem_english"].apply(p)
	for _, t := range p.tokens {
		if string(p.getTerm(t)) == word {
			forms = append(forms, text[t.start:t.end])
		}
	}
	return forms
}

// IsOrdinaryWord reports whether text has only letters of a script with spaces, and is no identifier such as getUser.
func IsOrdinaryWord(text string) bool {
	followsLower := false
	for _, r := range text {
		if !unicode.In(r, unicode.Letter, unicode.Mark) || getRuneClass(r)&classUnspaced != 0 || followsLower && unicode.IsUpper(r) {
			return false
		}
		followsLower = unicode.IsLower(r)
	}
	return true
}
