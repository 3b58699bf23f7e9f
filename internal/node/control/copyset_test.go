package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

func TestFirstMapHasDisjointCopysets(t *testing.T) {
	for nodeCount, expectedPeerCount := range map[int]float64{3: 2, 5: 4, 24: 2, 100: 2.04} {
		require.InDelta(t, expectedPeerCount, newPlannerModel(t, nodeCount, 0, Layout{}).getMeanPeerCount(), 1e-9, "%d nodes", nodeCount)
	}
	model := newPlannerModel(t, 12, 3, Layout{SplitOrgs: map[string]int{"large": 9}})
	require.InDelta(t, 2, model.getMeanPeerCount(), 1e-9)

	byZone := slices.SortedFunc(slices.Values(model.m.Nodes), func(a, b *pb.NodeInfo) int { return int(a.Id%3) - int(b.Id%3) })
	var err error
	model.m, err = BuildFirstMap(byZone, Layout{})
	require.NoError(t, err)
	model.expectDistinctZones()
	require.InDelta(t, 2, model.getMeanPeerCount(), 1e-9)
}

func TestNodesKeepFewPeersThroughGrowthAndReplacement(t *testing.T) {
	for _, zoneCount := range []int{0, 3} {
		model := newPlannerModel(t, 12, zoneCount, Layout{PartitionCount: 240})
		for range 12 {
			model.addNodes(1)
			model.runUntilStable()
		}
		for nodeID := uint64(1); nodeID <= 6; nodeID++ {
			model.downDurations[nodeID] = time.Hour
			model.runUntilStable()
			model.addNodes(1)
			model.runUntilStable()
		}
		model.expectBalance(24, 5)
		require.Less(t, model.getMeanPeerCount(), 5.0, "%d zones", zoneCount)
	}
}

func TestOtherMovesGiveWayToARepair(t *testing.T) {
	for _, clusterVersion := range []version.Version{version.Min, version.Version3} {
		for name, chooseLostNode := range map[string]func([]*pb.ReplicaMove) uint64{
			"the last source":   func(moves []*pb.ReplicaMove) uint64 { return moves[2].SourceNodeId },
			"the second target": func(moves []*pb.ReplicaMove) uint64 { return moves[1].TargetNodeId },
			"the first target":  func(moves []*pb.ReplicaMove) uint64 { return moves[0].TargetNodeId },
		} {
			model := newPlannerModel(t, 6, 0, Layout{})
			model.m.Configuration.ClusterVersion = uint32(clusterVersion)
			model.addNodes(3)
			model.runRound()
			index := slices.IndexFunc(getPlacements(model.m), func(placement *pb.Placement) bool { return len(placement.Moves)+len(placement.QueuedMoves) == 3 })
			placement := getPlacement(model.m, index)
			require.Len(t, placement.Moves, map[version.Version]int{version.Min: 1, version.Version3: 3}[clusterVersion])
			lostID := chooseLostNode(slices.Concat(placement.Moves, placement.QueuedMoves))
			model.downDurations[lostID], model.isCopyStalled = time.Hour, true
			model.runRound()
			placement = getPlacement(model.m, index)
			require.Empty(t, placement.QueuedMoves, name)
			for _, move := range placement.Moves {
				require.NotEqual(t, lostID, move.TargetNodeId, name)
				require.Equal(t, slices.Contains(placement.NodeIds, lostID), move.SourceNodeId == lostID, name)
			}
			model.isCopyStalled = false
			model.runUntilStable()
			model.expectBalance(8, 5)
		}
	}
}

func TestNoGroupKeepsASlowMajority(t *testing.T) {
	for _, zoneCount := range []int{0, 3} {
		model := newPlannerModel(t, 12, zoneCount, Layout{})
		model.slowNodes = map[uint64]bool{1: true, 12: true}
		require.Zero(t, model.runUntilStable(), "moves for slow nodes of different copysets")
		model.slowNodes[2] = true
		model.runUntilStable()
		for _, placement := range getPlacements(model.m) {
			fastIDs := slices.DeleteFunc(slices.Clone(placement.NodeIds), func(id uint64) bool { return model.slowNodes[id] })
			require.Greater(t, 2*len(fastIDs), len(placement.NodeIds), "the voters are %v", placement.NodeIds)
		}
		model.expectBalance(12, 5)
	}
}

func TestPlannerLearnsDelaysAndCoresFromSurveys(t *testing.T) {
	m, descriptions, statuses := buildTestMap(t, 3, Layout{}), clustermap.Descriptions{}, map[clustermap.NodeID]*pb.GetStatusResponse{}
	for _, node := range m.Nodes {
		descriptions[node.ID], statuses[node.ID] = map[keyspace.PartitionID]*pb.GroupInfo{}, &pb.GetStatusResponse{DelayMicroseconds: 1000, CoreCount: 8}
	}
	statuses[2].DelayMicroseconds = 30_000
	var o observer
	var p *planner
	for elapsed := time.Duration(0); elapsed <= slowDuration; elapsed += time.Second {
		p = newPlanner(m.Encoded, o.buildObservation(m, &survey{clustermap.NewSurvey(statuses), m}, descriptions, time.Unix(0, 0).Add(elapsed)), DefaultMovesPerNode)
		require.Equal(t, []bool{false, elapsed == slowDuration}, []bool{p.nodesByID[1].isSlow, p.nodesByID[2].isSlow}, "after %s", elapsed)
	}
	require.InDelta(t, 2.4, p.getHotLoad(p.nodes), 1e-9)
}

func TestOnlyLongAndUnusualDelaysMakeANodeSlow(t *testing.T) {
	const lateDelay = 50 * time.Millisecond
	tracker := slownessTracker{}
	isSlowAfter := func(duration, ownDelay, otherDelay time.Duration) bool {
		for range duration / time.Second {
			tracker.recordDelays(map[clustermap.NodeID]time.Duration{1: ownDelay, 2: otherDelay, 3: otherDelay}, time.Second)
		}
		return tracker[1].isSlow
	}
	require.False(t, isSlowAfter(2*slowDuration, lateDelay, lateDelay/2), "all nodes are overloaded")
	require.False(t, isSlowAfter(2*slowDuration, minLateDelay, 0), "the delay is small")
	for range 3 {
		require.False(t, isSlowAfter(slowDuration/2, lateDelay, 0) || isSlowAfter(slowDuration/2, 0, 0), "the delay is intermittent")
	}
	require.True(t, isSlowAfter(slowDuration, lateDelay, 0))
	require.True(t, isSlowAfter(slowDuration/2, 0, 0), "the recovery is recent")
	require.False(t, isSlowAfter(slowDuration/2, 0, 0))
}
