// Package textfile stores checksummed records in append-only files. The caller keeps the only index
// of them, so a file is never parsed, and bytes that no location refers to are garbage.
package textfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

var (
	// ErrCorrupt marks stored data that is damaged or contradicts other stored data.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrNoFile means that a location refers to a file that the set does not have, or no longer has.
	ErrNoFile = errors.New("text file does not exist")
)

// writebackBytes take a disk well under a millisecond. A writeback costs about 100 µs of CPU time, however little it writes.
const writebackBytes = 256 << 10

// Stream selects the file that records are appended to.
type Stream int

// Records that have survived a garbage collection are likely to survive the next one too, so they
// are kept apart from new ones.
const (
	NewRecords Stream = iota
	RelocatedRecords
	streamCount
)

// Set is the files of one directory. It is safe for concurrent use.
type Set struct {
	filesystem vfs.FS
	directory  string
	fileBytes  int64
	removals   removal.Retrier
	streams    [streamCount]struct {
		mutex sync.Mutex
		// active is nil until the next append. A file is never appended to after a restart.
		active *file
	}

	// mutex guards the fields below. It is not held during I/O.
	mutex      sync.RWMutex
	files      map[Number]*file
	lastNumber Number
	// retired maps the files that await deletion to the last epoch whose pins can read them.
	retired   map[Number]epoch
	epoch     epoch
	pinCounts map[epoch]int

	// dirtyBytes is what has been appended since the last StartWriteback.
	dirtyBytes        atomic.Int64
	writebackRequests chan struct{}
	// syncMutex guards syncError.
	syncMutex sync.Mutex
	syncError error
}

// Open opens or creates a set. A file takes no more records once it has fileBytes.
func Open(filesystem vfs.FS, directory string, fileBytes int64) (*Set, error) {
	if err := statefile.CreateDirectory(filesystem, directory); err != nil {
		return nil, err
	}
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	s := &Set{
		filesystem: filesystem, directory: directory, fileBytes: fileBytes,
		files: map[Number]*file{}, retired: map[Number]epoch{}, pinCounts: map[epoch]int{}, writebackRequests: make(chan struct{}, 1),
	}
	for _, name := range names {
		var number Number
		finalName, isStaged := strings.CutSuffix(name, stagedSuffix)
		if _, err := fmt.Sscanf(finalName, nameFormat, &number); err != nil || finalName != fmt.Sprintf(nameFormat, number) {
			continue
		}
		opened, err := openFile(filesystem, filesystem.PathJoin(directory, name), number)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		opened.path = s.getPath(number)
		opened.isStaged.Store(isStaged)
		s.files[number], s.lastNumber = opened, max(s.lastNumber, number)
	}
	return s, nil
}

func (s *Set) getPath(number Number) string {
	return s.filesystem.PathJoin(s.directory, fmt.Sprintf(nameFormat, number))
}

// GetLastNumber returns the number of the newest file.
func (s *Set) GetLastNumber() Number {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.lastNumber
}

func (s *Set) getFile(number Number) (*file, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if f := s.files[number]; f != nil {
		return f, nil
	}
	return nil, fmt.Errorf("%w: %s", ErrNoFile, s.getPath(number))
}

// ReadError means that a record is damaged or unreadable, or that its file is absent.
type ReadError struct{ error }

func (e *ReadError) Unwrap() error { return e.error }

// Read verifies the record at location and returns its value, which is valid until the next use
// of buffer. Every error is a *ReadError.
func (s *Set) Read(key []byte, location Location, buffer *Buffer) (value []byte, _ error) {
	f, err := s.getFile(location.File)
	if err == nil {
		value, err = buffer.readRecord(f, key, location)
	}
	if err != nil {
		return nil, &ReadError{err}
	}
	return value, nil
}

// Prefetch starts reading the record at location into the page cache. It is only a hint.
func (s *Set) Prefetch(location Location) {
	if f, err := s.getFile(location.File); err == nil {
		_ = f.useHandle(func(handle vfs.File) error { return handle.Prefetch(int64(location.Offset), int64(location.Length)) })
	}
}

// WaitForPrefetch returns once the end of location is in the page cache, or cannot be read.
func (s *Set) WaitForPrefetch(location Location) {
	if f, err := s.getFile(location.File); err == nil && location.Length > 0 {
		_ = f.readAt(make([]byte, 1), int64(location.Offset)+int64(location.Length)-1) // Read reports a failure.
	}
}

// Append writes the records of buffer, without syncing them. Unless it fails, the caller must call
// finish once it has published or discarded their locations.
func (s *Set) Append(stream Stream, buffer *Buffer) (appended Location, finish func(), err error) {
	state := &s.streams[stream]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.active == nil || state.active.size.Load() >= s.fileBytes {
		if state.active, err = s.addFile(""); err != nil {
			return Location{}, nil, err
		}
	}
	f := state.active
	offset, err := f.appendData(buffer.data)
	if err != nil {
		return Location{}, nil, err
	}
	f.appends.Add(1)
	if s.dirtyBytes.Add(int64(len(buffer.data))) >= writebackBytes {
		select {
		case s.writebackRequests <- struct{}{}:
		default:
		}
	}
	return Location{f.number, uint32(offset), uint32(len(buffer.data))}, f.appends.Done, nil
}

// addFile takes stagedSuffix or no suffix.
func (s *Set) addFile(suffix string) (*file, error) {
	s.mutex.Lock()
	s.lastNumber++
	number := s.lastNumber
	s.mutex.Unlock()
	created, err := createFile(s.filesystem, s.getPath(number)+suffix, number)
	if err != nil {
		return nil, err
	}
	created.path = s.getPath(number)
	created.isStaged.Store(suffix != "")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[number] = created
	return created, nil
}

func (s *Set) getFiles() []*file {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.files))
}

// Sync makes all records that were appended before the call durable. After one failure it always
// fails, because the kernel may have discarded the data.
func (s *Set) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	var hasNewFile bool
	s.visitUnsyncedFiles(func(f *file, handle vfs.File, size int64) error {
		hasNewFile = f.syncedSize.Swap(size) == 0 || hasNewFile
		return handle.SyncData()
	})
	if hasNewFile && s.syncError == nil {
		s.syncError = statefile.SyncDirectory(s.filesystem, s.directory)
	}
	return s.syncError
}

// GetWritebackRequests returns a channel that has a value when StartWriteback is due.
func (s *Set) GetWritebackRequests() <-chan struct{} { return s.writebackRequests }

// StartWriteback has the kernel write appended records now, so that Sync does not occupy the disk
// for long. It returns the number of bytes that the next Sync must make durable, or 0 if nothing
// has been appended since the last call.
func (s *Set) StartWriteback() (unsyncedBytes int64, err error) {
	if s.dirtyBytes.Swap(0) == 0 {
		return 0, nil
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.visitUnsyncedFiles(func(f *file, handle vfs.File, size int64) error {
		unsyncedBytes += size - f.syncedSize.Load()
		_, err := handle.SyncTo(size)
		return err
	})
	return unsyncedBytes, s.syncError
}

// visitUnsyncedFiles requires syncMutex, and records the first error in syncError.
func (s *Set) visitUnsyncedFiles(visit func(f *file, handle vfs.File, size int64) error) {
	for _, f := range s.getFiles() {
		if size := f.size.Load(); !f.isStaged.Load() && size > f.syncedSize.Load() && s.syncError == nil {
			if err := f.useHandle(func(handle vfs.File) error { return visit(f, handle, size) }); err != nil && !errors.Is(err, ErrNoFile) {
				s.syncError = fmt.Errorf("sync %s: %w", f.path, err)
			}
		}
	}
}

// FileInfo describes one file.
type FileInfo struct {
	Number Number
	// RecordBytes is the size without the header.
	RecordBytes int64
	CreatedAt   time.Time
}

// ContainsLocation reports whether location ends within the file.
func (f FileInfo) ContainsLocation(location Location) bool {
	return int64(location.Offset)+int64(location.Length) <= int64(len(fileHeader))+f.RecordBytes
}

// ListFiles returns the files that are neither retired nor staged, in no particular order.
func (s *Set) ListFiles() (infos []FileInfo) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for number, f := range s.files {
		if _, isRetired := s.retired[number]; !isRetired && !f.isStaged.Load() {
			infos = append(infos, FileInfo{number, max(0, f.size.Load()-int64(len(fileHeader))), f.createdAt})
		}
	}
	return infos
}

// Close closes all files without syncing them.
func (s *Set) Close() (err error) {
	s.removals.StopRetries()
	for _, f := range s.getFiles() {
		err = errors.Join(err, f.close())
	}
	return err
}
