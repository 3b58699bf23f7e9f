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
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	segmentMagic   = "GSSG"
	segmentVersion = 3
	// maxSegmentSize keeps every bit offset within 32 bits.
	maxSegmentSize = 1 << 29
	// maxPositionCount leaves room for adding the offset of a token to a position.
	maxPositionCount = 1<<31 - 1
)

// Byte offsets of the header's fields.
const (
	headerVersion          = 4
	headerTableChecksum    = 8
	headerDocumentCount    = 16 // the table checksum covers the bytes from here to the postings
	headerPostingsOffset   = 20
	headerDictionaryOffset = 24
	headerTermIndexOffset  = 28
	headerTitleTokenCount  = 32
	headerChunkCount       = 40
	headerChunkTokenCount  = 48
	headerPositionCount    = 56
	headerParameters       = 60
	headerSize             = headerParameters + parametersSize
)

// Segment is an immutable index, safe for concurrent use. Documents are numbered from 0.
//
// A mapped file can become unreadable at any time. So documents must be read inside ReadTable or
// Read, and terms, postings and layouts inside Read.
type Segment struct {
	*content
	pages pageSet // see Reader
}

// content is what a Segment shares with those of its Readers.
type content struct {
	original    *Segment
	data        []byte
	file        *File // keeps data mapped; nil if data is on the heap
	fileOffset  int
	totals      Counts
	saturations FieldSaturations // of the stored impacts
	documents   documentTable
	dictionary  dictionary
	postings    []byte // extends to the end of data

	// verificationMutex admits one verification at a time. isVerified is set after the first.
	verificationMutex    sync.Mutex
	isVerified           atomic.Bool
	corruption           atomic.Pointer[CorruptionError] // the first that has been found
	pageChecksums        []uint32                        // of a mapped segment; written once, by the first verification
	keyHashCheck         sync.Once
	hasMatchingKeyHashes bool // written once, under keyHashCheck
	// indexPrefetchTime is the Unix time of the last prefetchIndexes, in nanoseconds.
	indexPrefetchTime atomic.Int64
}

// CorruptionError reports that stored bytes are damaged.
type CorruptionError struct {
	Segment *Segment // nil if the damage prevented opening the file
	Path    string   // empty for a heap-backed segment
	Detail  string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("corrupt segment data: path=%q: %s", e.Path, e.Detail)
}

// parseSegment checks the header and the document table of data.
func parseSegment(data []byte, file *File, fileOffset int) (*Segment, error) {
	if len(data) < headerSize+wordSize || len(data) > maxSegmentSize || string(data[:headerVersion]) != segmentMagic {
		return nil, fmt.Errorf("no segment header: size=%d", len(data))
	}
	readField := func(offset int) int { return int(binary.LittleEndian.Uint32(data[offset:])) }
	if version := readField(headerVersion); version != segmentVersion {
		// Every version ends with a checksum that covers the version field.
		if end := len(data) - wordSize; version > segmentVersion && checkChecksum("segment", data[:end], data[end:]) == nil {
			return nil, fmt.Errorf("%w: segment version=%d, expected %d", ErrNewerVersion, version, segmentVersion)
		}
		return nil, fmt.Errorf("segment version=%d, expected %d", version, segmentVersion)
	}
	documentCount, end := readField(headerDocumentCount), len(data)-wordSize
	postings, terms, termIndex := readField(headerPostingsOffset), readField(headerDictionaryOffset), readField(headerTermIndexOffset)
	positionCount := uint32(readField(headerPositionCount))
	if headerSize+getColumnsSize(documentCount, positionCount) > postings || postings > terms || terms > termIndex ||
		termIndex > end || (end-termIndex)%termIndexEntrySize != 0 {
		return nil, fmt.Errorf("invalid section offsets: documentCount=%d, postings=%d, dictionary=%d, termIndex=%d, size=%d",
			documentCount, postings, terms, termIndex, len(data))
	}
	file.prefetchRange(fileOffset, postings)
	if err := checkChecksum("document table", data[headerDocumentCount:postings], data[headerTableChecksum:]); err != nil {
		return nil, err
	}
	s := new(Segment)
	s.content = &content{
		original:   s,
		data:       data,
		file:       file,
		fileOffset: fileOffset,
		totals: Counts{
			Documents:   uint64(documentCount),
			TitleTokens: binary.LittleEndian.Uint64(data[headerTitleTokenCount:]),
			Chunks:      binary.LittleEndian.Uint64(data[headerChunkCount:]),
			ChunkTokens: binary.LittleEndian.Uint64(data[headerChunkTokenCount:]),
		},
		documents:  parseDocumentTable(data[headerSize:], documentCount, positionCount, decodeParameters(data[headerParameters:])),
		dictionary: parseDictionary(data[terms:termIndex], data[termIndex:end]),
		postings:   data[postings:],
	}
	s.saturations = NewFieldSaturations(s.documents.saturation, s.totals)
	return s, nil
}

func checkChecksum(section string, content, stored []byte) error {
	if actual, expected := xxh3.Hash(content), binary.LittleEndian.Uint64(stored); actual != expected {
		return fmt.Errorf("%s checksum=%016x, expected %016x", section, actual, expected)
	}
	return nil
}

// GetSize returns the encoded size in bytes.
func (s *Segment) GetSize() int { return len(s.data) }

// GetFile returns the file that holds the segment, or nil if the segment is on the heap.
func (s *Segment) GetFile() *File { return s.file }

// GetTotals returns the sum of GetCounts over all documents.
func (s *Segment) GetTotals() Counts { return s.totals }

func (s *Segment) prefetchAll() { s.file.prefetchRange(s.fileOffset, len(s.data)) }

// PrefetchIdentities should precede a pass over all key hashes and text timestamps, since a mapped file
// has no readahead.
func (s *Segment) PrefetchIdentities() {
	s.file.prefetchRange(s.fileOffset+headerSize, len(s.documents.identities))
}

// Verify recomputes the checksum of the whole segment, and returns a *CorruptionError if it differs or ever has.
func (s *Segment) Verify() error {
	s.verificationMutex.Lock()
	defer s.verificationMutex.Unlock()
	return s.verifyLocked()
}

func (s *Segment) verifyLocked() error {
	s.prefetchAll()
	err := recoverFaults(func() error {
		if s.file != nil && s.pageChecksums == nil {
			s.pageChecksums = make([]uint32, s.countPages())
			for page := range s.pageChecksums {
				s.pageChecksums[page] = s.hashPage(page)
			}
		}
		end := len(s.data) - wordSize
		return checkChecksum("segment", s.data[:end], s.data[end:])
	})
	if err != nil {
		s.markCorrupt(err)
	}
	s.isVerified.Store(true)
	return s.getCorruption()
}

func (s *Segment) markCorrupt(cause error) {
	corruption := &CorruptionError{Segment: s.original, Detail: cause.Error()}
	if s.file != nil {
		corruption.Path = s.file.path
	}
	s.corruption.CompareAndSwap(nil, corruption)
}

func (s *Segment) getCorruption() error {
	if corruption := s.corruption.Load(); corruption != nil {
		return corruption
	}
	return nil
}

// verifyOnce verifies a mapped segment unless it has been verified before.
func (s *Segment) verifyOnce() error {
	if s.file != nil && !s.isVerified.Load() {
		s.verificationMutex.Lock()
		defer s.verificationMutex.Unlock()
		if !s.isVerified.Load() {
			return s.verifyLocked()
		}
	}
	return s.getCorruption()
}

// Read calls read, which may use the segment's terms, postings and layouts. If read may have seen damaged bytes,
// it returns a *CorruptionError, and the caller must discard what read has computed. Decoders do not validate
// their input, so a runtime error or a memory fault in read is returned as an error too.
func (s *Segment) Read(read func() error) error { return ReadAll([]*Segment{s}, read) }

// ReadAll is Read for several segments at once.
func ReadAll(segments []*Segment, read func() error) error {
	for _, s := range segments {
		if err := s.verifyOnce(); err != nil {
			return err
		}
	}
	if err := explainFault(recoverFaults(read), segments...); err != nil {
		return err
	}
	for _, s := range segments {
		if err := s.verifyAfterRead(); err != nil {
			return err
		}
	}
	return nil
}

// ReadTable is Read for the document accessors only. OpenFile has checked what they read, so it
// does not verify the whole segment.
func (s *Segment) ReadTable(read func()) error {
	return explainFault(recoverFaults(func() error {
		read()
		return nil
	}), s)
}

// faultError is a recovered runtime error.
type faultError struct {
	cause runtime.Error
	stack []byte
}

func (e *faultError) Error() string {
	return fmt.Sprintf("reading segment data: %v\n%s", e.cause, e.stack)
}

// recoverFaults returns the error of read, or a *faultError if read causes a runtime error, which
// includes an access to a mapped page that the file system cannot provide.
func recoverFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			err = &faultError{cause, debug.Stack()}
		default:
			panic(cause)
		}
	}()
	return read()
}

// explainFault replaces a *faultError by the *CorruptionError of the first damaged segment, if any.
// It also keeps segments mapped until err has been computed.
func explainFault(err error, segments ...*Segment) error {
	if _, isFault := err.(*faultError); isFault {
		for _, s := range segments {
			if corruption := s.Verify(); corruption != nil {
				return corruption
			}
		}
	}
	return err
}
