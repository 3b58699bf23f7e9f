package segment

import (
	"fmt"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// pageSize is the unit in which reads of a mapped segment are recorded and verified.
const pageSize = 4096

// pageSet records the pages of one segment that have been read. Without words it records nothing.
type pageSet struct {
	words     []uint64
	firstPage uintptr // address divided by pageSize
}

// addByte records the page of data[offset].
func (p *pageSet) addByte(data []byte, offset int) {
	if page := (uintptr(unsafe.Pointer(unsafe.SliceData(data)))+uintptr(offset))/pageSize - p.firstPage; page/64 < uintptr(len(p.words)) {
		p.words[page/64] |= 1 << (page % 64)
	}
}

// addBytes records the pages from data[start] to data[end].
func (p *pageSet) addBytes(data []byte, start, end int) {
	if p.words != nil {
		p.recordBytes(data, start, end)
	}
}

func (p *pageSet) recordBytes(data []byte, start, end int) {
	for end = min(end, len(data)); start < end; start += pageSize {
		p.addByte(data, start)
	}
	p.addByte(data, end)
}

// addRow records a row of a column, and the next one.
func (p *pageSet) addRow(column []byte, rowSize, index int) {
	if p.words != nil {
		p.recordBytes(column, rowSize*index, rowSize*(index+2))
	}
}

// addRows is addRow for each of increasing keys, shifted right.
func (p *pageSet) addRows(column []byte, rowSize int, keys []uint32, shift uint) {
	if p.words == nil || len(keys) == 0 {
		return
	}
	if start, end := rowSize*int(keys[0]>>shift), rowSize*int(keys[len(keys)-1]>>shift+2); len(keys) > (end-start)/pageSize {
		p.addBytes(column, start, end)
		return
	}
	for _, key := range keys {
		p.addRow(column, rowSize, int(key>>shift))
	}
}

func (s *Segment) countPages() int {
	return (s.fileOffset%pageSize + len(s.data) + pageSize - 1) / pageSize
}

func (s *Segment) hashPage(page int) uint32 {
	start := page*pageSize - s.fileOffset%pageSize
	return uint32(xxh3.Hash(s.data[max(start, 0):min(start+pageSize, len(s.data))]))
}

// verifyPages compares the pages that s has recorded with its first verification.
func (s *Segment) verifyPages() error {
	err := recoverFaults(func() error {
		for i, word := range s.pages.words {
			for ; word != 0; word &= word - 1 {
				page := 64*i + bits.TrailingZeros64(word)
				if page < len(s.pageChecksums) && s.hashPage(page) != s.pageChecksums[page] {
					return fmt.Errorf("page %d has checksum=%08x, expected %08x", page, s.hashPage(page), s.pageChecksums[page])
				}
			}
		}
		return nil
	})
	if err != nil {
		s.markCorrupt(err)
	}
	return s.getCorruption()
}

// Reader reads small parts of some segments. Where ReadAll would verify a segment again, it verifies only the
// pages that have been read. It is not safe for concurrent use.
type Reader struct {
	// Segments have the content of those given to NewReader, and record what is read through them.
	Segments []*Segment
}

// NewReader returns a reader of segments.
func NewReader(segments []*Segment) Reader {
	r, handles := Reader{make([]*Segment, len(segments))}, make([]Segment, len(segments))
	for i, s := range segments {
		handles[i] = Segment{s.content, pageSet{firstPage: uintptr(unsafe.Pointer(unsafe.SliceData(s.data))) / pageSize}}
		r.Segments[i] = &handles[i]
	}
	return r
}

var pageWordsPool = sync.Pool{New: func() any { return new([]uint64) }}

// Read is ReadAll for r.Segments.
func (r Reader) Read(read func() error) error {
	buffer, wordCount := pageWordsPool.Get().(*[]uint64), 0
	for _, s := range r.Segments {
		wordCount += s.countPages()/64 + 1
	}
	*buffer = append((*buffer)[:0], make([]uint64, wordCount)...)
	words := *buffer
	for _, s := range r.Segments {
		if count := s.countPages()/64 + 1; s.file != nil {
			s.pages.words, words = words[:count], words[count:]
		}
	}
	err := ReadAll(r.Segments, read)
	for _, s := range r.Segments {
		s.pages.words = nil
	}
	pageWordsPool.Put(buffer)
	return err
}

// verifyAfterRead verifies what has been read of a mapped segment, whose bytes can change without any notification.
func (s *Segment) verifyAfterRead() error {
	switch {
	case s.file == nil:
		return s.getCorruption()
	case s.pages.words == nil:
		return s.Verify()
	default:
		return s.verifyPages()
	}
}

// ReadDocument returns the counts and the extent of a document. Unlike ReadTable, it detects damage after the first
// verification, which detects all earlier damage before any search.
func (s *Segment) ReadDocument(document uint32) (counts Counts, extent Extent, err error) {
	source := s
	read := func() error {
		counts, extent = source.GetCounts(int(document)), source.GetExtent(document)
		return nil
	}
	if s.file == nil || !s.isVerified.Load() {
		err = explainFault(recoverFaults(read), s)
	} else {
		reader := NewReader([]*Segment{s})
		source = reader.Segments[0]
		err = reader.Read(read)
	}
	return counts, extent, err
}
