package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// documentSet is a bitmap of the documents of one segment.
type documentSet []uint64

func resetSlice[Slice ~[]T, T any](values Slice, length int) Slice {
	return append(values[:0], make(Slice, length)...)
}

// resetEmpty makes d an empty set for a segment of documentCount documents.
func (d *documentSet) resetEmpty(documentCount int) { *d = resetSlice(*d, (documentCount+63)/64) }

// resetFull makes d the set of all documentCount documents of a segment.
func (d *documentSet) resetFull(documentCount int) {
	d.resetEmpty(documentCount)
	for i := range *d {
		(*d)[i] = math.MaxUint64 >> max(64*(i+1)-documentCount, 0)
	}
}

func (d *documentSet) copyFrom(other documentSet) { *d = append((*d)[:0], other...) }

func (d documentSet) addDocument(document uint32)    { d[document/64] |= 1 << (document % 64) }
func (d documentSet) removeDocument(document uint32) { d[document/64] &^= 1 << (document % 64) }
func (d documentSet) flipBit(document uint32)        { d[document/64] ^= 1 << (document % 64) }

// getBit returns 1 if d has document, and otherwise 0.
func (d documentSet) getBit(document uint32) int { return int(d[document/64] >> (document % 64) & 1) }

// loadWord returns the 64 bits from firstBit on. Those outside d are 0.
func (d documentSet) loadWord(firstBit int) (word uint64) {
	index, shift := firstBit>>6, uint(firstBit&63)
	if uint(index) < uint(len(d)) {
		word = d[index] >> shift
	}
	if uint(index+1) < uint(len(d)) {
		word |= d[index+1] << (64 - shift)
	}
	return word
}

func (d documentSet) isEmpty() bool {
	return !slices.ContainsFunc(d, func(word uint64) bool { return word != 0 })
}

func (d documentSet) countDocuments() (count int) {
	for _, word := range d {
		count += bits.OnesCount64(word)
	}
	return count
}

func (d documentSet) removeAll(other documentSet) {
	for i, word := range other {
		d[i] &^= word
	}
}

func (d documentSet) retainAll(other documentSet) {
	for i, word := range other {
		d[i] &= word
	}
}

// addShifted adds each element of other plus shift, as far as the words of d reach.
func (d documentSet) addShifted(other documentSet, shift int) {
	for i := range d {
		d[i] |= other.loadWord(64*i - shift)
	}
}

func (d documentSet) listDocuments(yield func(uint32) bool) {
	for i, word := range d {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// intersectLevels removes the documents that lack a dense term.
func (d documentSet) intersectLevels(levels segment.Levels) {
	for i, word := range d {
		if word != 0 {
			d[i] &= levels.GetPresence(i)
		}
	}
}
