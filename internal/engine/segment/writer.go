package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// writer encodes one segment at a time: all documents first, then the terms in order.
type writer struct {
	documents  documentWriter
	postings   postingsWriter
	dictionary dictionaryWriter
	term       termData // filled by the caller before each addTerm
}

// addTerm appends w.term under the given text.
func (w *writer) addTerm(text []byte) {
	w.dictionary.addTerm(text, w.postings.addTerm(&w.term, &w.documents))
}

func (w *writer) reset() {
	w.documents.reset()
	w.postings.reset()
	w.dictionary.reset()
}

// finish returns the accumulated segment in an allocation of its own, and resets w.
func (w *writer) finish() (*Segment, error) {
	defer w.reset()
	table, totals := &w.documents.table, w.documents.totals
	postingsOffset := headerSize + table.count*documentRowSize + w.documents.records.getSize()
	dictionaryOffset := postingsOffset + w.postings.getSize()
	termIndexOffset := dictionaryOffset + len(w.dictionary.entries)

	var header [headerSize]byte
	copy(header[:], segmentMagic)
	binary.LittleEndian.PutUint32(header[headerVersion:], segmentVersion)
	binary.LittleEndian.PutUint32(header[headerDocumentCount:], uint32(table.count))
	binary.LittleEndian.PutUint32(header[headerPostingsOffset:], uint32(postingsOffset))
	binary.LittleEndian.PutUint32(header[headerDictionaryOffset:], uint32(dictionaryOffset))
	binary.LittleEndian.PutUint32(header[headerTermIndexOffset:], uint32(termIndexOffset))
	table.encodeParameters(header[headerParameters:])
	binary.LittleEndian.PutUint64(header[headerTitleTokenCount:], totals.TitleTokens)
	binary.LittleEndian.PutUint64(header[headerChunkCount:], totals.Chunks)
	binary.LittleEndian.PutUint64(header[headerChunkTokenCount:], totals.ChunkTokens)

	var checksum [wordSize]byte
	data := bytes.Join([][]byte{
		header[:], table.identities, table.lengths, table.recordOffsets, table.positionWidths, w.documents.records.getBytes(),
		w.postings.getBytes(), w.dictionary.entries, w.dictionary.prefixes, w.dictionary.blockOffsets, checksum[:],
	}, nil)
	if len(data) > maxSegmentSize {
		return nil, fmt.Errorf("segment size=%d exceeds maxSegmentSize=%d", len(data), maxSegmentSize)
	}
	writeChecksums(data, postingsOffset)
	return parseSegment(data, nil, 0)
}

func writeChecksums(data []byte, postingsOffset int) {
	binary.LittleEndian.PutUint64(data[headerTableChecksum:], xxh3.Hash(data[headerDocumentCount:postingsOffset]))
	end := len(data) - wordSize
	binary.LittleEndian.PutUint64(data[end:], xxh3.Hash(data[:end]))
}
