package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestFeedSnapshotsAreBounded(t *testing.T) {
	r := openSplitNode(t, t.TempDir()).loadParent(1)
	set := &r.feedSnapshots
	var taken []*feedSnapshot
	keepSnapshot := func(beforeKeep func()) {
		snapshot, err := r.acquireFeedSnapshot(t.Context(), 0, pb.SnapshotAction_SNAPSHOT_ACTION_KEEP)
		require.NoError(t, err)
		snapshot.instant, taken = uint64(len(taken)), append(taken, snapshot)
		beforeKeep()
		set.keepSnapshot(snapshot)
		snapshot.releaseReference()
	}
	countOpen := func() (count int) {
		for _, snapshot := range taken {
			count += int(min(snapshot.referenceCount.Load(), 1))
		}
		return count
	}
	countOpenAfter := func(duration time.Duration, isDiskLow bool) int {
		set.discardExpired(time.Now().Add(duration), func() bool { return isDiskLow })
		return countOpen()
	}
	keepSnapshot(func() {})
	read, err := set.acquireSnapshot(0)
	require.NoError(t, err)
	for range 2 * maxFeedSnapshotCount {
		keepSnapshot(func() {})
	}
	require.Equal(t, maxFeedSnapshotCount, countOpen())
	require.Equal(t, 1, countOpenAfter(2*unreadFeedSnapshotTimeout, false))
	require.Len(t, set.kept, 1)
	require.Equal(t, 1, countOpenAfter(2*feedSnapshotIdleTimeout, false), "a running read keeps its snapshot open")
	read.releaseReference()
	require.Zero(t, countOpen())

	keepSnapshot(func() {})
	require.Zero(t, countOpenAfter(0, true))
	keepSnapshot(set.discardAll)
	require.Zero(t, countOpen(), "the snapshot precedes an erasure")
	keepSnapshot(func() {})
	r.unloadState()
	require.Zero(t, countOpen())
}
