package search

import (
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
	layout := e.loadLayout(&scored.candidate)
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
		if position = scored.occurrences[term.index].Positions.FindPosition(start); term.isStandalone && position < end {
			return position, true
		}
	}
	return 0, false
}

// locateCompletion sets the match of a hit that locateMatch has left without one to a sequence with a prefix.
func (s *searcher) locateCompletion(hit *candidate) {
	q, e := s.query, &s.evaluator
	location, cursor := &s.lookup.getLocations(int(hit.sourceIndex))[q.completionTerm], &s.terms[q.completionTerm].cursor
	defer func() { *location = segment.NoTerm }()
	e.startBatch([]pendingDocument{{sourceIndex: hit.sourceIndex, document: hit.document}})
	for _, alternative := range q.highlighter.withPrefix {
		if alternative.isTitleOnly {
			continue
		}
		tokens := e.orderTokens(alternative)
		for *location = range q.prefixes[alternative.prefix].listCompletions(hit.source.segment) {
			if s.lookup.addWork(postingsPerSeek) != nil {
				return
			}
			if cursor.Reset(hit.source.segment, *location); !cursor.HasPosting(hit.document) {
				continue
			}
			e.remaining[0].isLoaded[q.completionTerm] = false
			for _, token := range tokens {
				e.loadTerm(&e.terms[token.term], e.remaining)
			}
			if position, found := e.findPhrase(tokens, e.remaining[0], e.loadLayout(hit).BodyStart); found {
				hit.match = bodyMatch{true, e.layout.FindChunk(position), position}
				return
			}
		}
	}
}
