package generation

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// The unsynced files of a node's scans are at most what its disk budget writes in maxWritebackDuration, and 1/unsyncedMemoryDivisor
	// of its memory. Beyond about twice that, Linux would write them back by itself, and without regard for the log.
	maxWritebackDuration  = 15 * time.Second
	unsyncedMemoryDivisor = 32
	concurrentSyncCount   = 3
	writebackPollInterval = 20 * time.Millisecond
)

// writebackQueue syncs the files of scans after they are in use. A scan's file replaces no other, so a power loss before its sync
// costs only its indexing: the file then fails its checksums, like any damaged one. journal/faster-rebuild.md has the measurements.
type writebackQueue struct {
	turns         *semaphore.Weighted
	unsyncedBytes atomic.Int64
}

// GetUnsyncedBytes returns the size of the files of scans that wait for the disk.
func (x *Indexer) GetUnsyncedBytes() int64 { return x.writeback.unsyncedBytes.Load() }

// reserveUnsyncedBytes waits until the queue is below its limit.
func (x *Indexer) reserveUnsyncedBytes(ctx context.Context, byteCount int64) (err error) {
	for queued := &x.writeback.unsyncedBytes; err == nil; {
		limit := min(int64(x.Pressure.GetState().DiskBytesPerSecond*maxWritebackDuration.Seconds()), pressure.GetMemoryLimit()/unsyncedMemoryDivisor)
		if current := queued.Load(); current >= limit {
			err = ctxtime.Sleep(ctx, writebackPollInterval)
		} else if queued.CompareAndSwap(current, current+byteCount) {
			break
		}
	}
	return err
}

// adoptScannedFile gives a created file its name, attaches it, and syncs it later. After a failure it discards the file.
func (g *Generation) adoptScannedFile(file *storedFile) error {
	x, byteCount := g.indexer, int64(file.GetSize())
	err := x.reserveUnsyncedBytes(g.context, byteCount)
	if err == nil {
		if err = x.FS.Rename(file.path+temporarySuffix, file.path); err != nil {
			x.writeback.unsyncedBytes.Add(-byteCount)
		}
	}
	if err != nil {
		g.files.discardFile(file)
		return err
	}
	g.attachFile(file, &pressure.Yielder{})
	g.running.Go(func() {
		defer x.writeback.unsyncedBytes.Add(-byteCount)
		// Close leaves the remaining files to the kernel.
		if x.writeback.turns.Acquire(g.context, 1) == nil {
			defer x.writeback.turns.Release(1)
			g.syncAttachedFile(file)
		}
	})
	return nil
}

func (g *Generation) syncAttachedFile(file *storedFile) {
	defer g.files.pinFiles().release()
	switch err := g.files.syncFile(file.path, pressure.Build); {
	case err == nil:
		file.DropPageCache()
	case !errors.Is(err, fs.ErrNotExist):
		g.indexer.Logger.Error("cannot sync a segment file, which is therefore written again", "path", file.path, "error", err)
		g.files.markDamaged(file.File)
		g.needsSweep.Store(true)
	}
}
