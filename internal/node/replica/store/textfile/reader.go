package textfile

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reader reads the records of a Set that another process has open. It is not safe for concurrent use.
type Reader struct{ set Set }

// GetDirectory returns the argument for NewReader.
func (s *Set) GetDirectory() string { return s.directory }

// NewReader opens no file yet.
func NewReader(directory string) *Reader {
	return &Reader{Set{filesystem: vfs.Default, directory: directory, files: map[Number]*file{}}}
}

// openFile disables the kernel's readahead, which would read the texts of other units, and so each text several times.
// It leaves a failure to be reported as ErrNoFile.
func (r *Reader) openFile(number Number) *Set {
	if s := &r.set; s.files[number] == nil {
		if handle, err := s.filesystem.Open(s.getPath(number), vfs.RandomReadsOption); err == nil {
			s.files[number] = &file{number: number, path: s.getPath(number), handle: handle}
			s.files[number].size.Store(math.MaxInt64) // The file may be growing.
		}
	}
	return &r.set
}

// Read is Set.Read.
func (r *Reader) Read(key []byte, location Location, buffer *Buffer) ([]byte, error) {
	return r.openFile(location.File).Read(key, location, buffer)
}

// Prefetch is Set.Prefetch.
func (r *Reader) Prefetch(location Location) { r.openFile(location.File).Prefetch(location) }

// WaitForPrefetch is Set.WaitForPrefetch.
func (r *Reader) WaitForPrefetch(location Location) {
	r.openFile(location.File).WaitForPrefetch(location)
}

// Close closes the files that have been read.
func (r *Reader) Close() error { return r.set.Close() }
