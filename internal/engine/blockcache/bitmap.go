package blockcache

import (
	"math/bits"
	"sync/atomic"
)

const blocksPerWord = 64

// bitmap has a bit for each block of a file. Any goroutine may read it, and the holder of File.mutex may change it.
type bitmap []atomic.Uint64

// findBit returns the first block from first to end whose bit is isSet, or end.
func (b bitmap) findBit(first, end int, isSet bool) int {
	var inversion uint64
	if !isSet {
		inversion = ^inversion
	}
	for block := uint(first); block < uint(end); block = block | (blocksPerWord - 1) + 1 {
		if word := (b[block/blocksPerWord].Load() ^ inversion) >> (block % blocksPerWord); word != 0 {
			return min(int(block)+bits.TrailingZeros64(word), end)
		}
	}
	return end
}

// visitRuns visits each maximal run of blocks from first to end whose bits are isSet. visit may change the bits of its run.
func (b bitmap) visitRuns(first, end int, isSet bool, visit func(first, end int)) {
	for first = b.findBit(first, end, isSet); first < end; first = b.findBit(first, end, isSet) {
		runEnd := b.findBit(first+1, end, !isSet)
		visit(first, runEnd)
		first = runEnd
	}
}

func (b bitmap) setBits(first, end int) {
	for ; first < end; first = first | (blocksPerWord - 1) + 1 {
		b[first/blocksPerWord].Or((1<<min(end-first, blocksPerWord) - 1) << (first % blocksPerWord))
	}
}

func (b bitmap) clearBits() {
	for i := range b {
		b[i].Store(0)
	}
}
