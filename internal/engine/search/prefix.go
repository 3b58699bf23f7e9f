package search

import (
	"bytes"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// queryPrefix is the last token of a word with a trailing '*'. It matches the terms that start with
// text, and the term stem, which the token is if the word is complete.
type queryPrefix struct {
	text string
	stem string // empty if a filter removes the token
}

func (p queryPrefix) matchesTerm(term []byte) bool {
	return bytes.HasPrefix(term, []byte(p.text)) || string(term) == p.stem
}

// prefixSet holds the distinct prefixes of a query.
type prefixSet struct {
	scored, excluded []queryPrefix
	// isRequired means that a match has every scored prefix.
	isRequired bool
}

func (s *prefixSet) isEmpty() bool { return len(s.scored)+len(s.excluded) == 0 }

func (s *prefixSet) matchesTerm(term []byte) bool {
	return slices.ContainsFunc(s.scored, func(prefix queryPrefix) bool { return prefix.matchesTerm(term) })
}

// addPrefixes adds the words with a trailing '*' to q, and returns the other items. The leading
// tokens of such a word are ordinary terms. An excluded word of several tokens is an ordinary phrase.
func (q *Query) addPrefixes(items []queryItem, matchAny bool) []queryItem {
	q.prefixes.isRequired = !matchAny
	ordinary := items[:0]
	for _, item := range items {
		if item.isQuoted || !strings.HasSuffix(item.text, "*") {
			ordinary = append(ordinary, item)
			continue
		}
		item.text = strings.TrimRight(item.text, "*")
		word, found := q.scheme.AnalyzePrefixWord([]byte(item.text))
		switch prefix := (queryPrefix{word.Prefix, word.Stem}); {
		case !found:
		case !item.isExcluded:
			q.prefixes.scored = appendDistinct(q.prefixes.scored, prefix)
			q.addLeadingTerms(word.LeadingTokens, !matchAny)
		case len(word.LeadingTokens) == 0:
			q.prefixes.excluded = appendDistinct(q.prefixes.excluded, prefix)
		default:
			ordinary = append(ordinary, item)
		}
	}
	return ordinary
}

func (q *Query) addLeadingTerms(tokens []analysis.Token, isRequired bool) {
	for _, token := range tokens {
		q.addTerm([]byte(token.Term), isRequired)
	}
}

func appendDistinct(prefixes []queryPrefix, next queryPrefix) []queryPrefix {
	if slices.Contains(prefixes, next) {
		return prefixes
	}
	return append(prefixes, next)
}
