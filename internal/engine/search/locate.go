package search

import (
	"maps"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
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
	if position, found := e.findMatch(scored, start, end, nil); found {
		scored.match = bodyMatch{true, scored.bestChunk, position}
		return
	}
	if position, found := e.findMatch(scored, layout.BodyStart, segment.NoPosition, nil); found {
		scored.match = bodyMatch{true, layout.FindChunk(position), position}
	} else if !slices.ContainsFunc(e.lookup.query.Highlights.WithPrefix, (*queryplan.Sequence).IsConstrained) {
		scored.match = scored.prefixes.match
	}
}

// findMatch returns the position of a phrase, or else of the best-surrounded term or completion, from start to end.
func (e *evaluator) findMatch(scored *evaluation, start, end uint32, completions []chunkTerm) (position uint32, found bool) {
	for _, phrase := range e.lookup.query.Highlights.BodyPhrases {
		if position, found = e.findPhrase(phrase.Tokens, phrase, scored, start); found && position < end {
			return position, true
		}
	}
	present := make([]chunkTerm, 0, maxShownTerms)
	for i := 0; i < len(e.ranked) && len(present) < maxShownTerms; i++ {
		positions := e.getPositions(scored, e.ranked[i].index)
		if positions = positions[countBelow(positions, start):]; e.ranked[i].IsStandalone && len(positions) > 0 && positions[0] < end {
			present = append(present, chunkTerm{positions[:countBelow(positions, end)], e.ranked[i].chunk.factor})
		}
	}
	if present = append(present, completions...); len(present) == 0 {
		return 0, false
	}
	return findBestAnchor(present), true
}

// A snippet shows about positionsBeforeAnchor words before its anchor, and positionsAfterAnchor after it.
const (
	positionsBeforeAnchor, positionsAfterAnchor = 7, 18
	// Anchors are the first maxAnchorPositions of the maxAnchorTerms rarest among the maxShownTerms rarest terms.
	maxShownTerms, maxAnchorTerms, maxAnchorPositions = 8, 3, 256
	// maxCompletionPositions of each of the first maxShownTerms prefixes count in the choice of an anchor.
	maxCompletionPositions = 1024
)

// chunkTerm is the occurrences of a term in the part of a body that a snippet is to show.
type chunkTerm struct {
	positions []uint32
	weight    float64
}

// findBestAnchor returns the position around which the least weight of terms, which start with the rarest, is missing.
func findBestAnchor(terms []chunkTerm) (best uint32) {
	minMissingWeight := math.Inf(1)
	for _, anchors := range terms[:min(len(terms), maxAnchorTerms)] {
		for _, anchor := range anchors.positions[:min(len(anchors.positions), maxAnchorPositions)] {
			missingWeight := 0.0
			for _, term := range terms {
				if findPosition(term.positions, anchor-min(anchor, positionsBeforeAnchor)) > anchor+positionsAfterAnchor {
					missingWeight += term.weight
				}
			}
			if missingWeight == 0 {
				return anchor
			} else if missingWeight < minMissingWeight {
				best, minMissingWeight = anchor, missingWeight
			}
		}
	}
	return best
}

// locateCompletions sets the match of each hit in s.source that locateMatch has left without one to a sequence with a prefix.
func (s *searcher) locateCompletions() error {
	source, documents := s.source.segment, &s.matches.candidates
	hits := s.selectCollected(documents, func(hit *candidate) bool { return !hit.match.isFound })
	setMatch := func(document, start uint32) {
		if layout := s.evaluator.loadLayout(source, document); documents.GetBit(document) != 0 && start >= layout.BodyStart {
			hits[document].match = bodyMatch{true, layout.FindChunk(start), start}
			documents.RemoveBit(document)
		}
	}
	for _, alternative := range s.query.Highlights.WithPrefix {
		if alternative.IsTitleOnly || !s.hasAllTerms(alternative) {
			continue
		}
		if err := s.visitCompleted(alternative, *documents, setMatch); err != nil {
			return err
		}
	}
	return nil
}

// relocateWithCompletions moves the match of each hit in s.source to the part of its chunk that has the most of the query,
// including its prefixes. Ranking has read only the positions of terms.
func (s *searcher) relocateWithCompletions() error {
	e, documents := &s.evaluator, &s.matches.candidates
	hits := s.selectCollected(documents, func(hit *candidate) bool { return hit.match.isFound })
	getChunkRange := func(document uint32) (start, end uint32) {
		return e.loadLayout(s.source.segment, document).GetPositionRange(hits[document].match.chunk)
	}
	completions, alternatives := map[uint32][]chunkTerm{}, s.query.Highlights.WithPrefix
	for _, alternative := range alternatives[:min(len(alternatives), maxShownTerms)] {
		if len(hits) == 0 || alternative.IsTitleOnly || !s.hasAllTerms(alternative) {
			continue
		}
		starts := map[uint32][]uint32{}
		err := s.visitCompleted(alternative, *documents, func(document, position uint32) {
			if start, end := getChunkRange(document); start <= position && position < end && len(starts[document]) < maxCompletionPositions {
				starts[document] = append(starts[document], position)
			}
		})
		if err != nil {
			return err
		}
		for document, positions := range starts {
			slices.Sort(positions)
			completions[document] = append(completions[document], chunkTerm{positions, s.query.PrefixWeights[alternative.Prefix]})
		}
	}
	for range e.listBatches(s.listUnbounded(slices.Sorted(maps.Keys(completions)))) {
		for _, term := range e.ranked {
			e.loadTerm(term.index, e.remaining)
		}
		for _, next := range e.remaining {
			start, end := getChunkRange(next.document)
			hits[next.document].match.position, _ = e.findMatch(next, start, end, completions[next.document])
		}
		if err := s.lookup.PassCheckpoint(); err != nil {
			return err
		}
	}
	return nil
}
