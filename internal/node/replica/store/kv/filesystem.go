package kv

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	writeRetryInterval = 100 * time.Millisecond
	workSliceDuration  = 3 * time.Millisecond
	manifestPrefix     = "MANIFEST-"
	// A table leaves minFreeBytes to the change log and the manifest, which a flush that fails and is
	// repeated would otherwise starve. It measures the disk after every spaceCheckBytes.
	minFreeBytes    = 2 << 20
	spaceCheckBytes = 256 << 10
)

// filesystem is the filesystem as Pebble sees it. Pebble flushes when it likes, and a flush
// takes effect through a write to the manifest. Syncing the texts before each such write means that
// no location is ever durable before its text.
type filesystem struct {
	vfs.FS
	syncTexts      func() error
	logger         logger
	removals       *removal.Retrier
	parities       *tableParities
	pauseAfterWork func(time.Duration)
}

func (f filesystem) Unwrap() vfs.FS { return f.FS }

// Remove retries a failure, after which Pebble would keep the file until its next Open. Pebble reuses no name.
func (f filesystem) Remove(name string) error {
	return f.removals.RemoveFile(f.parities, name)
}

// Create lets only a table fail for a full disk. Pebble survives no other failure: it panics for the
// manifest, and an Open that fails at the OPTIONS file leaves its background work running.
func (f filesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for {
		file, err := f.FS.Create(name, category)
		switch isTable := strings.HasSuffix(name, tableSuffix); {
		case diskspace.IsFull(delayError(err)) && !isTable:
			continue
		case err != nil:
			return nil, err
		case isTable:
			return &tableFile{File: file, filesystem: f.FS, logger: f.logger, path: name, pauseAfterWork: f.pauseAfterWork, sliceStart: time.Now()}, nil
		case strings.HasPrefix(f.PathBase(name), manifestPrefix):
			// Pebble does not sync the directory before it creates the marker that names this file.
			if err := statefile.SyncDirectory(f, f.PathDir(name)); err != nil {
				return nil, errors.Join(err, file.Close())
			}
			return manifestFile{metadataFile{file}, f.syncTexts}, nil
		default:
			return metadataFile{file}, nil
		}
	}
}

// removeOptionsFiles deletes Pebble's record of the options that it last ran with. It has no checksum,
// so damage to it looks like a wrong configuration, and the format version makes it redundant.
func removeOptionsFiles(filesystem vfs.FS, directory string) error {
	names, err := filesystem.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, filesystem.Remove(filesystem.PathJoin(directory, name)))
		}
	}
	return err
}

// delayError returns err. Pebble repeats a failed flush or compaction without a pause.
func delayError(err error) error {
	if err != nil {
		time.Sleep(writeRetryInterval)
	}
	return err
}

type tableFile struct {
	vfs.File
	filesystem     vfs.FS
	logger         logger
	path           string
	parity         pb.TableParity
	uncheckedBytes int
	pauseAfterWork func(time.Duration)
	sliceStart     time.Time
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= spaceCheckBytes {
		f.uncheckedBytes = 0
		if usage, err := diskspace.Measure(f.filesystem, f.filesystem.PathDir(f.path)); err == nil && usage.AvailableBytes < minFreeBytes+uint64(len(data)) {
			return 0, delayError(syscall.ENOSPC)
		}
	}
	// A longer time is mostly a wait for the disk.
	if duration := time.Since(f.sliceStart); duration >= workSliceDuration {
		f.pauseAfterWork(min(duration, 2*workSliceDuration))
		f.sliceStart = time.Now()
	}
	extendParity(&f.parity, data)
	count, err := f.File.Write(data)
	return count, delayError(err)
}

func (f *tableFile) Close() error {
	if err := writeParity(f.filesystem, f.path, &f.parity); err != nil {
		f.logger.logger.Warn("cannot write the parity of a table", "path", f.path, "error", err)
	}
	return f.File.Close()
}

func (f *tableFile) SyncData() error { return delayError(f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (isComplete bool, err error) {
	isComplete, err = f.File.SyncTo(length)
	return isComplete, delayError(err)
}

func (f filesystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file, name, f.parities}, nil
}

type readOnlyFile struct {
	vfs.File
	path     string
	parities *tableParities
}

func (f readOnlyFile) Read(data []byte) (int, error) {
	count, err := f.File.Read(data)
	return count, textfile.ClassifyReadError(err)
}

// ReadAt repairs an unreadable page of a table, which Pebble does not report as damage.
func (f readOnlyFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	isTable := strings.HasSuffix(f.path, tableSuffix)
	if errors.Is(err, syscall.EIO) && isTable && f.parities.tryRepair(f.path) {
		count, err = f.File.ReadAt(data, offset)
	}
	if errors.Is(err, io.EOF) && isTable {
		// Pebble reads only within the size that it has recorded.
		return count, fmt.Errorf("%w: %s ends before offset %d: %w", pebble.ErrCorruption, f.path, offset+int64(len(data)), err)
	}
	return count, textfile.ClassifyReadError(err)
}

func (f filesystem) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return directoryFile{file, f.logger}, nil
}

type directoryFile struct {
	vfs.File
	logger logger
}

// Sync waits while the disk is full, and ends the process at any other error. Pebble would panic if it has just moved a marker.
func (f directoryFile) Sync() error {
	err := f.File.Sync()
	for diskspace.IsFull(delayError(err)) {
		err = f.File.Sync()
	}
	if err != nil {
		f.logger.Fatalf("cannot sync the store's directory: %v", err)
	}
	return nil
}

type metadataFile struct{ vfs.File }

// Write waits while the disk is full.
func (f metadataFile) Write(data []byte) (written int, err error) {
	for {
		count, err := f.File.Write(data[written:])
		if written += count; !diskspace.IsFull(delayError(err)) {
			return written, err
		}
	}
}

type manifestFile struct {
	metadataFile
	syncTexts func() error
}

// Write syncs the texts, and Sync does not, because unsynced bytes can survive a crash too.
func (f manifestFile) Write(data []byte) (int, error) {
	if err := f.syncTexts(); err != nil {
		return 0, err
	}
	return f.metadataFile.Write(data)
}
