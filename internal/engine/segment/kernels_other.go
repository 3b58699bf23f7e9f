//go:build !amd64

package segment

func addLevelBounds(sums []float32, levels []byte, bounds *[LevelCount]float32) {
	addLevelBoundsPortable(sums, levels, bounds)
}

func markSums(words []uint64, sums []float32, minSum float32) { markSumsPortable(words, sums, minSum) }

func (b *positionBatch) locatePositions(t *ChunkTable, count int) {
	b.locatePositionsPortable(t, count)
}

func (b *positionBatch) weighPositions(_ *ChunkTable, weight *ChunkWeight, count int) {
	b.weighPositionsPortable(weight, count)
}

func markChunks(words []uint64, sums []uint32, ranks []documentRank, documentSums []float32, minSum float32) {
	markChunksPortable(words, sums, ranks, documentSums, minSum)
}

func selectByBitmap(positions []uint32, bitmap []byte, offset, shift uint32) []uint32 {
	return selectByBitmapPortable(positions[:0], positions, bitmap, offset, shift)
}

func selectChampions(selected []uint32, entries []byte, width uint8, titleStep, chunkStep, minBound float32) int {
	return selectChampionsPortable(selected, entries, width, titleStep, chunkStep, minBound)
}

func (l *PositionList) countBefore(buckets []uint32) { l.countBeforePortable(buckets) }

func (l *PositionList) decodePositions(values []uint32, bucket, first uint) {
	l.decodePositionsPortable(values, bucket, first)
}

func getPositionsPerSeek() int { return portablePositionsPerSeek }

func sumImpacts(sums []uint32, cursors []impactCursor) { sumImpactsPortable(sums, cursors) }

func packImpactBlock(block *[blockBitmapBytes + ImpactBlockSize]byte, impacts *[ImpactBlockSize]byte) int {
	return packImpactBlockPortable(block, impacts)
}
