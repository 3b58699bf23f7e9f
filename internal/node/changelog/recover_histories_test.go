package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

func newProvenReport(nodeID NodeID, index uint64, voters ...NodeID) *pb.RaftReplicaReport {
	result := &pb.RaftReplicaReport{MemberId: uint64(raftgroup.NewMemberID(nodeID, 0)), IsProven: true, Membership: &pb.RaftMembership{Index: index}}
	for _, voter := range voters {
		result.Membership.Voters = append(result.Membership.Voters, uint64(raftgroup.NewMemberID(voter, 0)))
	}
	return result
}

func TestHistoriesConflictOnlyIfProvenMajorityLacksCommittedMembership(t *testing.T) {
	type report = pb.RaftReplicaReport
	for name, test := range map[string]struct {
		hasConflict   bool
		changeReports func(restored, added *report)
	}{
		"lost membership":           {true, func(_, _ *report) {}},
		"other voters at one index": {true, func(_, added *report) { added.Membership.Index = 5 }},
		"lagging voter":             {false, func(restored, added *report) { restored.Membership = added.Membership }},
		"commit not yet known":      {false, func(restored, added *report) { restored.ProposedMembers = added.Membership.Voters }},
		"unproven voter":            {false, func(restored, _ *report) { restored.IsProven = false }},
		"excluded member":           {false, func(restored, added *report) { restored.Membership.Excluded = []uint64{added.MemberId} }},
		"excluded majority":         {false, func(restored, added *report) { added.Membership.Excluded = []uint64{restored.MemberId} }},
		"removed member":            {false, func(_, added *report) { added.Membership.Index = 4 }},
	} {
		t.Run(name, func(t *testing.T) {
			restored, added := newProvenReport(2, 5, 1, 2, 3), newProvenReport(4, 9, 1, 2, 4)
			test.changeReports(restored, added)
			majorityNodes, otherNodes := FindConflictingHistories([]*report{added}, []*report{newProvenReport(1, 5, 1, 2, 3), restored, added})
			if test.hasConflict {
				require.Equal(t, [][]NodeID{{1, 2}, {4}}, [][]NodeID{majorityNodes, otherNodes})
			} else {
				require.Nil(t, otherNodes)
			}
		})
	}
}

func TestReplicaIsAbandonedOnlyIfAllLaterNodesOfItsHistoryAreLost(t *testing.T) {
	type reports = []*pb.RaftReplicaReport
	for name, test := range map[string]struct {
		others      reports
		firstLostID NodeID
		expected    []NodeID
	}{
		"later nodes are lost":       {reports{newProvenReport(1, 9, 1, 4, 5)}, 4, []NodeID{1}},
		"intact later history":       {reports{newProvenReport(1, 9, 1, 4, 5), newProvenReport(4, 9, 1, 4, 5)}, 5, nil},
		"later node without replica": {reports{newProvenReport(1, 9, 1, 4, 5)}, 5, nil},
		"last copy on a later node":  {reports{newProvenReport(4, 9, 4, 5, 6)}, 5, nil},
		"sole voter":                 {reports{newProvenReport(1, 9, 1)}, 4, nil},
		"one history":                {reports{newProvenReport(1, 5, 1, 2, 3)}, 4, nil},
	} {
		t.Run(name, func(t *testing.T) {
			all := append(reports{newProvenReport(2, 5, 1, 2, 3), newProvenReport(3, 5, 1, 2, 3)}, test.others...)
			nodes, _ := FindAbandonedReplicas(all, all, func(id NodeID) bool { return id >= test.firstLostID })
			require.Equal(t, test.expected, nodes)
		})
	}
}
