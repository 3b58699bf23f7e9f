package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Few documents have a pair of the query's words, and the adjacency boost lowers the scores of all others. A pair step considers
// the former, as a search for a phrase does. The later steps then need a higher sum of weights.

const (
	// maxSteppedDistance bounds the phrases that stand for one pair.
	maxSteppedDistance = 3
	// A step for all pairs saves about this many nanoseconds, which are mostly the evaluator's.
	savedPerChampion, savedPerFinishCost = 12, 3
)

// findPairLists returns the lists of a pair, the rarer first, or nil if every document that no step has considered lacks one.
func (p *segmentPlan) findPairLists(pair queryplan.WordPair) (rarer, other *termList) {
	first := slices.IndexFunc(p.lists, func(list *termList) bool { return list.term.index == pair.First })
	second := slices.IndexFunc(p.lists, func(list *termList) bool { return list.term.index == pair.Second })
	if first < 0 || second < 0 {
		return nil, nil
	} else if p.lists[first].GetCount() > p.lists[second].GetCount() {
		first, second = second, first
	}
	return p.lists[first], p.lists[second]
}

// searchPairs takes the pair steps that pay before the champions of next, or without it before the last step. It reports whether it has read any list.
func (s *stepper) searchPairs(next *termList) (hasRead bool, _ error) {
	if len(s.query.Boosts.Pairs) == 0 || s.usesMatchSet || s.prefixBound > 0 || s.collector.threshold == 0 || len(s.listed)+len(s.phrases) > 0 || s.hasManyTerms() {
		return false, nil
	}
	maxCost := savedPerFinishCost * s.estimateFinishCost()
	if next != nil {
		maxCost = savedPerChampion * float64(next.Champions.GetCount())
	}
	for i, pair := range s.query.Boosts.Pairs {
		share := s.evaluator.pairShares[i]
		if s.searchedPairs>>i&1 != 0 || share == 0 {
			continue
		}
		if rarer, other := s.findPairLists(pair); rarer != nil {
			if pair.MaxDistance > maxSteppedDistance || float64(pair.MaxDistance)*estimateIntersectionCost(rarer, other) > share*maxCost {
				continue
			}
			for distance := range pair.MaxDistance {
				s.pair.Tokens = append(s.pair.Tokens[:0], queryplan.Token{Term: pair.First}, queryplan.Token{Term: pair.Second, Offset: distance + 1})
				if err := s.searchList(rarer, &s.pair); err != nil {
					return true, err
				}
			}
			hasRead = true
		}
		s.searchedPairs, s.missingShare = s.searchedPairs|1<<i, s.missingShare+share
		s.boostFactor = computeBoostFactor(s.query.Scheme.Scorer.AdjacencyBoost, max(1-s.missingShare, 0))
		factor := &s.minBoostFactors[int(s.sourceIndex)-s.lookup.firstSource]
		*factor = min(*factor, s.boostFactor)
	}
	return hasRead, nil
}
