package search

import (
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// bodyMatch is the occurrence that a hit's snippet shows.
type bodyMatch struct {
	isFound         bool
	chunk, position uint32
}

// locateMatch sets the match of a scored document. It prefers the best chunk, a phrase to a term, and a
// term to a completion. The words of a phrase are no match where they stand alone.
func (e *evaluator) locateMatch(scored *evaluation) {
	layout := e.loadLayout(scored.source.segment, scored.document)
	if layout.GetChunkCount() == 0 {
		return
	}
	start, end := layout.GetPositionRange(scored.bestChunk)
	if position, found := e.findMatch(scored, start, end); found {
		scored.match = bodyMatch{true, scored.bestChunk, position}
		return
	}
	if position, found := e.findMatch(scored, layout.BodyStart, segment.NoPosition); found {
		scored.match = bodyMatch{true, layout.FindChunk(position), position}
	} else if !slices.ContainsFunc(e.lookup.query.highlighter.withPrefix, (*sequence).isConstrained) {
		scored.match = scored.prefixes.match
	}
}

// findMatch returns the position of a phrase, or else of the rarest term, from start to end.
func (e *evaluator) findMatch(scored *evaluation, start, end uint32) (position uint32, found bool) {
	for _, phrase := range e.lookup.query.highlighter.bodyPhrases {
		if position, found = e.findPhrase(phrase.tokens, scored, start); found && position < end {
			return position, true
		}
	}
	for _, term := range e.ranked {
		if position = findPosition(e.getPositions(scored, term.index), start); term.isStandalone && position < end {
			return position, true
		}
	}
	return 0, false
}

// locateCompletion sets the match of a hit that locateMatch has left without one to a sequence with a prefix.
func (s *searcher) locateCompletion(hit *candidate) {
	q, e, source := s.query, &s.evaluator, hit.source.segment
	completion := &s.lookup.getPostings(int(hit.sourceIndex))[q.completionTerm]
	e.startBatch([]pendingDocument{{sourceIndex: hit.sourceIndex, document: hit.document}})
	bodyStart, end := e.loadLayout(source, hit.document).BodyStart, source.GetStart(hit.document+1)
	for _, alternative := range q.highlighter.withPrefix {
		if alternative.isTitleOnly || bodyStart == end {
			continue
		}
		tokens := e.orderTokens(alternative)
		err := s.reader.visitCompletions(source, q.prefixes[alternative.prefix], 0, completion, func() error {
			if !completion.HasPositionIn(bodyStart, end) {
				return s.lookup.addWork(positionsPerSeek)
			}
			e.remaining[0].occurrences[q.completionTerm].isLoaded = false
			for _, token := range tokens {
				e.loadTerm(token.term, e.remaining)
			}
			position, found := e.findPhrase(tokens, e.remaining[0], bodyStart)
			if !found {
				return nil
			}
			hit.match = bodyMatch{true, e.layout.FindChunk(position), position}
			return errLocated
		})
		if err != nil {
			return
		}
	}
}

// errLocated ends a visit of completions.
var errLocated = errors.New("the match has been located")
