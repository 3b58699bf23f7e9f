package search

import "github.com/genswitch/genswitch/internal/segment"

// bodyMatch is an occurrence of a query term in the best chunk.
type bodyMatch struct {
	isFound         bool
	chunk, position uint32
}

// roundingSlack covers the error of subtracting bounds from their sum.
const roundingSlack = 1e-11

// evaluateDocument offers an accepted document to the collector if it matches.
func (s *searcher) evaluateDocument(pending pendingDocument) error {
	phraseStart, isMatch, err := s.matchPhrases(pending.document)
	if !isMatch {
		return err
	}
	score, bestChunk, isMatch := s.computeScore(pending)
	if next := (candidate{score: score, source: s.source, document: pending.document}); isMatch && s.collector.isCompetitive(&next) {
		next.match = s.locateMatch(pending.document, bestChunk, phraseStart)
		s.collector.addCandidate(&next)
	}
	return nil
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

// computeScore replaces the terms' bounds by their weights, the rarest first. It gives up, before it
// reads the frequent terms, once they cannot lift the document to the threshold.
func (s *searcher) computeScore(pending pendingDocument) (score float64, bestChunk uint32, isMatch bool) {
	document, remainingBound := pending.document, pending.bound*(1+roundingSlack)
	titleScore, bodyScore := 0.0, 0.0
	s.present = s.present[:0]
	for _, term := range s.ranked {
		if !term.isInSegment || !s.probeTerm(term, document) {
			if term.isRequired {
				return 0, 0, false
			}
			continue
		}
		if titleScore+bodyScore+remainingBound < s.collector.threshold {
			return 0, 0, false
		}
		isMatch, titleScore, remainingBound = true, titleScore+term.titleWeight, remainingBound-term.titleWeight-term.chunkBound
		if term.posting.BodyFrequency == 0 {
			continue
		}
		if s.present = append(s.present, term); term.posting.Peak == 0 {
			_, length := s.source.segment.GetLengths(document)
			bodyScore += term.chunk.computeWeight(term.posting.BodyFrequency, length)
			continue
		}
		layout := s.loadLayout(document)
		if len(s.present) == 1 {
			s.chunkScores = append(s.chunkScores[:0], make([]float64, layout.GetChunkCount())...)
		}
		for _, occurrences := range layout.ComputeChunkFrequencies(term.cursor.GetPositions()) {
			chunkScore := s.chunkScores[occurrences.Chunk] + term.chunk.computeWeight(occurrences.Frequency, occurrences.Length)
			if s.chunkScores[occurrences.Chunk] = chunkScore; chunkScore > bodyScore {
				bodyScore, bestChunk = chunkScore, occurrences.Chunk
			}
		}
	}
	return titleScore + bodyScore, bestChunk, isMatch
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
