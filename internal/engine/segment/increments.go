package segment

import "math"

// Increment is what one occurrence of a term adds to its saturation in a chunk.
type Increment struct {
	Document uint32
	// ChunkStart is the chunk's first position.
	ChunkStart uint32
	Saturation float32
	length     uint32
}

// IncrementReader turns many positions into increments, with few branches that depend on them. That takes a
// fraction of the time of Layout.ComputeChunkFrequencies for each document.
type IncrementReader struct {
	increments []Increment
	prefetcher Prefetcher
}

// ComputeIncrements returns an increment for each chunk that contains each of increasing positions. Their sum in
// one is its saturation, or more where over two chunks overlap. The result is valid until the next call.
func (r *IncrementReader) ComputeIncrements(s *Segment, documents, positions []uint32, saturation *Saturation) []Increment {
	r.prefetcher.LoadRows(s, documents)
	r.increments = s.findChunks(r.increments, documents, positions)
	function := newIncrementFunction(saturation)
	// The previous occurrence in the same chunk, if any, is one of the last two.
	var lastKey, earlierKey, lastFrequency, earlierFrequency uint32
	for i := range r.increments {
		next := &r.increments[i]
		key := next.ChunkStart
		frequency := 1 + lastFrequency&maskEqual(key, lastKey) + earlierFrequency&maskEqual(key, earlierKey)&^maskEqual(key, lastKey)
		next.Saturation = function.computeIncrement(float32(int32(frequency)), float32(int32(next.length)))
		lastKey, earlierKey, lastFrequency, earlierFrequency = key, lastKey, frequency, lastFrequency
	}
	return r.increments
}

func maskEqual(left, right uint32) uint32 { return uint32(maskBelow(left^right, 1)) }

type incrementFunction struct {
	isBM25          bool
	constant, slope float32
}

func newIncrementFunction(s *Saturation) incrementFunction {
	return incrementFunction{s.IsBM25, float32(max(s.Constant, minDivisor)), float32(s.Slope)}
}

// computeIncrement returns the saturation of frequency less that of frequency-1.
func (f *incrementFunction) computeIncrement(frequency, length float32) float32 {
	if f.isBM25 {
		divisor := f.constant + f.slope*length
		return divisor / ((frequency + divisor) * (frequency - 1 + divisor))
	}
	return 1 / (float32(math.Sqrt(float64(frequency*length))) + float32(math.Sqrt(float64((frequency-1)*length))))
}

// findChunks returns the increments of positions, without their saturations, in buffer.
func (s *Segment) findChunks(buffer []Increment, documents, positions []uint32) []Increment {
	t := &s.documents
	increments, count, stride := resize(buffer[:0], 2*len(positions)), 0, t.chunkStride
	var layout Layout
	rows, starts := viewRows[lengthsRow](t.lengths), viewRows[uint32Row](t.starts)
	for i, position := range positions {
		document := documents[i]
		row := &rows[document]
		bodyStart, size := starts[document].get()+row[titleLengthField].get(), row[maxChunkLengthField].get()
		bodyLength, lastChunk := row[regularLengthField].get(), row[chunkCountField].get()-1
		if bodyLength == 0 || position < bodyStart || size > 2*stride && lastChunk > 1 {
			if layout.table == nil || layout.document != document {
				layout.Reset(s, document)
			}
			increments = layout.appendChunks(increments[:count], position)
			count = len(increments)
			increments = resize(increments, count+2*(len(positions)-i))
			continue
		}
		start := min((position-bodyStart)/stride, lastChunk) * stride
		increments[count] = Increment{Document: document, ChunkStart: bodyStart + start - stride, length: size}
		count -= maskBelow(position-bodyStart-start+stride, size) & maskBelow(0, start)
		increments[count] = Increment{Document: document, ChunkStart: bodyStart + start, length: min(size, bodyLength-start)}
		count++
	}
	return increments[:count]
}

// appendChunks is findChunks for any position.
func (l *Layout) appendChunks(increments []Increment, position uint32) []Increment {
	if position < l.BodyStart {
		return increments
	}
	for chunk, end := l.findChunkRange(position); chunk < end; chunk++ {
		start, _ := l.GetPositionRange(chunk)
		increments = append(increments, Increment{Document: l.document, ChunkStart: start, length: l.getChunkLength(chunk)})
	}
	return increments
}
