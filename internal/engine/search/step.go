package search

import "github.com/genswitch/genswitch/internal/engine/segment"

// takeStep makes some competitive documents of s.source that have a scored term pending.
func (s *searcher) takeStep() error {
	if s.isFinished = s.isFinished || len(s.lists) == 0 || sumBounds(s.lists) < s.getMinTermScore(); s.isFinished {
		return nil
	}
	if list := s.selectChampions(); list != nil {
		return s.searchChampions(list)
	}
	if rarest := s.lists[0]; s.isRarestSearchedAlone() {
		err := s.searchList(rarest)
		s.lists = s.lists[1:]
		return err
	}
	s.isFinished = true
	switch {
	case len(s.listed) > 0:
		return s.searchListed()
	case s.isConjunctive() && (s.isDrivenByPhrase() || s.isDrivenByRarest()):
		return s.searchList(s.lists[0])
	}
	return s.searchWindows()
}

// searchListed considers the documents of s.listed.
func (s *searcher) searchListed() error {
	s.bounded = s.bounded[:0]
	for bound, addresses := sumBounds(s.lists), s.listed; len(addresses) > 0; addresses = addresses[1:] {
		s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, uint32(addresses[0]), bound})
	}
	return s.addPending(s.probeDocuments(s.lists, nil))
}

// isDrivenByPhrase reports whether the rarest required term is in a phrase whose occurrences rule out more than bounds do.
func (s *searcher) isDrivenByPhrase() bool {
	if s.lists[0].Levels == nil {
		return s.query.findRequiredPhrase(s.lists[0].term.index) != nil
	}
	return s.hasRarePhrase() && s.getMinTermScore() < prunedShare*sumBounds(s.lists)
}

// estimateProbeCost returns the cost of probing all lists of an extended segment for the documents of the rarest.
func (s *searcher) estimateProbeCost() float64 {
	return probeCost*float64(s.lists[0].DocumentCount*len(s.lists)) + s.getLooseBoundCost()
}

// getLooseBoundCost returns the cost of the further evaluations that any step but a scan of an extended segment causes.
func (s *searcher) getLooseBoundCost() float64 {
	if s.collector.threshold > 0 || len(s.lists) == 1 || !s.source.segment.IsExtended() {
		return 0
	}
	return min(maxLooseBoundCost, evaluationCost*float64(s.estimatePostingCount(s.query)))
}

// isDrivenByRarest reports whether probing the other lists for the documents of the rarest costs less than windows.
func (s *searcher) isDrivenByRarest() bool {
	rarest := s.lists[0]
	if s.source.segment.IsExtended() {
		return s.estimateProbeCost() < s.estimateScanCost()
	}
	return rarest.Levels == nil && (s.isConjunctive() || rarest.DocumentCount*len(s.lists)*documentsPerProbe <= len(s.source.ordinals))
}

// isRarestSearchedAlone reports whether the next step reads all of the rarest list, which is optional.
func (s *searcher) isRarestSearchedAlone() bool {
	return !s.isConjunctive() && len(s.listed) == 0 && len(s.lists) <= maxSteppedTermCount && s.isDrivenByRarest()
}

// estimateFinishCost returns the cost of the next step that reads more than champions.
func (s *searcher) estimateFinishCost() (cost float64) {
	if s.source.segment.IsExtended() && len(s.query.requiredPhrases) == 0 {
		return min(s.estimateProbeCost(), s.estimateScanCost())
	}
	if s.isConjunctive() || s.isRarestSearchedAlone() {
		return positionCost * float64(s.lists[0].GetCount())
	}
	for _, list := range s.lists {
		cost += positionCost * float64(list.GetCount())
	}
	return cost
}

// selectChampions returns the list whose champions lower the bound most for their cost, or nil if finishing is cheaper.
func (s *searcher) selectChampions() (best *termList) {
	if len(s.lists) > maxSteppedTermCount || len(s.listed) > 0 {
		return nil
	}
	var restBound, bestGain float64
	for _, list := range s.lists {
		restBound += list.getRestBound()
		if gain := (list.bound - list.getRestBound()) / float64(list.Champions.GetCount()); !list.readChampions && gain >= bestGain {
			best, bestGain = list, gain
		}
	}
	cost := prunedChampionCost
	if restBound >= s.getMinTermScore() {
		if cost = championCost; s.hasRarePhrase() {
			return nil
		}
	}
	if best == nil || cost*float64(best.Champions.GetCount())+s.getLooseBoundCost() > s.estimateFinishCost() {
		return nil
	}
	return best
}

// hasRarePhrase reports whether the rarest required term is in a phrase that would hardly fill the page
// with champions, if its words were independent.
func (s *searcher) hasRarePhrase() bool {
	const maxMatchesPerHit = 256
	phrase := s.query.findRequiredPhrase(s.lists[0].term.index)
	if phrase == nil {
		return false
	}
	positionCount := float64(s.source.segment.GetPositionCount())
	matchCount := float64(s.lookup.view.counts.ChunkTokens + s.lookup.view.counts.TitleTokens)
	for _, token := range phrase.tokens {
		matchCount *= float64(s.postings[token.term].GetCount()) / positionCount
	}
	return matchCount < float64(maxMatchesPerHit*s.collector.limit)
}

// searchChampions considers the champions of list.
func (s *searcher) searchChampions(list *termList) error {
	otherBound := sumBounds(s.lists) - list.bound
	for first := 0; first < list.Champions.GetCount(); {
		first = s.collectChampions(list, first, otherBound, s.getMinTermScore())
		if err := s.addPending(s.probeDocuments(s.lists, list)); err != nil {
			return err
		}
	}
	list.bound, list.readChampions = list.getRestBound(), true
	return nil
}

// collectChampions sets s.bounded to the champions from first to the returned end that reach minScore with otherBound.
func (s *searcher) collectChampions(list *termList, first int, otherBound, minScore float64) (end int) {
	marked := documentSet(s.window.candidates[:min(len(s.window.candidates), (list.Champions.GetCount()-first+63)/64)])
	count := list.Champions.MarkCompetitive(marked, first, list.titleStep, list.chunkStep, minScore-otherBound)
	s.bounded = s.bounded[:0]
	if mask := s.getMask(marked.countDocuments()); mask != nil {
		list.Champions.RetainDocuments(marked, first, mask)
	}
	for index := range marked.listDocuments {
		document, impacts := list.Champions.Get(first + int(index))
		s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, document, otherBound + list.computeBound(impacts)})
	}
	return first + count
}

// searchList considers every document of list.
func (s *searcher) searchList(list *termList) error {
	source := s.source.segment
	if !source.IsExtended() || s.isDrivenByPhrase() {
		return s.searchPositions(list)
	}
	if !list.readChampions {
		if err := s.searchChampions(list); err != nil {
			return err
		}
	}
	const entriesPerRange = 16
	c, otherBound := &s.scan, sumBounds(s.lists)-list.bound
	c.levels = c.levels[:0]
	for _, readable := range s.listReadableRanges(int(list.Counts.Chunks), entriesPerRange) {
		c.levels = list.ChunkList.AppendDocuments(c.levels, source, readable.first, readable.end)
	}
	s.bounded = extendSlice(s.bounded[:0], len(c.levels))
	for i, next := range c.levels {
		s.bounded[i] = pendingDocument{s.sourceIndex, next.GetDocument(), otherBound + list.ChunkList.GetImpact(next.GetLevel())*list.chunkStep}
	}
	return s.addPending(s.probeDocuments(s.lists, list))
}

// searchPositions is searchList by the term's positions.
func (s *searcher) searchPositions(list *termList) error {
	r, source, totalBound := &s.reader, s.source.segment, sumBounds(s.lists)
	phrase := s.query.findRequiredPhrase(list.term.index)
	return s.visitReadable(&list.PositionList, func(positions []uint32) error {
		if phrase != nil {
			positions, _ = s.selectPhrasePositions(s.sourceIndex, s.orderPhrase(phrase, s.sourceIndex), list.term.index, positions)
		}
		r.documents, s.bounded = source.FindDocuments(r.documents, positions), extendSlice(s.bounded, len(positions))
		count, last := uint32(0), uint32(segment.NoDocument)
		for _, document := range r.documents {
			s.bounded[count] = pendingDocument{s.sourceIndex, document, totalBound}
			count, last = count+(last-document)>>31, document
		}
		s.bounded = s.bounded[:count]
		documents := s.probeDocuments(s.lists, list)
		switch {
		case phrase == nil:
			s.weighDocuments(list, documents, positions)
		case list.Levels != nil:
			list.probeLevels(documents)
		case !list.readChampions:
			list.probeChampions(documents)
		}
		return s.addPending(selectCompetitive(documents, s.getMinTermScore()))
	})
}

// weighDocuments replaces list.bound in the bound of each of documents by the term's weight. s.reader.documents has
// the document of each of the term's positions.
func (s *searcher) weighDocuments(list *termList, documents []pendingDocument, positions []uint32) {
	r, source := &s.reader, s.source.segment
	s.batch = s.batch[:0]
	for _, next := range documents {
		s.batch = append(s.batch, next.document)
	}
	r.prefetcher.LoadRows(source, s.batch)
	for i := range documents {
		next := &documents[i]
		start := countBelow(r.documents, next.document)
		end := start + 1
		for end < len(positions) && r.documents[end] == next.document {
			end++
		}
		weight := list.term.weighPositions(s.evaluator.loadLayout(source, next.document), positions[start:end]).score
		next.bound += boundMargin*weight - list.bound
	}
}
