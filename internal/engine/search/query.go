package search

import (
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Query is a parsed query. It is safe for concurrent use.
type Query struct {
	scheme *analysis.Scheme
	// terms are distinct. The first scoredCount are scored, and are the terms of Statistics; the
	// others occur only in exclusions.
	terms       []queryTerm
	termIndexes map[string]int
	scoredCount int
	phrases     []phrase // required, of several tokens each
	exclusions  []phrase
	prefixes    prefixSet

	analyzerPool   *sync.Pool // of *textAnalyzer
	sourcePrefixes [][]byte   // see buildSourcePrefixes
}

type queryTerm struct {
	text       []byte
	isRequired bool
}

// phrase is a non-empty sequence of tokens.
type phrase []phraseToken

type phraseToken struct {
	term   int    // index in Query.terms
	offset uint32 // positions after the first token
}

// queryItem is a bare word or the text between quotes.
type queryItem struct {
	text                 string
	isQuoted, isExcluded bool
}

// ParseQuery parses text, which is never a syntax error. Every token of a bare word is required
// unless matchAny is set; a quoted phrase is always required; a leading '-' excludes a word or phrase;
// a trailing '*' makes a word a prefix.
func ParseQuery(scheme *analysis.Scheme, text string, matchAny bool) *Query {
	q := &Query{scheme: scheme, termIndexes: map[string]int{}, analyzerPool: getAnalyzerPool(scheme)}
	a := q.analyzerPool.Get().(*textAnalyzer)
	defer a.release()
	items := q.addPrefixes(splitItems(text), matchAny)
	for _, item := range items {
		if item.isExcluded {
			continue
		}
		tokens := q.addTokens(a, item.text, item.isQuoted || !matchAny)
		if item.isQuoted && len(tokens) > 1 {
			q.phrases = append(q.phrases, tokens)
		}
	}
	q.scoredCount = len(q.terms)
	q.sourcePrefixes = q.buildSourcePrefixes()
	for _, item := range items {
		if !item.isExcluded {
			continue
		}
		if tokens := q.addTokens(a, item.text, false); len(tokens) > 0 {
			q.exclusions = append(q.exclusions, tokens)
		}
	}
	return q
}

// splitItems cuts text at whitespace and quotes. A quote opens a phrase wherever it stands, and an
// unclosed phrase ends with text.
func splitItems(text string) []queryItem {
	var items []queryItem
	for {
		text = strings.TrimLeftFunc(text, unicode.IsSpace)
		if text == "" {
			return items
		}
		var item queryItem
		text, item.isExcluded = strings.CutPrefix(text, "-")
		text, item.isQuoted = strings.CutPrefix(text, `"`)
		if item.isQuoted {
			item.text, text, _ = strings.Cut(text, `"`)
		} else if end := strings.IndexFunc(text, func(r rune) bool { return r == '"' || unicode.IsSpace(r) }); end >= 0 {
			item.text, text = text[:end], text[end:]
		} else {
			item.text, text = text, ""
		}
		items = append(items, item)
	}
}

// addTokens analyzes text, adds its terms to q, and returns its tokens.
func (q *Query) addTokens(a *textAnalyzer, text string, isRequired bool) phrase {
	a.analyzer.AnalyzeField([]byte(text), &a.field)
	result := make(phrase, len(a.field.Terms))
	for i, id := range a.field.Terms {
		result[i] = phraseToken{q.addTerm(a.analyzer.GetTerm(id), isRequired), a.field.Positions[i] - a.field.Positions[0]}
	}
	return result
}

// addTerm returns the index of term in q.terms.
func (q *Query) addTerm(term []byte, isRequired bool) int {
	index, exists := q.termIndexes[string(term)]
	if !exists {
		index = len(q.terms)
		q.termIndexes[string(term)] = index
		q.terms = append(q.terms, queryTerm{text: slices.Clone(term)})
	}
	if isRequired {
		q.terms[index].isRequired = true
	}
	return index
}

// isScoredTerm reports whether an occurrence of term adds to a score.
func (q *Query) isScoredTerm(term []byte) bool {
	index, exists := q.termIndexes[string(term)]
	return exists && index < q.scoredCount || q.prefixes.matchesTerm(term)
}
