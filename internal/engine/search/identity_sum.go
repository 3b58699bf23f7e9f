package search

import (
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// IdentitySummer adds up a hash of each live document of one index's views. It reads only the segments that are new since
// its previous view, and the documents that have been deleted since. The zero value has no previous view.
type IdentitySummer struct {
	view *View
	sums map[summedSegment]segmentSum
}

type summedSegment struct {
	*membership
	segment *segment.Segment
}

// segmentSum covers the documents that are not among the first deleteCount of the segment's delete list.
type segmentSum struct {
	sum         uint64
	deleteCount int
}

// IdentityHash hashes what identifies a document in an index.
type IdentityHash func(ordinal Ordinal, keyHash, textTimestamp uint64) uint64

// SumIdentities returns the sum of hash over the live documents of view. isValid is false if a segment is damaged, or has key hashes
// that are not those of its IDs. It calls pause once for each document, outside any read.
func (s *IdentitySummer) SumIdentities(view *View, hash IdentityHash, pause func()) (sum uint64, isValid bool) {
	previous := s.sums
	if view != s.view {
		s.view, s.sums = view, make(map[summedSegment]segmentSum, len(view.segments))
	}
	isValid = true
	for i := range view.segments {
		source := &view.segments[i]
		key := summedSegment{source.membership, source.segment}
		current, isIntact := segmentSum{}, source.segment.HasMatchingKeyHashes()
		if known, exists := previous[key]; exists && known.deleteCount <= len(source.deleted) {
			deleted := source.deleted[known.deleteCount:]
			current.sum = known.sum - source.sumDocuments(len(deleted), func(i int) (uint32, bool) { return deleted[i], !source.isLive(deleted[i]) }, hash, pause, &isIntact)
		} else {
			source.segment.PrefetchIdentities()
			current.sum = source.sumDocuments(len(source.ordinals), func(i int) (uint32, bool) { return uint32(i), source.isLive(uint32(i)) }, hash, pause, &isIntact)
		}
		if current.deleteCount = len(source.deleted); isIntact && source.segment.GetCorruption() == nil {
			s.sums[key], sum = current, sum+current.sum
		} else {
			isValid = false
		}
	}
	return sum, isValid
}

// sumDocuments adds up the documents that selectDocument selects for the indexes below count. It clears isIntact if a read fails.
func (s *snapshot) sumDocuments(count int, selectDocument func(index int) (document uint32, isSelected bool), hash IdentityHash, pause func(),
	isIntact *bool,
) (sum uint64) {
	for start := 0; start < count && *isIntact; start += documentBatchSize {
		*isIntact = s.segment.ReadTable(func() {
			for i := start; i < min(start+documentBatchSize, count); i++ {
				if document, isSelected := selectDocument(i); isSelected {
					sum += hash(s.ordinals[document], s.segment.GetKeyHash(int(document)), s.segment.GetTextTimestamp(int(document)))
				}
			}
		}) == nil
		for range min(documentBatchSize, count-start) {
			pause()
		}
	}
	return sum
}

// FindIdentity returns zeros if ordinal has no live document in v, if that is unreadable, or if the index has moved it since.
func (v *View) FindIdentity(ordinal Ordinal) (keyHash, textTimestamp uint64) {
	if address, found := v.locateDocument(ordinal); found {
		source, document := v.sources[address>>32], int(uint32(address))
		_ = source.ReadTable(func() { keyHash, textTimestamp = source.GetKeyHash(document), source.GetTextTimestamp(document) }) // An error leaves zeros.
	}
	return keyHash, textTimestamp
}
