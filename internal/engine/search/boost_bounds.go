package search

import (
	"math/bits"
	"slices"
)

// Boosts lower the threshold, but not the bounds of the index, so many more documents reach the evaluator. Most lack the query's pairs
// or exact words. Finding that out takes only positions, and costs a fraction of weighing them by chunk.

// weighPairs sets e.pairShares, and the pairs of each of e.ranked.
func (e *evaluator) weighPairs() {
	pairs, totalWeight := e.lookup.query.Boosts.Pairs, minBound
	e.pairShares = e.pairShares[:0]
	for i, pair := range pairs {
		first, second := &e.terms[pair.First], &e.terms[pair.Second]
		e.pairShares = append(e.pairShares, min(first.chunk.factor, second.chunk.factor))
		first.pairs, totalWeight = first.pairs|1<<i, totalWeight+e.pairShares[i]
		second.pairs |= 1 << i
	}
	for i := range pairs {
		e.pairShares[i] /= totalWeight
	}
	var laterPairs uint32
	for _, term := range slices.Backward(e.ranked) {
		term.lastPairs, laterPairs = term.pairs&^laterPairs, laterPairs|term.pairs
	}
}

// decidePairs adds the pairs with term that a document lacks to its missingShare. The terms must be passed in the order of e.ranked, once loaded.
func (e *evaluator) decidePairs(document *evaluation, term *termScorer) {
	pairs := term.pairs &^ document.decidedPairs
	if pairs == 0 {
		return
	}
	hasTerm := len(e.getPositions(document, term.index)) > 0
	if hasTerm {
		pairs &= term.lastPairs
	}
	for document.decidedPairs |= pairs; pairs != 0; pairs &= pairs - 1 {
		if i := bits.TrailingZeros32(pairs); !hasTerm || !e.hasPair(document, e.lookup.query.Boosts.Pairs[i]) {
			document.missingShare += e.pairShares[i]
		}
	}
}

// canReach reports whether a document with at most the given sum of weights may have a score of threshold.
func (e *evaluator) canReach(document *evaluation, sum, threshold float64) bool {
	boost := e.lookup.query.Scheme.Scorer.AdjacencyBoost
	return sum*document.maxFactor*(1+boost-boost*document.missingShare) >= (threshold-roundingSlack)*(1+boost)
}

// boundBoosts drops the remaining documents that the boosts keep below threshold. With many terms the steps' bounds are too loose
// for reading positions ahead, and only addAllTerms decides the pairs.
func (e *evaluator) boundBoosts(threshold float64) {
	q := e.lookup.query
	scorer := &q.Scheme.Scorer
	selectCompetitive := func() {
		e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return !e.canReach(next, next.bound, threshold) })
	}
	applyBoost := func(boost float64, measureShare func(*evaluation) float64) {
		for _, next := range e.remaining {
			next.maxFactor *= computeBoostFactor(boost, measureShare(next))
		}
		selectCompetitive()
	}
	if scorer.Recency.Boost > 0 && e.lookup.GetTime != nil {
		applyBoost(scorer.Recency.Boost, e.measureRecency)
	}
	if len(e.ranked) > maxSteppedTermCount {
		return
	}
	for _, term := range e.ranked {
		if e.undecided = e.undecided[:0]; term.pairs == 0 {
			continue
		}
		for _, next := range e.remaining {
			if term.pairs&^next.decidedPairs != 0 {
				e.undecided = append(e.undecided, next)
			}
		}
		e.loadTerm(term.index, e.undecided)
		for _, next := range e.undecided {
			e.decidePairs(next, term)
		}
		selectCompetitive()
	}
	if len(q.Boosts.Words) > 0 {
		applyBoost(scorer.ExactWordBoost, e.measureExactShare)
	}
}
