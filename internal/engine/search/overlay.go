package search

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// An overlay tells a search which documents contain its sequences in text outside their segments. Those documents are
// matched and ranked by a pass of their own, which assumes no term to be in their segment. All other documents take the
// usual pass, whose bounds then hold unchanged. journal/overlays.md has the alternatives.

// The usual pass is first, since it finds a threshold faster, unless it would have to reject over one in documentsPerOverlaid documents.
const documentsPerOverlaid = 2

// OverlayMatch has the documents that contain one of Plan.OverlaySequences in one of Plan.Fields.
type OverlayMatch struct {
	SequenceIndex, FieldIndex int
	// Ordinals may repeat a document.
	Ordinals []Ordinal
}

type overlay struct {
	matches []OverlayMatch
	// clauses are those that the result of relaxPlan lacks.
	clauses []queryplan.Clause
	// ordinals has the documents of matches, and segments is parallel to those of the view.
	ordinals documentSet
	segments []segmentOverlay
	// maxScore is the highest that it adds to a document.
	maxScore float64
}

// segmentOverlay is the part of an overlay in one segment. It is the zero value if that has none of the documents.
type segmentOverlay struct {
	// entries are in the order of overlay.matches.
	entries   []overlayEntry
	documents documentSet
	// ranks has the number of documents before each word of documents.
	ranks []uint32
	// scores has an element for each of documents.
	scores []float64
	// wordMatches is set by overlay.findWordMatches.
	wordMatches documentSet
}

type overlayEntry struct{ document, matchIndex uint32 }

// getRank returns the index in o.scores of one of o.documents.
func (o *segmentOverlay) getRank(document uint32) uint32 {
	return o.ranks[document/64] + uint32(bits.OnesCount64(o.documents[document/64]&(1<<(document%64)-1)))
}

func (o *segmentOverlay) getScore(document uint32) float64 {
	if o.documents == nil || o.documents.GetBit(document) == 0 {
		return 0
	}
	return o.scores[o.getRank(document)]
}

// setScores sums weights, which is parallel to overlay.matches, in an order that depends only on the query.
func (o *segmentOverlay) setScores(documentCount int, weights []float64) {
	o.documents.ResetEmpty(documentCount)
	for _, entry := range o.entries {
		o.documents.AddBit(entry.document)
	}
	var count uint32
	o.ranks = make([]uint32, len(o.documents))
	for i, word := range o.documents {
		o.ranks[i], count = count, count+uint32(bits.OnesCount64(word))
	}
	o.scores = make([]float64, count)
	for _, entry := range o.entries {
		o.scores[o.getRank(entry.document)] += weights[entry.matchIndex]
	}
}

// weighOverlayMatch returns what a field adds to the score of a document for containing a sequence: the weight of its
// terms in a title that has each once, and has the mean length.
func weighOverlayMatch(q *queryplan.Plan, statistics *Statistics, sequenceIndex, fieldIndex int) (weight float64) {
	sequence := &q.OverlaySequences[sequenceIndex]
	if !sequence.IsScored {
		return 0
	} else if sequence.HasPrefix() {
		weight = q.PrefixWeights[sequence.Prefix]
	}
	for term := range sequence.ListTerms {
		weight += weighTerm(q, term, statistics).chunk.factor
	}
	return q.Fields[fieldIndex].Boost * weight / (1 + q.Scheme.Scorer.K1)
}

// relaxPlan returns q without its clauses, and without what it derives from them about the terms of every match.
func relaxPlan(q *queryplan.Plan) *queryplan.Plan {
	relaxed := *q
	relaxed.Terms, relaxed.Clauses, relaxed.ExcludedTerms = slices.Clone(q.Terms), nil, nil
	relaxed.RequiresPrefix, relaxed.MatchesUnscored = false, true
	for i := range relaxed.Terms {
		relaxed.Terms[i].IsRequired = false
	}
	return &relaxed
}

// SetOverlay makes Search and FindMatches count matches, which are distinct and ordered by sequence and then by field.
// Those calls need the same statistics. It ignores the documents that the view lacks.
func (l *Lookup) SetOverlay(matches []OverlayMatch, statistics *Statistics) error {
	if err := checkStatistics(l.query, statistics); err != nil || len(matches) == 0 {
		return err
	}
	o := &overlay{matches: matches, clauses: l.query.Clauses, segments: make([]segmentOverlay, len(l.view.segments))}
	o.ordinals.ResetEmpty(len(l.view.locations))
	locator, weights := documentLocator{view: l.view}, make([]float64, len(matches))
	var isAdded documentSet
	isAdded.ResetEmpty(len(l.view.locations))
	for i, match := range matches {
		weights[i] = weighOverlayMatch(l.query, statistics, match.SequenceIndex, match.FieldIndex)
		for _, ordinal := range match.Ordinals {
			if int(ordinal) >= len(l.view.locations) || isAdded.GetBit(uint32(ordinal)) != 0 {
				continue
			} else if found, exists := locator.findCandidate(ordinal); exists {
				target := &o.segments[found.sourceIndex]
				target.entries = append(target.entries, overlayEntry{found.document, uint32(i)})
				isAdded.AddBit(uint32(ordinal))
				o.ordinals.AddBit(uint32(ordinal))
			}
		}
		if clear(isAdded); l.AddWork(positionsPerSeek*len(match.Ordinals)+len(isAdded)) != nil {
			return l.CheckpointError
		}
	}
	for i := range o.segments {
		if len(o.segments[i].entries) > 0 {
			o.segments[i].setScores(len(l.view.segments[i].ordinals), weights)
			o.maxScore = max(o.maxScore, slices.Max(o.segments[i].scores))
		}
	}
	l.overlay = o
	return nil
}

// runRelaxed calls run with the relaxed plan in place of l.query, and with the overlay applied to clauses and scores.
func (l *Lookup) runRelaxed(run func() error) error {
	defer func(strict *queryplan.Plan) { l.query, l.appliedOverlay = strict, nil }(l.query)
	l.query, l.appliedOverlay = relaxPlan(l.query), l.overlay
	return run()
}

// getOverlayOptions returns those of the pass over the documents of the overlay. Masks would cost more than those few
// documents do, and the usual pass finds the pinned document.
func getOverlayOptions(options Options) Options {
	options.Grants, options.Pinned = nil, nil
	return options
}

// searchWithOverlay merges the pages of both passes.
func (l *Lookup) searchWithOverlay(ctx context.Context, options Options) (hits []Hit, err error) {
	if options.FillPage != nil {
		err = l.runRelaxed(func() (err error) {
			hits, err = l.collectHits(ctx, options, nil)
			return err
		})
		return hits, err
	}
	if isLongDisjunction(l.query) {
		if hits, isComplete, err := l.searchAcrossOverlay(ctx, options); isComplete || err != nil {
			return hits, err
		}
	}
	first, second := l.searchOutsideOverlay, l.searchInsideOverlay
	if l.overlay.ordinals.CountBits() > int(l.view.counts.Documents)/documentsPerOverlaid {
		first, second = second, first
	}
	if hits, err = first(ctx, options); err != nil {
		return nil, err
	} else if len(hits) > 0 && len(hits) == options.Limit {
		options.MinScore = max(options.MinScore, hits[len(hits)-1].Score)
	}
	others, err := second(ctx, options)
	return mergeHits(hits, others, options.Limit), err
}

func (o *Options) isPinned(ordinal Ordinal) bool {
	return o.Pinned != nil && ordinal == o.Pinned.Ordinal
}

func (l *Lookup) searchInsideOverlay(ctx context.Context, options Options) (hits []Hit, _ error) {
	err := l.runRelaxed(func() (err error) {
		hits, err = l.collectHits(ctx, rejectOrdinals(getOverlayOptions(options), options.isPinned), func(s *searcher) error { return s.visitSegments(s.rankOverlay) })
		return err
	})
	return hits, err
}

func (l *Lookup) searchOutsideOverlay(ctx context.Context, options Options) ([]Hit, error) {
	isInside := func(ordinal Ordinal) bool {
		return l.overlay.ordinals.GetBit(uint32(ordinal)) != 0 && !options.isPinned(ordinal)
	}
	return l.collectHits(ctx, rejectOrdinals(options, isInside), (*searcher).rankDocuments)
}

func rejectOrdinals(options Options, isRejected func(Ordinal) bool) Options {
	accept := options.Accept
	options.Accept = func(ordinal Ordinal, textTimestamp uint64) bool {
		return !isRejected(ordinal) && (accept == nil || accept(ordinal, textTimestamp))
	}
	return options
}

// mergeHits returns the best of the hits of two disjoint sets of documents, and of each group only the first.
func mergeHits(left, right []Hit, limit int) []Hit {
	hits, hasGroup := append(left, right...), map[uint64]bool{}
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.ID, b.ID)) })
	hits = slices.DeleteFunc(hits, func(hit Hit) bool {
		isRepeated := hit.Group != 0 && hasGroup[hit.Group]
		hasGroup[hit.Group] = true
		return isRepeated
	})
	return hits[:min(len(hits), max(limit, 0))]
}

// replaceOverlayMatches decides again on the documents of the overlay, for FindMatches.
func (l *Lookup) replaceOverlayMatches(ctx context.Context, options Options, acceptsEach bool, ordinals *bitset.BitSet) error {
	matches := documentSet(ordinals.Words())
	hasPinned := options.Pinned != nil && ordinals.Test(uint(options.Pinned.Ordinal))
	if matches.RemoveAll(l.overlay.ordinals); hasPinned {
		matches.AddBit(uint32(options.Pinned.Ordinal))
	}
	return l.runRelaxed(func() error {
		return l.runSearcher(ctx, new(getOverlayOptions(options)), func(s *searcher) error {
			return s.visitPasses(func() error {
				return s.visitSegments(func() error {
					hasMatch, err := s.matchOverlay()
					if hasMatch && acceptsEach {
						err = s.removeRejected(s.matches.documents)
					}
					if hasMatch {
						s.source.addOrdinals(matches, s.matches.documents)
					}
					return err
				})
			})
		})
	})
}

// matchOverlay sets s.matches to the documents of the overlay in s.source that satisfy the query, if there are any.
func (s *matcher) matchOverlay() (hasMatch bool, err error) {
	o, m := s.lookup.appliedOverlay, &s.matches
	if o.segments[s.sourceIndex].documents == nil {
		return false, nil
	}
	m.documents.CopyFrom(o.segments[s.sourceIndex].documents)
	m.repeated.reset(s.query, m.documents)
	for i := 0; i < len(o.clauses) && err == nil; i++ {
		err = s.applyClause(&o.clauses[i])
	}
	err = cmp.Or(err, s.applyMinWordCount())
	return err == nil && !m.documents.IsEmpty(), err
}

// removeMatched removes the documents of a segment in whose overlay alternative occurs, and returns their number.
func (o *overlay) removeMatched(sourceIndex uint32, alternative *queryplan.Sequence, documents documentSet) (count int) {
	compareSequence := func(entry overlayEntry, index int) int { return o.matches[entry.matchIndex].SequenceIndex - index }
	entries := o.segments[sourceIndex].entries
	start, _ := slices.BinarySearchFunc(entries, alternative.OverlayNumber-1, compareSequence)
	end, _ := slices.BinarySearchFunc(entries, alternative.OverlayNumber, compareSequence)
	for _, entry := range entries[start:end] {
		documents.RemoveBit(entry.document)
	}
	return end - start
}

// boundOverlay returns the documents of s.matches with the bounds of their scores, and sets the sums of their prefixes.
// The bound of a document without a scored term is its score before boosts, so IDs alone decide among many equal ones.
func (s *searcher) boundOverlay() ([]pendingDocument, error) {
	o, m := &s.lookup.appliedOverlay.segments[s.sourceIndex], &s.matches
	bounds := slices.Clone(o.scores)
	if s.query.ScoredPrefixCount > 0 {
		s.selection.reset(m.documents)
		if err := s.prefixes.scorePrefixes(0); err != nil {
			return nil, err
		}
		for document := range m.documents.ListBits {
			bounds[o.getRank(document)] += s.prefixes.sums.getScore(document).score
		}
	}
	for _, list := range s.lists {
		m.candidates.CopyFrom(m.documents)
		if err := s.intersectPostings(m.candidates, list.Postings); err != nil {
			return nil, err
		}
		for document := range m.candidates.ListBits {
			bounds[o.getRank(document)] += list.getQuickBound(document) + roundingSlack
		}
	}
	pending := s.ranker.pending[:0]
	for document := range m.documents.ListBits {
		if bound := bounds[o.getRank(document)]; bound >= s.collector.threshold {
			pending = append(pending, pendingDocument{s.sourceIndex, document, bound})
		}
	}
	s.ranker.pending = pending[:0]
	return pending, nil
}

// rankOverlay offers the competitive matches of the overlay in s.source to the collector, in bands by descending bound.
func (s *searcher) rankOverlay() error {
	if hasMatch, err := s.matchOverlay(); !hasMatch {
		return err
	}
	pending, err := s.boundOverlay()
	for bandSize := max(s.collector.limit, minBandSize); len(pending) > 0 && err == nil; bandSize *= bandGrowth {
		minBound, band := selectBound(pending, bandSize), s.ranker.band[:0]
		pending = slices.DeleteFunc(pending, func(next pendingDocument) bool {
			if next.bound >= minBound {
				band = append(band, next)
			}
			return next.bound >= minBound || next.bound < s.collector.threshold
		})
		s.ranker.band = band[:0]
		for documents := range slices.Chunk(band, maxBatchSize) {
			if err == nil {
				err = s.evaluateOverlay(documents)
			}
		}
	}
	return err
}

func (s *searcher) evaluateOverlay(documents []pendingDocument) error {
	e, work := &s.evaluator, positionsPerSeek*len(documents)*(1+len(s.lists))
	documents = slices.DeleteFunc(documents, func(next pendingDocument) bool {
		return !s.collector.isBeforeLast(&candidate{score: next.bound, source: s.source, document: next.document})
	})
	for batch := range e.listBatches(retainFlagged(documents, s.filter.checkDocuments(s.lookup.view, documents))) {
		for i, next := range batch {
			e.batch[i].bound = next.bound
		}
		if s.ranker.setPrefixScores(); s.collector.threshold > 0 {
			e.boundBoosts(s.collector.threshold)
			s.ranker.setTermBounds()
		}
		e.addAllTerms(s.collector.threshold)
		for _, next := range e.remaining {
			if s.collector.isCompetitive(&next.candidate) {
				e.locateMatch(next)
				s.collector.addCandidate(&next.candidate)
			}
		}
	}
	return s.lookup.AddWork(work)
}

// FindOverlaySequences returns, for each of Plan.OverlaySequences, the documents of the view that contain it.
// The view must have no dead documents. It returns nil if all would be empty.
func (l *Lookup) FindOverlaySequences(ctx context.Context) (ordinals [][]Ordinal, _ error) {
	sequences, frequencies := l.query.OverlaySequences, make([]uint64, l.query.ScoredCount)
	l.query = relaxPlan(l.query)
	findInSegment := func(s *searcher) error {
		m := &s.matches
		for i := range sequences {
			if !s.hasAllTerms(&sequences[i].Sequence) {
				continue
			}
			m.documents.ResetFull(len(s.source.ordinals))
			if err := s.applyClause(&queryplan.Clause{Alternatives: []queryplan.Sequence{sequences[i].Sequence}}); err != nil {
				return err
			}
			for document := range m.documents.ListBits {
				if ordinals == nil {
					ordinals = make([][]Ordinal, len(sequences))
				}
				ordinals[i] = append(ordinals[i], s.source.ordinals[document])
			}
		}
		return nil
	}
	err := l.runSearcher(ctx, &Options{Statistics: Statistics{TitleFrequencies: frequencies, ChunkFrequencies: frequencies}}, func(s *searcher) error {
		return s.visitPasses(func() error { return s.visitSegments(func() error { return findInSegment(s) }) })
	})
	return ordinals, err
}
