package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsettledGroupLeavesFullDiskOnlyIfThatNodeIsNoVoterYet(t *testing.T) {
	for voterCount, expectsMove := range map[int]bool{2: true, 3: false} {
		model := newPlannerModel(t, 4, 0, Layout{PartitionCount: 1})
		partition := model.m.Partitions[0]
		fullNodeID := partition.Placement.NodeIds[2]
		model.fullNodes[fullNodeID] = true
		observed := model.buildObservation()
		group := observed.groups[partition.Id]
		group.isSettled, group.voters = false, slices.Clone(partition.Placement.NodeIds[:voterCount])
		observed.groups[partition.Id] = group
		planPlacement(model.m, observed)
		require.Equal(t, expectsMove, getFirstMove(partition.Placement).GetSourceNodeId() == fullNodeID, "voterCount=%d", voterCount)
	}
}
