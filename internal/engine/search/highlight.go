package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// highlighter holds the sequences of a query that are not excluded.
type highlighter struct {
	byTerm      [][]*sequence // by scored term
	withPrefix  []*sequence
	bodyPhrases []*sequence // without a prefix
	maxOffset   uint32      // the highest lastOffset
	// sourcePrefixes is the result of buildSourcePrefixes.
	sourcePrefixes [][]byte
}

// textToken is a term at a position of an analyzed text.
type textToken struct {
	byteRange
	id       analysis.TermID
	term     int // index in Query.terms, or -1 for a completion that is no scored term
	position int
}

// prepareHighlighter must be called before q.clauses has exclusions.
func (q *Query) prepareHighlighter() {
	h := &q.highlighter
	h.byTerm = make([][]*sequence, q.scoredCount)
	for _, c := range slices.Concat(q.clauses, q.words) {
		for i := range c.alternatives {
			s := &c.alternatives[i]
			h.maxOffset = max(h.maxOffset, s.lastOffset)
			for _, token := range s.tokens {
				if known := h.byTerm[token.term]; len(known) == 0 || known[len(known)-1] != s {
					h.byTerm[token.term] = append(known, s)
				}
			}
			switch {
			case s.hasPrefix():
				h.withPrefix = append(h.withPrefix, s)
			case s.isTitleOnly:
			case s.isPhrase():
				h.bodyPhrases = append(h.bodyPhrases, s)
			default:
				q.terms[s.tokens[0].term].isStandalone = true
			}
		}
	}
	h.sourcePrefixes = q.buildSourcePrefixes()
}

// HighlightTitle returns the increasing, disjoint byte ranges of what q matches in title.
func (q *Query) HighlightTitle(title []byte) [][2]int {
	pool := q.analyzerPool
	if q.scheme.Analyzer.StripHTML {
		pool = getAnalyzerPool(q.scheme.Analyzer)
	}
	a := pool.Get().(*textAnalyzer)
	defer a.release()
	whole := byteRange{0, len(title)}
	return buildHighlights(a.findMatches(q, title, whole, true), whole)
}

// findMatches returns the tokens of the query's sequences in the given part of a title or body, by increasing
// start. A phrase that matches as far as part reaches is assumed to continue in the rest of field.
func (a *textAnalyzer) findMatches(q *Query, field []byte, part byteRange, isTitle bool) []byteRange {
	h, text := &q.highlighter, field[part.start:part.end]
	if h.sourcePrefixes != nil && !isTitle {
		text = a.selectWords(text, h.sourcePrefixes)
	}
	a.collectTokens(q, text)
	isOutside := func(position int) bool {
		return position < 0 && part.start > 0 || position > int(a.field.Positions[len(a.field.Positions)-1]) && part.end < len(field)
	}
	a.matches = a.matches[:0]
	for _, token := range a.tokens {
		isMatch := func(s *sequence) bool { return (isTitle || !s.isTitleOnly) && a.isInSequence(q, token, s, isOutside) }
		if token.term >= 0 && slices.ContainsFunc(h.byTerm[token.term], isMatch) || slices.ContainsFunc(h.withPrefix, isMatch) {
			start := part.start + token.start
			a.matches = append(a.matches, byteRange{start, min(part.start+token.end, alignToRune(field, start+maxMatchBytes))})
		}
	}
	slices.SortFunc(a.matches, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	return a.matches
}

// collectTokens sets a.tokens to the scored terms and the completions in text, by position.
func (a *textAnalyzer) collectTokens(q *Query, text []byte) {
	f := &a.field
	a.analyzer.AnalyzeField(text, f)
	a.tokens = a.tokens[:0]
	addToken := func(id analysis.TermID, position, start, end uint32) {
		term := a.analyzer.GetTerm(id)
		index, exists := q.termIndexes[string(term)]
		if !exists || index >= q.scoredCount {
			index = -1
		}
		if index >= 0 || slices.ContainsFunc(q.prefixes[:q.scoredPrefixCount], func(p queryPrefix) bool { return p.matchesTerm(term) }) {
			a.tokens = append(a.tokens, textToken{byteRange{int(start), int(end)}, id, index, int(position)})
		}
	}
	for i, id := range f.Terms {
		addToken(id, f.Positions[i], f.Starts[i], f.Ends[i])
	}
	for _, variant := range f.Variants {
		addToken(variant.Term, f.Positions[variant.TokenIndex], variant.Start, variant.End)
	}
	slices.SortFunc(a.tokens, func(left, right textToken) int { return cmp.Compare(left.position, right.position) })
}

// isInSequence reports whether token is part of an occurrence of s.
func (a *textAnalyzer) isInSequence(q *Query, token textToken, s *sequence, isOutside func(position int) bool) bool {
	isCompletion := func(t textToken) bool { return q.prefixes[s.prefix].matchesTerm(a.analyzer.GetTerm(t.id)) }
	hasToken := func(position int, isExpected func(textToken) bool) bool {
		index, _ := slices.BinarySearchFunc(a.tokens, position,
			func(t textToken, position int) int { return cmp.Compare(t.position, position) })
		for ; index < len(a.tokens) && a.tokens[index].position == position; index++ {
			if isExpected(a.tokens[index]) {
				return true
			}
		}
		return isOutside(position)
	}
	startsAt := func(start int) bool {
		for _, expected := range s.tokens {
			if !hasToken(start+int(expected.offset), func(t textToken) bool { return t.term == expected.term }) {
				return false
			}
		}
		return !s.hasPrefix() || hasToken(start+int(s.lastOffset), isCompletion)
	}
	return s.hasPrefix() && isCompletion(token) && startsAt(token.position-int(s.lastOffset)) ||
		slices.ContainsFunc(s.tokens, func(t sequenceToken) bool { return t.term == token.term && startsAt(token.position-int(t.offset)) })
}
