package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

var ErrSnapshotInterrupted = errSnapshotInterrupted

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

// CompactIntoSeparateTables moves all keys to the last level, with enough others on both sides to fill further tables.
func (s *Store) CompactIntoSeparateTables(ctx context.Context) (err error) {
	value, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for index := range byte(40) {
		_, _ = random.Read(value) // It cannot fail.
		err = errors.Join(err, s.db.Set([]byte{1, index}, value, pebble.NoSync), s.db.Set([]byte{'h', index}, value, pebble.NoSync))
	}
	return errors.Join(err, s.Sync(), s.db.Compact(ctx, []byte{0}, []byte{0xff}, false))
}

func (s *Store) VerifyAllTexts(ctx context.Context) (err error) {
	for span := getRangeSpan(tableTexts, keyspace.FullRange); span.Start != nil && err == nil; {
		span.Start, _, err = s.verifyTexts(ctx, span)
	}
	return err
}
