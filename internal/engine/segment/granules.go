package segment

import "sync/atomic"

// GranuleSet has a bit for each granule of a segment's positions. It rules out most positions outside some
// documents, in far less memory than finding their documents reads. One goroutine may add while others select.
type GranuleSet []uint64

// Reset makes g an empty set for s.
func (g *GranuleSet) Reset(s *Segment) {
	*g = append((*g)[:0], make(GranuleSet, s.GetPositionCount()>>s.getGranuleShift()/64+1)...)
}

// AddDocument adds the granules of a document of s.
func (g GranuleSet) AddDocument(s *Segment, document uint32) {
	g.AddRange(s, s.GetStart(document), s.GetStart(document+1))
}

// AddRange adds the granules of the positions from start to end of s.
func (g GranuleSet) AddRange(s *Segment, start, end uint32) {
	first, last := start>>s.getGranuleShift(), min(end, s.GetPositionCount())>>s.getGranuleShift()
	for ; first <= last; first = first | 63 + 1 {
		atomic.OrUint64(&g[first/64], (2<<min(last-first, 63)-1)<<(first%64))
	}
}

// SelectPositions removes the positions of s that are outside g.
func (g GranuleSet) SelectPositions(s *Segment, positions []uint32) []uint32 {
	return positions[:selectByGranule(positions, g, s.getGranuleShift())]
}
