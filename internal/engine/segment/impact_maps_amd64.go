package segment

// interleavingIndexes moves each quarter of 64 sums of 16 bits, whose even and odd ones are in two vectors, to the low halves of 32-bit lanes.
var interleavingIndexes = func() (indexes [64]uint32) {
	for i := range indexes {
		indexes[i] = uint32(i/2 + i%2*32)
	}
	return indexes
}()

//go:noescape
func sumImpactsAVX512(sums []uint32, cursors []impactCursor, indexes *[64]uint32)

// sumImpacts requires at least one block and one cursor.
func sumImpacts(sums []uint32, cursors []impactCursor) {
	if hasAVX512VBMI2 {
		sumImpactsAVX512(sums, cursors, &interleavingIndexes)
	} else {
		sumImpactsPortable(sums, cursors)
	}
}

//go:noescape
func packImpactBlockAVX512(block *[blockBitmapBytes + ImpactBlockSize]byte, impacts *[ImpactBlockSize]byte) int

func packImpactBlock(block *[blockBitmapBytes + ImpactBlockSize]byte, impacts *[ImpactBlockSize]byte) int {
	if hasAVX512VBMI2 {
		return packImpactBlockAVX512(block, impacts)
	}
	return packImpactBlockPortable(block, impacts)
}
