package search

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"
)

// sortPassCount is the number of interleaved passes over a segment in a search by attribute. Attributes
// such as dates often rise with the document number, and in one pass each document would enter the page.
const sortPassCount = 32

// CountMatches returns the number of accepted matches. It ignores the page and the order of options.
func (l *Lookup) CountMatches(ctx context.Context, options Options) (count int, err error) {
	err = l.runSearcher(ctx, &options, func(s *searcher) error {
		return s.visitSegments(func() error {
			// Positions cost more than Options.Accept, which costs more than postings.
			isConstrained := func(c *clause) bool { return slices.ContainsFunc(c.alternatives, sequence.isConstrained) }
			if err := s.computeMatches(func(c *clause) bool { return !isConstrained(c) }); err != nil {
				return err
			}
			if err := cmp.Or(s.removeRejected(s.matches.documents), s.applyClauses(isConstrained)); err != nil {
				return err
			}
			if count += s.matches.documents.countDocuments(); options.VisitMatch != nil {
				for document := range s.matches.documents.listDocuments {
					options.VisitMatch(s.source.ordinals[document])
				}
			}
			return nil
		})
	})
	return count, err
}

// removeRejected removes the documents of s.source that are dead or that Options.Accept rejects.
func (s *searcher) removeRejected(documents documentSet) error {
	return s.visitPlausible(documents, 1, func(batch []uint32) error {
		for _, document := range batch {
			if !s.filter.isAccepted(s.source, document) {
				documents.removeDocument(document)
			}
		}
		return nil
	})
}

// visitPlausible removes the documents that are dead or outside the filter's mask, and visits the others in
// batches that Options.Prefetch has announced. Each of passCount passes covers every passCount-th word of the set.
func (s *searcher) visitPlausible(documents documentSet, passCount int, visit func(batch []uint32) error) error {
	s.filter.removeImplausible(s.source, documents)
	for pass := range passCount {
		for i := pass; i < len(documents); {
			for s.batch = s.batch[:0]; i < len(documents) && len(s.batch) < maxBatchSize; i += passCount {
				for word := documents[i]; word != 0; word &= word - 1 {
					s.batch = append(s.batch, uint32(64*i+bits.TrailingZeros64(word)))
				}
			}
			s.filter.announceDocuments(s.source, s.batch)
			if err := cmp.Or(visit(s.batch), s.lookup.addWork(postingsPerSeek*len(s.batch))); err != nil {
				return err
			}
		}
	}
	return nil
}

// sortSegment offers the matches of s.source to a collector that orders by key, and scores those that it keeps.
func (s *searcher) sortSegment() error {
	// The other clauses are checked only for documents that would enter the page.
	err := s.computeMatches(func(c *clause) bool { return len(c.alternatives) > 1 && !c.isExcluded || c.hasPrefix() })
	if err != nil {
		return err
	}
	if err := s.visitPlausible(s.matches.documents, sortPassCount, s.offerByKey); err != nil {
		return err
	}
	return s.scoreCollected()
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
	for batch := range slices.Chunk(documents, e.getBatchSize()) {
		s.startUnboundedBatch(batch)
		if err := e.selectByClauses(false); err != nil {
			return err
		}
		for _, matched := range e.remaining {
			if next := s.buildKeyedCandidate(matched.document); s.collector.isCompetitive(&next) {
				next.sortKey = bytes.Clone(next.sortKey)
				s.collector.addCandidate(&next)
			}
		}
	}
	return nil
}

// scoreCollected sets the score and the match of the collector's documents in s.source.
func (s *searcher) scoreCollected() error {
	collected, e := map[uint32]*candidate{}, &s.evaluator
	documents := &s.prefixes.candidates
	documents.resetEmpty(s.source.segment.GetDocumentCount())
	for i := range s.collector.heap {
		if next := &s.collector.heap[i]; next.source == s.source {
			collected[next.document] = next
			documents.addDocument(next.document)
		}
	}
	if len(collected) > 0 && s.query.scoredPrefixCount > 0 {
		if err := s.scorePrefixes(0); err != nil {
			return err
		}
	}
	s.batch = slices.AppendSeq(s.batch[:0], documents.listDocuments)
	for batch := range slices.Chunk(s.batch, e.getBatchSize()) {
		s.startUnboundedBatch(batch)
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
