package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Ranking takes a step in each segment, and scores what they have proposed before it takes further ones. A step reads
// the champions of one term, or all of a short list, which lowers the term's bound for all other documents. A segment
// is finished once the sum of its bounds is below the threshold, or by a last step that reads whole lists.

// Costs are in nanoseconds, roughly.
const (
	// A champion costs more if the threshold is too low to rule most out at once.
	prunedChampionCost, championCost = 0.5, 30
	positionCost                     = 8
	levelCost                        = 0.1
	// A position costs denseProbeCost to look up in a list, and passedPositionCost for each that it passes there, up to sparseProbeCost.
	denseProbeCost, passedPositionCost, sparseProbeCost = 2.5, 0.2, 25
	// checkedDocumentCost is that of bounding a document, and checking a phrase in it.
	checkedDocumentCost = 120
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
	isRequired    bool                        // in every match of the plan
	scanPriority  float64                     // windows sum the lists with the highest, and may probe the others
	levelBounds   [segment.LevelCount]float32 // see getLevelBounds
	// These are set by chunkScanner.findMaps, or nil.
	chunkMap, titleMap *segment.ImpactMap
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

// getScanCost returns the cost of summing the whole list by document.
func (l *termList) getScanCost(source *segment.Segment) float64 {
	if l.Levels != nil {
		return levelCost * float64(source.GetDocumentCount())
	}
	return positionCost * float64(l.GetCount())
}

// segmentPlan is the state of the search in one segment, for all its matches or for those with one alternative of a clause.
type segmentPlan struct {
	source      *snapshot
	sourceIndex uint32
	postings    []segment.Postings // parallel to Plan.Terms
	// lists holds the scored terms that the segment has: the required ones first, and then by frequency.
	lists    []*termList
	phrases  []*queryplan.Sequence // that every match of the plan contains
	listed   []uint32              // if any, the documents outside which no document is accepted
	maxScore float64               // of the terms, and later of the prefixes
	// prefixBounds bound what each of a few prefixes adds to a score, and maxPrefixScore is their sum.
	prefixBounds   [maxSteppedTermCount]float64
	maxPrefixScore float64
	// unrejected, unless nil, has the documents that searchPrefixesAlone may still add to the page.
	unrejected documentSet
	isFinished bool
	// The documents that no step has considered lack searchedPairs, a subset of Boosts.Pairs with missingShare. So the adjacency
	// boost multiplies their scores by at most boostFactor.
	searchedPairs             uint32
	missingShare, boostFactor float64
	// mask is nil until unmaskedCount documents have repaid it.
	mask           documentSet
	unmaskedCount  int
	isMaskNarrowed bool // see narrowMask
}

func (p *segmentPlan) isConjunctive() bool { return len(p.lists) > 0 && p.lists[0].isRequired }

// hasManyTerms reports whether p.lists are too many for steps. The tokens of a phrase, such as those of a date, count less, since they occur together.
func (p *segmentPlan) hasManyTerms() bool {
	const tokensPerTerm = 3
	if len(p.lists) <= maxSteppedTermCount || len(p.lists) > tokensPerTerm*maxSteppedTermCount {
		return len(p.lists) > maxSteppedTermCount
	}
	tokenCount := len(p.lists)
	for _, list := range p.lists {
		if list.term.IsStandalone {
			tokenCount += tokensPerTerm - 1
		}
	}
	return tokenCount > tokensPerTerm*maxSteppedTermCount
}

// prefetchLists starts loading what the next step in the segment probably reads first.
func (p *segmentPlan) prefetchLists(minScore float64) {
	if p.isFinished || p.hasManyTerms() || sumBounds(p.lists) < minScore {
		return
	}
	for _, list := range p.lists {
		if !list.readChampions {
			list.Champions.Prefetch()
		}
		if list.Levels == nil {
			list.Prefetch()
		}
	}
}

func sumBounds(lists []*termList) (sum float64) {
	for _, list := range lists {
		sum += list.bound
	}
	return sum
}

// planner knows, for each segment of a pass, the postings and bounds of the terms and which documents may be accepted.
type planner struct {
	lookup        *Lookup
	query         *queryplan.Plan
	table         termTable
	allPostings   []segment.Postings // the buffer of Lookup.postings
	reader        positionReader
	filter        documentFilter
	masks         maskBuilder
	ranges        []documentRange
	clauseFilters []clauseFilter
	collector     collector
	terms         []termScorer // parallel to query.terms
	// ranked holds the scored terms by descending chunk factor. Scores are summed in this order.
	ranked      []*termScorer
	saturations segment.FieldSaturations
	// prefixBound bounds what prefixes, or else an applied overlay, add to the bound of a pending document.
	prefixBound float64
	// boundsEachDocument means that prefixScorer.bounds is valid for the pending documents.
	boundsEachDocument bool
	// usesMatchSet means that ranking applies prefixes, nested clauses or Plan.MinWordCount to each band, which must be in one segment.
	usesMatchSet bool

	plans        []segmentPlan
	*segmentPlan            // of the segment that is being searched
	termLists    []termList // for each segment of the pass and scored term
	segmentWork  []int      // for each segment of the pass, as in the units of a workmeter.Meter
	// minBoostFactors has, for each segment of the pass, the lowest segmentPlan.boostFactor.
	minBoostFactors []float64
	branchLists     []termList // of copyPlan
	listPointers    []*termList
	listedSegments  []snapshot
}

// readPostings sets the postings of the view's segments from first to end, except in those that lack a required term or a listed document.
func (s *planner) readPostings(first, end int) {
	l, terms, t := s.lookup, s.query.Terms, &s.table
	segments := s.selectListedSegments(l.view.segments[first:end])
	t.findTerms(l.view.indexID, segments, terms)
	t.cacheTerms(l.view.indexID, segments, terms)
	for i := range segments {
		canMatch := true
		for index := range terms {
			canMatch = canMatch && (!terms[index].IsRequired || t.entries[index*len(segments)+i].location != segment.NoTerm)
		}
		for index := range terms {
			if entry := &t.entries[index*len(segments)+i]; !canMatch {
				entry.location = segment.NoTerm
			} else if entry.location != segment.NoTerm {
				segments[i].segment.PrefetchTerm(entry.location)
			}
		}
	}
	s.allPostings = extendSlice(s.allPostings[:0], (end-first)*len(terms))
	l.postings, l.firstSource = s.allPostings, first
	for i, sourceIndex := 0, first; i < len(segments); i++ {
		for l.view.slots[sourceIndex] != segments[i].slot {
			sourceIndex++
		}
		for index := range terms {
			if location := t.entries[index*len(segments)+i].location; location != segment.NoTerm {
				l.getPostings(sourceIndex)[index].Reset(segments[i].segment, location)
			}
		}
	}
}

// estimatePostingCount returns the number of postings that drive a search of the segment which nothing prunes.
func (p *segmentPlan) estimatePostingCount(q *queryplan.Plan) (count int) {
	if p.isConjunctive() {
		return p.lists[0].DocumentCount
	}
	if q.MatchesUnscored || q.ScoredPrefixCount > 0 {
		count = len(p.source.ordinals)
	}
	for _, list := range p.lists {
		count += list.DocumentCount
	}
	return count
}

// planSegments sets s.plans to those of the view's segments from first to end that can hold an accepted match.
func (s *planner) planSegments(first, end int) {
	l, q, postingCount := s.lookup, s.query, 0
	s.readPostings(first, end)
	s.segmentWork, s.minBoostFactors = resetSlice(s.segmentWork, end-first), s.minBoostFactors[:0]
	for range end - first {
		s.minBoostFactors = append(s.minBoostFactors, 1)
	}
	s.termLists = extendSlice(s.termLists[:0], (end-first)*q.ScoredCount)
	s.listPointers = slices.Grow(s.listPointers[:0], len(s.termLists))
	for i := first; i < end; i++ {
		if plan := (segmentPlan{source: &l.view.segments[i], sourceIndex: uint32(i), postings: l.getPostings(i), boostFactor: 1}); s.planLists(&plan) {
			s.addPlans(plan)
		}
	}
	for i := range s.plans {
		postingCount += s.plans[i].estimatePostingCount(q)
	}
	if !s.masks.listsAll(postingCount) {
		return
	}
	count := 0
	for _, plan := range s.plans {
		var isValid bool
		if plan.listed, isValid = s.masks.listDocuments(l.view, plan.source); !isValid || len(plan.listed) > 0 {
			s.plans[count], count = plan, count+1
		}
	}
	clear(s.plans[count:])
	s.plans = s.plans[:count]
}

// getTermList returns the list of a scored term in one of the segments of the pass.
func (s *planner) getTermList(sourceIndex uint32, term int) *termList {
	return &s.termLists[(int(sourceIndex)-s.lookup.firstSource)*s.query.ScoredCount+term]
}

// planLists sets plan.lists, and reports whether the segment can hold a match.
func (s *planner) planLists(plan *segmentPlan) bool {
	q, start := s.query, len(s.listPointers)
	titleStep, chunkStep := plan.source.segment.GetImpactSteps(&s.saturations)
	for i := range q.ScoredCount {
		term, list := &s.terms[i], s.getTermList(plan.sourceIndex, i)
		if plan.postings[i].GetCount() == 0 {
			if term.IsRequired {
				return false
			}
			continue
		}
		list.Postings, list.term, list.isRequired = &plan.postings[i], term, term.IsRequired
		list.titleStep = boundMargin*titleStep*term.title.factor + minBound
		list.chunkStep = boundMargin*chunkStep*term.chunk.factor + minBound
		list.bound, list.readChampions = list.computeBound(list.MaxImpacts), list.Champions.GetCount() == 0
		s.listPointers = append(s.listPointers, list)
	}
	plan.lists = s.listPointers[start:]
	plan.maxScore = sumBounds(plan.lists)
	return len(plan.lists) > 0 || q.ScoredPrefixCount > 0 || q.MatchesUnscored
}

// visitSegments calls visit with each plan as s.segmentPlan.
func (s *planner) visitSegments(visit func() error) error {
	for i := range s.plans {
		if s.segmentPlan = &s.plans[i]; i+2 < len(s.plans) {
			s.plans[i+2].prefetchLists(s.getMinPendingBound() / s.plans[i+2].boostFactor)
		}
		if err := s.runStep(visit); err != nil {
			return err
		}
	}
	return nil
}

// runStep attributes the work of step to the current plan's segment.
func (s *planner) runStep(step func() error) error {
	sourceIndex, startWork := s.sourceIndex, s.lookup.GetTotalWork()
	err := step()
	s.addSegmentWork(sourceIndex, s.lookup.GetTotalWork()-startWork)
	return err
}

// sortPlans puts the segments first that are likely to raise the threshold.
func (s *planner) sortPlans() {
	// A plan is large, so keys are sorted, and each plan moves once. The low half of a key is the index of its plan.
	var buffer [64]uint64
	keys := buffer[:0]
	for i := range s.plans {
		keys = append(keys, uint64(^math.Float32bits(float32(s.plans[i].maxScore)))<<32|uint64(i))
	}
	slices.Sort(keys)
	for first := range keys {
		if int(uint32(keys[first])) == first {
			continue
		}
		displaced, target := s.plans[first], first
		for source := int(uint32(keys[target])); source != first; source = int(uint32(keys[target])) {
			s.plans[target], keys[target], target = s.plans[source], uint64(target), source
		}
		s.plans[target], keys[target] = displaced, uint64(target)
	}
}

// rankDocuments offers every competitive match to the collector.
func (s *searcher) rankDocuments() error {
	s.prefixBound, s.evaluator.expectsTerm = float64(s.query.ScoredPrefixCount)*s.prefixes.getMaxScore(), true
	if s.boundsEachDocument = hasManyPrefixes(s.query); s.query.ScoredPrefixCount > 0 && !s.boundsEachDocument {
		s.prefixBound = s.prefixes.boundFewPrefixes()
	} else if o := s.lookup.appliedOverlay; o != nil {
		s.prefixBound += o.maxScore
	}
	s.sortPlans()
	if s.usesMatchSet {
		return cmp.Or(s.visitSegments(s.searchTerms), s.searchPrefixesAlone(), s.visitSegments(s.searchUnscored))
	}
	chunks := &s.scanner.chunks
	chunks.mayDefer = s.lookup.canShareScans()
	for slices.ContainsFunc(s.plans, func(plan segmentPlan) bool { return !plan.isFinished }) {
		if err := cmp.Or(s.visitSegments(s.stepper.takeStep), s.ranker.evaluatePending()); err != nil {
			return err
		}
	}
	chunks.mayDefer = false
	return chunks.scanDeferred()
}
