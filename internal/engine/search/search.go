package search

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// After is the last hit of the previous page.
type After struct {
	Score float64
	ID    string
	// SortKey replaces Score if Options.GetSortKey is set.
	SortKey []byte
}

// Options are the parameters of one search.
type Options struct {
	// Statistics are those of the whole organization, which may span several views.
	Statistics Statistics
	Limit      int
	After      *After
	// MinScore lets the search skip documents that score below it. Some of them may still be returned,
	// so the hits are the best ones only down to the last that reaches MinScore.
	MinScore float64
	// GetSortKey, if set, orders hits by its bytewise result and then by ID. It may be called for a
	// document that Accept rejects, and its result need only be valid until the next call.
	GetSortKey func(Ordinal) []byte
	// Accept filters documents before they are ranked; nil accepts all. It is called at most once
	// for a document, and not for those that cannot enter the page.
	Accept func(ordinal Ordinal, textTimestamp uint64) bool
	// Prefetch, if set, announces the documents for which Accept is called next.
	Prefetch func([]Ordinal)
	// ListAccepted, if set, may return a superset of the documents that Accept accepts, with about
	// maxCount elements at most. The search is then driven by that list instead of by postings.
	ListAccepted func(maxCount int) (ordinals []Ordinal, isComplete bool)
	// MaskAccepted, if set, may return such a superset as a bitmap of ordinals, built in buffer with
	// about maxWriteCount writes at most. Documents outside it are dropped before any term is probed.
	MaskAccepted func(maxWriteCount int, buffer []uint64) []uint64
	// VisitMatch, if set, is called by CountMatches for each match that it counts.
	VisitMatch func(Ordinal)
}

// Hit is a matching document.
type Hit struct {
	Ordinal Ordinal
	ID      string
	Score   float64
	// ChunkStart and ChunkEnd delimit a short byte range of the best chunk, in which a match
	// starts. Both are 0 if only the title matches.
	ChunkStart, ChunkEnd uint32
	SortKey              []byte // from Options.GetSortKey
}

// maxPooledTerms limits the size of the searchers that are kept for reuse.
const maxPooledTerms = 512

// termScorer is the state of one query term during a search.
type termScorer struct {
	termWeight
	*queryTerm
	index       int // in Query.terms
	isInSegment bool

	// The term in the segment that is being scanned. An impact times its step is a bound, in units.
	role                 termRole
	titleStep, chunkStep uint32
	impacts              segment.Impacts
	titleIndex           int // no later window starts before this element of impacts.Titles
	cursor               segment.Cursor

	// The term in the batch that is being evaluated.
	finder   segment.OccurrenceFinder
	isLoaded bool
}

// searcher holds the state and the buffers of one search.
type searcher struct {
	lookup     *Lookup
	query      *Query
	filter     documentFilter
	collector  collector
	evaluator  evaluator
	prefetcher segment.Prefetcher
	terms      []termScorer // parallel to query.terms
	// ranked holds the scored terms by descending chunk factor. Scores are summed in this order.
	ranked     []*termScorer
	components []component

	saturations segment.FieldSaturations
	prefixes    prefixScorer
	// prefixBound bounds what prefixes add to the bound of a pending document.
	prefixBound  float64
	matches      matchSet
	usesMatchSet bool     // in ranking
	batch        []uint32 // documents of a listing

	// The segment that the cursors read.
	source        *snapshot
	sourceIndex   uint32
	probeOrder    []*termScorer // scored terms in the segment: required ones by frequency, then the others by rank
	listed        []uint64      // if any, the addresses outside which no document is accepted
	isConjunctive bool          // probeOrder[0] is required

	// The segment that is being scanned.
	unit                    float64 // of bounds
	totalBound, probedBound int     // of all lists, and of those that are not accumulated
	accumulatedCount        int     // terms
	plannedThreshold        int
	window                  window
	bounded                 []boundedDocument    // in document order, with a capacity of two windows
	collected               []boundedDocument    // of one term in one window
	spreadImpacts           [maxScanCount]byte   // of one sparse term, by document
	probedImpacts           [2 * windowSize]byte // parallel to bounded

	pending, band                     []pendingDocument // in the order of segments and documents
	scannedCount, nextEvaluationCount int
}

var searcherPool = sync.Pool{New: func() any { return &searcher{bounded: make([]boundedDocument, 0, 2*windowSize)} }}

// Search returns the best options.Limit accepted documents after options.After, by descending score
// and then by ID. A damaged segment causes a *segment.CorruptionError.
func (l *Lookup) Search(ctx context.Context, options Options) (hits []Hit, err error) {
	err = l.runSearcher(ctx, &options, func(s *searcher) (err error) {
		switch {
		case options.Limit <= 0:
		case s.collector.ordersByKey:
			err = s.visitSegments(s.sortSegment)
		default:
			err = cmp.Or(s.visitSegments(s.rankSegment), s.evaluatePending())
		}
		if err == nil {
			hits, err = s.buildHits(), l.checkpointError
		}
		return err
	})
	return hits, err
}

// runSearcher calls run, unless the query has nothing to find, while the view's segments are readable.
func (l *Lookup) runSearcher(ctx context.Context, options *Options, run func(*searcher) error) error {
	q := l.query
	if err := q.checkStatistics(&options.Statistics); err != nil || q.scoredCount+q.scoredPrefixCount == 0 && !q.matchesAll {
		return err
	}
	l.ctx = ctx
	s := searcherPool.Get().(*searcher)
	s.prepareQuery(l, options)
	err := l.readSegments(func() error { return run(s) })
	// After an error the buffers may hold partial sums, so s is not reused.
	if err == nil {
		s.release()
	}
	return err
}

// visitSegments prepares each segment that can hold an accepted match, and calls visit.
func (s *searcher) visitSegments(visit func() error) error {
	addresses, isListed := s.lookup.locateListed(s.filter.options.ListAccepted)
	for i := range s.lookup.view.segments {
		count, _ := slices.BinarySearch(addresses, uint64(i+1)<<32)
		if s.listed, addresses = addresses[:count], addresses[count:]; isListed && count == 0 || !s.prepareSegment(i) {
			continue
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

// computeMatches sets s.matches to the documents of s.source that have the required terms and words, and
// satisfy the selected clauses.
func (s *searcher) computeMatches(isSelected func(*clause) bool) error {
	documents, documentCount := &s.matches.documents, s.source.segment.GetDocumentCount()
	if len(s.listed) == 0 {
		documents.resetFull(documentCount)
	} else {
		documents.resetEmpty(documentCount)
	}
	for _, address := range s.listed {
		documents.addDocument(uint32(address))
	}
	return cmp.Or(s.applyRequiredTerms(), s.applyClauses(isSelected), s.applyMinWordCount())
}

// rankSegment offers the competitive documents of s.source to the collector, or leaves them pending.
func (s *searcher) rankSegment() (err error) {
	hasTerms := len(s.probeOrder) > 0 && s.loadImpacts()
	if !hasTerms && (s.isConjunctive || s.prefixBound < s.collector.threshold) {
		return nil
	}
	if s.usesMatchSet {
		err = s.computeMatches(func(c *clause) bool { return !c.isImplied && c.hasPrefix() })
	}
	switch {
	case err != nil || !hasTerms:
	case len(s.listed) > 0:
		err = s.probeListed(s.listed)
	default:
		err = s.searchSegment()
	}
	if err != nil || s.prefixBound == 0 {
		return err
	}
	if err := s.evaluatePending(); err != nil || s.isConjunctive {
		return err
	}
	return s.searchPrefixesAlone()
}

func (s *searcher) prepareQuery(l *Lookup, options *Options) {
	q := l.query
	s.lookup, s.query, s.scannedCount, s.nextEvaluationCount = l, q, 0, 0
	if options.MinScore > 0 {
		s.nextEvaluationCount = maxScanCount
	}
	s.filter.reset(*options)
	s.collector.reset(options, options.GetSortKey != nil || q.matchesAll)
	s.terms, s.ranked = slices.Grow(s.terms[:0], len(q.terms))[:len(q.terms)], s.ranked[:0]
	scorer, statistics := &q.scheme.Scorer, &options.Statistics
	for i := range s.terms {
		term := &s.terms[i]
		term.queryTerm, term.index, term.termWeight = &q.terms[i], i, termWeight{}
		if i < q.scoredCount {
			term.title = newFieldWeight(scorer, scorer.TitleBoost, statistics.DocumentCount, statistics.TitleTokenCount, statistics.TitleFrequencies[i])
			term.chunk = newFieldWeight(scorer, 1, statistics.ChunkCount, statistics.ChunkTokenCount, statistics.ChunkFrequencies[i])
			s.ranked = append(s.ranked, term)
		}
	}
	slices.SortStableFunc(s.ranked, func(left, right *termScorer) int { return cmp.Compare(right.chunk.factor, left.chunk.factor) })
	s.orderComponents(statistics)
	s.prefixes.weight = newPrefixWeight(scorer, statistics)
	s.saturations = segment.FieldSaturations{Title: s.prefixes.weight.title.Saturation, Chunk: s.prefixes.weight.chunk.Saturation}
	s.prefixBound, s.usesMatchSet = float64(q.scoredPrefixCount)*s.prefixes.getMaxScore(), len(q.prefixes)+q.minWordCount > 0
	s.evaluator.reset(l, s.terms, s.ranked)
}

// release returns s to the pool without any reference to the query or the view.
func (s *searcher) release() {
	if len(s.terms) > maxPooledTerms {
		return
	}
	for i := range s.terms {
		s.terms[i].queryTerm = nil
		s.terms[i].cursor.Release()
		s.terms[i].impacts.Release()
		s.terms[i].finder.Release()
	}
	s.evaluator.release()
	s.collector.reset(&Options{}, false)
	s.filter.reset(Options{})
	s.listed, s.lookup, s.query, s.source = nil, nil, nil, nil
	searcherPool.Put(s)
}

// prepareSegment opens the terms in a segment of the view, and reports whether it can hold a match.
func (s *searcher) prepareSegment(segmentIndex int) bool {
	locations := s.lookup.getLocations(segmentIndex)
	for i, location := range locations {
		if location == segment.NoTerm && s.query.terms[i].isRequired {
			return false
		}
	}
	s.source, s.sourceIndex = &s.lookup.view.segments[segmentIndex], uint32(segmentIndex)
	s.probeOrder = s.probeOrder[:0]
	for i, location := range locations {
		term := &s.terms[i]
		if term.isInSegment = location != segment.NoTerm; term.isInSegment {
			term.cursor.Reset(s.source.segment, location)
		}
		if term.isRequired {
			s.probeOrder = append(s.probeOrder, term)
		}
	}
	s.isConjunctive = len(s.probeOrder) > 0
	slices.SortFunc(s.probeOrder, func(left, right *termScorer) int {
		return cmp.Compare(left.cursor.GetPostingCount(), right.cursor.GetPostingCount())
	})
	for _, term := range s.ranked {
		if !term.isRequired && term.isInSegment {
			s.probeOrder = append(s.probeOrder, term)
		}
	}
	return len(s.probeOrder) > 0 || s.query.scoredPrefixCount > 0 || s.query.matchesAll
}

func (s *searcher) buildHits() []Hit {
	candidates := s.collector.heap
	for _, addToPrefetcher := range [...]func(*segment.Prefetcher, *segment.Segment, uint32){(*segment.Prefetcher).AddRecordOffset, (*segment.Prefetcher).AddRecord} {
		for i := range candidates {
			addToPrefetcher(&s.prefetcher, candidates[i].source.segment, candidates[i].document)
		}
		s.prefetcher.LoadAll()
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return s.collector.compareCandidates(&left, &right) })
	hits := make([]Hit, len(candidates))
	for i := range candidates {
		hits[i] = s.buildHit(&candidates[i])
	}
	return hits
}

func (s *searcher) buildHit(best *candidate) Hit {
	hit := Hit{Ordinal: best.source.ordinals[best.document], ID: string(best.getID()), Score: best.score, SortKey: best.sortKey}
	if !best.match.isFound && s.query.scoredPrefixCount > 0 {
		s.locateCompletion(best)
	}
	if best.match.isFound {
		hit.ChunkStart, hit.ChunkEnd = s.evaluator.loadLayout(best).GetByteRange(best.match.chunk, best.match.position)
	}
	return hit
}
