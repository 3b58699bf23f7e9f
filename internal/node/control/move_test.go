package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// newMoveObserver returns a function that observes a move of the control group to node 4, whose leader reports info.
func newMoveObserver(t *testing.T) (*pb.ClusterMap, func(info *pb.GroupInfo, elapsed time.Duration) *observation) {
	encoded := buildTestMap(t, 5, Layout{}).Encoded
	encoded.Control.NodeIds, encoded.Control.Moves = []uint64{1, 2, 3}, []*pb.ReplicaMove{{TargetNodeId: 4, SourceNodeId: 3}}
	var o observer
	now := time.Now()
	return encoded, func(info *pb.GroupInfo, elapsed time.Duration) *observation {
		m, err := clustermap.Decode(encoded.CloneVT())
		require.NoError(t, err)
		descriptions, statuses := clustermap.Descriptions{}, map[clustermap.NodeID]*pb.GetStatusResponse{}
		info.LeaderNodeId, info.CommitIndex, info.AppliedIndex = 1, 7, 7
		for _, node := range m.Nodes {
			descriptions[node.ID] = map[keyspace.PartitionID]*pb.GroupInfo{clustermap.ControlGroupID: info}
			statuses[node.ID] = &pb.GetStatusResponse{DiskBuildBytes: 1 << 40}
		}
		now = now.Add(elapsed)
		return o.buildObservation(m, &survey{clustermap.NewSurvey(statuses), m}, descriptions, now)
	}
}

func TestMoveCompletesIfItsTargetAlreadyVotes(t *testing.T) {
	_, observeMove := newMoveObserver(t)
	info := &pb.GroupInfo{Voters: []uint64{1, 2, 4}, Learners: []uint64{3}}
	observeMove(info, 0)
	observed := observeMove(info, learnerTimeout).groups[0]
	require.True(t, len(observed.readyTargets) == 1 && len(observed.stalledMoveTargets) == 0, "the observation is %+v", observed)
}

func TestMoveWithoutProgressGetsAnotherTarget(t *testing.T) {
	m, observeMove := newMoveObserver(t)
	m.Nodes[2].IsDraining = true
	planRound := func(progressingLearners ...uint64) uint64 {
		observed := observeMove(&pb.GroupInfo{Voters: []uint64{1, 2, 3}, ProgressingLearners: progressingLearners}, learnerTimeout)
		m.Version++
		planPlacement(m, observed)
		return getFirstMove(m.Control).GetTargetNodeId()
	}
	targets := []uint64{planRound(4), planRound(4), planRound(), planRound(), planRound(), planRound()}
	require.Equal(t, []uint64{4, 4, 0, 5, 5, 0}, targets)
	require.NotZero(t, planRound(), "no target is tried again after all have stalled")
}

func TestControlGroupSurvivesAnyZoneWhileItsSizeChanges(t *testing.T) {
	model := newPlannerModel(t, 6, 3, Layout{})
	runUntilControlSize := func(expectedSize int) {
		for isChanging := true; isChanging; {
			isChanging = model.runRound()
			voters, zoneSizes := model.m.Control.NodeIds, make([]int, 3)
			for _, id := range voters {
				zoneSizes[id%3]++
			}
			require.Less(t, 2*slices.Max(zoneSizes), len(voters), "the voters are %v", voters)
		}
		require.Len(t, model.m.Control.NodeIds, expectedSize)
	}
	model.addNodes(1)
	runUntilControlSize(5)
	for _, id := range []uint64{1, 2, 3} {
		_, err := model.drainNode(id)
		require.NoError(t, err)
	}
	runUntilControlSize(3)
}

func TestLeaderIsReplacedAfterTheOtherCopies(t *testing.T) {
	model := newPlannerModel(t, 6, 0, Layout{})
	id, placement := model.m.Partitions[0].Id, model.m.Partitions[0].Placement
	voters := slices.Clone(placement.NodeIds)
	targets := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(id uint64) bool { return slices.Contains(voters, id) })[:2]
	placement.Moves = []*pb.ReplicaMove{{SourceNodeId: voters[0], TargetNodeId: targets[0]}, {SourceNodeId: voters[1], TargetNodeId: targets[1]}}
	for readyCount, expectedVoter := range []uint64{voters[0], voters[0], targets[0]} {
		observed := model.buildObservation()
		group := observed.groups[id]
		group.leaderID, group.readyTargets = voters[0], targets[:readyCount]
		observed.groups[id] = group
		planPlacement(model.m, observed)
		require.Equal(t, expectedVoter, placement.NodeIds[0], "readyCount=%d", readyCount)
	}
}
