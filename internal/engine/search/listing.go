package search

import (
	"bytes"
	"cmp"
	"context"
	"slices"
)

// SearchAndCount is Search, and also returns the number of accepted matches on all pages.
func (l *Lookup) SearchAndCount(ctx context.Context, options Options) (hits []Hit, count int, err error) {
	var matched []Ordinal
	hits, err = l.runSearcher(ctx, &options, func(s *searcher) error {
		err := s.visitSegments(func() error {
			segmentCount, err := s.countSegment()
			count += segmentCount
			return err
		})
		if err == nil && !s.collector.ordersByKey && options.Limit > 0 {
			err = s.rankDocuments()
		}
		matched, s.matched = append(matched, s.matched...), s.matched[:0]
		return err
	})
	for i := 0; i < len(matched) && err == nil; i++ {
		options.VisitMatch(matched[i])
		err = l.addWork(positionsPerSeek)
	}
	return hits, count, err
}

// countSegment returns the number of accepted matches in s.source. It offers them to a collector that orders by key.
func (s *searcher) countSegment() (count int, err error) {
	// Positions cost more than Options.Accept, which costs more than levels.
	isConstrained := func(c *clause) bool { return slices.ContainsFunc(c.alternatives, sequence.isConstrained) }
	if err := s.computeMatches(func(c *clause) bool { return !isConstrained(c) }); err != nil {
		return 0, err
	}
	isFiltered := slices.ContainsFunc(s.query.clauses, func(c clause) bool { return isConstrained(&c) })
	if isFiltered {
		if err := cmp.Or(s.removeRejected(s.matches.documents), s.applyClauses(isConstrained)); err != nil {
			return 0, err
		}
	}
	visitMatch, isOffered := s.filter.options.VisitMatch, s.collector.ordersByKey && s.collector.limit > 0
	err = s.visitPlausible(s.matches.documents, func(batch []uint32) error {
		if !isFiltered {
			batch = s.filter.removeRejected(s.source, batch)
		}
		for i := 0; visitMatch != nil && i < len(batch); i++ {
			s.matched = append(s.matched, s.source.ordinals[batch[i]])
		}
		if count += len(batch); isOffered {
			s.addByKey(batch)
		}
		return nil
	})
	return count, cmp.Or(err, s.scoreCollected())
}

// removeRejected removes the documents of s.source that are dead or that Options.Accept rejects.
func (s *searcher) removeRejected(documents documentSet) error {
	return s.visitPlausible(documents, func(batch []uint32) error {
		for _, document := range batch {
			if !s.filter.isAccepted(s.source, document) {
				documents.removeDocument(document)
			}
		}
		return nil
	})
}

// visitPlausible removes the documents that are dead or outside the mask, and visits the others in batches that
// Options.Prefetch has announced. It starts with the last ones: attributes such as dates often rise with the
// ordinal, and in one pass each document would enter a page that is sorted by them.
func (s *searcher) visitPlausible(documents documentSet, visit func(batch []uint32) error) error {
	s.removeImplausible(documents)
	s.plausible = s.source.listByOrdinal(s.plausible, documents)
	tailStart := len(s.plausible) - len(s.plausible)/16
	for _, part := range [...][]uint32{s.plausible[tailStart:], s.plausible[:tailStart]} {
		for batch := range slices.Chunk(part, 2*maxBatchSize) {
			s.filter.announceDocuments(s.source, batch)
			if err := cmp.Or(visit(batch), s.lookup.addWork(positionsPerSeek*len(batch))); err != nil {
				return err
			}
		}
	}
	// Chunk lists would not save this work.
	s.addSegmentWork(s.sourceIndex, -positionsPerSeek*len(s.plausible))
	return nil
}

// listByOrdinal returns documents in buffer. If they are many, that is in the order of their ordinals, in which the catalog has them.
func (m *membership) listByOrdinal(buffer []uint32, documents documentSet) []uint32 {
	const documentsPerCacheMiss = 32
	if documents.countDocuments()*documentsPerCacheMiss < len(m.ordinals) || m.getOrdinalOrder() == nil {
		return slices.AppendSeq(buffer[:0], documents.listDocuments)
	}
	buffer, count := extendSlice(buffer[:0], len(m.ordinals)), 0
	for _, document := range m.getOrdinalOrder() {
		buffer[count] = document
		count += documents.getBit(document)
	}
	return buffer[:count]
}

// getOrdinalOrder returns all documents by increasing ordinal, or nil if that is their own order.
func (m *membership) getOrdinalOrder() []uint32 {
	m.ordinalOrderOnce.Do(func() {
		if slices.IsSorted(m.ordinals) {
			return
		}
		m.ordinalOrder = make([]uint32, len(m.ordinals))
		for document := range m.ordinalOrder {
			m.ordinalOrder[document] = uint32(document)
		}
		slices.SortFunc(m.ordinalOrder, func(left, right uint32) int { return cmp.Compare(m.ordinals[left], m.ordinals[right]) })
	})
	return m.ordinalOrder
}

// sortSegment offers the matches of s.source to a collector that orders by key, and scores those that it keeps.
func (s *searcher) sortSegment() error {
	// The other clauses are checked only for documents that would enter the page.
	err := s.computeMatches(func(c *clause) bool { return len(c.alternatives) > 1 && !c.isExcluded || c.needsMatchSet() })
	if err != nil {
		return err
	}
	if err := s.visitPlausible(s.matches.documents, s.offerByKey); err != nil {
		return err
	}
	return s.scoreCollected()
}

// searchUnscored offers the matches of s.source that have no scored term or prefix, as those of "a OR NOT b" can.
// Their score is 0.
func (s *searcher) searchUnscored() error {
	q := s.query
	if !q.matchesUnscored || s.collector.threshold > 0 {
		return nil
	}
	unscored := clause{isExcluded: true}
	for term := range q.scoredCount {
		unscored.alternatives = append(unscored.alternatives, sequence{tokens: []sequenceToken{{term: term}}, prefix: noPrefix})
	}
	for prefix := range q.scoredPrefixCount {
		unscored.alternatives = append(unscored.alternatives, sequence{prefix: prefix})
	}
	if err := cmp.Or(s.computeMatches(func(*clause) bool { return true }), s.applyClause(&unscored)); err != nil {
		return err
	}
	return s.visitPlausible(s.matches.documents, func(batch []uint32) error {
		s.addByKey(s.filter.removeRejected(s.source, batch))
		return nil
	})
}

func (s *searcher) buildKeyedCandidate(document uint32) candidate {
	next := candidate{source: s.source, sourceIndex: s.sourceIndex, document: document}
	if getSortKey := s.filter.options.GetSortKey; getSortKey != nil {
		next.sortKey = getSortKey(s.source.ordinals[document])
	}
	return next
}

func (s *searcher) offerByKey(documents []uint32) error {
	e := &s.evaluator
	documents = slices.DeleteFunc(documents, func(document uint32) bool {
		next := s.buildKeyedCandidate(document)
		return !s.collector.isCompetitive(&next) || !s.filter.isAccepted(s.source, document)
	})
	for range e.listBatches(s.listUnbounded(documents)) {
		if err := e.selectByClauses(false); err != nil {
			return err
		}
		for _, matched := range e.remaining {
			s.addByKey([]uint32{matched.document})
		}
	}
	return nil
}

// addByKey adds the competitive ones of accepted matches to the collector.
func (s *searcher) addByKey(documents []uint32) {
	for _, document := range documents {
		if next := s.buildKeyedCandidate(document); s.collector.isCompetitive(&next) {
			next.sortKey = bytes.Clone(next.sortKey)
			s.collector.addCandidate(&next)
		}
	}
}

// selectCollected sets documents to the selected ones that the collector has in s.source, and returns their candidates.
func (s *searcher) selectCollected(documents *documentSet, isSelected func(*candidate) bool) map[uint32]*candidate {
	collected := map[uint32]*candidate{}
	documents.resetEmpty(s.source.segment.GetDocumentCount())
	for i := range s.collector.heap {
		if next := &s.collector.heap[i]; next.source == s.source && isSelected(next) {
			collected[next.document] = next
			documents.addDocument(next.document)
		}
	}
	return collected
}

// scoreCollected sets the score and the match of the collector's documents in s.source.
func (s *searcher) scoreCollected() error {
	documents, e := &s.matches.candidates, &s.evaluator
	collected := s.selectCollected(documents, func(*candidate) bool { return true })
	if len(collected) > 0 && s.query.scoredPrefixCount > 0 {
		s.selection.reset(*documents)
		if err := s.scorePrefixes(0); err != nil {
			return err
		}
	}
	s.batch = slices.AppendSeq(s.batch[:0], documents.listDocuments)
	for range e.listBatches(s.listUnbounded(s.batch)) {
		s.setPrefixScores()
		e.addAllTerms(0)
		for _, scored := range e.remaining {
			e.locateMatch(scored)
			collected[scored.document].score, collected[scored.document].match = scored.score, scored.match
		}
		if err := s.lookup.passCheckpoint(); err != nil {
			return err
		}
	}
	return nil
}
