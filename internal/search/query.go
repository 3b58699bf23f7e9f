package search

import (
	"strings"
	"sync"
	"unicode"

	"github.com/genswitch/genswitch/internal/analysis"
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

	poolLookup   sync.Once
	analyzerPool *sync.Pool // of *snippetAnalyzer; written under poolLookup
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
// unless matchAny is set; a quoted phrase is always required; a leading '-' excludes a word or phrase.
func ParseQuery(scheme *analysis.Scheme, text string, matchAny bool) *Query {
	q := &Query{scheme: scheme, termIndexes: map[string]int{}}
	items := splitItems(text)
	for _, item := range items {
		if item.isExcluded {
			continue
		}
		tokens := q.addTokens(item.text, item.isQuoted || !matchAny)
		if item.isQuoted && len(tokens) > 1 {
			q.phrases = append(q.phrases, tokens)
		}
	}
	q.scoredCount = len(q.terms)
	for _, item := range items {
		if !item.isExcluded {
			continue
		}
		if tokens := q.addTokens(item.text, false); len(tokens) > 0 {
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
func (q *Query) addTokens(text string, isRequired bool) phrase {
	tokens := q.scheme.Analyze([]byte(text))
	result := make(phrase, len(tokens))
	for i, token := range tokens {
		index, exists := q.termIndexes[token.Term]
		if !exists {
			index = len(q.terms)
			q.termIndexes[token.Term] = index
			q.terms = append(q.terms, queryTerm{text: []byte(token.Term)})
		}
		if isRequired {
			q.terms[index].isRequired = true
		}
		result[i] = phraseToken{index, uint32(token.Position - tokens[0].Position)}
	}
	return result
}
