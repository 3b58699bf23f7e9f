package search

import (
	"context"
	"unsafe"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/engine/workmeter"
)

// maxPairCount bounds the pairs of a term and a segment that a query has in memory, unless one segment or term has more.
const maxPairCount = 2048

// Lookup is a query on a view. It is not safe for concurrent use.
type Lookup struct {
	workmeter.Meter
	// GetTime, if set, returns the Unix seconds of the attribute by which the scheme ranks recent documents, or minus infinity.
	GetTime func(Ordinal) float64
	// StartHelper, if set, lets a long query use idle cores.
	StartHelper         HelperStarter
	positionsPerScanner int

	view  *View
	query *queryplan.Plan
	// postings has an element for each term in each of the segments that are being searched, which start at firstSource.
	postings    []segment.Postings
	firstSource int
	// overlay is nil unless SetOverlay has had a match. appliedOverlay equals it during runRelaxed and searchAcrossOverlay.
	overlay, appliedOverlay *overlay
	// sections is nil without SetSections. namespace is that of the terms of query, and hidesSections means that their postings may have unreadable positions.
	sections      *sectionSearch
	namespace     analysis.Namespace
	hidesSections bool
}

// EstimateLookupBytes returns the memory that searching v for q takes for its pairs of a term and a segment, and its repeated sequences.
func (v *View) EstimateLookupBytes(q *queryplan.Plan) int64 {
	const pairBytes = unsafe.Sizeof(termEntry{}) + unsafe.Sizeof(segment.Postings{}) + unsafe.Sizeof(termList{})
	return int64(min(len(v.segments), countSegmentsPerPass(q))*len(q.Terms))*int64(pairBytes) + int64(q.RepeatedCount)*int64(v.counts.Documents/8)
}

// countSegmentsPerPass returns the number of segments that are searched together.
func countSegmentsPerPass(q *queryplan.Plan) int { return max(maxPairCount/(len(q.Terms)+1), 1) }

// NewLookup prepares q for the documents of v.
func (v *View) NewLookup(q *queryplan.Plan) *Lookup {
	return &Lookup{view: v, query: q, positionsPerScanner: positionsPerScanner, Meter: workmeter.Meter{Context: context.Background()}}
}

// HasScores is false if every match has the score 0.
func (l *Lookup) HasScores() bool { return l.query.HasScores() }

// readSegments calls read, which may use the view's segments.
func (l *Lookup) readSegments(read func() error) error {
	if l.view.tableError != nil {
		return l.view.tableError
	}
	if err := segment.CheckCapacity(l.view.sources); err != nil {
		return err
	}
	return segment.ReadAll(l.view.sources, read)
}

// getPostings returns the postings of each of the query's terms in one of the segments that are being searched.
func (l *Lookup) getPostings(segmentIndex int) []segment.Postings {
	termCount := len(l.query.Terms)
	return l.postings[(segmentIndex-l.firstSource)*termCount:][:termCount]
}

// termTable has the entries of some terms in some segments of a view.
type termTable struct {
	finder segment.TermFinder
	// entries holds one term after another.
	entries  []termEntry
	isCached []bool // by term: the cache has its entries
}

// getEntries returns those of one term.
func (t *termTable) getEntries(termIndex int) []termEntry {
	segmentCount := len(t.entries) / len(t.isCached)
	return t.entries[termIndex*segmentCount:][:segmentCount]
}

// findTerms takes the entries from the cache, or else from the dictionaries.
func (t *termTable) findTerms(id indexID, segments []snapshot, terms []queryplan.Term) {
	t.entries, t.isCached = extendSlice(t.entries[:0], len(segments)*len(terms)), extendSlice(t.isCached[:0], len(terms))
	for i := 1; i < len(terms) && len(segments) > 0; i++ {
		prefetchCachedTerm(id, segments, terms[i].Text)
	}
	for index, term := range terms {
		entries := t.getEntries(index)
		visitCachedTerm(id, segments, term.Text, func(i int, cached *termEntry) { entries[i] = *cached })
		t.isCached[index] = true
		for i := range entries {
			if s := &segments[i]; entries[i].membershipID != s.id {
				entries[i], t.isCached[index] = termEntry{membershipID: s.id, deleteCount: notCounted}, false
				t.finder.AddTerm(s.segment, term.Text, &entries[i].location)
			}
		}
	}
	t.finder.FindAll()
}

// cacheTerms stores the entries that are newer than the cache's. Its arguments are those of findTerms.
func (t *termTable) cacheTerms(id indexID, segments []snapshot, terms []queryplan.Term) {
	for index, term := range terms {
		if entries := t.getEntries(index); !t.isCached[index] {
			visitCachedTerm(id, segments, term.Text, func(i int, cached *termEntry) {
				if entries[i].membershipID != cached.membershipID || entries[i].deleteCount > cached.deleteCount {
					*cached = entries[i]
				}
			})
		}
	}
}
