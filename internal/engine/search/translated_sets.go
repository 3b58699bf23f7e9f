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
	// documentsByOrdinal is right for the ordinals of the segment with invertedID. Its other elements have any value.
	documentsByOrdinal []uint32
	invertedID         membershipID
	documents          documentSet
	// work is the number of documents, ordinals and words that have been visited.
	work int
}

func (t *setTranslator) reset() { t.invertedID, t.work = 0, 0 }

// translateSet includes dead documents, so its result holds for every view. It continues from previous, if that is of source.
func (t *setTranslator) translateSet(set *grant.Set, source *snapshot, previous translatedSet) translatedSet {
	if t.documents.ResetEmpty(len(source.ordinals)); previous.id == source.id {
		addRuns(t.documents, previous.runs)
		t.addOrdinals(set.Recent[previous.recentCount:], source)
	} else {
		t.addBitmap(set.Bitmap, source)
		t.addOrdinals(set.Ordinals, source)
		t.addOrdinals(set.Recent, source)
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

func (t *setTranslator) addOrdinals(ordinals []uint32, source *snapshot) {
	if len(ordinals) > 0 && t.invertedID != source.id {
		t.invertOrdinals(source)
	}
	for _, ordinal := range ordinals {
		if int(ordinal) >= len(t.documentsByOrdinal) {
			continue
		}
		if document := t.documentsByOrdinal[ordinal]; int(document) < len(source.ordinals) && source.ordinals[document] == Ordinal(ordinal) {
			t.documents.AddBit(document)
		}
	}
	t.work += len(ordinals)
}

// invertOrdinals sets t.documentsByOrdinal. Of several documents with one ordinal, only the last was ever live.
func (t *setTranslator) invertOrdinals(source *snapshot) {
	documents := t.documentsByOrdinal
	for document, ordinal := range source.ordinals {
		if int(ordinal) >= len(documents) {
			if ordinal == NoOrdinal {
				continue
			}
			documents = extendSlice(documents, int(ordinal)+1)
		}
		documents[ordinal] = uint32(document)
	}
	t.documentsByOrdinal, t.invertedID, t.work = documents, source.id, t.work+len(source.ordinals)
}
