package segment

import (
	"sync/atomic"
)

// GranuleSet has a bit for each granule of a segment's positions. It rules out most positions outside some
// documents, in far less memory than finding their documents reads.
type GranuleSet []uint64

// Reset makes g an empty set for s.
func (g *GranuleSet) Reset(s *Segment) {
	*g = append((*g)[:0], make(GranuleSet, s.GetPositionCount()>>s.getGranuleShift()/64+1)...)
}

// AddDocument adds the granules of a document of s.
func (g GranuleSet) AddDocument(s *Segment, document uint32) {
	starts, shift := viewRows[uint32Row](s.documents.starts), s.getGranuleShift()
	for first, last := starts[document].get()>>shift, (starts[document+1].get()-1)>>shift; first <= last; first = first | 63 + 1 {
		g[first/64] |= getWordMask(first, last)
	}
}

// AddExtentAtomically is AddDocument for a set from which other goroutines select.
func (g GranuleSet) AddExtentAtomically(s *Segment, extent Extent) {
	for first, last := extent.Start>>s.getGranuleShift(), min(extent.End-1,
		s.GetPositionCount())>>s.getGranuleShift(); first <= last; first = first | 63 + 1 {
		atomic.OrUint64(&g[first/64], getWordMask(first, last))
	}
}

// getWordMask returns the bits from first to last that are in the word of first.
func getWordMask(first, last uint32) uint64 { return (2<<min(last-first, 63) - 1) << (first % 64) }

// SelectPositions removes the positions of s that are outside g.
func (g GranuleSet) SelectPositions(s *Segment, positions []uint32) []uint32 {
	return selectByBitmap(positions, viewBytes(g), 0, uint32(s.getGranuleShift()))
}
