package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeadNodesThatShareAGroupAreReplacedInTurn(t *testing.T) {
	model := newPlannerModel(t, 9, 0, Layout{PartitionCount: 36})
	shared := model.m.Partitions[0].Placement.NodeIds
	firstID, secondID := shared[0], shared[1]
	model.downDurations[firstID], model.downDurations[secondID] = 2*DefaultDeadNodeTimeout, DefaultDeadNodeTimeout
	model.isCopyStalled = true
	require.Positive(t, model.runUntilStable())
	for _, placement := range getPlacements(model.m) {
		require.NotEqual(t, secondID, placement.Move.GetSourceNodeId())
	}
	model.isCopyStalled = false
	model.runUntilStable()
	for _, placement := range getPlacements(model.m) {
		require.Equal(t, slices.Contains(placement.NodeIds, firstID), slices.Contains(placement.NodeIds, secondID), "placement %v", placement)
	}
}
