package replica

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// A read may skip its barrier by an index of the partition's own log only, and a child's log starts anew.
func TestAppliedIndexFollowsEachPartitionsOwnLog(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	expectIndex := func(r *replica, index uint64) {
		t.Helper()
		if !r.hasApplied(index) || r.hasApplied(index+1) || r.hasApplied(0) {
			t.Errorf("partition %d has appliedIndex=%d, expected %d", r.id, r.state.Load().appliedIndex, index)
		}
	}
	parent := n.loadParent(10)
	expectIndex(parent, 2)
	n.splitParent(parent)
	expectIndex(parent, 3)
	child := n.openReplica(splitChildID)
	expectIndex(child, 1)
	n.applyRecord(child, &pb.Record{})
	expectIndex(child, 2)
	storetest.Check(t, n.store.Sync())
	storetest.Check(t, n.Close())
	n = openSplitNode(t, directory)
	expectIndex(n.openReplica(splitParentID), 3)
	expectIndex(n.openReplica(splitChildID), 2)
}
