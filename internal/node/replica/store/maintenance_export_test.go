package store

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

var (
	ErrSnapshotInterrupted = errSnapshotInterrupted
	ComputeSpareBytes      = computeSpareBytes
)

func (s *Store) StopBackgroundWork() {
	s.stopBackground()
	s.background.Wait()
}

func (s *Store) HasScrubRequest(t *testing.T) bool {
	requestedAt, err := s.readScrubRequest()
	require.NoError(t, err)
	return !requestedAt.IsZero()
}

func (s *Store) SetFormatVersion(version byte) error {
	return s.db.Set([]byte{tableFormat}, []byte{version}, pebble.NoSync)
}

func (s *Store) SetFetchText(fetch func(TextKey, []byte) ([]byte, error)) { s.config.FetchText = fetch }

func (s *Store) WatchSnapshots(timeout time.Duration) func() bool { return s.watchSnapshots(timeout) }

func (s *Store) VerifyAllTexts(ctx context.Context) (err error) {
	for span := getRangeSpan(tableTexts, keyspace.FullRange); span.Start != nil && err == nil; {
		span.Start, _, err = s.verifyTexts(ctx, span)
	}
	return err
}

func (s *Store) CompactTables(ctx context.Context) error { return s.db.CompactTables(ctx) }

func (s *Snapshot) IsAwaited() bool { return s.number <= s.store.transfers.lastAwaitedNumber.Load() }

func WrapAsFull(filesystem vfs.FS) vfs.FS { return fixedUsageFS{filesystem, 0} }

func WrapWithFreeSpace(filesystem vfs.FS, availableBytes uint64) vfs.FS {
	return fixedUsageFS{filesystem, availableBytes}
}

// ReadStates returns the result of buildState for each position of partition 1 from first on.
func (s *Store) ReadStates(t *testing.T, first uint64) (states []*pb.Operation) {
	require.NoError(t, s.scanPositions(1, &pb.StoredPartition{}, keyspace.Timestamp(first), func(key, registerKey []byte) error {
		state, err := s.buildState(registerKey, binary.BigEndian.Uint64(key[len(key)-8:]), func(int) error { return nil })
		if state != nil {
			states = append(states, state)
		}
		return err
	}))
	return states
}

func (s *Store) CountTextAndACLRows(t *testing.T) (rowCount int) {
	for _, table := range []byte{tableTexts, tableACLs} {
		require.NoError(t, s.scanSpan(getRangeSpan(table, keyspace.FullRange), func(_, _ []byte) error {
			rowCount++
			return nil
		}))
	}
	return rowCount
}

type fixedUsageFS struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 1 << 30}, nil
}
