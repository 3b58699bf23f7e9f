package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// After maxCursorSteps, an occurrenceFinder takes over. With cursors, a repetitive phrase in a repetitive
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
	for i := range e.lookup.query.clauses {
		c := &e.lookup.query.clauses[i]
		if c.isImplied || isScored != (!c.isExcluded && len(c.alternatives) > 1) || c.needsMatchSet() {
			continue
		}
		if err := e.selectByClause(c); err != nil {
			return err
		}
	}
	return nil
}

func (e *evaluator) selectByClause(c *clause) error {
	e.undecided = append(e.undecided[:0], e.remaining...)
	for _, next := range e.remaining {
		next.hasAlternative = false
	}
	for i := 0; i < len(c.alternatives) && len(e.undecided) > 0; i++ {
		matched, err := e.findSequence(&c.alternatives[i], e.undecided)
		if err != nil {
			return err
		}
		for _, next := range matched {
			next.hasAlternative = true
		}
		e.undecided = slices.DeleteFunc(e.undecided, func(next *evaluation) bool { return next.hasAlternative })
	}
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return next.hasAlternative == c.isExcluded })
	return nil
}

// orderTokens returns the tokens of s from the rarest to the most frequent.
func (e *evaluator) orderTokens(s *sequence) []sequenceToken {
	e.tokens = append(e.tokens[:0], s.tokens...)
	slices.SortStableFunc(e.tokens, func(left, right sequenceToken) int {
		return cmp.Compare(e.terms[right.term].chunk.factor, e.terms[left.term].chunk.factor)
	})
	return e.tokens
}

// findSequence returns those of documents that contain s, which has no prefix. The result is valid until the next call.
func (e *evaluator) findSequence(s *sequence, documents []*evaluation) ([]*evaluation, error) {
	tokens := e.orderTokens(s)
	e.matched = append(e.matched[:0], documents...)
	requireTerm := func(term int) {
		e.loadTerm(term, e.matched)
		e.matched = slices.DeleteFunc(e.matched, func(next *evaluation) bool { return len(e.getPositions(next, term)) == 0 })
	}
	for _, part := range s.parts {
		if part.term != noTerm {
			requireTerm(part.term)
		}
	}
	for checkedCount := 0; checkedCount < len(tokens) && len(e.matched) > 0; {
		checkedCount = min(max(4*checkedCount, leadingTokenCount), len(tokens))
		for _, token := range tokens[:checkedCount] {
			requireTerm(token.term)
		}
		if s.isConstrained() {
			e.matched = slices.DeleteFunc(e.matched, func(next *evaluation) bool {
				start, found := e.findPhrase(tokens[:checkedCount], s, next, 0)
				return !found || s.isTitleOnly && start >= e.loadLayout(next.source.segment, next.document).BodyStart
			})
		}
	}
	return e.matched, e.lookup.passCheckpoint()
}

// findPhrase returns the first position, from start on, at which some tokens of s occur within the title or within the
// body of a document. Their terms must be loaded. It finds nothing once a checkpoint has failed.
func (e *evaluator) findPhrase(tokens []sequenceToken, s *sequence, document *evaluation, start uint32) (_ uint32, found bool) {
	cursors, lastOffset := e.phraseCursors[:0], uint32(0)
	for _, token := range tokens {
		cursors = append(cursors, phraseCursor{e.getPositions(document, token.term), token.offset})
		lastOffset = max(lastOffset, token.offset)
	}
	e.phraseCursors = cursors
	// cursors[:next] have a position for a phrase at start.
	for next, stepCount := 0, 1; stepCount < maxCursorSteps && len(s.parts) == 0; stepCount++ {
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
			case len(tokens) == len(s.tokens) && e.lacksMarker(s, document, earliest):
				start, next = earliest+1, 0
			default:
				return earliest, true
			}
		}
	}
	return e.findFirstStart(s, document, start)
}

// findFirstStart is findPhrase for all of s, in a time that depends only on the lengths of s and of the document.
func (e *evaluator) findFirstStart(s *sequence, document *evaluation, start uint32) (_ uint32, found bool) {
	base, err := e.findStarts(s, []*evaluation{document})
	bodyStart := e.loadLayout(document.source.segment, document.document).BodyStart
	for offset := range e.finder.starts.listDocuments {
		if first := base + offset; first >= start && (first >= bodyStart || first+s.lastOffset < bodyStart) {
			return first, err == nil
		}
	}
	return 0, false
}

// lacksMarker reports whether one of s.markers rules out an occurrence at start.
func (e *evaluator) lacksMarker(s *sequence, document *evaluation, start uint32) bool {
	hasTerm := func(term int, position uint32) bool {
		postings := &e.lookup.getPostings(int(document.sourceIndex))[term]
		return postings.GetCount() > 0 && postings.HasPositionIn(position, position+1)
	}
	return slices.ContainsFunc(s.markers, func(marker sequenceToken) bool {
		return hasTerm(s.identifierTerm, start+marker.offset) && !hasTerm(marker.term, start+marker.offset)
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
