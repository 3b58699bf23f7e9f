package generation

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// The unsynced files of a node's scans are at most what its disk is expected to write in maxWritebackDuration, and 1/unsyncedMemoryDivisor
	// of its memory. Beyond about twice that, Linux would write them back by itself, and without regard for the log.
	maxWritebackDuration  = 15 * time.Second
	unsyncedMemoryDivisor = 32
	concurrentSyncCount   = 3
	writebackPollInterval = 20 * time.Millisecond
	// A file has unsyncedModeBit from before it gets its name until after its sync. Unlike a suffix, that also marks its hard links.
	syncedFileMode, unsyncedModeBit fs.FileMode = 0o600, 0o100
)

// writebackQueue syncs the files of scans after they are in use. A scan's file replaces no other, so a power loss before its sync
// costs only its indexing: the next start verifies the whole file, and deletes a torn one. journal/faster-rebuild.md has the measurements.
type writebackQueue struct {
	turns         *semaphore.Weighted
	unsyncedBytes atomic.Int64
}

// GetUnsyncedBytes returns the size of the files of scans that wait for the disk.
func (x *Indexer) GetUnsyncedBytes() int64 { return x.writeback.unsyncedBytes.Load() }

// reserveUnsyncedBytes waits until the queue is below its limit.
func (x *Indexer) reserveUnsyncedBytes(ctx context.Context, byteCount int64) (err error) {
	for queued := &x.writeback.unsyncedBytes; err == nil; {
		limit := min(int64(x.Pressure.GetState().ExpectedDiskBytesPerSecond*maxWritebackDuration.Seconds()), pressure.GetMemoryLimit()/unsyncedMemoryDivisor)
		if current := queued.Load(); current >= limit {
			err = ctxtime.Sleep(ctx, writebackPollInterval)
		} else if queued.CompareAndSwap(current, current+byteCount) {
			break
		}
	}
	return err
}

// adoptScannedFile gives a created file its name, attaches it, and syncs it later. After a failure it discards the file.
func (ix *Index) adoptScannedFile(file *storedFile) error {
	x, byteCount := ix.indexer, int64(file.GetSize())
	err := x.reserveUnsyncedBytes(ix.context, byteCount)
	if err == nil {
		temporaryPath := file.path + temporarySuffix
		if err = os.Chmod(temporaryPath, syncedFileMode|unsyncedModeBit); err == nil {
			err = x.FS.Rename(temporaryPath, file.path)
		}
		if err != nil {
			x.writeback.unsyncedBytes.Add(-byteCount)
		}
	}
	if err != nil {
		ix.files.discardFile(file)
		return err
	}
	ix.attachFile(file, &pressure.Yielder{})
	ix.queueSync(file)
	return nil
}

// queueSync requires that unsyncedBytes includes file.
func (ix *Index) queueSync(file *storedFile) {
	x := ix.indexer
	ix.running.Go(func() {
		defer x.writeback.unsyncedBytes.Add(-int64(file.GetSize()))
		// Close leaves the remaining files to the kernel and to resumeSync.
		if x.writeback.turns.Acquire(ix.context, 1) == nil {
			defer x.writeback.turns.Release(1)
			ix.syncAttachedFile(file)
		}
	})
}

func isUnsynced(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&unsyncedModeBit != 0
}

// reopenFile reads all of a file that a power loss may have torn. Otherwise its generation could pass the gate, and only then find the damage.
func (x *Indexer) reopenFile(path string) (*segment.File, []segment.Entry, error) {
	if file, entries, err := x.stagedFiles.takeFile(path); file != nil {
		return file, entries, err
	}
	if isUnsynced(path) {
		return segment.LoadFile(x.cache, path, nil)
	}
	return segment.OpenFile(x.cache, path)
}

// resumeSync takes an attached file from reopenFile.
func (ix *Index) resumeSync(file *storedFile) {
	if isUnsynced(file.path) {
		ix.indexer.writeback.unsyncedBytes.Add(int64(file.GetSize()))
		ix.queueSync(file)
	}
}

func (ix *Index) syncAttachedFile(file *storedFile) {
	defer ix.files.pinFiles().release()
	switch err := ix.files.syncFile(ix.context, file.path, file.GetSize(), pressure.Build); {
	case err == nil:
		_ = os.Chmod(file.path, syncedFileMode) // After a failure, the next start only verifies and syncs the file again.
		file.DropPageCache()
	case !errors.Is(err, fs.ErrNotExist) && ix.context.Err() == nil:
		ix.indexer.Logger.Error("cannot sync a segment file, which is therefore written again", "path", file.path, "error", err)
		ix.files.markDamaged(file.File)
		ix.needsSweep.Store(true)
	}
}
