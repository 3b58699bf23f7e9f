package store_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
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

// The second erasure arrives just after the first scrub has started, and a snapshot is open at all times.
func TestScrubsOfTwoErasuresShareOneSnapshotTimeout(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		w := storetest.OpenWriter(t, vfs.NewMem())
		snapshot, interruptionCount := w.NewSnapshot(storetest.Partition), 0
		defer func() { require.NoError(t, snapshot.Close()) }()
		eraseAndSweep(t, w, "first")
		time.Sleep(2 * time.Second)
		eraseAndSweep(t, w, "second")
		start := time.Now()
		for w.IsScrubPending() {
			ctx, cancel := snapshot.WatchInterruption(t.Context())
			if time.Sleep(time.Second); ctx.Err() != nil {
				next := w.NewSnapshot(storetest.Partition)
				require.NoError(t, snapshot.Close())
				snapshot, interruptionCount = next, interruptionCount+1
			}
			cancel()
		}
		require.Equal(t, 2, interruptionCount)
		require.Less(t, time.Since(start), 45*time.Second, "each scrub can also wait 10 s for its sweep")
	})
}

// delayingWriter takes a second for each write.
type delayingWriter struct{ writeCount int }

func (w *delayingWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Second)
	w.writeCount++
	return len(data), nil
}

func TestRepeatedTransferGetsMostOfTheTimeoutBesideFrequentErasures(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		w, text := storetest.OpenWriter(t, vfs.NewMem()), make([]byte, 200<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(text) // It cannot fail.
		for index := range 50 {
			w.ApplyOperation(storetest.NewPut("acme", fmt.Sprint(index), 1, base64.StdEncoding.EncodeToString(text), nil))
		}
		var erasures sync.WaitGroup
		defer erasures.Wait()
		erasures.Go(func() {
			for index := range 30 {
				eraseAndSweep(t, w, fmt.Sprint("trial", index))
				time.Sleep(5 * time.Second)
			}
		})
		for attempt := range 3 {
			snapshot, output := w.NewSnapshot(storetest.Partition), &delayingWriter{}
			_, err := snapshot.WriteTo(output)
			require.NoError(t, snapshot.Close())
			require.ErrorIs(t, err, store.ErrSnapshotInterrupted)
			require.Greater(t, output.writeCount, 25, "attempt=%d", attempt)
		}
	})
}
