package search

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// highlighter holds the sequences of a query that are not excluded.
type highlighter struct {
	// sequences omits the single terms that match in any field, which have queryTerm.isStandalone.
	sequences   []*sequence
	withPrefix  []*sequence
	bodyPhrases []*sequence // without a prefix
	maxOffset   uint32      // bounds the distance between two tokens of one occurrence
	hasParts    bool        // in one of sequences

	// prepareOnce guards the remaining fields, which only a query that reads texts needs.
	prepareOnce  sync.Once
	analyzerPool *sync.Pool
	// sourcePrefixes is the result of buildSourcePrefixes.
	sourcePrefixes [][]byte
	// prefixesByTerm has the indexes of the scored prefixes by their texts and stems. It is nil up to maxScannedTerms prefixes.
	prefixesByTerm map[string][]int
}

func (q *Query) indexPrefixes() map[string][]int {
	if q.scoredPrefixCount <= maxScannedTerms {
		return nil
	}
	byTerm := map[string][]int{}
	for i, prefix := range q.prefixes[:q.scoredPrefixCount] {
		if byTerm[prefix.text] = append(byTerm[prefix.text], i); prefix.stem != prefix.text {
			byTerm[prefix.stem] = append(byTerm[prefix.stem], i)
		}
	}
	return byTerm
}

// findPrefixes returns the indexes of the scored prefixes that term completes. They may repeat, and are valid until the next call.
func (a *textAnalyzer) findPrefixes(q *Query, term []byte) []int {
	a.prefixIndexes = a.prefixIndexes[:0]
	addIfMatching := func(index int) {
		if q.prefixes[index].matchesTerm(term) {
			a.prefixIndexes = append(a.prefixIndexes, index)
		}
	}
	if q.highlighter.prefixesByTerm == nil {
		for index := range q.scoredPrefixCount {
			addIfMatching(index)
		}
		return a.prefixIndexes
	}
	for end := range len(term) + 1 {
		for _, index := range q.highlighter.prefixesByTerm[string(term[:end])] {
			addIfMatching(index)
		}
	}
	return a.prefixIndexes
}

// textToken is an occurrence of a term of the query, or of a completion, in an analyzed text.
type textToken struct {
	start, end, position uint32
	id                   analysis.TermID
	term                 int32 // index in Query.terms, or -1 for a completion that is none of them
	isMatch              bool
}

// textMatch is a textToken that belongs to an occurrence of a sequence.
type textMatch struct {
	byteRange
	term int32
}

// prepareHighlighter takes the words and phrases that are not excluded.
func (q *Query) prepareHighlighter(included []clause) {
	h := &q.highlighter
	for _, c := range included {
		for i := range c.alternatives {
			s := &c.alternatives[i]
			switch {
			case s.hasPrefix():
				h.withPrefix = append(h.withPrefix, s)
			case s.isTitleOnly:
			case s.isPhrase():
				h.bodyPhrases = append(h.bodyPhrases, s)
			default:
				q.terms[s.tokens[0].term].isStandalone = true
				continue
			}
			h.hasParts = h.hasParts || len(s.parts) > 0
			h.sequences, h.maxOffset = append(h.sequences, s), max(h.maxOffset, s.lastOffset+uint32(len(s.parts)))
		}
	}
	h.sourcePrefixes = q.buildSourcePrefixes()
}

// HighlightTitle returns the increasing, disjoint byte ranges of what q matches in title, whose document has a body of
// bodyType.
func (q *Query) HighlightTitle(title []byte, bodyType document.ContentType, budget TextBudget) ([][2]int, error) {
	a := q.acquireAnalyzer(budget)
	defer a.release()
	whole := byteRange{0, len(title)}
	a.collectTokens(q, title, analysis.GetTitleType(bodyType))
	return buildHighlights(a.findMatches(q, title, whole, true), whole), a.checkpointError
}

// findMatches returns those of a.tokens, which are from the given part of a title or body, that belong to an
// occurrence of one of the query's sequences, by increasing start. Some are missing once a checkpoint has failed.
func (a *textAnalyzer) findMatches(q *Query, field []byte, part byteRange, isTitle bool) []textMatch {
	for _, s := range q.highlighter.sequences {
		if (isTitle || !s.isTitleOnly) && a.markOccurrences(q, s) != nil {
			return nil
		}
	}
	a.matches = a.matches[:0]
	for _, token := range a.tokens {
		if start := part.start + int(token.start); token.isMatch {
			// A token has no bytes of its own if it is a part of the folding of one character, as 1 is of ½.
			_, minBytes := utf8.DecodeRune(field[start:])
			end := min(max(part.start+int(token.end), start+minBytes), alignToRune(field, start+maxMatchBytes))
			a.matches = append(a.matches, textMatch{byteRange{start, end}, token.term})
		}
	}
	slices.SortFunc(a.matches, func(left, right textMatch) int { return cmp.Compare(left.start, right.start) })
	return a.matches
}

// collectTokens sets a.tokens to the query's terms and the completions in text, with their markers, grouped by term.
func (a *textAnalyzer) collectTokens(q *Query, text []byte, contentType document.ContentType) {
	f := &a.field
	isSelected := func(term []byte) bool {
		return findTerm(q, term) != noTerm || a.isMarkerOfQuery(q, term) || q.scoredPrefixCount > 0 && len(a.findPrefixes(q, term)) > 0
	}
	selector := analysis.TermSelector{IsSelected: isSelected, CheckSection: a.checkSection, ReservePipeline: a.reservePipeline}
	if err := a.analyzer.AnalyzeSelected(text, contentType, f, selector); err != nil {
		a.checkpointError = err
	}
	a.tokens = a.tokens[:0]
	addToken := func(id analysis.TermID, position, start, end uint32) {
		if a.addWork(q.scoredPrefixCount) != nil {
			return
		}
		term := a.analyzer.GetTerm(id)
		index := findTerm(q, term)
		exists := index != noTerm
		term = bytes.TrimPrefix(term, []byte{byte(analysis.InitialMarker)})
		if exists || q.scoredPrefixCount > 0 && len(a.findPrefixes(q, term)) > 0 {
			a.tokens = append(a.tokens, textToken{start: start, end: end, position: position, id: id, term: int32(index), isMatch: exists && q.terms[index].isStandalone})
		}
	}
	for i, id := range f.Terms {
		addToken(id, f.Positions[i], f.Starts[i], f.Ends[i])
	}
	for _, variant := range f.Variants {
		addToken(variant.Term, f.Positions[variant.TokenIndex], variant.Start, variant.End)
	}
	slices.SortFunc(a.tokens, func(left, right textToken) int { return cmp.Compare(left.term, right.term) })
}

// isMarkerOfQuery reports whether term is a marker that orders the parts of a sequence, one whose term may be cut, or one of a term of q or a completion.
func (a *textAnalyzer) isMarkerOfQuery(q *Query, term []byte) bool {
	marked, isMarker := analysis.CutPartMarker(term)
	return isMarker && (len(marked) == 0 && q.highlighter.hasParts || len(term) > analysis.MaxTermBytes-utf8.UTFMax ||
		findTerm(q, marked) != noTerm || q.scoredPrefixCount > 0 && len(a.findPrefixes(q, marked)) > 0)
}

// countPositions returns the number of positions of the analyzed text.
func (a *textAnalyzer) countPositions() uint32 {
	if positions := a.field.Positions; len(positions) > 0 {
		return positions[len(positions)-1] + 1
	}
	return 0
}

// measureContext returns the numbers of positions before and after those of a.tokens that overlap part.
func (a *textAnalyzer) measureContext(part byteRange) (before, after uint32) {
	before, after = math.MaxUint32, math.MaxUint32
	for _, token := range a.tokens {
		if int(token.end) >= part.start && int(token.start) <= part.end {
			before, after = min(before, token.position), min(after, a.countPositions()-1-token.position)
		}
	}
	return before, after
}

// markedCompletionTerm stands for sequence.markedPrefix, as Query.completionTerm does for its prefix.
const markedCompletionTerm = math.MaxInt32

// visitTokens visits those of a.tokens that have a term of s.
func (a *textAnalyzer) visitTokens(q *Query, s *sequence, term int, visit func(*textToken)) {
	var prefix *queryPrefix
	tokens := a.tokens
	switch {
	case term == markedCompletionTerm:
		prefix = s.markedPrefix
	case s.hasPrefix() && term == q.completionTerm:
		prefix = &q.prefixes[s.prefix]
	default:
		compareTerm := func(token textToken, term int) int { return cmp.Compare(int(token.term), term) }
		start, _ := slices.BinarySearchFunc(tokens, term, compareTerm)
		end, _ := slices.BinarySearchFunc(tokens, term+1, compareTerm)
		tokens = tokens[start:end]
	}
	for i := 0; i < len(tokens) && a.addWork(0) == nil; i++ {
		if prefix == nil || prefix.matchesTerm(a.analyzer.GetTerm(tokens[i].id)) {
			visit(&tokens[i])
		}
	}
}

// findVariants returns the positions of the analyzed text's matching variants. The result is valid until the next call.
func (a *textAnalyzer) findVariants(matchesTerm func([]byte) bool) []uint32 {
	if a.addWork(len(a.field.Variants)) != nil {
		return nil
	}
	a.positions = a.positions[:0]
	for _, variant := range a.field.Variants {
		if matchesTerm(a.analyzer.GetTerm(variant.Term)) {
			a.positions = append(a.positions, a.field.Positions[variant.TokenIndex])
		}
	}
	return a.positions
}

// markOccurrences sets isMatch in the tokens of each occurrence of s.
func (a *textAnalyzer) markOccurrences(q *Query, s *sequence) error {
	if s.lastOffset >= a.countPositions() {
		return nil
	}
	completed := *s
	if s.hasPrefix() {
		completed.tokens = append(slices.Clip(s.tokens), sequenceToken{q.completionTerm, s.lastOffset})
	}
	if s.markedPrefix != nil {
		completed.markers = append(slices.Clip(s.markers), sequenceToken{markedCompletionTerm, s.lastOffset})
	}
	text := positionSource{positionCount: a.countPositions(), meter: &a.workMeter, getPositions: func(term int) []uint32 {
		a.positions = a.positions[:0]
		a.visitTokens(q, s, term, func(token *textToken) { a.positions = append(a.positions, token.position) })
		return a.positions
	}}
	text.findPositions = func(marker string) []uint32 {
		return a.findVariants(func(term []byte) bool { return string(term) == marker })
	}
	if err := a.finder.findStarts(&completed, &text); err != nil || a.finder.starts.isEmpty() {
		return err
	}
	if s.hasPrefix() && s.lastOffset == 0 {
		findCompletions := func(ordinal int) []uint32 {
			return a.findVariants(q.prefixes[s.prefix].markPrefix(ordinal).matchesTerm)
		}
		a.finder.mapEnds(a.finder.starts, &text, findCompletions, getFirstPart)
	}
	return a.finder.visitOccurrences(&completed, &a.workMeter, func(term int, positions positionSet) {
		a.visitTokens(q, s, term, func(token *textToken) { token.isMatch = token.isMatch || positions.getBit(token.position) != 0 })
	})
}
