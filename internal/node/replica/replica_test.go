package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A read may skip its barrier only by a position that the replica has applied. A child inherits its parent's clock.
func TestAppliedPositionFollowsEachPartitionsOwnLog(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	expectPosition := func(r *replica, position keyspace.Timestamp) {
		t.Helper()
		if !r.hasApplied(position) || r.hasApplied(position+1) || r.hasApplied(0) {
			t.Errorf("partition %d has clock=%d, expected %d", r.id, r.state.Load().clock, position)
		}
	}
	parent := n.loadParent(10)
	expectPosition(parent, 1010)
	n.splitParent(parent)
	expectPosition(parent, 1011)
	child := n.openReplica(splitChildID)
	expectPosition(child, 1011)
	n.applyRecord(child, &pb.Record{Timestamp: 2000})
	expectPosition(child, 2000)
	require.NoError(t, n.store.Sync())
	require.NoError(t, n.Close())
	n = openSplitNode(t, directory)
	expectPosition(n.openReplica(splitParentID), 1011)
	expectPosition(n.openReplica(splitChildID), 2000)
}
