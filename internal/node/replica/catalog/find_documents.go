package catalog

import (
	"hash/maphash"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// MaxLookupCount is the largest batch of FindDocuments.
const MaxLookupCount = 64

// Lookup is one call of FindDocument. The caller sets DocumentHash and TextTimestamp, and FindDocuments the other fields.
type Lookup struct {
	DocumentHash  uint64
	TextTimestamp keyspace.Timestamp

	IsFound   bool
	Ordinal   Ordinal
	TextBytes uint32
}

// FindDocuments is FindDocument for up to MaxLookupCount documents. It follows their hash chains in step, so their cache misses overlap.
func (o *Org) FindDocuments(lookups []Lookup) {
	// pending[i] is the index of a lookup that has reached the document ordinals[i].
	var pendingBuffer, ordinalBuffer [MaxLookupCount]uint32
	var bucketBuffer [MaxLookupCount]*link
	var links [MaxLookupCount]link
	pending, buckets := pendingBuffer[:0], bucketBuffer[:0]
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for i := range lookups {
		lookup := &lookups[i]
		if lookup.IsFound = false; lookup.DocumentHash >= o.firstHash && len(o.ordinals.buckets) > 0 {
			pending, buckets = append(pending, uint32(i)), append(buckets, o.ordinals.getBucket(maphash.Comparable(hashSeed, lookup.TextTimestamp)))
		}
	}
	for i, bucket := range buckets {
		links[pending[i]] = *bucket
	}
	for len(pending) > 0 {
		remaining, ordinals := pending[:0], ordinalBuffer[:0]
		for _, index := range pending {
			if links[index] != 0 {
				remaining, ordinals = append(remaining, index), append(ordinals, uint32(links[index]-1))
			}
		}
		for i, ordinal := range ordinals {
			links[remaining[i]] = o.ordinals.next[ordinal]
		}
		prefetchSlots(&o.documents.tableView, ordinals)
		for i, ordinal := range ordinals {
			if lookup := &lookups[remaining[i]]; o.documents.getValue(ordinal).getTextTimestamp() == lookup.TextTimestamp {
				entry := decodeEntry(o.documents.getSlot(ordinal))
				lookup.IsFound, lookup.Ordinal, lookup.TextBytes = entry.DocumentHash == lookup.DocumentHash, Ordinal(ordinal), entry.TextBytes
				links[remaining[i]] = 0
			}
		}
		pending = remaining
	}
}
