package search

import (
	"iter"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// listCompletions yields the terms of s that p matches.
func (p queryPrefix) listCompletions(s *segment.Segment) iter.Seq[segment.Term] {
	return func(yield func(segment.Term) bool) {
		if p.stem != "" && !strings.HasPrefix(p.stem, p.text) {
			if location := s.FindTerm([]byte(p.stem)); location != segment.NoTerm && !yield(location) {
				return
			}
		}
		for _, location := range s.FindTermsWithPrefix([]byte(p.text)) {
			if !yield(location) {
				return
			}
		}
	}
}

// prefixScore is what prefixes add to a document's score, and where one of them is in its body.
type prefixScore struct {
	score float64
	match bodyMatch
}

// prefixScores holds a prefixScore for some documents of one segment.
type prefixScores struct {
	documents documentSet
	scores    []prefixScore // by document; unspecified outside documents
}

func (p *prefixScores) reset(documentCount int) {
	p.documents.resetEmpty(documentCount)
	p.scores = extendSlice(p.scores, documentCount)
}

func (p *prefixScores) getScore(document uint32) prefixScore {
	if p.documents.getBit(document) == 0 {
		return prefixScore{}
	}
	return p.scores[document]
}

func (p *prefixScores) setScore(document uint32, score prefixScore) {
	p.documents.addDocument(document)
	p.scores[document] = score
}

// prefixScorer scores prefixes one completion at a time. A prefix adds the highest score that one of its completions
// has by itself, with an inverse document frequency of 1. That needs no statistics, and a completion's impacts bound it.
type prefixScorer struct {
	weight     termWeight
	candidates documentSet
	sums, best prefixScores // of all prefixes, and of one
	postings   []uint32
}

// getMaxScore bounds the score of one prefix.
func (p *prefixScorer) getMaxScore() float64 { return p.weight.title.factor + p.weight.chunk.factor }

// scorePrefixes sets s.prefixes.sums for s.prefixes.candidates. A sum below minScore may be too low or missing.
func (s *searcher) scorePrefixes(minScore float64) error {
	p, q, source := &s.prefixes, s.query, s.source.segment
	minScore = minScore*(1-boundTolerance) - float64(q.scoredPrefixCount-1)*p.getMaxScore()
	completion, candidateCount := &s.terms[q.completionTerm], p.candidates.countDocuments()
	for i, prefix := range q.prefixes[:q.scoredPrefixCount] {
		p.best.reset(source.GetDocumentCount())
		for location := range prefix.listCompletions(source) {
			completion.cursor.Reset(source, location)
			for _, document := range s.selectPostings(completion, candidateCount, minScore) {
				s.scoreCompletion(&completion.cursor, document, minScore)
			}
			if err := s.lookup.addWork(completion.cursor.GetPostingCount()); err != nil {
				return err
			}
		}
		if i == 0 {
			p.sums, p.best = p.best, p.sums
			continue
		}
		for document := range p.best.documents.listDocuments {
			sum, best := p.sums.getScore(document), p.best.scores[document]
			if sum.score += best.score; !sum.match.isFound {
				sum.match = best.match
			}
			p.sums.setScore(document, sum)
		}
	}
	return nil
}

// selectPostings returns the candidates in which completion may reach minScore.
func (s *searcher) selectPostings(completion *termScorer, candidateCount int, minScore float64) []uint32 {
	p, cursor := &s.prefixes, &completion.cursor
	if cursor.GetTitleCount() == 0 && minScore > p.weight.chunk.factor {
		return nil
	}
	p.postings = p.candidates.appendPostings(p.postings[:0], cursor, candidateCount)
	return p.postings
}

// scoreCompletion raises the best score of document to that of cursor's term, which it has, unless that is below minScore.
func (s *searcher) scoreCompletion(cursor *segment.Cursor, document uint32, minScore float64) {
	p := &s.prefixes
	cursor.Seek(document)
	posting, best := cursor.GetPosting(), p.best.getScore(document)
	titleLength, maxChunkLength := s.source.segment.GetLengths(document)
	titleWeight := p.weight.computeTitleWeight(posting, titleLength)
	if titleWeight+p.weight.computeChunkBound(posting, maxChunkLength) < max(minScore, best.score*(1-boundTolerance)) {
		return
	}
	var next prefixScore
	if posting.BodyFrequency != 0 {
		layout, positions := s.evaluator.loadLayout(&candidate{source: s.source, document: document}), cursor.GetPositions()
		chunk, weight := p.weight.findBestChunk(layout, positions)
		start, _ := layout.GetPositionRange(chunk.Chunk)
		next = prefixScore{weight, bodyMatch{true, chunk.Chunk, positions.FindPosition(start)}}
	}
	if next.score += titleWeight; next.score > best.score || p.best.documents.getBit(document) == 0 {
		p.best.setScore(document, next)
	}
}

// guessedScoreShares are the shares of the highest possible score that searchPrefixesAlone assumes, one after
// another, for the last hit of the page. A high guess reads few postings, and the last is always right.
var guessedScoreShares = [...]float64{0.55, 0.34, 0}

// searchPrefixesAlone offers the documents of s.matches that have a scored prefix and no scored term.
func (s *searcher) searchPrefixesAlone() error {
	p := &s.prefixes
	p.candidates.copyFrom(s.matches.documents)
	maxScore, shares := s.prefixBound, guessedScoreShares[:]
	if s.query.scoredPrefixCount > 1 || s.collector.threshold > 0 || p.candidates.countDocuments() < maxBatchSize {
		shares = shares[len(shares)-1:]
	}
	s.prefixBound, s.evaluator.expectsTerm = 0, false
	defer func() { s.prefixBound, s.evaluator.expectsTerm = maxScore, true }()
	for minScore := maxScore; len(shares) > 0 && minScore > s.collector.threshold; shares = shares[1:] {
		minScore = max(shares[0]*maxScore, s.collector.threshold)
		if err := s.scorePrefixes(minScore); err != nil {
			return err
		}
		for document := range p.sums.documents.listDocuments {
			if score := p.sums.scores[document].score; score >= minScore {
				s.pending = append(s.pending, pendingDocument{s.sourceIndex, document, score})
				p.candidates.removeDocument(document)
			}
		}
		if err := s.evaluatePending(); err != nil {
			return err
		}
	}
	return nil
}

// scoreBandPrefixes sets s.prefixes.sums for s.band, whose documents are all in s.source.
func (s *searcher) scoreBandPrefixes() error {
	maxBound := 0.0
	s.prefixes.candidates.resetEmpty(s.source.segment.GetDocumentCount())
	for _, next := range s.band {
		s.prefixes.candidates.addDocument(next.document)
		maxBound = max(maxBound, next.bound)
	}
	return s.scorePrefixes(s.collector.threshold - maxBound)
}
