package store_test

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSnapshotBlocksScrubBeforeItsTransferIsInterrupted(t *testing.T) {
	w := storetest.OpenWriter(t, vfs.NewMem())
	w.ApplyOperation(storetest.NewDelete("acme", "t-1", 1))
	snapshot := w.NewSnapshot(storetest.Partition)
	defer func() { require.NoError(t, snapshot.Close()) }()
	fakeclock.RunTest(t, func(t *testing.T) {
		areClosed := w.WatchSnapshots(30 * time.Second)
		for _, expected := range []bool{false, true} {
			time.Sleep(10 * time.Second)
			require.False(t, areClosed())
			require.Equal(t, expected, snapshot.IsBlockingScrub())
		}
	})
	_, err := snapshot.WriteTo(io.Discard)
	require.NoError(t, err)
}
