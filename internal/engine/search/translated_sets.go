package search

import (
	"sync"

	"github.com/genswitch/genswitch/internal/base/grant"
)

// wordRun is the equal words from first to end of a documentSet.
type wordRun struct {
	first, end uint32
	word       uint64
}

func addRuns(d documentSet, runs []wordRun) {
	for _, run := range runs {
		for index, words := 0, d[run.first:run.end]; index < len(words); index++ {
			words[index] |= run.word
		}
	}
}

// translatedSet is the documents of one segment that are in a grant.Set. It is immutable.
type translatedSet struct {
	id          membershipID
	recentCount uint32 // elements of grant.Set.Recent that it covers
	runs        []wordRun
}

// translatedSets holds the sets that searches have used in the segments of one index. It is safe for concurrent use.
type translatedSets struct {
	mutex   sync.Mutex
	version uint64
	// byPrincipal has an element for each slot. A change replaces the slice.
	byPrincipal map[uint32][]translatedSet
}

// appendSets appends the element of t.byPrincipal for each set of grants to the empty slice sets.
func (t *translatedSets) appendSets(sets [][]translatedSet, grants *grant.Snapshot) [][]translatedSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if grants.Version > t.version {
		t.version, t.byPrincipal = grants.Version, map[uint32][]translatedSet{}
	}
	for i := range grants.Sets {
		if sets = append(sets, nil); grants.Version == t.version {
			sets[i] = t.byPrincipal[grants.Sets[i].Principal]
		}
	}
	return sets
}

func (t *translatedSets) storeSets(version uint64, principal uint32, bySlot []translatedSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if version == t.version {
		t.byPrincipal[principal] = bySlot
	}
}

// setTranslator finds the documents of grant.Sets in the segments of one index.
type setTranslator struct {
	documents documentSet
	// work is the number of documents, ordinals and words that have been visited.
	work int
}

// translateSet may omit dead documents, so its result holds for any view together with snapshot.listChanged. It continues
// from previous, if that is of source.
func (t *setTranslator) translateSet(set *grant.Set, view *View, source *snapshot, previous translatedSet) translatedSet {
	if t.documents.ResetEmpty(len(source.ordinals)); previous.id == source.id {
		if !t.addOrdinals(set.Recent[previous.recentCount:], view, source) {
			return translatedSet{source.id, uint32(len(set.Recent)), previous.runs}
		}
		addRuns(t.documents, previous.runs)
	} else {
		t.addBitmap(set.Bitmap, source)
		t.addOrdinals(set.Ordinals, view, source)
		t.addOrdinals(set.Recent, view, source)
	}
	var runs []wordRun
	for i, word := range t.documents {
		if index, last := uint32(i), len(runs)-1; word == 0 {
			continue
		} else if last >= 0 && runs[last].end == index && runs[last].word == word {
			runs[last].end++
		} else {
			runs = append(runs, wordRun{index, index + 1, word})
		}
	}
	t.work += len(t.documents)
	return translatedSet{source.id, uint32(len(set.Recent)), runs}
}

func (t *setTranslator) addBitmap(members documentSet, source *snapshot) {
	for first := 0; first < len(source.ordinals) && members != nil; first += 64 {
		var word uint64
		for i, ordinal := range source.ordinals[first:min(first+64, len(source.ordinals))] {
			if int(ordinal/64) < len(members) {
				word |= uint64(members.GetBit(uint32(ordinal))) << (i & 63)
			}
		}
		t.documents[first/64], t.work = word, t.work+64
	}
}

// addOrdinals reports whether source has one of ordinals now.
func (t *setTranslator) addOrdinals(ordinals []uint32, view *View, source *snapshot) (hasAny bool) {
	first := packLocation(source.slot, 0)
	for _, ordinal := range ordinals {
		if document := uint32(view.locations.loadPacked(Ordinal(ordinal)) - first); document < uint32(len(source.ordinals)) {
			t.documents.AddBit(document)
			hasAny = true
		}
	}
	t.work += len(ordinals)
	return hasAny
}
