package textfile

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// fileHeader is never read: every record has a checksum, and the store's format version covers the layout.
	fileHeader = "GSWTEXT\x01"
	nameFormat = "%08x.text"
)

// Number identifies a file of a Set. No file has the number 0.
type Number uint32

type file struct {
	number Number
	path   string
	// createdAt is the modification time for a file that existed when the set was opened.
	createdAt time.Time
	size      atomic.Int64
	// appends counts the calls of Set.Append whose locations are not published yet.
	appends sync.WaitGroup
	// syncedSize is written under Set.syncMutex.
	syncedSize atomic.Int64
	// isStaged means that the file's name is path followed by stagedSuffix.
	isStaged atomic.Bool

	// mutex is held for reading during I/O, and for writing to close handle and set it to nil.
	mutex  sync.RWMutex
	handle vfs.File
}

// openFile opens an existing file for reading. A crash can leave a file without a header, but then
// no durable location refers to it.
func openFile(filesystem vfs.FS, path string, number Number) (*file, error) {
	handle, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	f := &file{number: number, path: path, createdAt: info.ModTime(), handle: handle}
	f.syncedSize.Store(info.Size())
	f.size.Store(info.Size())
	return f, nil
}

func createFile(filesystem vfs.FS, path string, number Number) (*file, error) {
	handle, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f := &file{number: number, path: path, createdAt: time.Now(), handle: handle}
	if _, err := f.appendData([]byte(fileHeader)); err != nil {
		return nil, errors.Join(err, handle.Close(), filesystem.Remove(path))
	}
	return f, nil
}

// useHandle returns ErrNoFile if the file has been closed.
func (f *file) useHandle(use func(vfs.File) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle == nil {
		return fmt.Errorf("%w: %s", ErrNoFile, f.path)
	}
	return use(f.handle)
}

func (f *file) readAt(data []byte, offset int64) error {
	return f.useHandle(func(handle vfs.File) error {
		count, err := handle.ReadAt(data, offset)
		if count == len(data) {
			return nil
		}
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, f.path, offset+int64(len(data)))
		}
		return ClassifyReadError(err)
	})
}

// ClassifyReadError adds ErrCorrupt to EIO, which is how a bad sector or a filesystem's checksum mismatch arrives.
func ClassifyReadError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// appendData must not be called concurrently. A partial write counts toward the size, so that it is collected as garbage.
func (f *file) appendData(data []byte) (offset int64, err error) {
	offset = f.size.Load()
	return offset, f.useHandle(func(handle vfs.File) error {
		_, err := handle.WriteAt(data, offset)
		if err == nil {
			f.size.Add(int64(len(data)))
		} else if info, statErr := handle.Stat(); statErr == nil {
			// The count of os.File.WriteAt omits what the failing call has written.
			f.size.Store(max(offset, info.Size()))
		}
		return err
	})
}

func (f *file) close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	handle := f.handle
	f.handle = nil
	return handle.Close()
}
