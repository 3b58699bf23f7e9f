package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// stepsPerCancellationCheck bounds the work between two checks of the context. A repetitive phrase
	// in a repetitive document takes up to the product of their lengths.
	stepsPerCancellationCheck = 1 << 16
	// The rarest tokens of a phrase reject most documents, so the others are read only if these match.
	leadingTokenCount = 2
)

// phraseCursor walks the positions of one token of a phrase.
type phraseCursor struct {
	positions *segment.Positions
	index     int
	offset    uint32
}

// orderPhrases fills e.phrases. A rarer term has a higher factor.
func (e *evaluator) orderPhrases() {
	e.phrases = e.phrases[:0]
	for _, tokens := range e.lookup.query.phrases {
		e.phrases = append(e.phrases, slices.SortedStableFunc(slices.Values(tokens), func(left, right phraseToken) int {
			return cmp.Compare(e.terms[right.term].chunk.factor, e.terms[left.term].chunk.factor)
		}))
	}
}

// selectPhraseMatches leaves the documents that contain every required phrase and no excluded one.
func (e *evaluator) selectPhraseMatches() error {
	for _, required := range e.phrases {
		if len(required) > leadingTokenCount {
			if err := e.selectByPhrase(required[:leadingTokenCount], true); err != nil {
				return err
			}
		}
		if err := e.selectByPhrase(required, true); err != nil {
			return err
		}
	}
	for _, excluded := range e.lookup.query.exclusions {
		if err := e.selectByPhrase(excluded, false); err != nil {
			return err
		}
	}
	return nil
}

// selectByPhrase leaves the documents that contain tokens if isRequired, and the others if not.
func (e *evaluator) selectByPhrase(tokens phrase, isRequired bool) error {
	if len(e.remaining) == 0 {
		return nil
	}
	for _, token := range tokens {
		e.loadTerm(&e.terms[token.term])
	}
	kept := e.remaining[:0]
	for _, next := range e.remaining {
		start, found, err := e.findPhrase(tokens, next)
		if err != nil {
			return err
		}
		if found && isRequired {
			next.phraseStart = start
		}
		if found == isRequired {
			kept = append(kept, next)
		}
	}
	e.remaining = kept
	return nil
}

// findPhrase looks for tokens within the title or within the body of a document. It returns the first
// position at which the phrase starts, or 0 for a single token.
func (e *evaluator) findPhrase(tokens phrase, document *evaluation) (start uint32, found bool, err error) {
	if len(tokens) == 1 {
		return 0, document.occurrences[tokens[0].term].Positions.Count != 0, nil
	}
	cursors, lastOffset := e.phraseCursors[:0], uint32(0)
	for _, token := range tokens {
		cursors = append(cursors, phraseCursor{positions: &document.occurrences[token.term].Positions, offset: token.offset})
		lastOffset = max(lastOffset, token.offset)
	}
	e.phraseCursors = cursors
	// cursors[:next] have a position for a phrase at start.
	for next, stepCount := 0, 1; ; stepCount++ {
		if stepCount%stepsPerCancellationCheck == 0 && e.ctx.Err() != nil {
			return 0, false, e.ctx.Err()
		}
		earliest, exists := cursors[next].seekStart(start)
		switch {
		case !exists:
			return 0, false, nil
		case earliest != start && next > 0:
			start, next = earliest, 0
		case next+1 < len(cursors):
			start, next = earliest, next+1
		default:
			bodyStart := e.loadLayout(&document.candidate).BodyStart
			if start >= bodyStart || start+lastOffset < bodyStart {
				return start, true, nil
			}
			start, next = bodyStart, 0
		}
	}
}

// seekStart returns the lowest start of a phrase, from start on, for which the token has a position.
func (c *phraseCursor) seekStart(start uint32) (earliest uint32, exists bool) {
	if c.index = c.positions.FindIndex(c.index, start+c.offset); c.index == c.positions.Count {
		return 0, false
	}
	return c.positions.Get(c.index) - c.offset, true
}
