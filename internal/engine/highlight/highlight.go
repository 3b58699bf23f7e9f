// Package highlight finds the matches of a query in titles and bodies, and cuts snippets and passages around them.
package highlight

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/occurrence"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Highlighter finds what a plan matches in texts. It is safe for concurrent use.
type Highlighter struct {
	*queryplan.Plan

	// prepareOnce guards the remaining fields, which only a query that reads texts needs.
	prepareOnce  sync.Once
	analyzerPool *sync.Pool
	// sourcePrefixes is the result of buildSourcePrefixes.
	sourcePrefixes [][]byte
	// prefixesByTerm has the indexes of the scored prefixes by their texts and stems. It is nil up to queryplan.MaxScannedTerms prefixes.
	prefixesByTerm map[string][]int
}

// NewHighlighter returns a highlighter of plan.
func NewHighlighter(plan *queryplan.Plan) *Highlighter { return &Highlighter{Plan: plan} }

func (h *Highlighter) indexPrefixes() map[string][]int {
	if h.ScoredPrefixCount <= queryplan.MaxScannedTerms {
		return nil
	}
	byTerm := map[string][]int{}
	for i, prefix := range h.Prefixes[:h.ScoredPrefixCount] {
		if byTerm[prefix.Text] = append(byTerm[prefix.Text], i); prefix.Stem != prefix.Text {
			byTerm[prefix.Stem] = append(byTerm[prefix.Stem], i)
		}
	}
	return byTerm
}

// findPrefixes returns the indexes of the scored prefixes that term completes. They may repeat, and are valid until the next call.
func (a *textAnalyzer) findPrefixes(h *Highlighter, term []byte) []int {
	a.prefixIndexes = a.prefixIndexes[:0]
	addIfMatching := func(index int) {
		if h.Prefixes[index].MatchesTerm(term) {
			a.prefixIndexes = append(a.prefixIndexes, index)
		}
	}
	if h.prefixesByTerm == nil {
		for index := range h.ScoredPrefixCount {
			addIfMatching(index)
		}
		return a.prefixIndexes
	}
	for end := range len(term) + 1 {
		for _, index := range h.prefixesByTerm[string(term[:end])] {
			addIfMatching(index)
		}
	}
	return a.prefixIndexes
}

// textToken is an occurrence of a term of the query, or of a completion, in an analyzed text.
type textToken struct {
	start, end, position uint32
	id                   analysis.TermID
	term                 int32 // index in Plan.Terms, or -1 for a completion that is none of them
	isMatch              bool
}

// textMatch is a textToken that belongs to an occurrence of a sequence.
type textMatch struct {
	byteRange
	term int32
}

// HighlightTitle returns the increasing, disjoint byte ranges of what h matches in title, whose document has a body of
// bodyType.
func (h *Highlighter) HighlightTitle(title []byte, bodyType document.ContentType, budget Budget) ([][2]int, error) {
	a := h.acquireAnalyzer(budget)
	defer a.release()
	whole := byteRange{0, len(title)}
	a.collectTokens(h, title, analysis.GetTitleType(bodyType))
	return buildHighlights(a.findMatches(h, title, whole, true), whole), a.CheckpointError
}

// findMatches returns those of a.tokens, which are from the given part of a title or body, that belong to an
// occurrence of one of the query's sequences, by increasing start. Some are missing once a checkpoint has failed.
func (a *textAnalyzer) findMatches(h *Highlighter, field []byte, part byteRange, isTitle bool) []textMatch {
	for _, s := range h.Highlights.Sequences {
		if (isTitle || !s.IsTitleOnly) && a.markOccurrences(h, s) != nil {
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
func (a *textAnalyzer) collectTokens(h *Highlighter, text []byte, contentType document.ContentType) {
	f := &a.field
	if err := a.analyzer.AnalyzeSelected(text, contentType, f, a.selector); err != nil {
		a.CheckpointError = err
	}
	a.tokens = a.tokens[:0]
	addToken := func(id analysis.TermID, position, start, end uint32) {
		if a.AddWork(h.ScoredPrefixCount) != nil {
			return
		}
		term := a.analyzer.GetTerm(id)
		index := queryplan.FindTerm(h.Plan, term)
		exists := index != queryplan.NoTerm
		if exists || h.ScoredPrefixCount > 0 && len(a.findPrefixes(h, bytes.TrimPrefix(term, []byte{byte(analysis.InitialMarker)}))) > 0 {
			a.tokens = append(a.tokens, textToken{start: start, end: end, position: position, id: id, term: int32(index), isMatch: exists && h.Terms[index].IsStandalone})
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

// isSelected is analysis.TermSelector.IsSelected.
func (a *textAnalyzer) isSelected(term []byte) bool {
	h := a.highlighter
	return queryplan.FindTerm(h.Plan, term) != queryplan.NoTerm || a.isMarkerOfQuery(h, term) || h.ScoredPrefixCount > 0 && len(a.findPrefixes(h, term)) > 0
}

// isMarkerOfQuery reports whether term is a marker that orders the parts of a sequence, one whose term may be cut, or one of a term of h or a completion.
func (a *textAnalyzer) isMarkerOfQuery(h *Highlighter, term []byte) bool {
	marked, isMarker := analysis.CutPartMarker(term)
	return isMarker && (len(marked) == 0 && h.Highlights.HasParts || len(term) > analysis.MaxTermBytes-utf8.UTFMax ||
		queryplan.FindTerm(h.Plan, marked) != queryplan.NoTerm || h.ScoredPrefixCount > 0 && len(a.findPrefixes(h, marked)) > 0)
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

// markedCompletionTerm stands for sequence.MarkedPrefix, as Plan.CompletionTerm does for its prefix.
const markedCompletionTerm = math.MaxInt32

// visitTokens visits those of a.tokens that have a term of s.
func (a *textAnalyzer) visitTokens(h *Highlighter, s *queryplan.Sequence, term int, visit func(*textToken)) {
	var prefix *queryplan.Prefix
	tokens := a.tokens
	switch {
	case term == markedCompletionTerm:
		prefix = s.MarkedPrefix
	case s.HasPrefix() && term == h.CompletionTerm:
		prefix = &h.Prefixes[s.Prefix]
	default:
		compareTerm := func(token textToken, term int) int { return cmp.Compare(int(token.term), term) }
		start, _ := slices.BinarySearchFunc(tokens, term, compareTerm)
		end, _ := slices.BinarySearchFunc(tokens, term+1, compareTerm)
		tokens = tokens[start:end]
	}
	for i := 0; i < len(tokens) && a.AddWork(0) == nil; i++ {
		if prefix == nil || prefix.MatchesTerm(a.analyzer.GetTerm(tokens[i].id)) {
			visit(&tokens[i])
		}
	}
}

// findVariants returns the positions of the analyzed text's matching variants. The result is valid until the next call.
func (a *textAnalyzer) findVariants(matchesTerm func([]byte) bool) []uint32 {
	if a.AddWork(len(a.field.Variants)) != nil {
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
func (a *textAnalyzer) markOccurrences(h *Highlighter, s *queryplan.Sequence) error {
	if s.LastOffset >= a.countPositions() {
		return nil
	}
	completed := *s
	if s.HasPrefix() {
		completed.Tokens = append(slices.Clip(s.Tokens), queryplan.Token{Term: h.CompletionTerm, Offset: s.LastOffset})
	}
	if s.MarkedPrefix != nil {
		completed.Markers = append(slices.Clip(s.Markers), queryplan.Token{Term: markedCompletionTerm, Offset: s.LastOffset})
	}
	text := occurrence.Text{PositionCount: a.countPositions(), Meter: &a.Meter, GetPositions: func(term int) []uint32 {
		a.positions = a.positions[:0]
		a.visitTokens(h, s, term, func(token *textToken) { a.positions = append(a.positions, token.position) })
		return a.positions
	}}
	text.FindPositions = func(marker string) []uint32 {
		return a.findVariants(func(term []byte) bool { return string(term) == marker })
	}
	if err := a.finder.FindStarts(&completed, &text); err != nil || a.finder.Starts.IsEmpty() {
		return err
	}
	if s.HasPrefix() && s.LastOffset == 0 {
		findCompletions := func(ordinal int) []uint32 {
			return a.findVariants(h.Prefixes[s.Prefix].MarkPrefix(ordinal).MatchesTerm)
		}
		a.finder.MapEnds(a.finder.Starts, &text, findCompletions, occurrence.GetFirstPart)
	}
	return a.finder.VisitOccurrences(&completed, &a.Meter, func(term int, positions occurrence.PositionSet) {
		a.visitTokens(h, s, term, func(token *textToken) { token.isMatch = token.isMatch || positions.GetBit(token.position) != 0 })
	})
}
