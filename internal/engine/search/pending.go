package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

const (
	// A band is the pending documents with the highest bounds. The first has as many as the page,
	// and each later one is bandGrowth times larger.
	bandGrowth  = 2
	minBandSize = 8
	// minPrefixBandSize is higher, because prefixes are scored by a pass over their completions for each band.
	minPrefixBandSize = 256
	bucketCount       = 64
	// Pending documents are evaluated after each round of steps, each time that the considered documents have
	// grown by consideredGrowth if minPendingPerHit are pending for each hit, and when there are maxPendingCount.
	consideredGrowth = 16
	minPendingPerHit = 8
	maxPendingCount  = 1 << 14
	// maxCheckedCount is the number of documents that the filter checks at a time.
	maxCheckedCount = 256
)

// pendingDocument is a document that may enter the page.
type pendingDocument struct {
	sourceIndex, document uint32
	bound                 float64 // of its score, less planner.prefixBound; it includes the segmentPlan.boostFactor of its step
}

// ranker passes the documents that steps have proposed to the evaluator, those with the highest bounds first.
type ranker struct {
	*matcher
	prefixes *prefixScorer

	// These are grouped by segment, and in the order of documents.
	pending, band, scored                []pendingDocument
	consideredCount, nextEvaluationCount int
}

// evaluatePending offers the competitive documents of s.pending to the collector.
func (s *ranker) evaluatePending() error { return s.evaluateBands(false) }

// evaluateBands is evaluatePending. If isPartial, it ends once a band has left a full page almost unchanged.
//
// In document order, many documents would have their positions read only to be displaced. In the
// order of their bounds, the reads would jump between segments. So it takes bands by descending
// bound, and each band in document order.
func (s *ranker) evaluateBands(isPartial bool) error {
	for bandSize := max(s.collector.limit, minBandSize); len(s.pending) > 0; bandSize *= bandGrowth {
		if s.prefixBound > 0 && s.usesMatchSet && !s.boundsEachDocument {
			bandSize = max(bandGrowth*bandSize, minPrefixBandSize)
		} else if s.prefixBound > 0 && s.usesMatchSet {
			// Each band reads all completions again.
			bandSize = max(bandGrowth*bandGrowth*bandSize, 2*minPrefixBandSize)
		}
		minBound, threshold := selectBound(s.pending, s.filter.estimateProposalCount(bandSize)), s.getMinPendingBound()
		band, rest := s.band[:0], s.pending[:0]
		if s.filter.options.Candidates != nil {
			s.pending = s.selectCandidates(s.pending)
		}
		for _, next := range s.pending {
			if next.bound >= max(minBound, threshold) {
				band = append(band, next)
			} else if next.bound >= threshold {
				rest = append(rest, next)
			}
		}
		s.band, s.pending = band, rest
		addedCount := s.collector.addedCount
		if err := s.evaluateBand(); err != nil {
			return err
		}
		if isPartial && s.collector.isFull() && 16*(s.collector.addedCount-addedCount) < bandSize-2*s.collector.limit {
			return nil
		}
		if s.collector.addedCount == addedCount && !isPartial {
			// Matches are rare, so further passes would not raise the threshold either.
			bandSize = len(rest)
		}
	}
	return nil
}

func (s *ranker) evaluateBand() error {
	if s.collector.getGroup != nil {
		s.band = s.selectGroupLeaders(s.band)
	}
	for _, filter := range s.clauseFilters {
		if len(s.band) > 2*minBandSize && filter.isSelective {
			s.band = s.selectByFilter(s.band, filter)
		}
	}
	if s.usesMatchSet && len(s.band) > 0 {
		if err := s.applyMatchSet(); err != nil {
			return err
		}
	}
	for documents := range slices.Chunk(s.band, maxCheckedCount) {
		isChecked := s.filter.isSelective()
		if documents = selectCompetitive(documents, s.getMinPendingBound()); isChecked {
			documents = retainFlagged(documents, s.filter.checkDocuments(s.lookup.view, documents))
		}
		for batch := range s.evaluator.listBatches(documents) {
			if err := s.evaluateBatch(batch, isChecked); err != nil {
				return err
			}
		}
		if err := cmp.Or(s.filter.listCandidatesIfDue(s.lookup.view), s.lookup.PassCheckpoint()); err != nil {
			return err
		}
	}
	return s.lookup.CheckpointError
}

// selectCompetitive removes the documents whose bound is below minScore.
func selectCompetitive(documents []pendingDocument, minScore float64) []pendingDocument {
	var count uint64
	for _, next := range documents {
		documents[count] = next
		count += ^math.Float64bits(next.bound-minScore) >> 63
	}
	return documents[:count]
}

// selectGroupLeaders removes the documents whose group has a better hit on this page, or one on an earlier page.
func (s *ranker) selectGroupLeaders(documents []pendingDocument) []pendingDocument {
	s.lookup.Work += positionsPerSeek * len(documents)
	return slices.DeleteFunc(documents, func(next pendingDocument) bool {
		return !s.collector.canLeadGroup(&candidate{source: &s.lookup.view.segments[next.sourceIndex], document: next.document}, next.bound+s.prefixBound)
	})
}

// setTermBounds lets the evaluator drop the remaining documents early.
func (s *ranker) setTermBounds() {
	for _, term := range s.ranked[min(len(s.ranked), 1):] {
		for _, next := range s.evaluator.remaining {
			if list := s.getTermList(next.sourceIndex, term.index); list.Postings != nil {
				bound := float32(list.getQuickBound(next.document))
				next.occurrences[term.index].bound, next.remainingBound = bound, next.remainingBound+float64(bound)
			}
		}
	}
}

// evaluateBatch offers the evaluator's batch to the collector. isChecked means that the filter has accepted it.
func (s *ranker) evaluateBatch(batch []pendingDocument, isChecked bool) error {
	e, threshold := &s.evaluator, s.collector.threshold
	e.remaining = e.remaining[:0]
	for i, next := range batch {
		if next.bound >= s.getMinPendingBound() {
			e.remaining, e.batch[i].bound = append(e.remaining, &e.batch[i]), next.bound/s.minBoostFactors[int(next.sourceIndex)-s.lookup.firstSource]+s.prefixBound
		}
	}
	if s.setPrefixScores(); s.lookup.hidesSections {
		s.prefetchSections(batch)
	}
	if err := e.selectByClauses(false); err != nil {
		return err
	}
	if threshold > 0 {
		e.boundBoosts(threshold)
		s.setTermBounds()
	}
	for _, next := range e.remaining {
		s.addSegmentWork(next.sourceIndex, workPerEvaluatedTerm*min(len(s.ranked), maxSteppedTermCount))
	}
	e.addAllTerms(threshold)
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool {
		return next.hasTerm != e.expectsTerm ||
			next.score < threshold
	})
	if !isChecked {
		s.scored = s.scored[:0]
		for _, next := range e.remaining {
			s.scored = append(s.scored, pendingDocument{next.sourceIndex, next.document, next.score})
		}
		e.remaining = retainFlagged(e.remaining, s.filter.checkDocuments(s.lookup.view, s.scored))
	}
	if err := e.selectByClauses(true); err != nil {
		return err
	}
	for _, next := range e.remaining {
		if s.collector.isCompetitive(&next.candidate) {
			e.locateMatch(next)
			s.collector.addCandidate(&next.candidate)
		}
	}
	return s.lookup.PassCheckpoint()
}

// setPrefixScores starts the scores of a new batch with s.prefixes.sums, and those of the overlay.
func (s *ranker) setPrefixScores() {
	if s.query.ScoredPrefixCount > 0 {
		for _, next := range s.evaluator.remaining {
			next.prefixes = s.prefixes.sums.getScore(next.document)
			next.score = next.prefixes.score
		}
	}
	if o := s.lookup.appliedOverlay; o != nil {
		for _, next := range s.evaluator.remaining {
			next.prefixes.score += o.segments[next.sourceIndex].getScore(next.document)
			next.score = next.prefixes.score
		}
	}
}

// selectBound returns a bound that count or somewhat more of documents reach, or all if there are few.
func selectBound(documents []pendingDocument, count int) float64 {
	if len(documents) < count+count/2 {
		return ruledOut
	}
	lowest, highest := documents[0].bound, documents[0].bound
	for _, next := range documents {
		if next.bound < lowest {
			lowest = next.bound
		} else if next.bound > highest {
			highest = next.bound
		}
	}
	if highest-lowest <= boundTolerance*highest+roundingSlack {
		return lowest
	}
	var counts [bucketCount]int32
	scale := (bucketCount - 1) / (highest - lowest)
	for _, next := range documents {
		counts[uint(int((next.bound-lowest)*scale))%bucketCount]++
	}
	for bucket := bucketCount - 1; bucket > 0; bucket-- {
		if count -= int(counts[bucket]); count <= 0 {
			return min(lowest+float64(bucket)/scale, highest)
		}
	}
	return min(lowest+1/scale, highest)
}

// addPending makes documents of the current plan, which remain of consideredCount, pending.
func (s *ranker) addPending(documents []pendingDocument, consideredCount int) error {
	for i := 0; s.boostFactor < 1 && i < len(documents); i++ {
		documents[i].bound *= s.boostFactor
	}
	if o := s.lookup.appliedOverlay; o != nil {
		o.subtractSlack(documents)
	}
	s.pending = append(s.pending, documents...)
	s.consideredCount += consideredCount
	if err := s.lookup.AddWork(len(documents)); err != nil || s.usesMatchSet {
		return err
	}
	if len(s.pending) >= maxPendingCount {
		return s.evaluatePending()
	}
	if len(s.pending) < minPendingPerHit*s.collector.limit || s.consideredCount < s.nextEvaluationCount {
		return nil
	}
	// The best pending documents raise the threshold. The others wait, since it will rule out most of them.
	s.nextEvaluationCount = consideredGrowth * s.consideredCount
	return s.evaluateBands(true)
}

// applyMatchSet removes the documents of s.band, which are all in s.source, that a clause with a prefix or conjunctions or
// Plan.MinWordCount rules out. It sets s.prefixes.sums for the others, unless they are set.
func (s *ranker) applyMatchSet() error {
	maxBound, m := 0.0, &s.matches
	m.documents.ResetEmpty(s.source.segment.GetDocumentCount())
	for _, next := range s.band {
		m.documents.AddBit(next.document)
		maxBound = max(maxBound, next.bound+s.prefixes.getPrefixSlack(next.document))
	}
	if s.prefixBound > 0 {
		s.selection.reset(m.documents)
		if err := s.prefixes.scorePrefixes(s.collector.threshold - maxBound); err != nil {
			return err
		}
		for _, next := range s.band {
			isMissing := s.query.RequiresPrefix && s.prefixes.sums.documents.GetBit(next.document) == 0
			if termBound := next.bound + s.prefixes.getPrefixSlack(next.document); isMissing || termBound+s.prefixes.sums.getScore(next.document).score < s.collector.threshold-roundingSlack {
				m.documents.RemoveBit(next.document)
			}
		}
	}
	err := cmp.Or(s.applyClauses(func(c *queryplan.Clause) bool { return !c.IsImplied && c.NeedsMatchSet() }), s.applyMinWordCount())
	s.band = slices.DeleteFunc(s.band, func(next pendingDocument) bool { return m.documents.GetBit(next.document) == 0 })
	return err
}
