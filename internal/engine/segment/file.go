package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	fileMagic      = "GSSF"
	fileVersion    = 1
	fileHeaderSize = 8
	// fileFooterSize is the size of the directory's offset and checksum.
	fileFooterSize = 16
	// writeBufferSize batches the writes of small segments.
	writeBufferSize = 64 << 10
	// maxPrefetchBytes is the usual readahead, to which Linux cuts a larger request.
	maxPrefetchBytes = 128 << 10
)

// ErrNewerVersion means that a file is not damaged, but has a format that this program does not know.
var ErrNewerVersion = errors.New("the segment file was written by a newer version of genswitch")

// Entry is a segment of a file and its organization.
type Entry struct {
	Org     string
	Segment *Segment
}

// File is a memory-mapped segment file. It is unmapped after it and all its segments have become
// unreachable, and may be deleted before that.
type File struct {
	path string
	data []byte
}

// GetPath returns the path that was given to OpenFile.
func (f *File) GetPath() string { return f.path }

// GetSize returns the file's size in bytes.
func (f *File) GetSize() int { return len(f.data) }

// Release replaces the mapping by inaccessible memory, so that the file's disk blocks are freed as soon
// as it is deleted, without a garbage collection. From then on, its segments read as corrupt.
func (f *File) Release() error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&f.data[0]), uintptr(len(f.data)), unix.PROT_NONE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANON)
	runtime.KeepAlive(f)
	return os.NewSyscallError("mmap", err)
}

// WriteFile writes a segment file with a verbatim copy of each entry. The caller makes it durable.
func WriteFile(w io.Writer, entries []Entry) error {
	// A bufio.Writer keeps its first error and returns it from every later call.
	output := bufio.NewWriterSize(w, writeBufferSize)
	_, _ = output.Write(binary.LittleEndian.AppendUint32([]byte(fileMagic), fileVersion))
	var directory []byte
	offset := fileHeaderSize
	for _, entry := range entries {
		err := entry.Segment.Read(func() error {
			entry.Segment.prefetchAll()
			_, err := output.Write(entry.Segment.data)
			return err
		})
		if err != nil {
			return fmt.Errorf("writing segment: org=%q: %w", entry.Org, err)
		}
		directory = append(binary.AppendUvarint(directory, uint64(len(entry.Org))), entry.Org...)
		directory = binary.AppendUvarint(directory, uint64(entry.Segment.GetSize()))
		offset += entry.Segment.GetSize()
	}
	directory = binary.LittleEndian.AppendUint64(directory, uint64(offset))
	_, _ = output.Write(binary.LittleEndian.AppendUint64(directory, xxh3.Hash(directory)))
	return output.Flush()
}

// OpenFile maps the file at path and returns its entries in written order. It checks the directory
// and each segment's document table, and returns a *CorruptionError if one is damaged. The rest of
// a segment is checked on first use.
func OpenFile(path string) (*File, []Entry, error) {
	data, err := mapFile(path)
	if err != nil {
		return nil, nil, err
	}
	file := &File{path: path, data: data}
	var entries []Entry
	err = recoverFaults(func() (err error) {
		entries, err = parseFile(data, file)
		return err
	})
	if err != nil {
		unmapFile(data)
		if errors.Is(err, ErrNewerVersion) {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		return nil, nil, &CorruptionError{Path: path, Detail: err.Error()}
	}
	runtime.AddCleanup(file, unmapFile, data)
	return file, entries, nil
}

// ParseFile verifies a whole file that is in memory, and returns its entries, which retain data and
// count as heap-backed.
func ParseFile(data []byte) (entries []Entry, err error) {
	err = recoverFaults(func() (err error) {
		entries, err = parseFile(data, nil)
		return err
	})
	if err != nil {
		return nil, &CorruptionError{Detail: err.Error()}
	}
	for _, entry := range entries {
		if err := entry.Segment.Verify(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func mapFile(path string) ([]byte, error) {
	descriptor, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = descriptor.Close() }() // read-only, and the mapping outlives it
	info, err := descriptor.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		return nil, &CorruptionError{Path: path, Detail: "file is empty"}
	}
	data, err := unix.Mmap(int(descriptor.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if errors.Is(err, unix.ENOMEM) {
		err = fmt.Errorf("%w: the process is at its limit of mappings or address space; raise the sysctl vm.max_map_count", err)
	}
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	// With readahead, each fault of a search reads up to megabytes, and evicts as much. That was 50
	// times slower with an index of six times the memory (journal/query-engine.md). Advice cannot
	// affect correctness, so its errors are ignored.
	_ = unix.Madvise(data, unix.MADV_RANDOM)
	return data, nil
}

// prefetchRange starts reading a part of the file ahead of a sequential pass. It does
// nothing for a nil file.
func (f *File) prefetchRange(offset, size int) {
	if f == nil {
		return
	}
	for start := offset &^ (os.Getpagesize() - 1); start < offset+size; start += maxPrefetchBytes {
		_ = unix.Madvise(f.data[start:min(start+maxPrefetchBytes, offset+size)], unix.MADV_WILLNEED)
	}
}

func unmapFile(data []byte) {
	if err := unix.Munmap(data); err != nil {
		slog.Error("unmapping a segment file failed", "size", len(data), "error", err)
	}
}

func parseFile(data []byte, file *File) ([]Entry, error) {
	if len(data) < fileHeaderSize+fileFooterSize || string(data[:len(fileMagic)]) != fileMagic {
		return nil, fmt.Errorf("no file header: size=%d", len(data))
	}
	// No checksum covers this field. A later layout comes with a later version of the store, which is opened first.
	if version := getUint32(data, 1); version != fileVersion {
		return nil, fmt.Errorf("file version=%d, expected %d", version, fileVersion)
	}
	footerOffset := len(data) - fileFooterSize
	directoryOffset := binary.LittleEndian.Uint64(data[footerOffset:])
	if directoryOffset < fileHeaderSize || directoryOffset > uint64(footerOffset) {
		return nil, fmt.Errorf("invalid directoryOffset=%d: size=%d", directoryOffset, len(data))
	}
	checksumOffset := len(data) - wordSize
	if err := checkChecksum("directory", data[directoryOffset:checksumOffset], data[checksumOffset:]); err != nil {
		return nil, err
	}
	var entries []Entry
	segments, directory := data[fileHeaderSize:directoryOffset], data[directoryOffset:footerOffset]
	for len(directory) > 0 {
		orgLength, orgOffset := readUvarint(directory, 0)
		if orgLength > uint64(len(directory)-orgOffset) {
			return nil, fmt.Errorf("entry %d: invalid orgLength=%d", len(entries), orgLength)
		}
		orgEnd := orgOffset + int(orgLength)
		size, next := readUvarint(directory, orgEnd)
		if size > uint64(len(segments)) {
			return nil, fmt.Errorf("entry %d: size=%d exceeds the remaining %d bytes", len(entries), size, len(segments))
		}
		s, err := parseSegment(segments[:size:size], file, int(directoryOffset)-len(segments))
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries), err)
		}
		entries = append(entries, Entry{string(directory[orgOffset:orgEnd]), s})
		segments, directory = segments[size:], directory[next:]
	}
	if len(segments) > 0 {
		return nil, fmt.Errorf("%d bytes belong to no entry", len(segments))
	}
	return entries, nil
}
