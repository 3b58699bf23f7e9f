package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// writer encodes one segment at a time: all documents first, then the terms in order.
type writer struct {
	documents  documentWriter
	postings   postingsWriter
	dictionary dictionaryWriter
	// output, if addTerms leaves it large enough, holds the next segment in place of a new allocation.
	output []byte
	// lentPostings is the buffer that lendOutput has last given to postings, and ownPostings the one that it had before.
	lentPostings, ownPostings []byte
}

// lendOutput makes the postings start at their final offset in prefix, which is the start of the later output and longer at each call.
// Postings that outgrow it move to a buffer of their own.
func (w *writer) lendOutput(prefix []byte) {
	offset := w.getPostingsOffset()
	if w.postings.getSize() == 0 && offset < len(prefix) {
		w.ownPostings = w.postings.buffer
	} else if !w.arePostingsLent() {
		return
	}
	w.lentPostings = slices.Clip(prefix[offset:])
	w.postings.buffer = w.lentPostings
}

func (w *writer) arePostingsLent() bool {
	return w.lentPostings != nil && &w.lentPostings[0] == &w.postings.buffer[0]
}

func (w *writer) getPostingsOffset() int {
	table := &w.documents.table
	return headerSize + getColumnsSize(table.count, table.positionCount) + w.documents.records.getSize()
}

// addTerm appends a term with its increasing positions.
func (w *writer) addTerm(text []byte, positions []uint32) {
	location, combinedImpact, isAdded := Term(0), byte(0), false
	if len(positions) == 1 {
		location, combinedImpact, isAdded = w.postings.tryAddSinglePosition(positions[0])
	}
	if !isAdded {
		location, combinedImpact = w.postings.addTerm(positions)
	}
	w.dictionary.addTerm(text, location, combinedImpact)
}

func (w *writer) reset() {
	w.documents.reset()
	w.postings.reset()
	w.dictionary.reset()
	if w.arePostingsLent() {
		w.postings.buffer = w.ownPostings
	}
	w.output, w.lentPostings, w.ownPostings = nil, nil, nil
}

// finish calls addTerms, returns the accumulated segment and resets w.
func (w *writer) finish(addTerms func()) (*Segment, error) {
	defer w.reset()
	table, totals := &w.documents.table, w.documents.totals
	if w.documents.positionCount > maxPositionCount {
		return nil, fmt.Errorf("positionCount=%d exceeds maxPositionCount=%d", w.documents.positionCount, maxPositionCount)
	}
	w.documents.completeTable()
	w.postings.prepareDocuments(table, totals)
	addTerms()
	clear(w.postings.extend(kernelPadding))
	postingsOffset := w.getPostingsOffset()
	dictionaryOffset := postingsOffset + w.postings.getSize()
	termIndexOffset := dictionaryOffset + len(w.dictionary.entries)

	var header [headerSize]byte
	copy(header[:], segmentMagic)
	binary.LittleEndian.PutUint32(header[headerVersion:], segmentVersion)
	binary.LittleEndian.PutUint32(header[headerDocumentCount:], uint32(table.count))
	binary.LittleEndian.PutUint32(header[headerPostingsOffset:], uint32(postingsOffset))
	binary.LittleEndian.PutUint32(header[headerDictionaryOffset:], uint32(dictionaryOffset))
	binary.LittleEndian.PutUint32(header[headerTermIndexOffset:], uint32(termIndexOffset))
	binary.LittleEndian.PutUint32(header[headerPositionCount:], table.positionCount)
	binary.LittleEndian.PutUint32(header[headerExtensionOffset:], uint32(termIndexOffset+termIndexEntrySize*len(w.dictionary.combinedImpacts)))
	table.encodeParameters(header[headerParameters:])
	binary.LittleEndian.PutUint64(header[headerTitleTokenCount:], totals.TitleTokens)
	binary.LittleEndian.PutUint64(header[headerChunkCount:], totals.SectionChunks<<32|totals.Chunks)
	binary.LittleEndian.PutUint64(header[headerChunkTokenCount:], totals.ChunkTokens)

	var padding [wordSize]byte
	data := joinParts(w.output, [][]byte{
		header[:], table.identities, table.starts, table.lengths, table.recordOffsets, table.granules, w.documents.records.getBytes(),
		w.postings.getBytes(), w.dictionary.entries, w.dictionary.prefixes, w.dictionary.blockOffsets, w.dictionary.combinedImpacts,
		padding[:],
	})
	if len(data) > maxSegmentSize {
		return nil, fmt.Errorf("segment size=%d exceeds maxSegmentSize=%d", len(data), maxSegmentSize)
	}
	return parseSegment(data, nil, 0)
}

// joinParts returns the concatenation of parts, in buffer if it fits.
func joinParts(buffer []byte, parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > len(buffer) {
		return bytes.Join(parts, nil)
	}
	buffer = buffer[:0:size]
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}
