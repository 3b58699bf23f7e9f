package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// The sum of each term's best chunk bounds a long document poorly, so a search of many terms bounds each chunk. It sums the
// rare terms there from their positions, and bounds the dense ones by their levels in the chunk's document. A chunk is marked
// while that reaches the threshold. Dense terms are summed too, the cheapest for their weight first, until counting
// the others in each marked chunk costs less.

// Costs are in nanoseconds, roughly.
const (
	// A position is decoded, compared with the selected chunks if there is a selection, and then summed.
	decodeCost, selectCost, sumCost = 0.3, 0.3, 3.5
	// Selecting a marked chunk costs selectChunkCost, and keeps the positions of selectedPerMarked chunks.
	selectChunkCost, selectedPerMarked = 3, 1.7
	// countCost is that of counting a term in a marked chunk, and the later terms that a tighter bound would have spared it.
	countCost = 70
)

const (
	// Summing a term leaves about markedShareAfterList of the marked chunks. They are marked again after listsPerMarking.
	markedShareAfterList, listsPerMarking = 0.6, 3
	// A window of minTypicalChunks or more has summed too many lists first if under one in chunksPerMarked is then marked.
	minTypicalChunks, chunksPerMarked = 2048, 20
	// Without a threshold, the chunks with the highest sums give one: seedsPerHit for each hit, and then seedGrowth times as many.
	seedsPerHit, seedGrowth = 3, 4
	// Titles are summed by level if more than one in documentsPerChampion is a champion.
	documentsPerChampion = 10
	// A filter is applied to all documents once it has rejected over minRejectedPerAccepted seeds for each that it has accepted.
	minRejectedPerAccepted = 3
	// A sum keeps a little of each bound that is replaced, which covers its rounding errors.
	removedShare = 1 - 1e-4
)

// chunkScanner searches the planner's current segment for a query of many terms, or with a rare one that is not probed.
type chunkScanner struct {
	*planner
	// ranker is nil in a helper of a sharedScan, which appends to proposed.
	ranker   *ranker
	proposed []pendingDocument
	// mayDefer means that scanDeferred follows the current steps.
	mayDefer bool
	deferred []*segmentPlan

	plausible documentSet
	runs      []documentRange
	window    chunkWindow
	// The lists that have an impact map are summed from that. A sum of titleMaps times titleUnit is in the unit of the other sums.
	chunkMaps, titleMaps segment.ImpactSummer
	titleUnit            float64
	// Of those outside chunkMaps, sparse has the lists without levels, and dense the others, from the highest scanPriority.
	// The window has summed dense[:summedCount].
	sparse, dense []*termList
	summedCount   int
	// A window sums firstLists before it marks any chunk: the sparse ones, and the dense ones from firstPriority on.
	firstLists    []*termList
	firstPriority float64
	// unit is the weight for which a sum of 1 stands.
	unit    float64
	counter chunkCounter
}

// searchChunks considers every document of s.source.
func (s *chunkScanner) searchChunks() error {
	if s.filter.options.Candidates != nil && !s.isMaskNarrowed {
		s.getMask(len(s.source.ordinals))
		s.narrowMask()
	}
	s.plausible.ResetFull(len(s.source.ordinals))
	if s.removeImplausible(s.plausible); s.plausible.IsEmpty() {
		return nil
	}
	for _, list := range s.lists {
		// An earlier step has considered these.
		for i := 0; list.readChampions && i < list.Champions.GetCount(); i++ {
			document, _ := list.Champions.Get(i)
			s.plausible.RemoveBit(document)
		}
	}
	s.sortLists()
	s.recordUnmappedScan(s.plausible)
	table, isNew := s.lookup.view.loadChunkTable(s.source)
	if isNew {
		s.lookup.Work += table.GetSize()
	}
	defer s.release()
	s.runs = listRuns(s.runs[:0], s.source.segment, table, s.plausible)
	for runs := s.runs; len(runs) > 0 && sumBounds(s.lists) >= s.getMinTermScore(); runs = runs[len(s.window.runs):] {
		s.window.reset(s.source.segment, table, runs)
		s.window.startSums(&s.chunkMaps, &s.titleMaps, float32(s.titleUnit))
		s.window.retainDocuments(s.plausible)
		if err := s.searchWindow(); err != nil {
			return err
		}
	}
	return nil
}

// release drops the references to s.source.
func (s *chunkScanner) release() {
	s.window.release()
	s.chunkMaps.Reset()
	s.titleMaps.Reset()
}

// findMaps sets the maps of s.lists, and s.unit and s.titleUnit, so that a saturated sum bounds every chunk or title.
func (s *chunkScanner) findMaps() {
	var maxChunkSum, maxMappedStep, titleSteps float64
	maps, mappedCount := s.findImpactMaps(), 0
	for _, list := range s.lists {
		maxChunkSum, list.chunkMap, list.titleMap = maxChunkSum+float64(list.MaxImpacts.Chunk)*list.chunkStep, nil, nil
		if maps == nil || mappedCount == segment.MaxSummedMaps {
			continue
		}
		if list.chunkMap, list.titleMap = maps.FindTerm(list.Location); list.chunkMap != nil || list.titleMap != nil {
			maxMappedStep, mappedCount = max(maxMappedStep, list.chunkStep), mappedCount+1
		}
		if !list.hasUnreadTitles() {
			list.titleMap = nil
		} else if list.titleMap != nil {
			titleSteps += list.titleStep
		}
	}
	s.unit = max(maxChunkSum/segment.MaxChunkSum, maxMappedStep/segment.MaxImpactScale, sumBounds(s.lists)*boundTolerance)
	s.titleUnit = titleSteps * segment.MaxImpact / segment.MaxChunkSum / s.unit
}

// sortLists divides s.lists among the maps, s.sparse and s.dense.
func (s *chunkScanner) sortLists() {
	s.findMaps()
	s.sparse, s.dense = s.sparse[:0], s.dense[:0]
	for _, list := range s.lists {
		if list.titleMap != nil {
			s.titleMaps.AddMap(list.titleMap, list.titleStep/s.unit/s.titleUnit)
		}
		if list.chunkMap != nil {
			s.chunkMaps.AddMap(list.chunkMap, list.chunkStep/s.unit)
			continue
		}
		if list.scanPriority = list.term.chunk.factor * float64(s.source.segment.GetPositionCount()) / float64(list.GetCount()); list.Levels == nil {
			s.sparse = append(s.sparse, list)
		} else {
			s.dense = append(s.dense, list)
		}
	}
	slices.SortFunc(s.dense, func(left, right *termList) int { return cmp.Compare(right.scanPriority, left.scanPriority) })
}

// getMinSum returns the sum that a competitive chunk needs. A sum of 0 has no term.
func (s *chunkScanner) getMinSum() float32 {
	return float32(max(s.getMinTermScore()*(1-boundTolerance)/s.unit, minBound/s.unit/2))
}

func (s *chunkScanner) getWeight(list *termList) segment.ChunkWeight {
	return segment.NewChunkWeight(&s.saturations.Chunk, boundMargin*list.term.chunk.factor/s.unit)
}

// getChunkBounds returns the bound of a dense term in a chunk, for each level of its document.
func (s *chunkScanner) getChunkBounds(list *termList, factor float64) (bounds [segment.LevelCount]float32) {
	step := factor * list.chunkStep / s.unit
	for level := range byte(segment.LevelCount) {
		bounds[level] = float32(float64(list.GetLevelImpacts(level).Chunk) * step)
	}
	return bounds
}

// searchWindow considers the documents of s.window.
func (s *chunkScanner) searchWindow() error {
	w := &s.window
	s.summedCount = 0
	for s.summedCount < len(s.dense) && s.dense[s.summedCount].scanPriority >= s.firstPriority {
		s.summedCount++
	}
	s.firstLists = append(append(s.firstLists[:0], s.dense[:s.summedCount]...), s.sparse...)
	w.prefetchRuns(s.dense)
	s.sumTitles()
	if 2*s.plausible[w.first/64:(w.end+63)/64].CountBits() < w.documentCount {
		s.selectMarked(w.markChunks(0), s.firstLists)
	}
	if err := cmp.Or(s.sumLists(s.firstLists), s.findThreshold()); err != nil {
		return err
	}
	for _, list := range s.dense[s.summedCount:] {
		w.addLevels(list.Levels, new(s.getChunkBounds(list, 1)))
	}
	for isFirst := true; ; isFirst = false {
		markedCount := w.markChunks(s.getMinSum())
		s.lookup.Work += w.chunkCount / 8
		lists := s.selectSummedLists(markedCount)
		isSelected := s.selectMarked(markedCount, lists)
		if isFirst && w.chunkCount >= minTypicalChunks {
			s.adjustFirstPriority(markedCount, len(lists) > 0 && !isSelected)
		}
		if len(lists) == 0 {
			return s.proposeDocuments(s.boundMarked(s.dense[s.summedCount:]))
		}
		if err := s.sumLists(lists); err != nil {
			return err
		}
		for _, list := range lists {
			w.addLevels(list.Levels, new(s.getChunkBounds(list, -removedShare)))
		}
		s.summedCount += len(lists)
	}
}

// adjustFirstPriority lets the next window sum one list more first if this one's first marks were too many to select, and one less if they were few.
func (s *chunkScanner) adjustFirstPriority(markedCount int, isTooMany bool) {
	count := s.summedCount
	if isTooMany {
		count++
	} else if markedCount*chunksPerMarked < s.window.chunkCount {
		count--
	}
	if s.firstPriority = math.Inf(1); count > 0 {
		s.firstPriority = s.dense[count-1].scanPriority
	}
}

// proposeDocuments evaluates documents at once if it can, since their bounds are tight.
func (s *chunkScanner) proposeDocuments(documents []pendingDocument) error {
	if s.ranker == nil {
		s.proposed = append(s.proposed, documents...)
		return nil
	} else if err := s.ranker.addPending(documents, 0); err != nil || s.usesMatchSet {
		return err
	}
	return s.ranker.evaluatePending()
}

func (l *termList) hasUnreadTitles() bool { return l.Counts.Titles > 0 && !l.readChampions }

// hasManyTitles reports whether a term has so many champions that rounding its weights in titles to levels pays.
func (s *chunkScanner) hasManyTitles(list *termList) bool {
	return list.Levels != nil && list.hasUnreadTitles() && list.titleMap == nil && list.Champions.GetCount()*documentsPerChampion > len(s.source.ordinals)
}

// sumTitles adds the weights of all lists in titles to the window's documents. It rules out those that lack a dense term
// which is required, or have one that is excluded.
func (s *chunkScanner) sumTitles() {
	w := &s.window
	for _, list := range s.lists {
		if list.hasUnreadTitles() && list.titleMap == nil && !s.hasManyTitles(list) {
			w.prefetchTitles(&list.Champions)
		}
	}
	for _, index := range s.query.ExcludedTerms {
		if levels := s.postings[index].Levels; levels != nil {
			w.addLevels(levels, &excludedLevelBounds)
		}
	}
	for _, list := range s.lists {
		step, bounds := list.titleStep/s.unit, [segment.LevelCount]float32{}
		if s.hasManyTitles(list) {
			for level := byte(segment.BodyChampionLevel + 1); level < segment.LevelCount; level++ {
				bounds[level] = float32(float64(list.GetLevelImpacts(level).Title) * step)
			}
		} else if list.hasUnreadTitles() && list.titleMap == nil {
			w.addTitles(&list.Champions, float32(step))
		}
		if list.isRequired {
			bounds[segment.AbsentLevel] = float32(ruledOut)
		}
		if list.Levels != nil && (list.isRequired || s.hasManyTitles(list)) {
			w.addLevels(list.Levels, &bounds)
		}
	}
}

// sumLists adds the weights of lists to the window's chunks.
func (s *chunkScanner) sumLists(lists []*termList) error {
	r, w := &s.reader, &s.window
	for i, list := range lists {
		for _, part := range w.joinRuns(list.GetCount()) {
			r.requests = append(r.requests, positionRequest{list: &list.PositionList, start: w.source.GetStart(part.first), end: w.source.GetStart(part.end), index: i})
		}
	}
	defer r.finishRequests()
	for requests := r.prefetchLists(); len(requests) > 0; {
		index := requests[0].index
		for r.positions = r.positions[:0]; len(requests) > 0 && requests[0].index == index && len(r.positions) < maxJoinedPositions; requests = requests[1:] {
			r.positions = requests[0].list.AppendRange(r.positions, requests[0].start, requests[0].end)
		}
		weight := s.getWeight(lists[index])
		for part := range slices.Chunk(r.positions, 2*maxJoinedPositions) {
			w.sums.AddPositions(part, &weight)
			if err := s.lookup.AddWork(2 * len(part)); err != nil {
				return err
			}
		}
		s.lookup.Work += positionsPerSeek
	}
	return nil
}

// estimateSelectedCost returns the cost of a position once markedCount chunks are selected.
func (s *chunkScanner) estimateSelectedCost(markedCount int) float64 {
	return decodeCost + selectCost + sumCost*selectedPerMarked*float64(markedCount)/float64(s.window.chunkCount)
}

// selectSummedLists returns the next dense lists that cost less to sum than to count in the marked chunks.
func (s *chunkScanner) selectSummedLists(markedCount int) []*termList {
	lists, savedCost := s.dense[s.summedCount:], countCost*float64(markedCount)
	lists = lists[:min(len(lists), max(listsPerMarking, len(lists)/8))]
	for i, list := range lists {
		if s.window.estimatePositionCount(list)*min(s.estimateSelectedCost(markedCount), decodeCost+sumCost) >= savedCost {
			return lists[:i]
		}
		savedCost *= markedShareAfterList
	}
	return lists
}

// selectMarked restricts the later sums to the marked chunks, if lists repay that.
func (s *chunkScanner) selectMarked(markedCount int, lists []*termList) (isSelected bool) {
	positionCount := 0.0
	for _, list := range lists {
		positionCount += s.window.estimatePositionCount(list)
	}
	if isSelected = positionCount*(decodeCost+sumCost-s.estimateSelectedCost(markedCount)) > selectChunkCost*float64(markedCount); isSelected {
		s.window.sums.SelectChunks(s.window.marked)
	}
	return isSelected
}

// findThreshold evaluates the documents with the highest bounds, until the page is full or the window has few others.
func (s *chunkScanner) findThreshold() error {
	w := &s.window
	for count := seedsPerHit * s.collector.limit; s.collector.threshold == 0 && !s.usesMatchSet && count < w.chunkCount; count *= seedGrowth {
		isLast := w.markHighest(count, s.getMinSum(), float32(sumBounds(s.lists)/s.unit)) < count
		seeds := s.boundMarked(nil)
		minScore := selectBound(seeds, count/2)
		seeds = slices.DeleteFunc(seeds, func(next pendingDocument) bool { return next.bound < minScore })
		seeds = seeds[:min(len(seeds), count)]
		for i, next := range seeds {
			// Only the marked chunks of the document have been bounded.
			seeds[i].bound = sumBounds(s.lists)
			w.removeDocument(next.document)
		}
		if err := cmp.Or(s.proposeDocuments(seeds), s.applySelectiveFilter()); err != nil || isLast {
			return err
		}
	}
	return nil
}

// applySelectiveFilter lists the candidates of a filter that rejects most documents, which costs little beside a search of many terms.
func (s *chunkScanner) applySelectiveFilter() error {
	f := &s.filter
	if f.options.Candidates != nil || len(s.ranked) <= 2*maxSteppedTermCount || f.rejectedCount <= minRejectedPerAccepted*(f.acceptedCount+1) {
		return nil
	}
	if err := f.listCandidates(); err != nil || f.options.Candidates == nil {
		return err
	}
	s.narrowMask()
	s.plausible.RetainAll(s.mask)
	s.window.retainDocuments(s.plausible)
	return nil
}
