package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// FindMatches sets ordinals to those of the matches on all pages. Unless acceptsEach, it may include
// matches that Options.Accept would reject, for a caller that can decide on all of them at once.
func (l *Lookup) FindMatches(ctx context.Context, options Options, acceptsEach bool, ordinals *bitset.BitSet) error {
	if l.sections != nil {
		return l.findMatchesWithSections(ctx, options, acceptsEach, ordinals)
	}
	return l.findNamespaceMatches(ctx, options, acceptsEach, ordinals)
}

// findNamespaceMatches is FindMatches in l.namespace.
func (l *Lookup) findNamespaceMatches(ctx context.Context, options Options, acceptsEach bool, ordinals *bitset.BitSet) error {
	matches := documentSet(ordinals.Words())
	matches.ResetEmpty(len(l.view.locations))
	ordinals.SetBitsetFrom(matches)
	err := l.runSearcher(ctx, &options, func(s *searcher) error {
		if pinned := s.collector.pinned; pinned.source != nil {
			matches.AddBit(uint32(options.Pinned.Ordinal))
		}
		return s.visitPasses(func() error {
			return s.visitSegments(func() error {
				if err := s.matchSegment(acceptsEach); err != nil {
					return err
				}
				s.source.addOrdinals(matches, s.matches.documents)
				return s.lookup.AddWork(len(s.matches.documents))
			})
		})
	})
	if err != nil || l.overlay == nil {
		return err
	}
	return l.replaceOverlayMatches(ctx, options, acceptsEach, ordinals)
}

// addOrdinals adds the ordinal of each of documents to ordinals.
func (m *membership) addOrdinals(ordinals, documents documentSet) {
	const wordsPerBatch = 16
	var buffer [64 * wordsPerBatch]uint32
	for first := 0; first < len(documents); first += wordsPerBatch {
		batch, byDocument := buffer[:0], m.ordinals[64*first:]
		for document := range documents[first:min(first+wordsPerBatch, len(documents))].ListBits {
			batch = append(batch, document)
		}
		// In a loop of their own, the cache misses overlap.
		for i, document := range batch {
			batch[i] = uint32(byDocument[document])
		}
		for _, ordinal := range batch {
			ordinals.AddBit(ordinal)
		}
	}
}

// matchSegment sets s.matches to the live matches of s.source that are inside its mask.
func (s *matcher) matchSegment(acceptsEach bool) error {
	// Positions cost more than Options.Accept, which costs more than levels.
	isConstrained := func(c *queryplan.Clause) bool {
		return slices.ContainsFunc(c.Alternatives, queryplan.Sequence.IsConstrained)
	}
	if err := s.computeMatches(func(c *queryplan.Clause) bool { return !isConstrained(c) }); err != nil {
		return err
	}
	isUnverified := func(c *queryplan.Clause) bool {
		return isConstrained(c) && (c.IsExcluded || &c.Alternatives[0] != s.matches.verifiedPhrase)
	}
	if !acceptsEach && !slices.ContainsFunc(s.query.Clauses, func(c queryplan.Clause) bool { return isUnverified(&c) }) {
		s.removeImplausible(s.matches.documents)
		return nil
	}
	return cmp.Or(s.removeRejected(s.matches.documents), s.applyClauses(isUnverified))
}

// removeRejected removes the documents of s.source that are dead or that Options.Accept rejects.
func (s *matcher) removeRejected(documents documentSet) error {
	s.removeImplausible(documents)
	s.plausible = s.plausible[:0]
	for document := range documents.ListBits {
		s.plausible = append(s.plausible, pendingDocument{sourceIndex: s.sourceIndex, document: document})
	}
	clear(documents)
	for batch := range slices.Chunk(s.plausible, maxCheckedCount) {
		for _, next := range retainFlagged(batch, s.filter.checkDocuments(s.lookup.view, batch)) {
			documents.AddBit(next.document)
		}
		if err := s.lookup.AddWork(positionsPerSeek * len(batch)); err != nil {
			return err
		}
	}
	// New impacts would not save this work.
	s.addSegmentWork(s.sourceIndex, -positionsPerSeek*len(s.plausible))
	return nil
}

// searchUnscored offers the matches of s.source that have no scored term or prefix, as those of "a OR NOT b" can.
// Their score is 0.
func (s *searcher) searchUnscored() error {
	q := s.query
	if !q.MatchesUnscored || s.collector.threshold > 0 {
		return nil
	}
	unscored := queryplan.Clause{IsExcluded: true}
	for term := range q.ScoredCount {
		unscored.Alternatives = append(unscored.Alternatives, queryplan.Sequence{Tokens: []queryplan.Token{{Term: term}}, Prefix: queryplan.NoPrefix})
	}
	for prefix := range q.ScoredPrefixCount {
		unscored.Alternatives = append(unscored.Alternatives, queryplan.Sequence{Prefix: prefix})
	}
	err := cmp.Or(s.computeMatches(func(*queryplan.Clause) bool { return true }), s.applyClause(&unscored))
	if err := cmp.Or(err, s.removeRejected(s.matches.documents)); err != nil {
		return err
	}
	for document := range s.matches.documents.ListBits {
		if next := (candidate{source: s.source, sourceIndex: s.sourceIndex, document: document}); s.collector.isCompetitive(&next) {
			s.collector.addCandidate(&next)
		}
	}
	return nil
}

// scoreCollected sets the scores and the matches of the collector's documents in the segments of the pass.
func (s *searcher) scoreCollected() error {
	if first := uint32(s.lookup.firstSource); s.query.ScoredPrefixCount == 0 {
		return s.scoreCandidates(s.listCollected(first, first+uint32(len(s.segmentWork))))
	}
	return s.visitSegments(func() error {
		collected, documents := s.listCollected(s.sourceIndex, s.sourceIndex+1), &s.matches.candidates
		if len(collected) == 0 {
			return nil
		}
		documents.ResetEmpty(len(s.source.ordinals))
		for _, next := range collected {
			documents.AddBit(next.document)
		}
		s.selection.reset(*documents)
		if err := s.prefixes.scorePrefixes(0); err != nil {
			return err
		}
		return s.scoreCandidates(collected)
	})
}

// listCollected returns the collector's candidates in the view's segments from first to end.
func (s *searcher) listCollected(first, end uint32) (collected []*candidate) {
	for i := range s.collector.heap {
		if next := &s.collector.heap[i]; first <= next.sourceIndex && next.sourceIndex < end {
			collected = append(collected, next)
		}
	}
	return collected
}

func (s *searcher) scoreCandidates(candidates []*candidate) error {
	e := &s.evaluator
	s.unbounded = s.unbounded[:0]
	for _, next := range candidates {
		s.unbounded = append(s.unbounded, pendingDocument{sourceIndex: next.sourceIndex, document: next.document})
	}
	for batch := range e.listBatches(s.unbounded) {
		s.ranker.setPrefixScores()
		e.addAllTerms(0)
		for _, scored := range e.remaining {
			e.locateMatch(scored)
		}
		for i := range batch {
			if !s.collector.pinned.isSameDocument(candidates[i]) {
				candidates[i].score, candidates[i].match = e.batch[i].score, e.batch[i].match
			}
		}
		if candidates = candidates[len(batch):]; s.lookup.PassCheckpoint() != nil {
			break
		}
	}
	return s.lookup.CheckpointError
}

// selectCollected sets documents to the selected ones that the collector has in s.source, and returns their candidates.
func (s *searcher) selectCollected(documents *documentSet, isSelected func(*candidate) bool) map[uint32]*candidate {
	collected := map[uint32]*candidate{}
	documents.ResetEmpty(s.source.segment.GetDocumentCount())
	for _, next := range s.listCollected(s.sourceIndex, s.sourceIndex+1) {
		if isSelected(next) {
			collected[next.document] = next
			documents.AddBit(next.document)
		}
	}
	return collected
}
