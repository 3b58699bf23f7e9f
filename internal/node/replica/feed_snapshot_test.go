package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOneOrganizationEvictsOnlyItsOwnSnapshots(t *testing.T) {
	r := openSplitNode(t, t.TempDir()).loadParent(1)
	owners := []snapshotOwner{getSnapshotOwner(keyspace.FullRange, true), getSnapshotOwner(keyspace.GetOrgRange("acme"), false)}
	for id := range 3 * maxFeedSnapshotCount {
		snapshot, err := r.takeFeedSnapshot(r.state.Load(), uint64(id))
		require.NoError(t, err)
		snapshot.isConfirmed = true
		owners = append(owners, getSnapshotOwner(keyspace.GetOrgRange("beta"), id%2 == 0))
		r.feedSnapshots.keepSnapshot(snapshot, owners[id])
		snapshot.releaseReference()
	}
	for id := range uint64(2) {
		kept, err := r.feedSnapshots.acquireSnapshot(&pb.ReadChangesRequest{SnapshotId: id})
		require.NoError(t, err)
		kept.releaseReference()
	}
}

func TestFeedSnapshotsAreBounded(t *testing.T) {
	r := openSplitNode(t, t.TempDir()).loadParent(1)
	set := &r.feedSnapshots
	var taken []*feedSnapshot
	keepSnapshot := func(beforeKeep func()) {
		snapshot, err := r.takeFeedSnapshot(r.state.Load(), uint64(len(taken)))
		require.NoError(t, err)
		taken = append(taken, snapshot)
		beforeKeep()
		set.keepSnapshot(snapshot, snapshotOwner{})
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
	confirmation := &pb.ReadChangesRequest{SnapshotAction: pb.SnapshotAction_SNAPSHOT_ACTION_CONFIRM, LastTimestamp: taken[0].clock + 1}
	for _, request := range []*pb.ReadChangesRequest{confirmation, {SnapshotAction: pb.SnapshotAction_SNAPSHOT_ACTION_READ}} {
		_, err := set.acquireSnapshot(request)
		require.Error(t, err, "the router chose the state that another replica kept")
	}
	confirmation.LastTimestamp--
	read, err := set.acquireSnapshot(confirmation)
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

func TestFeedSnapshotEndsWithItsRevocations(t *testing.T) {
	const documentCount, revocationCount = 3, 3
	r := openSplitNode(t, t.TempDir()).loadParent(documentCount)
	kept, err := r.takeFeedSnapshot(r.state.Load(), 1)
	require.NoError(t, err)
	defer kept.releaseReference()
	for index := range uint64(revocationCount) {
		kept.revocations = append(kept.revocations, &pb.Change{Timestamp: kept.clock + 1 + 2*index})
	}
	for limit := range uint32(documentCount + revocationCount) {
		var changes []*pb.Change
		for response := (&pb.ReadChangesResponse{Clock: 1}); response.ScannedTimestamp < response.Clock; {
			request := &pb.ReadChangesRequest{FirstTimestamp: response.ScannedTimestamp + 1, LastTimestamp: math.MaxUint64, Limit: limit + 1, MaxBytes: 1 << 20}
			response, err = kept.snapshot.ReadChanges(request)
			require.NoError(t, err)
			kept.appendRevocations(request, response)
			require.NotEmpty(t, response.Changes)
			require.LessOrEqual(t, len(response.Changes), int(request.Limit))
			changes = append(changes, response.Changes...)
		}
		require.Equal(t, kept.revocations, changes[documentCount:])
	}
}
