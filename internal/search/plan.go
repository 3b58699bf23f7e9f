package search

import (
	"cmp"
	"math"
	"slices"
)

// Relative costs, in units of one accumulated posting.
const (
	// skippedPostingCost is that of a posting without a title occurrence, when only titles are accumulated.
	skippedPostingCost = 0.15
	titlePostingCost   = 2
	probeCost          = 2
)

// The closer the bound of the probed lists is to the threshold, the fewer documents the accumulated
// ones rule out. With many terms, the further probes cost more than accumulating another list.
const (
	minLongQueryTerms    = 4
	longQueryProbedShare = 0.6
)

// termRole says which of a term's weights are accumulated in a window. The others are probed, and
// only for documents that can still compete.
type termRole int8

const (
	probedRole termRole = iota
	titleRole
	fullRole
)

// component is a term in one field. MaxScore treats the two fields as separate lists, because a
// title occurrence is both rare and heavy: together they would give every term a high bound.
type component struct {
	term    *termScorer
	isTitle bool
	// boundPerCost orders the components. Those with the least are the first to be probed.
	boundPerCost float64
}

func estimateTitleCost(titleCount, postingCount float64) float64 {
	return titlePostingCost*titleCount + skippedPostingCost*postingCount
}

// orderComponents fills s.components, with each term's chunks before its titles.
func (s *searcher) orderComponents(statistics *Statistics) {
	s.components = s.components[:0]
	chunksPerDocument := float64(max(statistics.ChunkCount, 1)) / float64(max(statistics.DocumentCount, 1))
	for i := range s.query.scoredCount {
		term, titleCount, chunkCount := &s.terms[i], float64(statistics.TitleFrequencies[i]), float64(statistics.ChunkFrequencies[i])
		// Statistics count chunks, not postings. This is exact for the rarest and the most frequent terms.
		postingCount := 1 + titleCount + chunkCount/(1+(chunksPerDocument-1)*min(chunkCount/float64(max(statistics.ChunkCount, 1)), 1))
		chunkRatio := term.chunk.factor / postingCount
		s.components = append(s.components, component{term, false, chunkRatio},
			component{term, true, max(chunkRatio, term.title.factor/estimateTitleCost(titleCount, postingCount))})
	}
	slices.SortStableFunc(s.components, func(left, right component) int { return cmp.Compare(left.boundPerCost, right.boundPerCost) })
}

// planWindow assigns the roles, so that every competitive match of the window is in an accumulated
// list. It returns the sum of all bounds.
func (s *searcher) planWindow() (totalBound float64) {
	for _, term := range s.probeOrder {
		term.role, term.windowBound = fullRole, s.computeWindowBound(term)
		totalBound += term.windowBound.getSum()
	}
	probedBound, maxProbedBound := 0.0, s.collector.threshold
	if len(s.probeOrder) >= minLongQueryTerms {
		maxProbedBound *= longQueryProbedShare
	}
	for _, next := range s.components {
		role, bound := fullRole, next.term.windowBound.chunk
		if next.isTitle {
			role, bound = titleRole, next.term.windowBound.title
		}
		if next.term.isInSegment && next.term.role == role && probedBound+bound < maxProbedBound {
			next.term.role--
			probedBound += bound
		}
	}
	// Every match is also in the list of the rarest required term.
	if s.isConjunctive && s.estimateCost() >= float64(s.probeOrder[0].cursor.GetPostingCount()*(1+probeCost*min(len(s.probeOrder)-1, 1))) {
		for _, term := range s.probeOrder {
			term.role = probedRole
		}
		s.probeOrder[0].role = fullRole
	}
	return totalBound
}

// estimateCost returns the cost of the current roles over the whole segment.
func (s *searcher) estimateCost() (cost float64) {
	if s.collector.threshold == 0 {
		return math.Inf(1)
	}
	for _, term := range s.probeOrder {
		switch postingCount := float64(term.cursor.GetPostingCount()); term.role {
		case fullRole:
			cost += postingCount
		case titleRole:
			cost += estimateTitleCost(float64(term.cursor.GetTitleCount()), postingCount)
		case probedRole:
		}
	}
	return cost
}

// setFollowingBounds returns the bound of all that is not accumulated.
func (s *searcher) setFollowingBounds() (probedBound float64) {
	for _, term := range slices.Backward(s.probeOrder) {
		term.followingBound = probedBound
		if term.role != fullRole {
			probedBound += term.windowBound.chunk
		}
		if term.role == probedRole {
			probedBound += term.windowBound.title
		}
	}
	return probedBound
}
