package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const syncMarkerName = "sync-count"

// syncCounter detects a store that has lost a completed Sync. Pebble takes damage to the last
// records of its manifest for a torn write, and opens at an earlier flush without an error.
//
// Each Sync flushes a new count with the data, and then puts it in the name of a marker file. So the
// marker is ahead of the database only if durable data was lost. flushMutex guards the fields.
type syncCounter struct {
	marker *atomicfs.Marker
	count  uint64
}

// openSyncCounter returns ErrCorrupt if the database is older than the last completed Sync.
func (s *Store) openSyncCounter() error {
	marker, markedText, err := atomicfs.LocateMarker(s.filesystem, s.config.Directory, syncMarkerName)
	if err != nil {
		return err
	}
	s.syncs.marker = marker
	if _, err := s.readValue([]byte{tableSyncCount}, func(value []byte) error {
		s.syncs.count, _ = binary.Uvarint(value)
		return nil
	}); err != nil {
		return err
	}
	if markedCount, err := strconv.ParseUint(markedText, 10, 64); markedText != "" && (err != nil || markedCount > s.syncs.count) {
		return fmt.Errorf("%w: the database has sync count %d, but sync %s had completed", ErrCorrupt, s.syncs.count, markedText)
	}
	return marker.RemoveObsolete()
}

// flushWithSyncCount requires flushMutex.
func (s *Store) flushWithSyncCount() error {
	s.syncs.count++
	if err := s.db.Set([]byte{tableSyncCount}, binary.AppendUvarint(nil, s.syncs.count), pebble.NoSync); err != nil {
		return err
	}
	if err := s.syncUnlessCanceled(context.Background()); err != nil {
		return err
	}
	return s.syncs.marker.Move(strconv.FormatUint(s.syncs.count, 10))
}

func (c *syncCounter) closeMarker() error {
	if c.marker == nil {
		return nil
	}
	return c.marker.Close()
}
