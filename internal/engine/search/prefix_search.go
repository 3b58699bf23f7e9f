package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Guesses fall from the best possible score: first by firstGuessStep of it, and then by twice as much each time, up to
// maxGuessStep. The one after lastGuessShare is 0.
const firstGuessStep, maxGuessStep, lastGuessShare = 0.03, 0.16, 0.2

// searchTerms offers the competitive documents of s.source that have a scored term.
func (s *searcher) searchTerms() error {
	for !s.isFinished {
		if err := s.stepper.takeStep(); err != nil {
			return err
		}
	}
	// Only the first step that proposes a document has a valid bound for it.
	slices.SortStableFunc(s.ranker.pending, func(left, right pendingDocument) int { return cmp.Compare(left.document, right.document) })
	s.ranker.pending = slices.CompactFunc(s.ranker.pending, func(left, right pendingDocument) bool { return left.document == right.document })
	if hasManyPrefixes(s.query) && len(s.ranker.pending) > 0 {
		if err := s.prefixes.boundPrefixes(); err != nil {
			return err
		}
		for i, next := range s.ranker.pending {
			s.ranker.pending[i].bound -= s.prefixes.getPrefixSlack(next.document)
		}
	}
	return s.ranker.evaluatePending()
}

// searchPrefixesAlone offers the documents that have a scored prefix and no scored term. For a lone prefix it guesses
// ever lower last scores of the page, since the higher a guess is, the fewer postings a search above it reads.
func (s *searcher) searchPrefixesAlone() error {
	q, p, bestScore := s.query, &s.prefixes, s.prefixBound
	hasRequiredTerm := slices.ContainsFunc(q.Terms, func(term queryplan.Term) bool { return term.IsRequired })
	if q.ScoredPrefixCount == 0 || hasRequiredTerm || bestScore < s.collector.threshold {
		return nil
	}
	if s.evaluator.expectsTerm = false; hasManyPrefixes(q) {
		return s.visitSegments(s.searchManyPrefixes)
	}
	for i := range s.plans {
		s.plans[i].maxScore = bestScore
	}
	guess := 0.0
	if len(q.Prefixes) == 1 {
		bestScore = s.prefixes.boundLonePrefix()
		guess = (1 - firstGuessStep) * bestScore
	}
	s.prefixBound = 0
	for maxScore, step := math.Inf(1), firstGuessStep; maxScore > s.collector.threshold; step = min(2*step, maxGuessStep) {
		p.maxUnreadBound = 0
		if err := s.visitSegments(func() error { return s.searchScoreRange(max(guess, s.collector.threshold), maxScore) }); err != nil {
			return err
		}
		// The champions of a long list may fill the page, so one guess is just above its other documents.
		next := (1 - step) * guess
		if aboveUnread := boundMargin * p.maxUnreadBound; aboveUnread < guess {
			next = max(next, aboveUnread)
		}
		if maxScore, guess = guess, next; guess < lastGuessShare*bestScore {
			guess = 0
		}
	}
	return nil
}

// searchScoreRange is searchPrefixesAlone for the documents of s.source with a score from minScore to maxScore.
func (s *searcher) searchScoreRange(minScore, maxScore float64) error {
	if s.maxScore < minScore {
		return nil
	}
	sums := &s.prefixes.sums
	s.resetMatches()
	s.selection.reset(s.matches.documents)
	if err := s.prefixes.scorePrefixes(minScore); err != nil {
		return err
	}
	for document := range sums.documents.ListBits {
		if score := sums.scores[document].score; score >= minScore && score < maxScore {
			s.ranker.pending = append(s.ranker.pending, pendingDocument{s.sourceIndex, document, score})
		}
	}
	return s.ranker.evaluatePending()
}

// searchManyPrefixes is searchPrefixesAlone in s.source, for a query with many prefixes.
func (s *searcher) searchManyPrefixes() error {
	if err := s.prefixes.boundPrefixes(); err != nil {
		return err
	}
	for document, bound := range s.prefixes.bounds.sums {
		if bound > 0 {
			s.ranker.pending = append(s.ranker.pending, pendingDocument{s.sourceIndex, uint32(document), -s.prefixes.getPrefixSlack(uint32(document))})
		}
	}
	s.ranker.pending = s.selectPlausible(s.ranker.pending)
	return s.ranker.evaluatePending()
}
