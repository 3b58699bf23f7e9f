package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/segment"
)

// bodyMatch is an occurrence of a query term in the best chunk.
type bodyMatch struct {
	isFound         bool
	chunk, position uint32
}

// evaluateDocument offers a live document to the collector if it is accepted and matches.
func (s *searcher) evaluateDocument(document uint32) error {
	if !s.isAccepted(document) {
		return nil
	}
	hasTerm := false
	for _, term := range s.probeOrder {
		hasTerm = s.probeTerm(term, document) || hasTerm
	}
	if !hasTerm {
		return nil
	}
	phraseStart, isMatch, err := s.matchPhrases(document)
	if !isMatch {
		return err
	}
	score, bestChunk := s.computeScore(document)
	if next := (candidate{score: score, source: s.source, document: document}); s.collector.isCompetitive(&next) {
		next.match = s.locateMatch(document, bestChunk, phraseStart)
		s.collector.addCandidate(&next)
	}
	return nil
}

func (s *searcher) isAccepted(document uint32) bool {
	return s.accept == nil || s.accept(s.source.ordinals[document], s.source.segment.GetTextTimestamp(int(document)))
}

// probeTerm loads the term's posting and bounds for document, and reports whether it has one.
func (s *searcher) probeTerm(term *termScorer, document uint32) bool {
	if term.cursor.Seek(document) != document {
		term.posting, term.titleWeight, term.chunkBound = segment.Posting{}, 0, 0
		return false
	}
	term.posting = term.cursor.GetPosting()
	titleLength, maxChunkLength := s.source.segment.GetLengths(document)
	term.titleWeight, term.chunkBound = term.computeTitleWeight(term.posting, titleLength), term.computeChunkBound(term.posting, maxChunkLength)
	return true
}

func (s *searcher) loadLayout(document uint32) *segment.Layout {
	if s.layoutDocument != document {
		s.layout.Reset(s.source.segment, document)
		s.layoutDocument = document
	}
	return &s.layout
}

// computeScore returns the score of a document whose terms have all been probed, or some value below
// the threshold if the score is.
func (s *searcher) computeScore(document uint32) (score float64, bestChunk uint32) {
	titleScore, hasSeveralChunks := 0.0, false
	s.present = s.present[:0]
	for _, term := range s.ranked {
		if term.posting.TitleFrequency != 0 {
			titleScore += term.titleWeight
		}
		if term.posting.BodyFrequency != 0 {
			s.present = append(s.present, term)
			hasSeveralChunks = term.posting.Peak != 0
		}
	}
	if hasSeveralChunks {
		bodyScore, bestChunk := s.findBestChunk(document, titleScore)
		return titleScore + bodyScore, bestChunk
	}
	bodyScore := 0.0
	_, length := s.source.segment.GetLengths(document)
	for _, term := range s.present {
		bodyScore += term.chunk.computeWeight(term.posting.BodyFrequency, length)
	}
	return titleScore + bodyScore, 0
}

// findBestChunk returns the highest chunk score. It adds the rarest terms first, and stops before it
// reads the positions of the frequent ones if they cannot lift any chunk to the threshold.
func (s *searcher) findBestChunk(document uint32, titleScore float64) (bestScore float64, bestChunk uint32) {
	remainingBound := 0.0
	for _, term := range slices.Backward(s.present) {
		remainingBound += term.chunkBound
		term.remainingBound = remainingBound
	}
	layout := s.loadLayout(document)
	s.chunkScores = append(s.chunkScores[:0], make([]float64, layout.GetChunkCount())...)
	for i, term := range s.present {
		if i > 0 && titleScore+bestScore+term.remainingBound < s.collector.threshold {
			break
		}
		for _, occurrences := range layout.ComputeChunkFrequencies(term.cursor.GetPositions()) {
			score := s.chunkScores[occurrences.Chunk] + term.chunk.computeWeight(occurrences.Frequency, occurrences.Length)
			s.chunkScores[occurrences.Chunk] = score
			if score > bestScore {
				bestScore, bestChunk = score, occurrences.Chunk
			}
		}
	}
	return bestScore, bestChunk
}

// locateMatch selects an occurrence in the chunk: the phrase at phraseStart if it is there, and
// otherwise the rarest term.
func (s *searcher) locateMatch(document, chunk, phraseStart uint32) bodyMatch {
	if len(s.present) == 0 {
		return bodyMatch{}
	}
	start, end := s.loadLayout(document).GetPositionRange(chunk)
	if len(s.query.phrases) > 0 && start <= phraseStart && phraseStart < end {
		return bodyMatch{true, chunk, phraseStart}
	}
	for _, term := range s.present {
		positions := term.cursor.GetPositions()
		if index := positions.FindIndex(0, start); index < positions.Count && positions.Get(index) < end {
			return bodyMatch{true, chunk, positions.Get(index)}
		}
	}
	return bodyMatch{}
}
