package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestDeadNodesThatShareAGroupAreReplacedInTurn(t *testing.T) {
	model := newPlannerModel(t, 9, 0, Layout{PartitionCount: 36})
	shared := model.m.Partitions[0].Placement.NodeIds
	firstID, secondID := shared[0], shared[1]
	model.downDurations[firstID], model.downDurations[secondID] = 2*DefaultDeadNodeTimeout, DefaultDeadNodeTimeout
	model.isCopyStalled = true
	require.Positive(t, model.runUntilStable())
	for _, placement := range getPlacements(model.m) {
		require.NotEqual(t, secondID, getFirstMove(placement).GetSourceNodeId())
	}
	model.isCopyStalled = false
	model.runUntilStable()
	for _, placement := range getPlacements(model.m) {
		require.Equal(t, slices.Contains(placement.NodeIds, firstID), slices.Contains(placement.NodeIds, secondID), "placement %v", placement)
	}
}

func TestShrinkingControlGroupKeepsRunningMajority(t *testing.T) {
	model := newPlannerModel(t, 7, 0, Layout{})
	voterIDs := slices.Clone(model.m.Control.NodeIds)
	surplusIndex := slices.IndexFunc(model.m.Nodes, func(node *pb.NodeInfo) bool { return !slices.Contains(voterIDs, node.Id) })
	_, err := model.drainNode(model.m.Nodes[surplusIndex].Id)
	require.NoError(t, err)
	model.runUntilStable()
	require.ElementsMatch(t, voterIDs, model.m.Control.NodeIds)
	downIDs, drainedIDs := voterIDs[:2], voterIDs[2:4]
	for i := range 2 {
		model.downDurations[downIDs[i]] = time.Second
		_, err = model.drainNode(drainedIDs[i])
		require.NoError(t, err)
	}
	model.runUntilStable()
	runningIDs := slices.DeleteFunc(slices.Clone(model.m.Control.NodeIds), func(id uint64) bool { return slices.Contains(downIDs, id) })
	require.Len(t, model.m.Control.NodeIds, 3)
	require.Len(t, runningIDs, 2)
	require.NotContains(t, runningIDs, drainedIDs[0])
	require.NotContains(t, runningIDs, drainedIDs[1])
}
