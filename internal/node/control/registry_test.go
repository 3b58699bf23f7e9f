package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestReplacedIdentityReclaimsItsPlacements(t *testing.T) {
	m := buildTestMap(t, 5, Layout{}).Encoded
	before := m.CloneVT()
	registerNode(m, &pb.NodeInfo{Id: 9, Address: "node2"})
	registerNode(m, &pb.NodeInfo{Id: 2, Address: "node2"})
	before.ReplacedNodes = []*pb.NodeInfo{{Id: 9, Address: "node2"}}
	require.True(t, m.EqualVT(before), "the map is %v, expected %v", m, before)
}

func TestReplacedIdentityIsRetiredOnceNoGroupCountsIt(t *testing.T) {
	model := newPlannerModel(t, 5, 0, Layout{})
	earlierObservation := model.buildObservation()
	registerNode(model.m, &pb.NodeInfo{Id: 9, Address: "node2"})
	planWithObservation := func(change func(*observation)) []uint64 {
		observed := model.buildObservation()
		observed.nodes[2] = nodeObservation{isReplaced: true}
		change(observed)
		planPlacement(model.m, observed)
		return model.m.RetiredNodeIds
	}
	require.Empty(t, planWithObservation(func(observed *observation) { *observed = *earlierObservation }))
	require.Empty(t, planWithObservation(func(observed *observation) { observed.raftMembers = map[uint64]bool{2: true} }))
	require.Empty(t, planWithObservation(func(observed *observation) { delete(observed.groups, 1) }))
	require.Equal(t, []uint64{2}, planWithObservation(func(*observation) {}))
	registerNode(model.m, &pb.NodeInfo{Id: 2, Address: "node2"})
	require.Empty(t, model.m.ReplacedNodes)
	require.EqualValues(t, 9, model.m.Nodes[1].Id)
}

func TestVoterAtNewAddressReplacesItsFailedSuccessor(t *testing.T) {
	for name, scenario := range map[string]struct {
		voters       []uint64
		downDuration time.Duration
		expected     []uint64
	}{
		"the successor has failed":         {[]uint64{1, 2, 3}, learnerTimeout, []uint64{1, 2, 3}},
		"the successor may be restarting":  {[]uint64{1, 2, 3}, time.Second, []uint64{1, 9, 3}},
		"the successor has become a voter": {[]uint64{1, 2, 3, 9}, learnerTimeout, []uint64{1, 9, 3}},
		"the voter has been removed":       {[]uint64{1, 3}, learnerTimeout, []uint64{1, 9, 3}},
	} {
		model := newPlannerModel(t, 3, 0, Layout{})
		registerNode(model.m, &pb.NodeInfo{Id: 9, Address: "node2"})
		registerNode(model.m, &pb.NodeInfo{Id: 2, Address: "node4"})
		model.downDurations[9] = scenario.downDuration
		observed := model.buildObservation()
		for id, group := range observed.groups {
			group.voters, group.isSettled = scenario.voters, false
			observed.groups[id] = group
		}
		planPlacement(model.m, observed)
		for _, placement := range getPlacements(model.m) {
			require.ElementsMatch(t, scenario.expected, placement.NodeIds, name)
		}
	}
}

func TestDrainStaysWithReplacedIdentity(t *testing.T) {
	model := newPlannerModel(t, 5, 0, Layout{})
	_, err := model.drainNode(2)
	require.NoError(t, err)
	registerNode(model.m, &pb.NodeInfo{Id: 9, Address: "node2"})
	status, err := applyDrain(model.m, &pb.DrainNodeRequest{Node: clustermap.NodeID(2).String()})
	require.NoError(t, err)
	require.True(t, status.Node.IsDraining)
	require.False(t, model.m.Nodes[1].IsDraining)
}

func TestDrainRefusesAddressOfTwoMembers(t *testing.T) {
	model := newPlannerModel(t, 5, 0, Layout{})
	registerNode(model.m, &pb.NodeInfo{Id: 3, Address: "node2"})
	_, err := model.drainNode(2)
	require.True(t, apierror.HasCode(err, apierror.InvalidRequest), "the error is %v", err)
	require.Equal(t, 5, countStayingNodes(model.m))
}
