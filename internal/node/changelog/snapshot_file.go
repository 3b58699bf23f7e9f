package changelog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// A snapshot has the same bytes on the wire and in its file, unless it is sent as a manifest: snapshotHeader, the state machine's
// stream, and a trailer with the stream's length and checksum.
const (
	// snapshotHeader is the magic number followed by the format version. It has no checksum, so readers skip it: the
	// versions of the write-ahead log and of the protocol cover the layout.
	snapshotHeader       = "GSSN\x01\x00\x00\x00"
	snapshotTrailerBytes = 8 + 4
	snapshotSuffix       = ".snapshot"
	snapshotChunkBytes   = 256 << 10
	// snapshotSyncBytes bounds the dirty pages of a snapshot, which would delay the log's fsyncs.
	snapshotSyncBytes = 8 << 20
)

// checksumWriter computes the trailer of the bytes written to it.
type checksumWriter struct {
	length   uint64
	checksum uint32
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.length += uint64(len(data))
	w.checksum = crc32.Update(w.checksum, castagnoliTable, data)
	return len(data), nil
}

func (w *checksumWriter) encodeTrailer() []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, w.length), w.checksum)
}

func encodeSnapshot(output io.Writer, writeStream func(io.Writer) (int64, error)) error {
	var checksum checksumWriter
	buffered := bufio.NewWriterSize(output, snapshotChunkBytes)
	_, _ = buffered.WriteString(snapshotHeader) // Flush returns the first error.
	if _, err := writeStream(io.MultiWriter(&checksum, buffered)); err != nil {
		return err
	}
	_, _ = buffered.Write(checksum.encodeTrailer())
	return buffered.Flush()
}

// snapshotFiles stores the received snapshots of a node until they are restored.
type snapshotFiles struct {
	config *Config
	// writeCount is that of the Host.
	writeCount *atomic.Uint64
	removals   removal.Retrier
}

func (s *snapshotFiles) getSnapshotPath(snapshotID uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf("%016x%s", snapshotID, snapshotSuffix))
}

// snapshotFileWriter syncs file, and passes its size to checkSpace, after every snapshotSyncBytes.
type snapshotFileWriter struct {
	file                       vfs.File
	writeCount                 *atomic.Uint64
	checkSpace                 func(fileBytes int64) error
	syncedBytes, unsyncedBytes int64
}

func (w *snapshotFileWriter) Write(data []byte) (int, error) {
	w.writeCount.Add(1)
	count, err := w.file.Write(data)
	if w.unsyncedBytes += int64(count); err == nil && w.unsyncedBytes >= snapshotSyncBytes {
		w.syncedBytes, w.unsyncedBytes = w.syncedBytes+w.unsyncedBytes, 0
		if err = w.file.SyncData(); err == nil {
			err = w.checkSpace(w.syncedBytes)
		}
	}
	return count, err
}

// writeSnapshotFile durably stores what write produces, verifies it, and passes the stream to check.
func (s *snapshotFiles) writeSnapshotFile(snapshotID uint64, write func(io.Writer) error, checkSpace func(int64) error, check func(io.Reader) error) error {
	file, err := s.config.SnapshotFS.Create(s.getSnapshotPath(snapshotID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(&snapshotFileWriter{file: file, writeCount: s.writeCount, checkSpace: checkSpace}); err == nil {
		err = errors.Join(file.Sync(), statefile.SyncDirectory(s.config.FS, s.config.Directory))
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return s.readSnapshotFile(snapshotID, check)
}

// readSnapshotFile verifies a whole snapshot file, and only then passes its stream to consume.
func (s *snapshotFiles) readSnapshotFile(snapshotID uint64, consume func(io.Reader) error) (err error) {
	path := s.getSnapshotPath(snapshotID)
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header, trailer := make([]byte, len(snapshotHeader)), make([]byte, snapshotTrailerBytes)
	streamLength := info.Size() - int64(len(header)+len(trailer))
	if streamLength < 0 {
		return fmt.Errorf("%w: snapshot %s has only %d bytes", ErrCorrupt, path, info.Size())
	}
	var checksum checksumWriter
	reader := bufio.NewReaderSize(file, snapshotChunkBytes)
	_, headerErr := io.ReadFull(reader, header)
	_, streamErr := io.CopyN(&checksum, reader, streamLength)
	_, trailerErr := io.ReadFull(reader, trailer)
	if err := errors.Join(headerErr, streamErr, trailerErr); err != nil {
		return wal.ClassifyReadError(err)
	}
	if !bytes.Equal(trailer, checksum.encodeTrailer()) {
		return fmt.Errorf("%w: snapshot %s has an invalid checksum", ErrCorrupt, path)
	}
	reader.Reset(io.NewSectionReader(file, int64(len(header)), streamLength))
	return consume(reader)
}

// restoreSnapshotFile loads a snapshot and durably removes its file, which ends the repetition of the
// restore after a crash.
func (s *snapshotFiles) restoreSnapshotFile(snapshotID, index uint64, restore func(index uint64, stream io.Reader) error) error {
	err := s.readSnapshotFile(snapshotID, func(stream io.Reader) error { return restore(index, stream) })
	if err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", index, err)
	}
	if err := s.config.FS.Remove(s.getSnapshotPath(snapshotID)); err != nil {
		return err
	}
	return statefile.SyncDirectory(s.config.FS, s.config.Directory)
}

func (s *snapshotFiles) hasSnapshotFile(snapshotID uint64) (bool, error) {
	_, err := s.config.FS.Stat(s.getSnapshotPath(snapshotID))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// discardSnapshotFile removes a file that no state refers to. Open repeats a failed removal.
func (s *snapshotFiles) discardSnapshotFile(snapshotID uint64) {
	_ = s.removals.RemoveFile(s.config.FS, s.getSnapshotPath(snapshotID))
}

func (s *snapshotFiles) removeUnusedSnapshotFiles(replicas replayedReplicas) error {
	usedPaths := map[string]bool{}
	for _, replica := range replicas {
		usedPaths[s.getSnapshotPath(replica.state.GetSnapshotId())] = true
	}
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if path := s.config.FS.PathJoin(s.config.Directory, name); strings.HasSuffix(name, snapshotSuffix) && !usedPaths[path] {
			err = errors.Join(err, s.config.FS.Remove(path))
		}
	}
	return err
}
