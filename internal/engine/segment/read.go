package segment

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

// scrubStepBytes is what Scrub reads for each call of waitForBudget.
const scrubStepBytes = 1 << 20

// CorruptionError reports that stored bytes are damaged.
type CorruptionError struct {
	Segment *Segment // nil if the damage prevented opening the file
	Path    string   // empty for a file in memory
	Detail  string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("corrupt segment data: path=%q: %s", e.Path, e.Detail)
}

// Read calls read, which may use the segment's terms, postings and layouts. If read requires damaged bytes, it is interrupted
// before it sees them, and the result is a *CorruptionError. Decoders do not validate their input, so a runtime error or a
// memory fault in read is returned as an error too.
func (s *Segment) Read(read func() error) error { return ReadAll([]*Segment{s}, read) }

// ReadAll is Read for several segments at once.
func ReadAll(segments []*Segment, read func() error) error {
	for _, s := range segments {
		if corruption := s.corruption.Load(); corruption != nil {
			return corruption
		}
	}
	return readPinned(segments, func() error {
		requireSearchSections(segments)
		return read()
	})
}

// requireSearchSections requires the small sections that searches read at scattered offsets, so their readers need not.
func requireSearchSections(segments []*Segment) {
	for _, request := range [...]func(*blockcache.File, []byte){(*blockcache.File).Prefetch, (*blockcache.File).Require} {
		for _, s := range segments {
			if !s.blocks.IsResident() {
				request(s.blocks, s.documents.getSearchColumns())
				request(s.blocks, s.dictionary.getTermIndex())
			}
		}
	}
}

// CheckCapacity returns blockcache.ErrFull if a search of segments should not start.
func CheckCapacity(segments []*Segment) error {
	for _, s := range segments {
		if err := s.blocks.CheckCapacity(); err != nil {
			return err
		}
	}
	return nil
}

// ReadTable is Read for GetID, GetKeyHash and GetTextTimestamp only. It loads nothing but their rows.
func (s *Segment) ReadTable(read func()) error {
	return readPinned([]*Segment{s}, func() error {
		read()
		return nil
	})
}

// CopyUnlessResident returns s, or a copy on the heap if a read of s may need the disk. A pass over the whole segment thus
// reads it in large pieces, and evicts nothing that searches need.
func (s *Segment) CopyUnlessResident() (*Segment, error) {
	if corruption := s.corruption.Load(); corruption != nil {
		return nil, corruption
	} else if s.IsResident() {
		return s, nil
	}
	data := bytes.NewBuffer(make([]byte, 0, len(s.data)))
	if err := recordCorruption(s.blocks.WritePart(data, s.data), s); err != nil {
		return nil, err
	}
	return parseSegment(data.Bytes(), nil, 0)
}

// readPinned calls read while the blocks that it requires of segments cannot be evicted.
func readPinned(segments []*Segment, read func() error) error {
	pins := make([]blockcache.Pin, 0, 32)
	for _, s := range segments {
		pins = append(pins, s.blocks.Pin())
	}
	defer func() {
		for _, pin := range pins {
			pin.Release()
		}
	}()
	return recordCorruption(recoverFaults(read), segments...)
}

// recoverFaults returns the error of read, which may also be a failed load or a runtime error.
func recoverFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *blockcache.LoadError:
			err = cause
		case runtime.Error:
			err = fmt.Errorf("reading segment data: %w\n%s", cause, debug.Stack())
		default:
			panic(cause)
		}
	}()
	return read()
}

// recordCorruption replaces a failed load from one of segments by that segment's *CorruptionError, which its later reads return too.
func recordCorruption(err error, segments ...*Segment) error {
	if failure, isFailure := errors.AsType[*blockcache.LoadError](err); isFailure {
		for _, s := range segments {
			if s.blocks == failure.File && uint(failure.Offset-s.fileOffset) < uint(len(s.data)) {
				s.corruption.CompareAndSwap(nil, &CorruptionError{s, s.file.path, failure.Error()})
				return s.corruption.Load()
			}
		}
	}
	return err
}

// GetCorruption returns the damage that any read has met, or nil.
func (s *Segment) GetCorruption() *CorruptionError { return s.corruption.Load() }

// Verify reads the segment from its file, if it has one, and returns a *CorruptionError if it is damaged or has ever been.
func (s *Segment) Verify() error { return s.verifyPart(s.data) }

func (s *Segment) verifyPart(part []byte) error {
	if corruption := s.corruption.Load(); corruption != nil {
		return corruption
	}
	return recordCorruption(s.blocks.VerifyPart(part), s)
}

// Scrub is Verify that calls waitForBudget before each read, and stops at its first error. It leaves nothing in the
// page cache, so the next call reads the disk again.
func (s *Segment) Scrub(waitForBudget func(byteCount int) error) error {
	if s.file == nil {
		return nil
	}
	for part := range slices.Chunk(s.data, scrubStepBytes) {
		if err := waitForBudget(len(part)); err != nil {
			return err
		}
		if err := s.verifyPart(part); err != nil {
			return err
		}
		s.blocks.DropPageCache(part)
	}
	return nil
}
