package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// requireAudit applies the configuration of a cutover whose gate has skipped r.
func (n splitNode) requireAudit(r *replica) {
	current := r.state.Load()
	configuration := current.configuration.CloneVT()
	configuration.Revision++
	configuration.Generations[0].AuditTimestamp = uint64(current.clock)
	n.applyRecord(r, &pb.Record{Configuration: configuration})
}

func (n splitNode) isAnswering(r *replica, org string) bool {
	view, err := r.state.Load().generations[1].GetIndex(org).PinView(n.Context(), org, time.Minute)
	if err != nil {
		require.ErrorIs(n, err, generation.ErrCatchingUp)
	}
	view.Release()
	return err == nil
}

func TestSkippedReplicaAnswersOnlyAfterItsAuditWhichOutlastsASplitAndARestart(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(100)
	n.requireAudit(r)
	require.False(t, n.isAnswering(r, splitOrg))
	require.False(t, r.state.Load().generations[1].GetStatus().Built)

	n.runSelfAudit(t.Context(), r)
	require.True(t, n.isAnswering(r, splitOrg))
	n.splitParent(r)
	require.True(t, n.isAnswering(n.openReplica(splitChildID), splitOrg))
	require.NoError(t, r.Sync())
	require.NoError(t, n.Close())

	n = openSplitNode(t, directory)
	for _, id := range []changelog.GroupID{splitParentID, splitChildID} {
		r = n.openReplica(id)
		require.True(t, n.isAnswering(r, splitOrg))
		n.requireAudit(r)
		require.False(t, n.isAnswering(r, splitOrg), "a later gate has skipped the replica")
	}
}

func TestOrgThatIsLateForASelfAuditKeepsNoOtherFromAnswering(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut("late", "1", 1, "text", nil)}})
	n.requireAudit(r)
	current := r.state.Load()
	index := current.generations[1].Indexes[0]
	recordSelfAudit(index, current.clock, map[string]bool{"late": true})
	require.True(t, n.isAnswering(r, splitOrg))
	require.False(t, n.isAnswering(r, "late"))
	require.True(t, index.NeedsAudit())

	recordSelfAudit(index, current.clock, map[string]bool{splitOrg: true})
	require.False(t, index.NeedsAudit(), "each organization has passed one audit")
}
