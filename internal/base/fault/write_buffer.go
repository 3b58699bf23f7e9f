//go:build faults

package fault

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// writebackDelay is Linux's default age at which a dirty page is written without a sync.
const writebackDelay = 30 * time.Second

// fileID identifies a file across handles, renames and hard links.
type fileID struct{ device, inode uint64 }

func getFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{device: uint64(status.Dev), inode: status.Ino} //nolint:unconvert // Dev is int32 on macOS.
}

type bufferedWrite struct {
	offset int64
	data   []byte
}

// writeBuffer holds the unsynced writes of one file, as the page cache does: every handle reads
// them, and closing a handle does not flush them.
type writeBuffer struct {
	endOffset atomic.Int64 // the greatest end of any write

	mutex sync.Mutex
	// file is a duplicate descriptor, which also keeps the inode from being reused. It is nil once
	// the buffer has been flushed and has left writeBuffers.
	file   *os.File
	writes []bufferedWrite
}

// lockWriteBuffer returns the buffer of id with its mutex held, or nil if id has none.
func lockWriteBuffer(id fileID) *writeBuffer {
	for {
		value, exists := GetState().writeBuffers.Load(id)
		if !exists {
			return nil
		}
		buffer := value.(*writeBuffer)
		buffer.mutex.Lock()
		if buffer.file != nil {
			return buffer
		}
		buffer.mutex.Unlock()
	}
}

// getBufferedSize returns the size of a file including its unsynced writes.
func getBufferedSize(info fs.FileInfo) int64 {
	if value, exists := GetState().writeBuffers.Load(getFileID(info)); exists {
		return max(info.Size(), value.(*writeBuffer).endOffset.Load())
	}
	return info.Size()
}

func bufferWrite(file *faultyFile, data []byte, offset int64) error {
	buffer := lockWriteBuffer(file.id)
	for ; buffer == nil; buffer = lockWriteBuffer(file.id) {
		if err := createWriteBuffer(file); err != nil {
			return err
		}
	}
	defer buffer.mutex.Unlock()
	buffer.writes = append(buffer.writes, bufferedWrite{offset, bytes.Clone(data)})
	buffer.endOffset.Store(max(buffer.endOffset.Load(), offset+int64(len(data))))
	return nil
}

func createWriteBuffer(file *faultyFile) error {
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate the descriptor of inode %d: %w", file.id.inode, err)
	}
	buffer := &writeBuffer{file: os.NewFile(uintptr(descriptor), "write buffer")}
	if _, exists := GetState().writeBuffers.LoadOrStore(file.id, buffer); exists {
		return buffer.file.Close()
	}
	time.AfterFunc(writebackDelay, func() {
		buffer.mutex.Lock()
		defer buffer.mutex.Unlock()
		if buffer.file != nil {
			_ = buffer.flushFile(file.id) // After an error the writes remain, and the next sync reports it.
		}
	})
	return nil
}

func flushWriteBuffer(id fileID) error {
	buffer := lockWriteBuffer(id)
	if buffer == nil {
		return nil
	}
	defer buffer.mutex.Unlock()
	return buffer.flushFile(id)
}

func discardBufferedWrites(id fileID) {
	if buffer := lockWriteBuffer(id); buffer != nil {
		buffer.writes = nil
		buffer.mutex.Unlock()
	}
}

// flushFile requires b.mutex. A process killed during it leaves a prefix of the writes: a torn tail.
func (b *writeBuffer) flushFile(id fileID) error {
	for _, write := range b.writes {
		if _, err := b.file.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	GetState().writeBuffers.Delete(id)
	file := b.file
	b.file, b.writes = nil, nil
	return file.Close()
}

// readAt reads from file with the buffered writes applied. It requires b.mutex.
func (b *writeBuffer) readAt(file io.ReaderAt, data []byte, offset int64) (int, error) {
	byteCount, err := file.ReadAt(data, offset)
	if err != nil && err != io.EOF {
		return byteCount, err
	}
	clear(data[byteCount:])
	for _, write := range b.writes {
		start, end := max(offset, write.offset), min(offset+int64(len(data)), write.offset+int64(len(write.data)))
		if start < end {
			copy(data[start-offset:], write.data[start-write.offset:end-write.offset])
		}
	}
	if available := max(int64(byteCount), b.endOffset.Load()-offset); available < int64(len(data)) {
		return int(available), io.EOF
	}
	return len(data), nil
}
