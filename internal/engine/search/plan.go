package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Ranking takes a step in each segment, and scores what they have proposed before it takes further ones. A step reads
// the champions of one term, or all of a short list, which lowers the term's bound for all other documents. A segment
// is finished once the sum of its bounds is below the threshold, or by a last step that reads whole lists.

// Costs are in nanoseconds, roughly.
const (
	// A champion costs more if the threshold is too low to rule most out at once.
	prunedChampionCost, championCost = 2, 30
	positionCost                     = 8
	levelCost                        = 0.1
	// A probe costs as much as documentsPerProbe documents of a window.
	documentsPerProbe = 4
	// Levels rule out most documents if the threshold is above prunedShare of the terms' bounds.
	prunedShare = 0.6
	// With more terms, probing them for a champion costs more than its list saves.
	maxSteppedTermCount = 6
	// boundMargin covers the rounding of stored impacts, and of sums of thousands of 32-bit floats.
	boundMargin = 1.001
	// minBound tells a term that weighs nothing from an absent one.
	minBound = 1e-20
)

// termList is the state of one scored term in one segment.
type termList struct {
	*segment.Postings
	term *termScorer
	// An impact times its step bounds a weight.
	titleStep, chunkStep float64
	// bound holds for every document that no step has considered.
	bound         float64
	readChampions bool
	levelBounds   [segment.LevelCount]float32 // see getLevelBounds
}

func (l *termList) computeBound(impacts segment.Impacts) float64 {
	return float64(impacts.Title)*l.titleStep + float64(impacts.Chunk)*l.chunkStep
}

func (l *termList) getRestBound() float64 { return float64(l.RestImpact) * l.chunkStep }

// getLevelBounds returns the bound of a dense term for each level.
func (l *termList) getLevelBounds() *[segment.LevelCount]float32 {
	if l.levelBounds[segment.BodyChampionLevel]+l.levelBounds[segment.LevelCount-1] == 0 {
		for level := range byte(segment.LevelCount) {
			l.levelBounds[level] = float32(l.computeBound(l.GetLevelImpacts(level)))
		}
	}
	return &l.levelBounds
}

// getQuickBound bounds the term's weight in document, without a search.
func (l *termList) getQuickBound(document uint32) float64 {
	if l.Levels != nil {
		return float64(l.getLevelBounds()[l.Levels.Get(document)])
	}
	return l.computeBound(l.MaxImpacts)
}

// getScanCost returns the cost of reading the whole list in a segment of documentCount documents.
func (l *termList) getScanCost(documentCount int) float64 {
	if l.Levels != nil {
		return levelCost * float64(documentCount)
	}
	return positionCost * float64(l.GetCount())
}

// segmentPlan is the state of the search in one segment.
type segmentPlan struct {
	source      *snapshot
	sourceIndex uint32
	postings    []segment.Postings // parallel to Query.terms
	// lists holds the scored terms that the segment has: the required ones first, and then by frequency.
	lists      []*termList
	listed     []uint64 // if any, the addresses outside which no document is accepted
	maxScore   float64  // of the terms, and later of a lone prefix
	isFinished bool
}

func (p *segmentPlan) isConjunctive() bool { return len(p.lists) > 0 && p.lists[0].term.isRequired }

// prefetchLists starts loading what the next step in the segment probably reads first.
func (p *segmentPlan) prefetchLists(minScore float64) {
	if p.isFinished || len(p.lists) > maxSteppedTermCount || sumBounds(p.lists) < minScore {
		return
	}
	for _, list := range p.lists {
		if !list.readChampions {
			list.Champions.Prefetch()
		}
		if list.Levels == nil {
			list.Prefetch()
		} else if len(p.lists) > 1 {
			segment.Prefetch(list.Levels)
		}
	}
}

func sumBounds(lists []*termList) (sum float64) {
	for _, list := range lists {
		sum += list.bound
	}
	return sum
}

// planSegments sets s.plans to the segments that can hold an accepted match.
func (s *searcher) planSegments() {
	l, q := s.lookup, s.query
	addresses, isListed := l.locateListed(s.filter.options.ListAccepted)
	s.termLists = resetSlice(s.termLists, len(l.view.segments)*q.scoredCount)
	s.listPointers = slices.Grow(s.listPointers[:0], len(s.termLists))
	for i := range l.view.segments {
		count, _ := slices.BinarySearch(addresses, uint64(i+1)<<32)
		plan := segmentPlan{source: &l.view.segments[i], sourceIndex: uint32(i), postings: l.getPostings(i), listed: addresses[:count]}
		if addresses = addresses[count:]; (!isListed || count > 0) && s.planLists(&plan) {
			s.plans = append(s.plans, plan)
		}
	}
}

// planLists sets plan.lists, and reports whether the segment can hold a match.
func (s *searcher) planLists(plan *segmentPlan) bool {
	q, start := s.query, len(s.listPointers)
	titleStep, chunkStep := plan.source.segment.GetImpactSteps(&s.saturations)
	for i := range q.scoredCount {
		term, list := &s.terms[i], &s.termLists[int(plan.sourceIndex)*q.scoredCount+i]
		if plan.postings[i].GetCount() == 0 {
			if term.isRequired {
				return false
			}
			continue
		}
		list.Postings, list.term = &plan.postings[i], term
		list.titleStep = boundMargin*titleStep*term.title.factor + minBound
		list.chunkStep = boundMargin*chunkStep*term.chunk.factor + minBound
		list.bound, list.readChampions = list.computeBound(list.MaxImpacts), list.Champions.GetCount() == 0
		s.listPointers = append(s.listPointers, list)
	}
	plan.lists = s.listPointers[start:]
	plan.maxScore = sumBounds(plan.lists)
	getOrder := func(list *termList) int {
		if list.term.isRequired {
			return list.GetCount() - math.MaxUint32
		}
		return list.GetCount()
	}
	slices.SortFunc(plan.lists, func(left, right *termList) int { return cmp.Compare(getOrder(left), getOrder(right)) })
	return len(plan.lists) > 0 || q.scoredPrefixCount > 0 || q.matchesUnscored
}

// visitSegments calls visit with each plan as s.segmentPlan.
func (s *searcher) visitSegments(visit func() error) error {
	for i := range s.plans {
		if s.segmentPlan = &s.plans[i]; i+2 < len(s.plans) {
			s.plans[i+2].prefetchLists(s.getMinTermScore())
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

// sortPlans puts the segments first that are likely to raise the threshold.
func (s *searcher) sortPlans() {
	slices.SortFunc(s.plans, func(left, right segmentPlan) int { return cmp.Compare(right.maxScore, left.maxScore) })
}

// rankDocuments offers every competitive match to the collector.
func (s *searcher) rankDocuments() error {
	s.sortPlans()
	if s.usesMatchSet {
		return cmp.Or(s.visitSegments(s.searchTerms), s.searchPrefixesAlone(), s.visitSegments(s.searchUnscored))
	}
	for slices.ContainsFunc(s.plans, func(plan segmentPlan) bool { return !plan.isFinished }) {
		if err := cmp.Or(s.visitSegments(s.takeStep), s.evaluatePending()); err != nil {
			return err
		}
	}
	return nil
}
