package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/occurrence"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// After maxCursorSteps, an occurrence.Finder takes over. With cursors, a repetitive phrase in a repetitive
	// document takes up to the product of their lengths.
	maxCursorSteps = 1 << 14
	// The rarest tokens of a phrase reject most documents, so the others are read only if these match.
	leadingTokenCount = 2
)

// phraseCursor walks the positions of one token of a phrase.
type phraseCursor struct {
	positions []uint32
	offset    uint32
}

// selectByClauses leaves the documents that satisfy the clauses that need no matchSet. Required clauses with
// several alternatives are checked if isScored, when their terms are loaded anyway, and the others if not.
func (e *evaluator) selectByClauses(isScored bool) error {
	if o := e.lookup.appliedOverlay; o != nil && isScored {
		return e.selectByOverlaidClause(o)
	}
	for i := range e.lookup.query.Clauses {
		c := &e.lookup.query.Clauses[i]
		if c.IsImplied || isScored != (!c.IsExcluded && len(c.Alternatives) > 1) || c.NeedsMatchSet() {
			continue
		}
		if err := e.selectByClause(c, nil); err != nil {
			return err
		}
	}
	return nil
}

// selectByClause takes the documents for which isKnown is true to have an alternative of c. isKnown may be nil.
func (e *evaluator) selectByClause(c *queryplan.Clause, isKnown func(*evaluation) bool) error {
	e.undecided = e.undecided[:0]
	for _, next := range e.remaining {
		if next.hasAlternative = isKnown != nil && isKnown(next); !next.hasAlternative {
			e.undecided = append(e.undecided, next)
		}
	}
	for i := 0; i < len(c.Alternatives) && len(e.undecided) > 0; i++ {
		matched, err := e.findSequence(&c.Alternatives[i], e.undecided)
		if err != nil {
			return err
		}
		for _, next := range matched {
			next.hasAlternative = true
		}
		e.undecided = slices.DeleteFunc(e.undecided, func(next *evaluation) bool { return next.hasAlternative })
	}
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return next.hasAlternative == c.IsExcluded })
	return nil
}

// orderTokens returns the tokens of s from the rarest to the most frequent.
func (e *evaluator) orderTokens(s *queryplan.Sequence) []queryplan.Token {
	e.tokens = append(e.tokens[:0], s.Tokens...)
	slices.SortStableFunc(e.tokens, func(left, right queryplan.Token) int {
		return cmp.Compare(e.terms[right.Term].chunk.factor, e.terms[left.Term].chunk.factor)
	})
	return e.tokens
}

// findSequence returns those of documents that contain s, which has no prefix. The result is valid until the next call.
func (e *evaluator) findSequence(s *queryplan.Sequence, documents []*evaluation) ([]*evaluation, error) {
	tokens := e.orderTokens(s)
	e.matched = append(e.matched[:0], documents...)
	requireTerm := func(term int) {
		e.loadTerm(term, e.matched)
		e.matched = slices.DeleteFunc(e.matched, func(next *evaluation) bool { return len(e.getPositions(next, term)) == 0 })
	}
	for _, part := range s.Parts {
		if part.Term != queryplan.NoTerm {
			requireTerm(part.Term)
		}
	}
	for checkedCount := 0; checkedCount < len(tokens) && len(e.matched) > 0; {
		checkedCount = min(max(4*checkedCount, leadingTokenCount), len(tokens))
		for _, token := range tokens[:checkedCount] {
			requireTerm(token.Term)
		}
		if s.IsConstrained() {
			e.matched = slices.DeleteFunc(e.matched, func(next *evaluation) bool {
				start, found := e.findPhrase(tokens[:checkedCount], s, next, 0)
				return !found || s.IsTitleOnly && start >= e.loadLayout(next.source.segment, next.document).BodyStart
			})
		}
	}
	return e.matched, e.lookup.PassCheckpoint()
}

// findPhrase returns the first position, from start on, at which some tokens of s occur within the title or within the
// body of a document. Their terms must be loaded. It finds nothing once a checkpoint has failed.
func (e *evaluator) findPhrase(tokens []queryplan.Token, s *queryplan.Sequence, document *evaluation, start uint32) (_ uint32, found bool) {
	cursors, lastOffset := e.phraseCursors[:0], uint32(0)
	for _, token := range tokens {
		cursors = append(cursors, phraseCursor{e.getPositions(document, token.Term), token.Offset})
		lastOffset = max(lastOffset, token.Offset)
	}
	e.phraseCursors = cursors
	// cursors[:next] have a position for a phrase at start.
	for next, stepCount := 0, 1; stepCount < maxCursorSteps && len(s.Parts) == 0; stepCount++ {
		earliest, exists := cursors[next].seekStart(start)
		switch {
		case !exists:
			return 0, false
		case earliest != start && next > 0:
			start, next = earliest, 0
		case next+1 < len(cursors):
			start, next = earliest, next+1
		default:
			bodyStart := e.loadLayout(document.source.segment, document.document).BodyStart
			switch {
			case earliest < bodyStart && bodyStart <= earliest+lastOffset:
				start, next = bodyStart, 0
			case len(tokens) == len(s.Tokens) && e.lacksMarker(s, document, earliest):
				start, next = earliest+1, 0
			default:
				return earliest, true
			}
		}
	}
	return e.findFirstStart(s, document, start)
}

// findFirstStart is findPhrase for all of s, in a time that depends only on the lengths of s and of the document.
func (e *evaluator) findFirstStart(s *queryplan.Sequence, document *evaluation, start uint32) (_ uint32, found bool) {
	base, err := e.findStarts(s, []*evaluation{document})
	bodyStart := e.loadLayout(document.source.segment, document.document).BodyStart
	for offset := range e.finder.Starts.ListBits {
		if first := base + offset; first >= start && (first >= bodyStart || first+s.LastOffset < bodyStart) {
			return first, err == nil
		}
	}
	return 0, false
}

// lacksMarker reports whether one of s.markers rules out an occurrence at start.
func (e *evaluator) lacksMarker(s *queryplan.Sequence, document *evaluation, start uint32) bool {
	hasTerm := func(term int, position uint32) bool {
		postings := &e.lookup.getPostings(int(document.sourceIndex))[term]
		return postings.GetCount() > 0 && postings.HasPositionIn(position, position+1)
	}
	return slices.ContainsFunc(s.Markers, func(marker queryplan.Token) bool {
		return hasTerm(s.IdentifierTerm, start+marker.Offset) && !hasTerm(marker.Term, start+marker.Offset)
	})
}

// seekStart returns the lowest start of a phrase, from start on, for which the token has a position.
func (c *phraseCursor) seekStart(start uint32) (earliest uint32, exists bool) {
	if c.positions = c.positions[countBelow(c.positions, start+c.offset):]; len(c.positions) == 0 {
		return 0, false
	}
	return c.positions[0] - c.offset, true
}

// countBelow returns the number of increasing positions below target, by a binary search without a branch.
func countBelow(positions []uint32, target uint32) (count int) {
	for rest := len(positions); rest > 0; rest /= 2 {
		count += (rest - rest/2) & int((int64(positions[count+rest/2])-int64(target))>>63)
	}
	return count
}

// findPosition returns the first of increasing positions that is at least target, or segment.NoPosition.
func findPosition(positions []uint32, target uint32) uint32 {
	if index := countBelow(positions, target); index < len(positions) {
		return positions[index]
	}
	return segment.NoPosition
}

// FindStarts sets e.finder.starts for s in the first of documents, and returns the position from which they count. It
// loads each term for all of documents, so that their cache misses overlap.
func (e *evaluator) findStarts(s *queryplan.Sequence, documents []*evaluation) (base uint32, err error) {
	first, source := documents[0], documents[0].source.segment
	getPositions := func(term int) []uint32 {
		if !first.occurrences[term].isLoaded && e.lookup.getPostings(int(first.sourceIndex))[term].GetCount() > 0 {
			e.loadTerm(term, documents)
		}
		return e.getPositions(first, term)
	}
	base = source.GetStart(first.document)
	bodyStart, end := e.loadLayout(source, first.document).BodyStart, source.GetStart(first.document+1)
	findPositions := func(term string) []uint32 {
		var postings segment.Postings
		if postings.Reset(source, source.FindTerm([]byte(e.lookup.namespace.FormatTerm(term)))); postings.GetCount() == 0 {
			return nil
		}
		e.reader.positions = postings.AppendRange(e.reader.positions[:0], base, end)
		return e.reader.positions
	}
	// A damaged start must not size an allocation.
	text := occurrence.Text{GetPositions: getPositions, FindPositions: findPositions, Base: base, BodyStart: bodyStart - base, PositionCount: min(end-base, source.GetPositionCount()), Meter: &e.lookup.Meter}
	return base, e.finder.FindStarts(s, &text)
}
