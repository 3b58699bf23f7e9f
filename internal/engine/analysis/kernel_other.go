//go:build !amd64

package analysis

import "unsafe"

func (c *pieceCutter) classifyBlocks(text []byte, masks []blockMasks) {
	c.classifyBlocksPortable(text, masks)
}

func listBitIndexes(masks []uint64, indexes []uint32, base uint32) int {
	return listBitIndexesPortable(masks, indexes, base)
}

func (t *keyTable) probeBuckets(text []byte, base uint32, starts, ends []uint32, values []TermID, keys []slot) {
	t.probeBucketsPortable(text, base, starts, ends, values, keys)
}

func prefetchLines(unsafe.Pointer) {}

func listIndexesWithBit(values []TermID, indexes []uint32, bit TermID) int {
	return listIndexesWithBitPortable(values, indexes, bit)
}
