package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func commitOnBranch(previous *pb.ClusterMap, branchID uint64, change func(*pb.ClusterMap)) *pb.ClusterMap {
	next := previous.CloneVT()
	next.Version++
	change(next)
	RecordBranch(next, previous, branchID)
	return next
}

func finishBuild(m *pb.ClusterMap) { m.Configuration.Revision++ }

func advanceRevision(m *pb.ClusterMap) {
	m.Configuration.Revision++
	m.Commands = &pb.CommandHistory{Sequence: m.Version}
}

func reservePartitionID(m *pb.ClusterMap) { m.LastPartitionId++ }

func TestLostMapUndoesOnlyRequestsAfterRestore(t *testing.T) {
	withoutBranches := &pb.ClusterMap{Version: 5, Configuration: &pb.Configuration{}}
	for _, restored := range []*pb.ClusterMap{withoutBranches, commitOnBranch(withoutBranches, 1, advanceRevision)} {
		lost := commitOnBranch(restored, 1, reservePartitionID)
		require.False(t, UndoesRequest(lost, restored))
		require.False(t, MayUndoChanges(lost, restored))
		require.False(t, UndoesRequest(lost, commitOnBranch(restored, 2, reservePartitionID)))
		built := commitOnBranch(restored, 2, finishBuild)
		require.False(t, UndoesRequest(lost, built))
		require.False(t, HasBypassed(lost, built.Configuration.Origin))
		for name, request := range map[string]func(*pb.ClusterMap){
			"configuration": advanceRevision,
			"token":         func(m *pb.ClusterMap) { m.Tokens = []*pb.TokenRecord{{}} },
			"command":       func(m *pb.ClusterMap) { m.Commands = &pb.CommandHistory{Sequence: 1} },
		} {
			current := commitOnBranch(restored, 2, request)
			later := commitOnBranch(current, 3, advanceRevision)
			require.True(t, UndoesRequest(lost, current), name)
			require.False(t, UndoesRequest(later, current), name)
			require.False(t, UndoesRequest(restored, current), name)
			require.True(t, MayUndoChanges(later, lost), name)
			require.True(t, IsAncestor(restored, later.Configuration.Origin), name)
			require.False(t, IsAncestor(lost, later.Configuration.Origin), name)
		}
	}
}

func TestLostMapUndoesRequestAfterAnyNumberOfControllers(t *testing.T) {
	first := commitOnBranch(&pb.ClusterMap{Version: 1, Configuration: &pb.Configuration{}}, 1, advanceRevision)
	restored, last := commitOnBranch(first, 2, advanceRevision), first
	for i := range uint64(1100) {
		last = commitOnBranch(last, i+3, advanceRevision)
	}
	require.True(t, UndoesRequest(last, restored))
	require.True(t, HasBypassed(last, restored.Configuration.Origin))
	require.False(t, HasBypassed(last, first.Configuration.Origin))
	require.Len(t, last.Configuration.Origin.Branches, maxOriginBranchCount)
	require.False(t, IsAncestor(first, last.Configuration.Origin), "the origin lacks that branch")

	last.Branches = last.Branches[100:]
	require.False(t, HasBypassed(last, first.Configuration.Origin), "an earlier release has pruned that branch")
}

func TestOnlyNodeThatRecoveryRemovedAcceptsItsMapFromRouter(t *testing.T) {
	common := &pb.ClusterMap{Version: 5, Configuration: &pb.Configuration{}}
	current := commitOnBranch(common, 1, advanceRevision)
	offered := commitOnBranch(common, 2, func(m *pb.ClusterMap) { m.RetiredNodeIds = []uint64{7} })
	require.True(t, IsRefusedFromRouter(offered, current, 7))
	offered.Configuration.RecoveryNumber = 100
	require.False(t, IsRefusedFromRouter(offered, current, 7))
	require.True(t, IsRefusedFromRouter(offered, current, 8))
}
