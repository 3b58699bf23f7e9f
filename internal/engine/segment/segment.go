// Package segment builds, merges, stores and reads immutable inverted indexes. A segment indexes
// documents of one organization under one scheme, and is a self-contained byte slice;
// docs/development/formats/segment.md specifies it.
//
// All titles and bodies share one position space, and a term is the list of its positions. Its documents
// and chunk frequencies are derived from those and the document table, so overlapping chunks cost nothing.
package segment

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

const (
	segmentMagic   = "GSSG"
	segmentVersion = 4
	// maxSegmentSize keeps every bit offset within 32 bits.
	maxSegmentSize = 1 << 29
	// maxPositionCount leaves room for adding the offset of a token to a position.
	maxPositionCount = 1<<31 - 1
)

// Byte offsets of the header's fields.
const (
	headerVersion          = 4
	headerListedChunkCount = 8 // 0 unless the segment is extended
	headerExtensionOffset  = 12
	headerDocumentCount    = 16
	headerPostingsOffset   = 20
	headerDictionaryOffset = 24
	headerTermIndexOffset  = 28
	headerTitleTokenCount  = 32
	headerChunkCount       = 40 // and then that of sections, in 4 bytes each
	headerChunkTokenCount  = 48
	headerPositionCount    = 56
	headerParameters       = 60
	headerSize             = headerParameters + parametersSize
)

// Segment is an immutable index, safe for concurrent use. Documents are numbered from 0.
//
// A segment of a file is in memory only as far as its readers have required it. So documents must be read inside ReadTable or
// Read, and terms, postings and layouts inside Read.
type Segment struct {
	data []byte
	file *File // keeps the addresses of data reserved; nil if data is on the heap
	// blocks is that of file, or nil. A decoder calls blocks.Require before it reads data outside requireSearchSections.
	blocks      *blockcache.File
	fileOffset  int
	totals      Counts
	saturations FieldSaturations // of the stored impacts
	documents   documentTable
	dictionary  dictionary
	postings    []byte // extends to the end of data
	// storedChunkCount is 0 unless an earlier release has extended the segment. Readers skip what that added.
	storedChunkCount uint32

	corruption           atomic.Pointer[CorruptionError] // the first that has been found
	keyHashCheck         sync.Once
	hasMatchingKeyHashes bool // written once, under keyHashCheck
}

// parseSegment checks the header of data.
func parseSegment(data []byte, file *File, fileOffset int) (*Segment, error) {
	blocks := file.getBlocks()
	blocks.Require(data[:min(len(data), headerSize)])
	if len(data) < headerSize+wordSize || len(data) > maxSegmentSize || string(data[:headerVersion]) != segmentMagic {
		return nil, fmt.Errorf("no segment header: size=%d", len(data))
	}
	readField := func(offset int) int { return int(binary.LittleEndian.Uint32(data[offset:])) }
	if version := readField(headerVersion); version != segmentVersion {
		if version > segmentVersion {
			return nil, fmt.Errorf("%w: segment version=%d, expected %d", ErrNewerVersion, version, segmentVersion)
		}
		return nil, fmt.Errorf("segment version=%d, expected %d", version, segmentVersion)
	}
	documentCount, end := readField(headerDocumentCount), readField(headerExtensionOffset)
	postings, terms, termIndex := readField(headerPostingsOffset), readField(headerDictionaryOffset), readField(headerTermIndexOffset)
	positionCount := uint32(readField(headerPositionCount))
	chunkCount, extensionSize := uint32(readField(headerListedChunkCount)), 0
	if chunkCount > 0 {
		extensionSize = 4*(documentCount+1) + 8*int(chunkCount/32+1) + 512*8*int(positionCount/8192+1)
	}
	if end+extensionSize+wordSize != len(data) || headerSize+getColumnsSize(documentCount, positionCount) > postings || postings > terms || terms > termIndex ||
		termIndex > end || (end-termIndex)%termIndexEntrySize != 0 {
		return nil, fmt.Errorf("invalid section offsets: documentCount=%d, postings=%d, dictionary=%d, termIndex=%d, size=%d",
			documentCount, postings, terms, termIndex, len(data))
	}
	s := &Segment{
		blocks:     blocks,
		data:       data,
		file:       file,
		fileOffset: fileOffset,
		totals: Counts{
			Documents:     uint64(documentCount),
			TitleTokens:   binary.LittleEndian.Uint64(data[headerTitleTokenCount:]),
			Chunks:        uint64(readField(headerChunkCount)),
			SectionChunks: uint64(readField(headerChunkCount + 4)),
			ChunkTokens:   binary.LittleEndian.Uint64(data[headerChunkTokenCount:]),
		},
		documents:        parseDocumentTable(data[headerSize:], documentCount, positionCount, decodeParameters(data[headerParameters:])),
		dictionary:       parseDictionary(blocks, data[terms:termIndex], data[termIndex:end]),
		postings:         data[postings:],
		storedChunkCount: chunkCount,
	}
	s.saturations = NewFieldSaturations(s.documents.saturation, s.totals)
	return s, nil
}

// GetSize returns the encoded size in bytes.
func (s *Segment) GetSize() int { return len(s.data) }

// GetFile returns the file that holds the segment, or nil if the segment is on the heap.
func (s *Segment) GetFile() *File { return s.file }

// GetTotals returns the sum of GetCounts over all documents.
func (s *Segment) GetTotals() Counts { return s.totals }

// IsResident reports whether all of s is in memory, so that no read of it needs the disk.
func (s *Segment) IsResident() bool { return s.blocks.IsResident() }

// PrefetchIdentities should precede a pass over all key hashes and text timestamps, since a segment file has no readahead.
func (s *Segment) PrefetchIdentities() { s.blocks.Prefetch(s.documents.identities) }

// PrefetchTable is PrefetchIdentities for the whole document table.
func (s *Segment) PrefetchTable() { s.blocks.Prefetch(s.getTableBytes()) }

func (s *Segment) getTableBytes() []byte { return s.data[headerSize : len(s.data)-len(s.postings)] }
