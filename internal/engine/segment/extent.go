package segment

// Extent is what counting a term in one document needs of the document table.
type Extent struct {
	Start, End                uint32 // positions
	bodyStart, maxChunkLength uint32
	regularChunkCount         uint32 // 0 if the document is irregular
}

// GetExtent returns the extent of document.
func (s *Segment) GetExtent(document uint32) Extent {
	var layout Layout
	layout.Reset(s, document)
	regularChunkCount := uint32(layout.chunkCount) * min(layout.regularLength, 1)
	return Extent{layout.start, s.GetStart(document + 1), layout.BodyStart, layout.maxChunkLength, regularChunkCount}
}

// ReadDocument returns the counts and the extent of a document. It needs no enclosing read, and loads only the document's rows.
func (s *Segment) ReadDocument(document uint32) (counts Counts, extent Extent, err error) {
	err = s.ReadTable(func() {
		s.blocks.Require(s.documents.starts[startSize*document:][:2*startSize])
		s.blocks.Require(s.documents.lengths[lengthsSize*document:][:lengthsSize])
		counts, extent = s.GetCounts(int(document)), s.GetExtent(document)
	})
	return counts, extent, err
}

// CountPassages returns the contribution of a document to the frequencies of a term with the given positions in it.
func (s *Segment) CountPassages(document uint32, extent *Extent, positions []uint32) (counts TermCounts) {
	for ; len(positions) > 0 && positions[0] < extent.bodyStart; positions = positions[1:] {
		counts.Titles = 1
	}
	switch stride, size := s.documents.chunkStride, extent.maxChunkLength; extent.regularChunkCount {
	case 0:
		var layout Layout
		layout.Reset(s, document)
		for countedEnd := uint32(0); len(positions) > 0; positions = positions[1:] {
			first, end := layout.findChunkRange(positions[0])
			counts.Chunks, countedEnd = counts.Chunks+uint64(end-max(first, countedEnd)), end
		}
	case 1:
		counts.Chunks = uint64(min(len(positions), 1))
	default:
		var countedEnd uint32
		for _, position := range positions {
			offset := position - extent.bodyStart
			first, end := (max(offset+stride, size)-size)/stride, min(offset/stride+1, extent.regularChunkCount)
			counts.Chunks, countedEnd = counts.Chunks+uint64(end-max(first, countedEnd)), end
		}
	}
	return counts
}
