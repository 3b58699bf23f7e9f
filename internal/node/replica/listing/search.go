// Package listing applies the catalog to the search of one partition: permissions, filters, sorts, groups, totals and facets.
//
// A ranked search asks the catalog about the few documents that can enter its page. The others need an answer for every match.
// They take the matches as a bitmap of ordinals, and read one column of the catalog after another.
package listing

import (
	"context"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// Search is one request on one partition.
type Search struct {
	Request *pb.SearchRequest
	// Filter may be nil.
	Filter    *attribute.Filter
	Lookup    *search.Lookup
	Documents *catalog.View
	Subject   *catalog.Subject
	// IsIndexStale means that the index may hold other texts than Documents names.
	IsIndexStale bool
	// These are those of pb.PartitionRead.
	MaxWriteTimestamp, MinRejectionTimestamp keyspace.Timestamp
	Columns                                  *ColumnCache
	// LookUpReplacedText returns Lookup for an index of only the text that write has replaced, or nil. TrackWritesAfter requires it.
	LookUpReplacedText func(write catalog.Write) *search.Lookup
	// LastDependency is set by FindHits. The writes to documents and memberships after it have not changed the result.
	LastDependency keyspace.Timestamp

	// tracker is nil unless TrackWritesAfter has returned true.
	tracker *writeTracker
}

func (s *Search) isRanked() bool { return s.Request.Sort == nil && s.Lookup.HasScores() }

// matchList is the matches of a Search on all pages.
type matchList struct {
	*Search
	columnReader
	matcher *catalog.Matcher
	matches bitset.BitSet
	// While matches is a sample, the matches of the query are among accepted, unchecked and those that have been rejected.
	accepted, unchecked bitset.BitSet
	// These are buffers.
	undecided       bitset.BitSet
	tiesByKey       [2][maxKeyPartCount]bitset.BitSet
	table           hashTable
	representatives []catalog.Ordinal
}

var matchListPool = sync.Pool{New: func() any { return new(matchList) }}

// FindHits returns the hits, and sets the counts of answer that the request asks for. It sets the fields of options that involve the catalog.
func (s *Search) FindHits(ctx context.Context, options search.Options, answer *pb.SearchResponse) (hits []search.Hit, _ error) {
	matcher := s.Documents.NewMatcher(s.Subject, s.Filter)
	matcher.IgnoreRejectionsThrough(s.MinRejectionTimestamp)
	s.setOptions(&options, matcher, answer)
	defer func() {
		sectionTimestamp := matcher.GetSectionTimestamp()
		s.LastDependency, answer.RejectionTimestamp = max(s.findLastDependency(ctx, matcher, &options, hits), sectionTimestamp), max(answer.RejectionTimestamp, uint64(sectionTimestamp))
	}()
	isRanked := s.isRanked()
	if answer.RejectionTimestamp = uint64(s.Documents.ACLRevision); isRanked && !s.Request.CountTotal {
		defer func() { answer.RejectionTimestamp = uint64(matcher.GetRejectionTimestamp()) }()
	}
	if isRanked && !s.Request.CountTotal && s.Filter == nil && s.Request.GroupBy == "" {
		SetSections(s.Lookup, s.Documents, matcher, nil)
		return s.Lookup.Search(ctx, options)
	}
	l := matchListPool.Get().(*matchList)
	l.Search, l.matcher = s, matcher
	l.resetReader(s.Columns, s.Documents, s.Lookup.AddWork)
	defer l.release()
	SetSections(s.Lookup, s.Documents, matcher, l.retainReadableSections)
	if s.Request.GroupBy != "" {
		options.GetGroup = l.newGroupReader()
	}
	if isRanked && !s.Request.CountTotal {
		options.ListCandidates = l.listCandidates
		return s.Lookup.Search(ctx, options)
	}
	shift, err := l.findMatches(ctx, options)
	if err == nil && s.Request.CountTotal {
		err = l.countMatches(answer)
		scaleCounts(answer, shift)
	}
	if err != nil || l.matches.None() {
		return nil, err
	} else if shift > 0 && isRanked && l.unchecked.Any() {
		options.ListCandidates = l.listCandidates
		return s.Lookup.Search(ctx, options)
	} else if shift > 0 {
		if l.completeMatches(options.Limit); l.err != nil {
			return nil, l.err
		}
	}
	if !isRanked && (s.Request.Sort != nil || options.Pinned == nil) {
		options.FillPage = func(page search.Page) error { return l.fillPage(page, options.Limit) }
	} else {
		options.Candidates = &l.matches
	}
	return s.Lookup.Search(ctx, options)
}

// setOptions makes the catalog decide on each proposed hit: it must be the document's
// current text, readable by the user, and pass the filter.
func (s *Search) setOptions(options *search.Options, matcher *catalog.Matcher, answer *pb.SearchResponse) {
	options.Accept = func(ordinal search.Ordinal, textTimestamp uint64) bool {
		if !matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(textTimestamp)) {
			s.tracker.recordRejection(catalog.Ordinal(ordinal))
			return false
		}
		isTooRecent := s.MaxWriteTimestamp != 0 && s.Documents.GetDocument(catalog.Ordinal(ordinal)).WriteTimestamp > s.MaxWriteTimestamp
		answer.OmitsRecentWrites = answer.OmitsRecentWrites || isTooRecent
		return !isTooRecent
	}
	options.Prefetch = func(ordinals []search.Ordinal) { catalog.PrefetchDocuments(s.Documents, ordinals) }
	options.Grants = matcher
	if after := s.Request.After; after != nil {
		options.After = &search.After{Score: after.Score, ID: after.Id, SortKey: after.SortKey, Groups: after.Groups}
	}
}

// findMatches sets l.matches to those that options.Accept accepts, within the sample with the returned shift.
func (l *matchList) findMatches(ctx context.Context, options search.Options) (shift int, err error) {
	acceptsEach := l.IsIndexStale || l.MaxWriteTimestamp != 0 || l.Filter.CountConditions() > maxColumnConditions ||
		l.Documents.GetOrdinalCount() < minCachedDocuments
	if err := l.Lookup.FindMatches(ctx, options, acceptsEach, &l.matches); err != nil || acceptsEach {
		return 0, err
	}
	if minSize := l.getMinSampleSize(options.Limit); minSize > 0 {
		shift = l.selectSample(l.checkSample(minSize), minSize)
	} else {
		l.retainAccepted()
	}
	return shift, l.err
}

// retainAccepted removes the matches that fail the filter, or that the subject cannot read.
func (l *matchList) retainAccepted() {
	// A pass over a column costs at least as much as checking one document in documentsPerCheck.
	const documentsPerCheck, batchSize = 128, 256
	if int(l.matches.Count())*documentsPerCheck > int(l.Documents.GetOrdinalCount())*(1+l.Filter.CountConditions()) {
		l.Filter.RetainMatches(&l.matches, l.retainByCondition)
		l.retainReadable()
		return
	}
	for last, batch := l.matches.NextSetMany(0, make([]uint, batchSize)); len(batch) > 0; last, batch = l.matches.NextSetMany(last+1, batch) {
		l.representatives = l.representatives[:0]
		for _, ordinal := range batch {
			l.representatives = append(l.representatives, catalog.Ordinal(ordinal))
		}
		catalog.PrefetchDocuments(l.Documents, l.representatives)
		for _, ordinal := range l.representatives {
			_, textTimestamp := l.Documents.GetIdentity(ordinal)
			l.matches.SetTo(uint(ordinal), l.matcher.Accept(ordinal, textTimestamp))
			if l.addDocumentWork(ordinal); l.err != nil {
				return
			}
		}
	}
}

// newGroupReader returns search.Options.GetGroup. That reads the whole column once single documents have cost as much, as they
// do if the groups are too few to fill the page.
func (l *matchList) newGroupReader() func(search.Ordinal) uint64 {
	const cellsPerComputedCell = 48
	groups, ordinalCount := newGroupColumn(l.Documents, l.Request.GroupBy), uint(l.Documents.GetOrdinalCount())
	remainingCount := 4*int(l.Request.Limit) + minCachedDocuments + int(ordinalCount)/cellsPerComputedCell
	var cells []uint64
	return func(ordinal search.Ordinal) uint64 {
		if int(ordinal) < len(cells) {
			return cells[ordinal]
		} else if remainingCount--; remainingCount == 0 {
			cells = make([]uint64, 0, ordinalCount)
			for block := range l.readColumn(groups, bitset.New(ordinalCount).SetAll()) {
				cells = append(cells, block.cells[:min(catalog.BlockSize, cap(cells)-len(cells))]...)
			}
		}
		return groups.computeCell(catalog.Ordinal(ordinal))
	}
}

// listCandidates is search.Options.ListCandidates. It applies the filter to all documents.
func (l *matchList) listCandidates() (*bitset.BitSet, error) {
	candidates := bitset.New(uint(l.Documents.GetOrdinalCount())).SetAll()
	if l.Filter.CountConditions() <= maxColumnConditions {
		l.Filter.RetainMatches(candidates, l.retainByCondition)
	}
	l.tracker.addCandidates(candidates)
	return candidates, l.err
}

// countMatches sets the total, the facets and the count timestamp of answer.
func (l *matchList) countMatches(answer *pb.SearchResponse) error {
	if answer.Total = uint64(l.matches.Count()); l.Request.GroupBy != "" {
		answer.Total, answer.GroupSample = l.countGroups()
	}
	// Only the partitions of a split organization get statistics on the first page.
	if l.Request.Statistics != nil {
		answer.CountTimestamp = l.findLastWrite()
	}
	for _, name := range l.Request.Facets {
		facet, err := l.countValues(name)
		if err != nil {
			return err
		}
		answer.Facets = append(answer.Facets, facet)
	}
	for _, facet := range l.Request.RangeFacets {
		counts, err := l.countRanges(facet)
		if err != nil {
			return err
		}
		answer.RangeCounts = append(answer.RangeCounts, counts)
	}
	return l.err
}

func (l *matchList) findLastWrite() (timestamp uint64) {
	for block := range l.readColumn(newWriteTimestampColumn(l.Documents), &l.matches) {
		timestamp = max(timestamp, block.findMaxCell())
	}
	return timestamp
}

// release returns l to the pool without any reference to the search.
func (l *matchList) release() {
	l.Search, l.matcher = nil, nil
	l.resetReader(nil, nil, nil)
	if cap(l.table.entries)+cap(l.table.spare) > 16*maxMemoCount {
		l.table = hashTable{}
	}
	matchListPool.Put(l)
}
