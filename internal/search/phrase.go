package search

import "github.com/genswitch/genswitch/internal/segment"

// stepsPerCancellationCheck bounds the work between two checks of the context. A repetitive phrase
// in a repetitive document takes up to the product of their lengths.
const stepsPerCancellationCheck = 1 << 16

// phraseCursor walks the positions of one token of a phrase.
type phraseCursor struct {
	term      *termScorer
	positions *segment.Positions // nil until it is needed
	index     int
	offset    uint32
}

// matchPhrases reports whether document contains every required phrase and no excluded one. start is
// the position of an occurrence of the last required phrase.
func (s *searcher) matchPhrases(document uint32) (start uint32, isMatch bool, err error) {
	for _, required := range s.query.phrases {
		if start, isMatch, err = s.findPhrase(required, document); !isMatch {
			return 0, false, err
		}
	}
	for _, excluded := range s.query.exclusions {
		if _, isExcluded, err := s.findPhrase(excluded, document); isExcluded || err != nil {
			return 0, false, err
		}
	}
	return start, true, nil
}

// findPhrase looks for tokens within the title or within the body of document. It returns the first
// position at which they start, or 0 for a single token.
func (s *searcher) findPhrase(tokens phrase, document uint32) (start uint32, found bool, err error) {
	cursors := s.phraseCursors[:0]
	for _, token := range tokens {
		term := &s.terms[token.term]
		if !term.isInSegment {
			return 0, false, nil
		}
		// Two rare terms reject most documents, so they come first and the others are seldom read.
		cursors = append(cursors, phraseCursor{term: term, offset: token.offset})
		for first := range min(len(cursors)-1, 2) {
			if last := &cursors[len(cursors)-1]; last.term.cursor.GetPostingCount() < cursors[first].term.cursor.GetPostingCount() {
				cursors[first], *last = *last, cursors[first]
			}
		}
	}
	if s.phraseCursors = cursors; len(tokens) == 1 {
		return 0, cursors[0].term.cursor.Seek(document) == document, nil
	}
	lastOffset := tokens[len(tokens)-1].offset
	// cursors[:next] have a position for a phrase at start. cursors[0] is the rarest.
	for next, stepCount := 0, 1; ; stepCount++ {
		if stepCount%stepsPerCancellationCheck == 0 && s.ctx.Err() != nil {
			return 0, false, s.ctx.Err()
		}
		earliest, exists := cursors[next].seekStart(document, start)
		switch {
		case !exists:
			return 0, false, nil
		case earliest != start && next > 0:
			start, next = earliest, 0
		case next+1 < len(cursors):
			start, next = earliest, next+1
		default:
			bodyStart := s.loadLayout(document).BodyStart
			if start >= bodyStart || start+lastOffset < bodyStart {
				return start, true, nil
			}
			start, next = bodyStart, 0
		}
	}
}

// seekStart returns the lowest start of a phrase, from start on, for which the token has a position.
func (c *phraseCursor) seekStart(document, start uint32) (earliest uint32, exists bool) {
	if c.positions == nil {
		if c.term.cursor.Seek(document) != document {
			return 0, false
		}
		c.positions = c.term.cursor.GetPositions()
	}
	if c.index = c.positions.FindIndex(c.index, start+c.offset); c.index == c.positions.Count {
		return 0, false
	}
	return c.positions.Get(c.index) - c.offset, true
}
