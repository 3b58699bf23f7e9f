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

// A guess for several prefixes leaves each free to fall short by the whole difference. Once that is over maxGuessedShortfall of
// one prefix's best score, it rules out few postings, and bounding the prefixes for each document costs less.
const maxGuessedShortfall = 0.5

// Once rejectedPerHit documents for each hit have not filled the page, and the guesses have taken narrowingWorkPerDocument, the
// groups and Options.Accept are applied to all documents. Lower guesses would score most of them.
const rejectedPerHit, narrowingWorkPerDocument = 4, 2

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
	if s.boundsEachDocument && len(s.ranker.pending) > 0 {
		if err := s.prefixes.boundPrefixes(); err != nil {
			return err
		}
		for i, next := range s.ranker.pending {
			s.ranker.pending[i].bound -= s.prefixes.getPrefixSlack(next.document)
		}
	}
	return s.ranker.evaluatePending()
}

// searchPrefixesAlone offers the documents that have a scored prefix and no scored term. It guesses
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
		s.plans[i].maxScore = s.plans[i].maxPrefixScore
	}
	s.sortPlans()
	s.prefixBound = 0
	guess, startWork, isNarrowed := (1-firstGuessStep)*bestScore, s.lookup.GetTotalWork(), false
	for maxScore, step := math.Inf(1), firstGuessStep; maxScore > s.collector.threshold; step = min(2*step, maxGuessStep) {
		if count := float64(q.ScoredPrefixCount); count > 1 && max(guess, s.collector.threshold) < (1-maxGuessedShortfall/count)*bestScore {
			s.prefixBound, s.boundsEachDocument = bestScore, true
			return s.visitSegments(s.searchManyPrefixes)
		}
		if !isNarrowed && !s.collector.isFull() && s.ranker.consideredCount > rejectedPerHit*s.collector.limit &&
			s.lookup.GetTotalWork()-startWork > narrowingWorkPerDocument*int(s.lookup.view.counts.Documents) {
			if err := s.filter.listCandidates(); err != nil {
				return err
			}
			unrejectedCount := 0
			err := s.visitSegments(func() error {
				defer func() { unrejectedCount += s.unrejected.CountBits() }()
				return s.findUnrejected(maxScore)
			})
			if isNarrowed = true; err != nil {
				return err
			} else if unrejectedCount*positionsPerSeek < int(s.lookup.view.counts.Documents) {
				guess = 0 // Scoring them all costs about as much as one guess.
			}
		}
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

// findUnrejected sets s.unrejected to the accepted documents that can be the hit of their group with a score below maxScore.
func (s *searcher) findUnrejected(maxScore float64) error {
	s.resetMatches()
	s.unrejected = slices.Clone(s.matches.documents)
	s.removeImplausible(s.unrejected)
	for document := range s.unrejected.ListBits {
		if !s.filter.isCandidate(s.source, document) ||
			s.collector.getGroup != nil && !s.collector.canLeadGroup(&candidate{source: s.source, document: document}, maxScore) {
			s.unrejected.RemoveBit(document)
		}
		if document%64 == 0 && s.lookup.AddWork(64*narrowingWorkPerDocument) != nil {
			return s.lookup.CheckpointError
		}
	}
	return s.removeRejected(s.unrejected)
}

// searchScoreRange is searchPrefixesAlone for the documents of s.source with a score from minScore to maxScore.
func (s *searcher) searchScoreRange(minScore, maxScore float64) error {
	if s.maxScore < minScore {
		return nil
	}
	sums := &s.prefixes.sums
	if s.resetMatches(); s.unrejected != nil {
		s.matches.documents.RetainAll(s.unrejected)
	}
	if s.selection.reset(s.matches.documents); s.selection.count == 0 {
		return nil
	}
	if err := s.prefixes.scorePrefixes(minScore); err != nil {
		return err
	}
	for document := range sums.documents.ListBits {
		if score := sums.scores[document].score; score >= minScore && score < maxScore {
			s.ranker.pending = append(s.ranker.pending, pendingDocument{s.sourceIndex, document, score})
		}
	}
	s.ranker.consideredCount += len(s.ranker.pending)
	return s.ranker.evaluatePending()
}

// searchManyPrefixes is searchPrefixesAlone in s.source, by the bounds of each document.
func (s *searcher) searchManyPrefixes() error {
	if err := s.prefixes.boundPrefixes(); err != nil {
		return err
	}
	for document, bound := range s.prefixes.bounds.sums {
		if bound > 0 && s.isPlausible(uint32(document)) {
			s.ranker.pending = append(s.ranker.pending, pendingDocument{s.sourceIndex, uint32(document), -s.prefixes.getPrefixSlack(uint32(document))})
		}
	}
	return s.ranker.evaluatePending()
}
