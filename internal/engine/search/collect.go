package search

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// collectTitles appends the documents from start to end whose title bound is at least minBound.
func (t *termScorer) collectTitles(documents []boundedDocument, start, end uint32, minBound int) []boundedDocument {
	titles, step := t.impacts.Titles, t.titleStep
	index := titles.FindIndex(t.titleIndex, start)
	for ; index < titles.GetCount(); index++ {
		document, impact := titles.Get(index)
		if document >= end {
			break
		}
		if int(impact*step) >= minBound {
			documents = append(documents, boundedDocument{document, impact * step})
		}
	}
	t.titleIndex = index
	return documents
}

// impactFilter selects impacts, eight at a time.
type impactFilter uint64

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// newImpactFilter selects every impact with the title flag, and those others whose bound may be at
// least minBound. It never selects 0.
func newImpactFilter(minBound int, step uint32) impactFilter {
	minLevel := min(max(minBound/(2*int(max(step, 1))), 1), 128)
	return impactFilter(128-minLevel) * lowBits
}

// selectImpacts sets the highest bit of each selected byte among impacts[index:index+8].
func (f impactFilter) selectImpacts(impacts []byte, index int) uint64 {
	word := binary.LittleEndian.Uint64(impacts[index : index+8])
	return (word>>1&^highBits + uint64(f) | word<<7) & highBits
}

// selectGroup returns a bit for each of the first 64 impacts, which is set if it is selected.
func (f impactFilter) selectGroup(impacts []byte) (selected uint64) {
	const gatherHighBits = 0x0002040810204081
	count := min(len(impacts), 64)
	for index := 0; index < count; index += 8 {
		selected |= f.selectImpacts(impacts, index) * gatherHighBits >> 56 << (index & 63)
	}
	return selected & (math.MaxUint64 >> (uint(64-count) & 63))
}

// collectChunks appends the documents from start to end with their chunk bounds, to which it adds titleBound
// if the title has the term too. It omits other documents whose bound is below minBound.
func (t *termScorer) collectChunks(documents []boundedDocument, start, end uint32, minBound int, titleBound uint32) []boundedDocument {
	filter, probe := newImpactFilter(minBound, t.chunkStep), chunkProbe{step: t.chunkStep, titleBound: titleBound}
	if t.impacts.IsDense {
		impacts := t.impacts.Chunks[:end]
		for first := int(start); first < len(impacts); first += 64 {
			for selected := filter.selectGroup(impacts[first:]); selected != 0; selected &= selected - 1 {
				document := first + bits.TrailingZeros64(selected)
				documents = append(documents, boundedDocument{uint32(document), probe.getBound(impacts[document])})
			}
		}
		return documents
	}
	cursor := &t.cursor
	for block, last := cursor.FindBlock(start), cursor.FindBlock(end-1); block <= last; block++ {
		impacts := t.impacts.Chunks[block*segment.BlockSize : min((block+1)*segment.BlockSize, len(t.impacts.Chunks))]
		selected := filter.selectGroup(impacts)
		if selected == 0 {
			continue
		}
		for postings := cursor.LoadDocuments(block); selected != 0; selected &= selected - 1 {
			if index := bits.TrailingZeros64(selected); postings[index]-start < end-start {
				documents = append(documents, boundedDocument{postings[index], probe.getBound(impacts[index])})
			}
		}
	}
	return documents
}
