package segment

import "golang.org/x/sys/cpu"

//go:noescape
func locatePositionsAVX2(batch *positionBatch, count int, cells *uint32, rows *chunkRow, cellShift uint32)

// weighPositionsAVX2 rounds count up to a multiple of rowGroupSize.
//
//go:noescape
func weighPositionsAVX2(batch *positionBatch, count int, weight *ChunkWeight, hasOverlap bool)

//go:noescape
func markChunksAVX2(words []uint64, sums *uint32, ranks *documentRank, documentSums *float32, minSum float32, indexes *[256][8]byte)

//go:noescape
func markChunksAVX512(words []uint64, sums *uint32, ranks *documentRank, documentSums *float32, minSum float32, offsets *[64]byte)

// locatePositions requires at least one position.
func (b *positionBatch) locatePositions(t *ChunkTable, count int) {
	if hasAVX2AndBMI2 {
		for i := count; i%4 != 0; i++ {
			b.positions[i] = b.positions[0]
		}
		locatePositionsAVX2(b, count, &t.cells[0], &t.rows[0], t.cellShift)
	} else {
		b.locatePositionsPortable(t, count)
	}
}

func (b *positionBatch) weighPositions(t *ChunkTable, weight *ChunkWeight, count int) {
	if hasAVX2AndBMI2 {
		weighPositionsAVX2(b, count, weight, t.hasOverlap)
	} else {
		b.weighPositionsPortable(weight, count)
	}
}

// markChunks requires at least one word.
func markChunks(words []uint64, sums []uint32, ranks []documentRank, documentSums []float32, minSum float32) {
	if hasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ {
		markChunksAVX512(words, &sums[0], &ranks[0], &documentSums[0], minSum, &bitOffsets)
	} else if hasAVX2AndBMI2 {
		markChunksAVX2(words, &sums[0], &ranks[0], &documentSums[0], minSum, &bitCountsBelow)
	} else {
		markChunksPortable(words, sums, ranks, documentSums, minSum)
	}
}
