package search

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// translatedSet is the documents of a grant.Set in the masked segments of one view, as the words of their masks that are
// not 0. It is immutable, and in few cache lines.
type translatedSet struct {
	recentCount int // elements of grant.Set.Recent that it covers
	// parts is indexed by slot. The words of a slot start where those of the slot before end.
	parts   []translatedPart
	indexes []uint32 // in the mask of a segment; parallel to words
	words   []uint64
}

type translatedPart struct {
	id  membershipID
	end uint32
}

func (t *translatedSet) prefetch() {
	segment.Prefetch(t.parts)
	segment.Prefetch(t.indexes)
	segment.Prefetch(t.words)
}

func (t *translatedSet) hasPart(slot int, id membershipID) bool {
	return slot < len(t.parts) && t.parts[slot].id == id
}

// addTo adds the parts of t that are of the segments of masks, and reports whether it has one for each.
func (t *translatedSet) addTo(masks *viewMasks) (isComplete bool) {
	isComplete = true
	for slot, part := range masks.parts {
		if part.documentCount == 0 {
			continue
		} else if !t.hasPart(slot, part.id) {
			isComplete = false
			continue
		}
		start, end, mask := t.parts[slot-1].end, t.parts[slot].end, masks.getMask(uint32(slot))
		words := t.words[start:end]
		for i, index := range t.indexes[start:end] {
			mask[index] |= words[i]
		}
	}
	return isComplete
}

// translatedSets holds the sets that searches have used in one index. It is safe for concurrent use.
type translatedSets struct {
	mutex       sync.Mutex
	version     uint64
	byPrincipal map[uint32]*translatedSet
}

// appendSets appends the last translation of each set of grants to sets, or else an empty one.
func (t *translatedSets) appendSets(sets []*translatedSet, grants *grant.Snapshot) []*translatedSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if grants.Version > t.version {
		t.version, t.byPrincipal = grants.Version, map[uint32]*translatedSet{}
	}
	for i := range grants.Sets {
		set := t.byPrincipal[grants.Sets[i].Principal]
		if set == nil || grants.Version != t.version {
			set = new(translatedSet)
		}
		sets = append(sets, set)
	}
	return sets
}

func (t *translatedSets) storeSet(version uint64, principal uint32, set *translatedSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if version == t.version {
		t.byPrincipal[principal] = set
	}
}

// setTranslator finds the documents of grant.Sets in the segments of one index.
type setTranslator struct {
	masks   viewMasks
	indexes []uint32
	words   []uint64
	// work is the number of documents, ordinals and words that have been visited.
	work int
}

// translateSet continues from previous. It may omit dead documents, so its result holds for any view together with snapshot.listChanged.
func (t *setTranslator) translateSet(set *grant.Set, view *View, previous *translatedSet) *translatedSet {
	masks, recent := &t.masks, set.Recent
	if masks.reset(view); previous.addTo(masks) {
		recent = recent[min(previous.recentCount, len(recent)):]
	} else {
		masks.addOrdinals(set.Ordinals, view)
		t.work += len(set.Ordinals)
	}
	masks.addOrdinals(recent, view)
	for i := range view.segments {
		if source := &view.segments[i]; set.Bitmap != nil && !previous.hasPart(int(source.slot), source.id) {
			t.addBitmap(masks.getMask(source.slot), set.Bitmap, source.ordinals)
		}
	}
	parts := make([]translatedPart, len(masks.parts))
	t.indexes, t.words, t.work = t.indexes[:0], t.words[:0], t.work+len(recent)+len(masks.words)
	for slot, part := range masks.parts {
		for index, word := range masks.getMask(uint32(slot)) {
			if word != 0 {
				t.indexes, t.words = append(t.indexes, uint32(index)), append(t.words, word)
			}
		}
		parts[slot] = translatedPart{part.id, uint32(len(t.words))}
	}
	return &translatedSet{len(set.Recent), parts, slices.Clone(t.indexes), slices.Clone(t.words)}
}

func (t *setTranslator) addBitmap(mask, members documentSet, ordinals []Ordinal) {
	for index := range mask {
		var word uint64
		for i, ordinal := range ordinals[64*index : min(64*index+64, len(ordinals))] {
			if int(ordinal/64) < len(members) {
				word |= uint64(members.GetBit(uint32(ordinal))) << (i & 63)
			}
		}
		mask[index] |= word
	}
	t.work += 64 * len(mask)
}

// viewMasks has a bitmap for each segment of a view that is large enough for a mask.
type viewMasks struct {
	parts []maskPart // by slot; zero for a segment without a mask
	words []uint64
	// locations is a buffer.
	locations []packedLocation
}

type maskPart struct {
	id                       membershipID
	firstWord, documentCount uint32
}

// reset makes the masks those of view, and empty.
func (m *viewMasks) reset(view *View) {
	m.parts = resetSlice(m.parts, int(view.slots[len(view.slots)-1])+1)
	wordCount := uint32(0)
	for i := range view.segments {
		if source := &view.segments[i]; view.isMasked(source) {
			m.parts[source.slot] = maskPart{source.id, wordCount, source.documentCount}
			wordCount += (source.documentCount + 63) / 64
		}
	}
	m.words = resetSlice(m.words, int(wordCount))
}

func (m *viewMasks) getMask(slot uint32) documentSet {
	part := m.parts[slot]
	return slices.Clip(m.words[part.firstWord:][:(part.documentCount+63)/64])
}

// addOrdinals adds the documents at the current locations of ordinals.
func (m *viewMasks) addOrdinals(ordinals []uint32, view *View) {
	const batchSize = 1024
	for batch := range slices.Chunk(ordinals, batchSize) {
		// In a loop of their own, the cache misses overlap.
		m.locations = extendSlice(m.locations[:0], len(batch))
		for i, ordinal := range batch {
			m.locations[i] = view.locations.loadPacked(Ordinal(ordinal))
		}
		for _, location := range m.locations {
			if slot, document := location.getSlot(), location.getDocument(); int(slot) < len(m.parts) && document < m.parts[slot].documentCount {
				m.words[m.parts[slot].firstWord+document/64] |= 1 << (document % 64)
			}
		}
	}
}
