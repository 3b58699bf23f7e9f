package search

import (
	"cmp"
	"slices"
)

// probeCost is that of probing a document, in units of one accumulated posting.
const probeCost = 1

// The closer the bound of the probed lists is to the threshold, the fewer documents the accumulated
// ones rule out. With many terms, the further probes cost more than accumulating another list.
const (
	minLongQueryTerms    = 4
	longQueryProbedShare = 0.6
)

// termRole says which of a term's bounds are accumulated in a window. The others are probed, and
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

// orderComponents fills s.components, with each term's chunks before its titles.
func (s *searcher) orderComponents(statistics *Statistics) {
	s.components = s.components[:0]
	chunksPerDocument := float64(max(statistics.ChunkCount, 1)) / float64(max(statistics.DocumentCount, 1))
	for i := range s.query.scoredCount {
		term, titleCount, chunkCount := &s.terms[i], float64(statistics.TitleFrequencies[i]), float64(statistics.ChunkFrequencies[i])
		// Statistics count chunks, not postings. This is exact for the rarest and the most frequent terms.
		postingCount := 1 + titleCount + chunkCount/(1+(chunksPerDocument-1)*min(chunkCount/float64(max(statistics.ChunkCount, 1)), 1))
		chunkRatio := term.chunk.factor / postingCount
		s.components = append(s.components, component{term, false, chunkRatio}, component{term, true, max(chunkRatio, term.title.factor/(1+titleCount))})
	}
	slices.SortStableFunc(s.components, func(left, right component) int { return cmp.Compare(left.boundPerCost, right.boundPerCost) })
}

// planRoles assigns the roles, so that every match of s.source that reaches threshold is in an accumulated list.
func (s *searcher) planRoles(threshold int) {
	if threshold == s.plannedThreshold {
		return
	}
	s.plannedThreshold = threshold
	s.assignRoles(fullRole)
	probedBound, maxProbedBound := 0, threshold
	if len(s.probeOrder) >= minLongQueryTerms {
		maxProbedBound = int(longQueryProbedShare * float64(threshold))
	}
	for _, next := range s.components {
		role, bound := fullRole, next.term.getChunkBound()
		if next.isTitle {
			role, bound = titleRole, next.term.getTitleBound()
		}
		if next.term.isInSegment && next.term.role == role && probedBound+bound < maxProbedBound {
			next.term.role--
			probedBound += bound
		}
	}
	// Every match is also in the list of the rarest required term.
	if rarest := s.probeOrder[0]; s.isConjunctive && s.estimateCost() >= rarest.cursor.GetPostingCount()*(1+probeCost*min(len(s.probeOrder)-1, 1)) {
		s.assignRoles(probedRole)
		rarest.role = fullRole
	}
	s.sumRoles()
}

func (s *searcher) assignRoles(role termRole) {
	for _, term := range s.probeOrder {
		term.role = role
	}
}

// estimateCost returns the number of postings that the current roles accumulate.
func (s *searcher) estimateCost() (cost int) {
	for _, term := range s.probeOrder {
		switch term.role {
		case fullRole:
			cost += term.cursor.GetPostingCount()
		case titleRole:
			cost += term.cursor.GetTitleCount()
		case probedRole:
		}
	}
	return cost
}

// sumRoles sets s.probedBound and s.accumulatedCount.
func (s *searcher) sumRoles() {
	s.probedBound, s.accumulatedCount = 0, 0
	for _, term := range s.probeOrder {
		if term.role != fullRole {
			s.probedBound += term.getChunkBound()
		}
		if term.role == probedRole {
			s.probedBound += term.getTitleBound()
		} else {
			s.accumulatedCount++
		}
	}
}
