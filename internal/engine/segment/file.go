package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

const (
	fileMagic      = "GSSF"
	fileVersion    = 2
	fileHeaderSize = 8
	// fileFooterSize is the size of the directory's offset.
	fileFooterSize = 8
	// writeBufferSize batches the writes of small segments.
	writeBufferSize = 64 << 10
)

// ErrNewerVersion means that a file is not damaged, but has a format that this program does not know.
var ErrNewerVersion = errors.New("the segment file was written by a newer version of genswitch")

// Entry is a segment of a file and its organization.
type Entry struct {
	Org     string
	Segment *Segment
}

// File is an open segment file. It is closed after it and all its segments have become unreachable, and may be deleted before that.
type File struct {
	path       string
	isReleased atomic.Bool
	*sharedFile
}

// sharedFile is what the hard links of one file have in common.
type sharedFile struct {
	blocks *blockcache.File
	// linkCount is the number of Files that have not been released.
	linkCount atomic.Int32
}

func (s *sharedFile) addLink(path string) *File {
	s.linkCount.Add(1)
	return &File{path: path, sharedFile: s}
}

// OpenLink returns the File of path, a hard link to f, which must not have been released. The two share their cached blocks.
func (f *File) OpenLink(path string) *File { return f.addLink(path) }

// ReadEntries returns new segments for the file's entries, as OpenFile does.
func (f *File) ReadEntries() ([]Entry, error) {
	entries, err := parseFile(f.blocks.GetContent(), f)
	if errors.Is(err, ErrNewerVersion) {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	} else if err != nil {
		return nil, &CorruptionError{Path: f.path, Detail: err.Error()}
	}
	return entries, nil
}

func (f *File) getBlocks() *blockcache.File {
	if f == nil {
		return nil
	}
	return f.blocks
}

// GetPath returns the path that was given to OpenFile.
func (f *File) GetPath() string { return f.path }

// GetSize returns the file's size in bytes.
func (f *File) GetSize() int { return int(f.blocks.GetSize()) }

// Release frees the file's memory, and its disk blocks as soon as it is deleted, without a garbage collection.
// From then on, its segments read as corrupt. All that waits for the release of the file's other links.
func (f *File) Release() error {
	releaseMemory, err := f.ReleaseDiskSpace()
	_, memoryErr := releaseMemory()
	return errors.Join(err, memoryErr)
}

// ReleaseDiskSpace is Release, but leaves the memory in the cache until releaseMemory, which returns how much of it was still resident.
func (f *File) ReleaseDiskSpace() (releaseMemory func() (byteCount int64, _ error), _ error) {
	if f.isReleased.Swap(true) || f.linkCount.Add(-1) > 0 {
		return func() (int64, error) { return 0, nil }, nil
	}
	return func() (int64, error) {
		defer runtime.KeepAlive(f) // A collection would free the memory earlier.
		return f.blocks.GetResidentBytes(), f.blocks.Close()
	}, f.blocks.CloseDescriptor()
}

// Preload is blockcache.File.Preload.
func (f *File) Preload(waitForBudget func(byteCount int) error) (isLoaded bool, err error) {
	defer runtime.KeepAlive(f)
	return f.blocks.Preload(waitForBudget)
}

// DropPageCache is blockcache.File.DropPageCache for the whole file.
func (f *File) DropPageCache() { f.blocks.DropPageCache(f.blocks.GetContent()) }

// WriteFile writes a segment file with a verbatim copy of each entry. The caller makes it durable.
func WriteFile(w io.Writer, entries []Entry) error {
	file := NewFileWriter(w)
	for _, entry := range entries {
		if err := file.WriteEntry(entry); err != nil {
			return err
		}
	}
	return file.Finish()
}

// FileWriter is WriteFile for one entry at a time.
type FileWriter struct {
	// buffered keeps its first error and returns it from every later call.
	buffered  *bufio.Writer
	output    *blockcache.Writer
	directory []byte
	offset    int
}

// NewFileWriter starts a segment file in w.
func NewFileWriter(w io.Writer) *FileWriter {
	buffered := bufio.NewWriterSize(w, writeBufferSize)
	output := blockcache.NewWriter(buffered)
	_, _ = output.Write(binary.LittleEndian.AppendUint32([]byte(fileMagic), fileVersion))
	return &FileWriter{buffered: buffered, output: output, offset: fileHeaderSize}
}

// WriteEntry does not retain entry.
func (w *FileWriter) WriteEntry(entry Entry) error {
	s := entry.Segment
	if err := recordCorruption(s.blocks.WritePart(w.output, s.data), s); err != nil {
		return fmt.Errorf("writing segment: org=%q: %w", entry.Org, err)
	}
	w.directory = append(binary.AppendUvarint(w.directory, uint64(len(entry.Org))), entry.Org...)
	w.directory = binary.AppendUvarint(w.directory, uint64(s.GetSize()))
	w.offset += s.GetSize()
	return nil
}

// Finish ends the file.
func (w *FileWriter) Finish() error {
	_, _ = w.output.Write(binary.LittleEndian.AppendUint64(w.directory, uint64(w.offset)))
	_ = w.output.Finish()
	return w.buffered.Flush()
}

// OpenFile opens the file at path and returns its entries in written order. It reads the checksums, the directory
// and each segment's header, and returns a *CorruptionError if one is damaged. The rest is checked when it is loaded.
func OpenFile(cache *blockcache.Cache, path string) (*File, []Entry, error) {
	return openFile(cache, path, func(*blockcache.File) error { return nil })
}

// LoadFile is OpenFile that verifies the whole file, and keeps it in the cache if that has room.
// It calls beforeStep, unless that is nil, before each 2 MiB that it keeps.
func LoadFile(cache *blockcache.Cache, path string, beforeStep func(byteCount int) error) (*File, []Entry, error) {
	// This precedes the parsing, whose small pages would rule out huge ones.
	return openFile(cache, path, func(blocks *blockcache.File) error {
		if isLoaded, err := blocks.Preload(beforeStep); isLoaded || err != nil {
			return err
		}
		return blocks.VerifyPart(blocks.GetContent())
	})
}

func openFile(cache *blockcache.Cache, path string, loadBlocks func(*blockcache.File) error) (*File, []Entry, error) {
	blocks, err := cache.OpenFile(path)
	if errors.Is(err, blockcache.ErrDamaged) {
		return nil, nil, &CorruptionError{Path: path, Detail: err.Error()}
	} else if err != nil {
		return nil, nil, err
	}
	if err := loadBlocks(blocks); err != nil {
		releaseAddresses(blocks)
		return nil, nil, &CorruptionError{Path: path, Detail: err.Error()}
	}
	file := (&sharedFile{blocks: blocks}).addLink(path)
	entries, err := file.ReadEntries()
	if err != nil {
		releaseAddresses(blocks)
		return nil, nil, err
	}
	runtime.AddCleanup(file.sharedFile, releaseAddresses, blocks)
	return file, entries, nil
}

func releaseAddresses(blocks *blockcache.File) {
	if err := blocks.ReleaseAddresses(); err != nil {
		slog.Error("closing a segment file failed", "size", blocks.GetSize(), "error", err)
	}
}

// ParseFile verifies a whole file that is in memory, and returns its entries, which retain data and
// count as heap-backed.
func ParseFile(data []byte) (entries []Entry, err error) {
	content, err := blockcache.VerifyContent(data)
	if err == nil {
		entries, err = parseFile(content, nil)
	}
	if err != nil {
		return nil, &CorruptionError{Detail: err.Error()}
	}
	return entries, nil
}

func parseFile(content []byte, file *File) (entries []Entry, err error) {
	defer file.getBlocks().Pin().Release()
	err = recoverFaults(func() (err error) {
		entries, err = parseEntries(content, file)
		return err
	})
	return entries, err
}

func parseEntries(data []byte, file *File) ([]Entry, error) {
	blocks := file.getBlocks()
	blocks.Require(data[:min(len(data), fileHeaderSize)])
	if len(data) < fileHeaderSize+fileFooterSize || string(data[:len(fileMagic)]) != fileMagic {
		return nil, fmt.Errorf("no file header: size=%d", len(data))
	}
	// A later layout comes with a later version of the store, which is opened first.
	if version := getUint32(data, 1); version != fileVersion {
		return nil, fmt.Errorf("file version=%d, expected %d", version, fileVersion)
	}
	footerOffset := len(data) - fileFooterSize
	blocks.Require(data[footerOffset:])
	directoryOffset := binary.LittleEndian.Uint64(data[footerOffset:])
	if directoryOffset < fileHeaderSize || directoryOffset > uint64(footerOffset) {
		return nil, fmt.Errorf("invalid directoryOffset=%d: size=%d", directoryOffset, len(data))
	}
	blocks.Require(data[directoryOffset:])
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
