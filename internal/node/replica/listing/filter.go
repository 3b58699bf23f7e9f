package listing

import (
	"math/bits"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// A filter with more than maxColumnConditions is applied to one document at a time, so that it cannot fill the cache with columns.
// That covers the most alternatives of a filter and of a query together.
const maxColumnConditions = 256

// A verdict holds for all documents with equal cells. It is the value of a tableEntry.
const (
	rejectedVerdict uint32 = iota
	acceptedVerdict
	undecidedVerdict
)

func getVerdict(isAccepted bool) uint32 {
	if isAccepted {
		return acceptedVerdict
	}
	return rejectedVerdict
}

// retainReadable removes the matches that the subject cannot read.
func (l *matchList) retainReadable() {
	checkClass := func(ordinal catalog.Ordinal) uint32 {
		if isAllowed, isDenied := l.matcher.CheckACLClass(ordinal); isAllowed || isDenied {
			return getVerdict(isAllowed)
		}
		return undecidedVerdict
	}
	l.table.reset(maxMemoCount)
	for block := range l.readColumn(newACLClassColumn(l.Documents), &l.matches) {
		for i, word := range l.applyVerdicts(&block, checkClass) {
			for ; word != 0; word &= word - 1 {
				if bit := getLowestBit(word); l.matcher.CanRead(uint32(block.getOrdinal(i, bit))) {
					block.words[i] |= 1 << bit
				}
			}
		}
	}
}

// applyVerdicts leaves the accepted documents in block, and returns the undecided ones. It calls decide for
// one document of each cell that l.table lacks.
func (l *matchList) applyVerdicts(block *columnBlock, decide func(catalog.Ordinal) uint32) (undecided [wordsPerBlock]uint64) {
	var unknown [wordsPerBlock]uint64
	l.representatives = l.representatives[:0]
	for i, word := range block.words {
		cells := block.getCells(i)
		block.words[i], undecided[i], unknown[i] = findVerdicts(&l.table, cells, word)
	}
	for i, word := range unknown {
		for ; word != 0; word &= word - 1 {
			if ordinal := block.getOrdinal(i, getLowestBit(word)); l.table.findEntry(block.cells[ordinal-block.first]).hash == 0 {
				l.table.addEntry(tableEntry{hash: block.cells[ordinal-block.first]})
				l.representatives = append(l.representatives, ordinal)
			}
		}
	}
	catalog.PrefetchDocuments(l.Documents, l.representatives)
	for _, ordinal := range l.representatives {
		offset, verdict := ordinal-block.first, decide(ordinal)
		// A full table has no entry for the cell, and each of its documents is a representative.
		if entry := l.table.findEntry(block.cells[offset]); entry.hash != 0 {
			entry.value = verdict
		}
		block.words[offset/64] |= uint64(verdict&acceptedVerdict) << (offset % 64)
		undecided[offset/64] |= uint64(verdict/undecidedVerdict) << (offset % 64)
	}
	for i := 0; i < len(block.words) && len(l.representatives) > 0; i++ {
		newAccepted, newUndecided, _ := findVerdicts(&l.table, block.getCells(i), unknown[i])
		block.words[i], undecided[i] = block.words[i]|newAccepted, undecided[i]|newUndecided
	}
	return undecided
}

// findVerdicts divides the documents of word by the entries of their cells. It calls no function, so its variables stay in registers.
func findVerdicts(table *hashTable, cells *[64]uint64, word uint64) (accepted, undecided, unknown uint64) {
	for ; word != 0; word &= word - 1 {
		entry, lowest := table.findEntry(cells[getLowestBit(word)]), word&-word
		accepted, undecided = accepted|lowest&-uint64(entry.value&acceptedVerdict), undecided|lowest&-uint64(entry.value/undecidedVerdict)
		if entry.hash == 0 {
			unknown |= lowest
		}
	}
	return accepted, undecided, unknown
}

// retainByCondition removes the documents that fail condition.
func (l *matchList) retainByCondition(condition *attribute.Condition, documents *bitset.BitSet) {
	bounds, isRange := condition.GetPrefixRange()
	if !isRange {
		l.retainByValue(condition, documents)
		return
	}
	documents.CopyFull(&l.undecided)
	for block := range l.readColumn(newPrefixColumn(l.Documents, condition.GetName()), documents) {
		undecided := l.undecided.Words()[block.first/64:]
		for i, word := range block.words {
			block.words[i], undecided[i] = applyRange(bounds, block.getCells(i), word)
		}
	}
	l.retainByValue(condition, &l.undecided)
	documents.InPlaceUnion(&l.undecided)
}

// applyRange returns the documents of word that are within bounds, and those that may be.
func applyRange(bounds attribute.PrefixRange, cells *[64]uint64, word uint64) (accepted, undecided uint64) {
	width := uint64(max(bounds.High, bounds.Low+1) - bounds.Low - 1)
	for ; word != 0; word &= word - 1 {
		prefix, lowest := attribute.KeyPrefix(cells[getLowestBit(word)]), word&-word
		_, isInside := bits.Sub64(uint64(prefix-bounds.Low-1), width, 0)
		if accepted |= lowest & -isInside; prefix == bounds.Low || prefix == bounds.High || prefix >= bounds.FirstUndecided {
			undecided |= lowest
		}
	}
	return accepted, undecided
}

// retainByValue is retainByCondition for any condition. It tests each distinct value once.
func (l *matchList) retainByValue(condition *attribute.Condition, documents *bitset.BitSet) {
	if documents.None() {
		return
	}
	name := condition.GetName()
	reader := l.Documents.NewAttributeReader(name)
	checkValue := func(ordinal catalog.Ordinal) uint32 {
		return getVerdict(condition.MatchesValue(reader.GetValue(ordinal)))
	}
	// The scalars that the condition does not name need no entries, so an attribute such as the requester costs as little as a status.
	scalars, matchesOthers, hasBounds := condition.ListNamedScalars()
	l.table.reset(len(scalars) + maxMemoCount)
	for i := 0; i < len(scalars) && !hasBounds; i++ {
		if hash := uint64(attribute.ComputeFingerprint(scalars[i])); l.table.findEntry(hash).hash == 0 {
			l.table.addEntry(tableEntry{hash: hash, value: getVerdict(condition.MatchesValue(scalars[i]))})
		}
	}
	arrays := bitset.New(documents.Len())
	for block := range l.readColumn(newFingerprintColumn(l.Documents, name), documents) {
		if l.table.count > len(scalars)+l.getMaxWholeValueCount() {
			block.moveFlagged(arrays)
		}
		var named [wordsPerBlock]uint64
		for i := 0; i < len(block.words) && !hasBounds; i++ {
			var others uint64
			if named[i], others, block.words[i] = findNamedScalars(&l.table, block.getCells(i), block.words[i]); matchesOthers {
				named[i] |= others
			}
		}
		l.applyVerdicts(&block, checkValue)
		for i := range block.words {
			block.words[i] |= named[i]
		}
	}
	if arrays.Any() {
		condition.RetainArrays(arrays, l.retainByAnyElement)
		documents.InPlaceUnion(arrays)
	}
}

// getMaxWholeValueCount returns the number of distinct values from which decoding further arrays costs more than the columns of their elements.
func (l *matchList) getMaxWholeValueCount() int {
	const documentsPerDecodedValue = 64
	return int(l.Documents.GetOrdinalCount()) / documentsPerDecodedValue
}

// retainByAnyElement removes the documents in whose short array no element satisfies condition. It tests each distinct element once.
func (l *matchList) retainByAnyElement(condition *attribute.Condition, documents *bitset.BitSet) {
	reader, unmatched := l.Documents.NewAttributeReader(condition.GetName()), documents.Clone()
	documents.ClearAll()
	l.table.reset(maxMemoCount)
	for index := 0; unmatched.Any() && l.err == nil; index++ {
		checkElement := func(ordinal catalog.Ordinal) uint32 {
			element, _ := attribute.FindDistinctElement(reader.GetValue(ordinal), index)
			return getVerdict(condition.MatchesValue(element))
		}
		for block := range l.readColumn(newElementColumn(l.Documents, condition.GetName(), index), unmatched) {
			continued, matched := block.findFlagged(), documents.Words()[block.first/64:]
			l.applyVerdicts(&block, checkElement)
			for i, word := range block.words {
				matched[i], block.words[i] = matched[i]|word, continued[i]&^word
			}
		}
	}
}

// findNamedScalars is findVerdicts for fingerprints. It returns the plain scalars without an entry apart from the unknown values.
func findNamedScalars(table *hashTable, cells *[64]uint64, word uint64) (accepted, others, unknown uint64) {
	var plain uint64
	entries := table.entries
	for ; word != 0; word &= word - 1 {
		cell, lowest := cells[getLowestBit(word)], word&-word
		// Whether a cell has an entry is unpredictable, so only a collision takes a branch.
		entry := &entries[cell>>1&uint64(len(entries)-1)]
		if min(entry.hash, entry.hash^cell) != 0 {
			entry = table.findEntry(cell)
		}
		_, isUnknown := bits.Sub64(entry.hash, 1, 0)
		accepted, unknown = accepted|lowest&-uint64(entry.value), unknown|lowest&-isUnknown
		plain |= lowest & -(cell & uint64(attribute.PlainScalarFlag))
	}
	return accepted, unknown & plain, unknown &^ plain
}
