package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// stepper chooses and takes the steps in the planner's current segment.
type stepper struct {
	*matcher
	prober  *prober
	scanner *windowScanner
	ranker  *ranker

	pair queryplan.Sequence // of searchPairs
}

// takeStep makes some competitive documents of s.source that have a scored term pending.
func (s *stepper) takeStep() error {
	if s.isFinished = s.isFinished || len(s.lists) == 0 || sumBounds(s.lists) < s.getMinTermScore(); s.isFinished {
		return nil
	}
	list := s.selectChampions()
	if hasRead, err := s.searchPairs(list); hasRead || sumBounds(s.lists) < s.getMinTermScore() {
		return err
	} else if list != nil {
		return s.searchChampions(list)
	}
	if s.hasLooseBounds() {
		s.isFinished = true
		return s.scanner.chunks.searchChunks()
	}
	if rarest := s.lists[0]; s.isRarestSearchedAlone() {
		err := s.searchList(rarest, nil)
		s.lists = s.lists[1:]
		return err
	}
	s.isFinished = true
	if len(s.listed) > 0 {
		return s.searchListed()
	} else if driver := s.selectPhraseDriver(); driver.list != nil && s.isDrivenByPhrase(driver) {
		return s.searchList(driver.list, driver.phrase)
	} else if s.isConjunctive() && s.isDrivenByRarest() {
		return s.searchList(s.lists[0], s.findRequiredPhrase(s.lists[0].term.index))
	}
	return s.scanner.searchWindows()
}

// proposeDocuments probes all lists but the known one for s.prober.documents, and makes the competitive ones pending.
func (s *stepper) proposeDocuments(known *termList) error {
	count := len(s.prober.documents)
	s.prober.probeLists(s.lists, known)
	return s.ranker.addPending(s.prober.listBounded(), count)
}

// searchListed considers the documents of s.listed.
func (s *stepper) searchListed() error {
	s.prober.documents = append(s.prober.documents[:0], s.listed...)
	s.prober.resetSums(sumBounds(s.lists))
	return s.proposeDocuments(nil)
}

// estimateIntersectionCost returns the cost of looking up each position of one list in another.
func estimateIntersectionCost(list, other *termList) float64 {
	count := float64(list.GetCount())
	return min(denseProbeCost*count+passedPositionCost*float64(other.GetCount()), sparseProbeCost*count)
}

// phraseDriver is a phrase that every match contains, and the list of its rarest token.
type phraseDriver struct {
	phrase *queryplan.Sequence
	list   *termList
}

// selectPhraseDriver returns the phrase whose occurrences cost least to find, or none if checking the phrases in each document of the
// rarest required list costs less.
func (s *stepper) selectPhraseDriver() (best phraseDriver) {
	if len(s.phrases) == 0 || !s.isConjunctive() {
		return best
	}
	minCost := checkedDocumentCost * float64(s.lists[0].DocumentCount)
	for _, phrase := range s.phrases {
		var lists [2]*termList // the rarest two
		for _, list := range s.lists {
			if free := slices.Index(lists[:], nil); free >= 0 && hasToken(phrase, list.term.index) {
				lists[free] = list
			}
		}
		if lists[0] == nil {
			continue
		}
		cost := estimateIntersectionCost(lists[0], cmp.Or(lists[1], lists[0]))
		if lists[0] == s.lists[0] {
			cost = min(cost, checkedDocumentCost*float64(s.lists[0].DocumentCount))
		}
		if cost <= minCost {
			best, minCost = phraseDriver{phrase, lists[0]}, cost
		}
	}
	return best
}

// isDrivenByPhrase reports whether the occurrences of a phrase rule out more than bounds do.
func (s *stepper) isDrivenByPhrase(driver phraseDriver) bool {
	return driver.list == s.lists[0] && driver.list.Levels == nil || s.isRare(driver.phrase) && s.getMinTermScore() < prunedShare*sumBounds(s.lists)
}

// hasLooseBounds reports whether so many documents reach the threshold by the sum of their terms' best chunks that summing by chunk costs less.
func (s *stepper) hasLooseBounds() bool {
	const documentsPerMatch, minDocumentCount, maxThresholdShare = 16, 2048, 0.75
	documentCount := int(s.source.documentCount)
	return len(s.lists) > 1 && len(s.listed)+len(s.phrases) == 0 && documentCount >= minDocumentCount && s.collector.threshold > 0 &&
		s.lists[0].DocumentCount*documentsPerMatch > documentCount && s.getMinTermScore() < maxThresholdShare*sumBounds(s.lists)
}

// isDrivenByRarest reports whether probing the other lists for the documents of the rarest costs less than windows.
func (s *stepper) isDrivenByRarest() bool {
	rarest := s.lists[0]
	return rarest.Levels == nil && (s.isConjunctive() || rarest.DocumentCount*len(s.lists)*documentsPerProbe <= len(s.source.ordinals))
}

// isRarestSearchedAlone reports whether the next step reads all of the rarest list, which is optional.
func (s *stepper) isRarestSearchedAlone() bool {
	return !s.isConjunctive() && len(s.listed) == 0 && !s.hasManyTerms() && s.isDrivenByRarest()
}

// estimateFinishCost returns the cost of the next step that reads more than champions.
func (s *stepper) estimateFinishCost() (cost float64) {
	if s.isConjunctive() || s.isRarestSearchedAlone() {
		return positionCost * float64(s.lists[0].GetCount())
	}
	for _, list := range s.lists {
		cost += positionCost * float64(list.GetCount())
	}
	return cost
}

// selectChampions returns the list whose champions lower the bound most for their cost, or nil if finishing is cheaper.
func (s *stepper) selectChampions() (best *termList) {
	if s.hasManyTerms() || len(s.listed) > 0 {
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
		if driver := s.selectPhraseDriver(); driver.list != nil && s.isRare(driver.phrase) {
			return nil
		}
		cost = championCost
	}
	if best == nil || cost*float64(best.Champions.GetCount()) > s.estimateFinishCost() {
		return nil
	}
	return best
}

// isRare reports whether a required phrase would hardly fill the page with champions, if all required terms were independent.
func (s *stepper) isRare(phrase *queryplan.Sequence) bool {
	const maxMatchesPerHit = 512
	positionCount := float64(s.source.segment.GetPositionCount())
	matchCount := float64(s.lookup.view.counts.ChunkTokens + s.lookup.view.counts.TitleTokens)
	for _, token := range phrase.Tokens {
		matchCount *= float64(s.postings[token.Term].GetCount()) / positionCount
	}
	for _, list := range s.lists {
		if list.isRequired && !hasToken(phrase, list.term.index) {
			matchCount *= float64(list.DocumentCount) / float64(s.source.documentCount)
		}
	}
	return matchCount < float64(maxMatchesPerHit*s.collector.limit)
}

// searchChampions considers the champions of list.
func (s *stepper) searchChampions(list *termList) error {
	otherBound := sumBounds(s.lists) - list.bound
	for first := 0; first < list.Champions.GetCount(); {
		first = s.prober.collectChampions(list, first, otherBound, s.getMinTermScore())
		if err := s.proposeDocuments(list); err != nil {
			return err
		}
	}
	list.bound, list.readChampions = list.getRestBound(), true
	return nil
}

// searchList considers every document of list, or those that may have phrase unless that is nil.
func (s *stepper) searchList(list *termList, phrase *queryplan.Sequence) error {
	r, p, source, totalBound := &s.reader, s.prober, s.source.segment, sumBounds(s.lists)
	return s.visitReadable(&list.PositionList, func(positions []uint32) error {
		if phrase != nil {
			positions, _ = s.selectPhrasePositions(s.sourceIndex, s.orderPhrase(phrase, s.sourceIndex), list.term.index, positions)
		}
		r.documents, p.documents = source.FindDocuments(r.documents, positions), extendSlice(p.documents, len(positions))
		count, last := uint32(0), uint32(segment.NoDocument)
		for _, document := range r.documents {
			p.documents[count] = document
			count, last = count+(last-document)>>31, document
		}
		p.documents = p.documents[:count]
		p.resetSums(totalBound)
		p.removeUnmasked()
		p.probeLists(s.lists, list)
		switch {
		case phrase == nil:
			s.weighDocuments(list, positions)
		case list.Levels != nil:
			p.probeLevels(list)
		case !list.readChampions:
			p.probeChampions(list)
		}
		return s.ranker.addPending(p.listBounded(), int(count))
	})
}

// weighDocuments replaces list.bound in the bound of each of s.prober.documents by the term's weight. s.reader.documents has
// the document of each of the term's positions.
func (s *stepper) weighDocuments(list *termList, positions []uint32) {
	r, p, source := &s.reader, s.prober, s.source.segment
	r.prefetcher.LoadRows(source, p.documents)
	for i, document := range p.documents {
		start := countBelow(r.documents, document)
		end := start + 1
		for end < len(positions) && r.documents[end] == document {
			end++
		}
		p.sums[i] += float32(boundMargin*list.term.weighPositions(s.evaluator.loadLayout(source, document), positions[start:end]).score + minBound)
	}
	p.unprobedBound -= list.bound
	p.removeUncompetitive()
}
