package kv

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const syncMarkerName = "sync-count"

// syncCounter detects a store that has lost a completed Sync. Pebble takes damage to the last
// records of its manifest for a torn write, and opens at an earlier flush without an error.
//
// Each Sync flushes a new count with the data, and then puts it in the name of a marker file. So the
// marker is ahead of the database only if durable data was lost.
type syncCounter struct {
	// nextMutex guards next, the flush that has not started yet.
	nextMutex sync.Mutex
	next      func() error
	// flushMutex is held during a flush, and guards the fields below.
	flushMutex sync.Mutex
	marker     *atomicfs.Marker
	count      uint64
}

// CheckSyncCount returns textfile.ErrCorrupt if the database is older than the last completed Sync.
func (d *DB) CheckSyncCount() error {
	marker, markedText, err := atomicfs.LocateMarker(d.filesystem, d.config.Directory, syncMarkerName)
	if err != nil {
		return err
	}
	d.syncs.marker = marker
	value, closer, err := d.Get(d.config.SyncCountKey)
	if err == nil {
		d.syncs.count, _ = binary.Uvarint(value)
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if markedCount, err := strconv.ParseUint(markedText, 10, 64); markedText != "" && (err != nil || markedCount > d.syncs.count) {
		return fmt.Errorf("%w: the database has sync count %d, but sync %s had completed", textfile.ErrCorrupt, d.syncs.count, markedText)
	}
	return marker.RemoveObsolete()
}

// Sync makes every batch that was committed before the call durable. Calls that arrive during a
// flush share the next one.
func (d *DB) Sync() error {
	d.syncs.nextMutex.Lock()
	if d.syncs.next == nil {
		d.syncs.next = sync.OnceValue(func() error {
			d.syncs.flushMutex.Lock()
			defer d.syncs.flushMutex.Unlock()
			d.syncs.nextMutex.Lock()
			d.syncs.next = nil
			d.syncs.nextMutex.Unlock()
			return d.flushWithSyncCount()
		})
	}
	flush := d.syncs.next
	d.syncs.nextMutex.Unlock()
	return flush()
}

// flushWithSyncCount requires flushMutex.
func (d *DB) flushWithSyncCount() error {
	d.syncs.count++
	if err := d.Set(d.config.SyncCountKey, binary.AppendUvarint(nil, d.syncs.count), pebble.NoSync); err != nil {
		return err
	}
	if err := d.FlushUnlessCanceled(context.Background()); err != nil {
		return err
	}
	return d.syncs.marker.Move(strconv.FormatUint(d.syncs.count, 10))
}

func (c *syncCounter) closeMarker() error {
	if c.marker == nil {
		return nil
	}
	return c.marker.Close()
}

// FlushUnlessCanceled is like Sync, which does not return while the disk is full.
func (d *DB) FlushUnlessCanceled(ctx context.Context) error {
	if d.failure.Err() != nil {
		return context.Cause(d.failure)
	}
	if err := d.deferred.insertAll(); err != nil {
		return err
	}
	d.flushWaiterCount.Add(1)
	defer d.flushWaiterCount.Add(-1)
	flushed, err := d.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-d.failure.Done():
		return context.Cause(d.failure)
	case <-ctx.Done():
		return ctx.Err()
	}
}
