package segment

// chunkVectorSize is the number of chunks with which compareChunksAVX512 compares a position at once.
const chunkVectorSize = 16

// chunkGeometry describes the chunks of a document. With a width of 0 they are regular. Otherwise they are the columns of
// Layout.chunkPositions, which starts at bitOffset of data.
type chunkGeometry struct {
	data                        *byte
	bitOffset                   uint64
	width, count, start         uint32
	stride, maxLength, bodySize uint32
}

// compareChunksAVX512 writes the fields of each ChunkFrequency to three columns of equal size, and returns their number.
//
//go:noescape
func compareChunksAVX512(chunks *chunkGeometry, positions []uint32, columns *uint32, columnSize int, offsets *[64]byte) (count int)

// compareFrequencies sets l.frequencies as ComputeChunkFrequencies does, unless the processor or the document needs another method.
func (l *Layout) compareFrequencies(positions []uint32) bool {
	// A search for the chunk of one position costs as much as passing chunksPerSearch chunks.
	const chunksPerSearch = 4 * chunkVectorSize
	if !hasAVX512VBMI2 || l.chunkCount > chunksPerSearch*len(positions) {
		return false
	}
	chunks := chunkGeometry{count: uint32(l.chunkCount), start: l.BodyStart, stride: l.table.chunkStride, maxLength: l.maxChunkLength, bodySize: l.regularLength}
	if packed := &l.chunkPositions; l.regularLength == 0 {
		if packed.width == 0 || packed.width > maxVectorWidth {
			return false
		}
		_ = packed.data[(packed.bitOffset+chunkPositionColumnCount*uint(l.chunkCount)*packed.width)/8+kernelPadding]
		chunks.data, chunks.bitOffset, chunks.width, chunks.start = &packed.data[0], uint64(packed.bitOffset), uint32(packed.width), l.start
	}
	size := l.chunkCount + chunkVectorSize
	l.columns = resize(l.columns, 3*size)
	count := compareChunksAVX512(&chunks, positions, &l.columns[0], size, &bitOffsets)
	l.frequencies = resize(l.frequencies, count)
	lengths, frequencies := l.columns[size:][:count], l.columns[2*size:][:count]
	for i, chunk := range l.columns[:count] {
		l.frequencies[i] = ChunkFrequency{chunk, lengths[i], frequencies[i]}
	}
	return true
}
