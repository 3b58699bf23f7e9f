package listing

import (
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// writeTracker finds the recent writes without which a ranked search would have another page.
//
// Such a write is to a hit, or has taken a document off the page. So the search also proposes the texts that those writes have
// replaced. The catalog rejects them, like the documents that have lost their reader or no longer pass the filter.
type writeTracker struct {
	writes []catalog.Write
	floor  keyspace.Timestamp
	// ordinalBits has bit ordinal%64 set for each of writes.
	ordinalBits uint64
	rejected    []catalog.Ordinal
	// missingTexts are the replaced ones that the index lacks. Each is searched by itself.
	missingTexts []search.Text
}

// TrackWritesAfter prepares FindHits to set s.LastDependency to confirmed or less, unless a later write may have changed the hits.
// It returns false if the search may depend on every write. options must be complete.
func (s *Search) TrackWritesAfter(confirmed keyspace.Timestamp, options *search.Options) bool {
	if !s.isRanked() || s.Request.CountTotal || s.Request.GroupBy != "" || s.IsIndexStale || s.Lookup.GetTime != nil || options.Pinned != nil {
		return false
	}
	t, replaced := &writeTracker{}, make([]search.Text, 0, 16)
	t.writes, t.floor = s.Documents.ListWritesAfter(confirmed)
	for _, write := range t.writes {
		if t.ordinalBits |= 1 << (write.Ordinal % 64); write.ReplacedTextTimestamp != 0 {
			replaced = append(replaced, search.Text{Ordinal: search.Ordinal(write.Ordinal), Timestamp: uint64(write.ReplacedTextTimestamp)})
		}
	}
	if t.floor >= s.Documents.Revision {
		return false
	}
	s.tracker, t.missingTexts = t, s.Lookup.IncludeRemoved(replaced)
	return true
}

// recordRejection does nothing if t is nil.
func (t *writeTracker) recordRejection(ordinal catalog.Ordinal) {
	if t != nil && t.ordinalBits>>(ordinal%64)&1 != 0 &&
		slices.ContainsFunc(t.writes, func(write catalog.Write) bool { return write.Ordinal == ordinal }) {
		t.rejected = append(t.rejected, ordinal)
	}
}

// addCandidates keeps the written documents among candidates, which reflect only their latest states. It does nothing if t is nil.
func (t *writeTracker) addCandidates(candidates *bitset.BitSet) {
	for i := 0; t != nil && i < len(t.writes); i++ {
		if ordinal := uint(t.writes[i].Ordinal); ordinal < candidates.Len() {
			candidates.Set(ordinal)
		}
	}
}

func (s *Search) findLastDependency(ctx context.Context, matcher *catalog.Matcher, options *search.Options, hits []search.Hit) keyspace.Timestamp {
	t := s.tracker
	if t == nil {
		return s.Documents.Revision
	} else if fault.IsInjected(fault.IgnoreRemovedHits) {
		t.rejected, t.missingTexts = nil, nil
	}
	timestamp := max(t.floor, matcher.FindLastDependency(t.writes, t.rejected))
	for _, write := range t.writes {
		if slices.ContainsFunc(hits, func(hit search.Hit) bool { return catalog.Ordinal(hit.Ordinal) == write.Ordinal }) {
			timestamp = max(timestamp, write.Timestamp)
		}
	}
	minScore := options.MinScore
	if len(hits) > 0 && len(hits) == options.Limit {
		minScore = max(minScore, hits[len(hits)-1].Score)
	}
	for _, write := range slices.Backward(t.writes) {
		if slices.Contains(t.missingTexts, search.Text{Ordinal: search.Ordinal(write.Ordinal), Timestamp: uint64(write.ReplacedTextTimestamp)}) {
			// The first test spares the search of a text that the subject could never read.
			dependency := matcher.FindLastDependency([]catalog.Write{write}, []catalog.Ordinal{write.Ordinal})
			if dependency > timestamp && s.mayReachScore(ctx, write, search.Options{Statistics: options.Statistics, Limit: 1, After: options.After, MinScore: minScore}) {
				timestamp = dependency
			}
		}
	}
	return timestamp
}

// mayReachScore returns false if the text that write has replaced is no match of at least options.MinScore.
func (s *Search) mayReachScore(ctx context.Context, write catalog.Write, options search.Options) bool {
	lookup := s.LookUpReplacedText(write)
	if lookup == nil {
		return true
	}
	hits, err := lookup.Search(ctx, options)
	return err != nil || len(hits) > 0 && hits[0].Score >= options.MinScore
}
