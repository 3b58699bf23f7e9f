package search

import (
	"math"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// postingsPerSeek is the number of postings that can be scanned for the cost of one seek.
const postingsPerSeek = 16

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

// getBit returns 1 if d has document, and otherwise 0.
func (d documentSet) getBit(document uint32) int { return int(d[document/64] >> (document % 64) & 1) }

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

func (d documentSet) listDocuments(yield func(uint32) bool) {
	for i, word := range d {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// appendPostings appends the documents of d, which has maxCount at most, that have a posting of cursor's term.
func (d documentSet) appendPostings(documents []uint32, cursor *segment.Cursor, maxCount int) []uint32 {
	if maxCount*postingsPerSeek+len(d) < cursor.GetPostingCount() {
		for document := range d.listDocuments {
			if cursor.HasPosting(document) {
				documents = append(documents, document)
			}
		}
		return documents
	}
	count := len(documents)
	documents = extendSlice(documents, count+cursor.GetPostingCount())
	for block := range cursor.GetBlockCount() {
		for _, document := range cursor.LoadDocuments(block) {
			documents[count] = document
			count += d.getBit(document)
		}
	}
	return documents[:count]
}
