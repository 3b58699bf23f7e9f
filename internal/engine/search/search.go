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
	// VisitMatch, if set, is called by SearchAndCount for each match that it counts.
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
	index int // in Query.terms
}

// searcher holds the state and the buffers of one search.
type searcher struct {
	lookup    *Lookup
	query     *Query
	filter    documentFilter
	collector collector
	evaluator evaluator
	reader    positionReader
	terms     []termScorer // parallel to query.terms
	// ranked holds the scored terms by descending chunk factor. Scores are summed in this order.
	ranked      []*termScorer
	saturations segment.FieldSaturations

	plans        []segmentPlan
	*segmentPlan            // of the segment that is being searched
	termLists    []termList // for each segment of the view and scored term
	listPointers []*termList

	prefixes prefixScorer
	// prefixBound bounds what prefixes add to the bound of a pending document.
	prefixBound float64
	matches     matchSet
	completed   completedSearch
	// usesMatchSet means that ranking applies prefixes, nested clauses or Query.minWordCount to each band, which must be in one segment.
	usesMatchSet bool
	selection    selection
	batch        []uint32  // documents
	matched      []Ordinal // for Options.VisitMatch
	phraseTokens []sequenceToken

	// These are grouped by segment, and in the order of documents.
	bounded, pending, band, unbounded    []pendingDocument
	consideredCount, nextEvaluationCount int
	window                               window
	summer                               chunkSummer
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// Search returns the best options.Limit accepted documents after options.After, by descending score
// and then by ID. A damaged segment causes a *segment.CorruptionError.
func (l *Lookup) Search(ctx context.Context, options Options) (hits []Hit, err error) {
	err = l.runSearcher(ctx, &options, func(s *searcher) (err error) {
		switch {
		case options.Limit <= 0:
		case s.collector.ordersByKey:
			err = s.visitSegments(s.sortSegment)
		default:
			err = s.rankDocuments()
		}
		if err == nil {
			hits, err = s.buildHits()
		}
		return err
	})
	return hits, err
}

// runSearcher calls run, unless the query has nothing to find, while the view's segments are readable.
func (l *Lookup) runSearcher(ctx context.Context, options *Options, run func(*searcher) error) error {
	q := l.query
	if err := q.checkStatistics(&options.Statistics); err != nil || !q.hasScores() && !q.matchesUnscored {
		return err
	}
	l.ctx = ctx
	return l.readSegments(func() error {
		for i := range l.postings {
			l.postings[i].RequireImpacts()
		}
		s := searcherPool.Get().(*searcher)
		s.prepareQuery(l, options)
		s.planSegments()
		// After an error the buffers may hold partial sums, so s is not reused.
		if err := run(s); err != nil || l.checkpointError != nil {
			return cmp.Or(err, l.checkpointError)
		}
		s.release()
		return nil
	})
}

// computeMatches sets s.matches to the documents of s.source that have the required terms and words, and
// satisfy the selected clauses.
func (s *searcher) computeMatches(isSelected func(*clause) bool) error {
	s.resetMatches()
	return cmp.Or(s.applyRequiredTerms(), s.applyClauses(isSelected), s.applyMinWordCount())
}

// resetMatches sets s.matches to the documents of s.source that may be accepted.
func (s *searcher) resetMatches() {
	documents, documentCount := &s.matches.documents, s.source.segment.GetDocumentCount()
	if len(s.listed) == 0 {
		documents.resetFull(documentCount)
	} else {
		documents.resetEmpty(documentCount)
	}
	for _, address := range s.listed {
		documents.addDocument(uint32(address))
	}
}

func (s *searcher) prepareQuery(l *Lookup, options *Options) {
	q := l.query
	s.lookup, s.query, s.consideredCount, s.nextEvaluationCount = l, q, 0, 0
	s.filter.reset(*options)
	s.collector.reset(options, options.GetSortKey != nil || !q.hasScores())
	s.terms, s.ranked = slices.Grow(s.terms[:0], len(q.terms))[:len(q.terms)], s.ranked[:0]
	scorer, statistics := &q.scheme.Scorer, &options.Statistics
	for i := range s.terms {
		term := &s.terms[i]
		term.queryTerm, term.index, term.termWeight = &q.terms[i], i, termWeight{}
		if i < q.scoredCount {
			term.title = newFieldWeight(scorer, scorer.TitleBoost, statistics.DocumentCount, statistics.TitleTokenCount,
				statistics.TitleFrequencies[i])
			term.chunk = newFieldWeight(scorer, 1, statistics.ChunkCount, statistics.ChunkTokenCount, statistics.ChunkFrequencies[i])
			s.ranked = append(s.ranked, term)
		}
	}
	slices.SortStableFunc(s.ranked, func(left, right *termScorer) int { return cmp.Compare(right.chunk.factor, left.chunk.factor) })
	s.prefixes.weight = newPrefixWeight(scorer, statistics)
	s.saturations = segment.FieldSaturations{Title: s.prefixes.weight.title.Saturation, Chunk: s.prefixes.weight.chunk.Saturation}
	s.prefixBound, s.usesMatchSet = float64(q.scoredPrefixCount)*s.prefixes.getMaxScore(), len(q.prefixes)+q.minWordCount > 0 || q.isNested
	s.evaluator.reset(l, s.terms, s.ranked)
}

// release returns s to the pool without any reference to the query or the view.
func (s *searcher) release() {
	if len(s.terms) > maxPooledTerms {
		return
	}
	for i := range s.terms {
		s.terms[i].queryTerm = nil
	}
	clear(s.plans)
	clear(s.termLists)
	s.evaluator.release()
	s.collector.reset(&Options{}, false)
	s.filter.reset(Options{})
	s.plans, s.lookup, s.query = s.plans[:0], nil, nil
	searcherPool.Put(s)
}

func (s *searcher) buildHits() ([]Hit, error) {
	candidates := s.collector.heap
	if s.query.scoredPrefixCount > 0 && slices.ContainsFunc(candidates, func(hit candidate) bool { return !hit.match.isFound }) {
		if err := s.visitSegments(s.locateCompletions); err != nil {
			return nil, err
		}
	}
	for _, addToPrefetcher := range [...]func(*segment.Prefetcher, *segment.Segment, uint32){(*segment.Prefetcher).AddRecordOffset,
		(*segment.Prefetcher).AddRecord} {
		for i := range candidates {
			addToPrefetcher(&s.reader.prefetcher, candidates[i].source.segment, candidates[i].document)
		}
		s.reader.prefetcher.LoadAll()
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return s.collector.compareCandidates(&left, &right) })
	hits := make([]Hit, len(candidates))
	for i := range candidates {
		hits[i] = s.buildHit(&candidates[i])
	}
	return hits, nil
}

func (s *searcher) buildHit(best *candidate) Hit {
	hit := Hit{Ordinal: best.source.ordinals[best.document], ID: string(best.getID()), Score: best.score, SortKey: best.sortKey}
	if best.match.isFound {
		hit.ChunkStart, hit.ChunkEnd = best.source.segment.GetByteRange(best.document, best.match.chunk, best.match.position)
	}
	return hit
}
