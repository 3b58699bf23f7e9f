package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestRunningMemberIsNeededUnlessTheOthersAreAMajority(t *testing.T) {
	groups, voters := []*clustermap.Partition{{ID: 1}}, []uint64{1, 2, 3}
	descriptions := clustermap.Descriptions{1: {1: {LeaderNodeId: 1, Voters: voters}}}
	descriptions[2], descriptions[3] = descriptions[1], descriptions[1]
	require.False(t, isNeededForMajority(1, groups, descriptions))
	require.False(t, isNeededForMajority(2, groups, descriptions))
	delete(descriptions, 3)
	require.True(t, isNeededForMajority(1, groups, descriptions))
	require.True(t, isNeededForMajority(2, groups, descriptions))
}
