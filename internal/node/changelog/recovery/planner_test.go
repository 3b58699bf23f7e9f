package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

func TestPlanRecoveryCountsNoEmptyOrExcludedReplica(t *testing.T) {
	empty := &pb.RaftReplicaReport{MemberId: 1, IsProven: true, Membership: &pb.RaftMembership{Index: 5, Voters: []uint64{1, 2, 3}}}
	removed := &pb.RaftReplicaReport{MemberId: 4, IsProven: true, LastTerm: 1, LastIndex: 2, Membership: &pb.RaftMembership{Index: 1, Voters: []uint64{2, 3, 4}}}
	require.Same(t, removed, Planner{Number: 1}.PlanGroup([]*pb.RaftReplicaReport{removed, empty}).Source)
	empty.Membership.Excluded = []uint64{4}
	require.Nil(t, Planner{Number: 1}.PlanGroup([]*pb.RaftReplicaReport{removed, empty}))
}

type report = pb.RaftReplicaReport

func listMemberIDs(nodes ...raftgroup.NodeID) (members []uint64) {
	for _, nodeID := range nodes {
		members = append(members, uint64(raftgroup.NewMemberID(nodeID, 0)))
	}
	return members
}

// newReport describes a proven member of a group with the voters 1, 2 and 3 and the learner 4.
func newReport(nodeID raftgroup.NodeID, term, index uint64, changes ...func(*report)) *report {
	result := &report{
		MemberId: listMemberIDs(nodeID)[0], IsProven: true, LastTerm: term, LastIndex: index, CommitTerm: term, CommitIndex: index,
		Membership: &pb.RaftMembership{Index: 1, Voters: listMemberIDs(1, 2, 3), Learners: listMemberIDs(4)},
	}
	for _, change := range changes {
		change(result)
	}
	return result
}

func setConflict(r *report) { r.HasConflict, r.IsDiverged = true, true }

func TestPlanForcesMembershipUnlessProvenMajoritySurvives(t *testing.T) {
	unproven, redacted := func(r *report) { r.IsProven = false }, func(r *report) { r.IsRedacted = true }
	for name, test := range map[string]struct {
		reports  []*report
		isIntact bool
		voters   []raftgroup.NodeID
	}{
		"a proven majority":     {[]*report{newReport(1, 2, 9), newReport(2, 2, 8)}, true, []raftgroup.NodeID{1, 2, 3}},
		"an unproven majority":  {[]*report{newReport(1, 2, 9), newReport(2, 2, 8, unproven)}, false, []raftgroup.NodeID{1, 2}},
		"a lagging learner":     {[]*report{newReport(1, 2, 9), newReport(4, 2, 8)}, false, []raftgroup.NodeID{1}},
		"a learner is ahead":    {[]*report{newReport(1, 2, 8), newReport(4, 2, 9)}, false, []raftgroup.NodeID{1, 4}},
		"a redacted source":     {[]*report{newReport(1, 2, 8, unproven), newReport(2, 2, 9, redacted)}, false, []raftgroup.NodeID{2}},
		"an equal redacted log": {[]*report{newReport(1, 2, 9, unproven), newReport(2, 2, 9, redacted)}, false, []raftgroup.NodeID{2}},
		"a lesser redacted log": {[]*report{newReport(1, 2, 9, unproven), newReport(2, 2, 8, redacted)}, false, []raftgroup.NodeID{1}},
		"a stopped minority":    {[]*report{newReport(1, 2, 9), newReport(2, 2, 9), newReport(3, 2, 9, setConflict)}, false, []raftgroup.NodeID{1, 2, 3}},
	} {
		plan := Planner{Number: 7}.PlanGroup(test.reports)
		require.Equal(t, test.isIntact, plan.IsIntact, name)
		require.Equal(t, test.isIntact, len(plan.Recipients) == 0, name)
		require.Equal(t, test.voters, raftgroup.CollectNodeIDs(plan.Membership.Voters), name)
	}
}

func TestSelectHistoryDiscardsOnlyReplicasThatConflictWithChosenOne(t *testing.T) {
	const restoredTerm, rebootedTerm = 5000, 9000
	jumpTo := func(term uint64) func(*report) {
		return func(r *report) { r.Membership.TermJumps = []*pb.RaftTermJump{{Index: 11, Term: term, PreviousTerm: 2}} }
	}
	original, restored, common := newReport(4, 3, 50), newReport(1, restoredTerm, 90, jumpTo(restoredTerm)), newReport(2, 2, 10)
	recovered := newReport(1, restoredTerm, 20, jumpTo(restoredTerm), func(r *report) { r.Membership.Recovery = &pb.RaftRecovery{Number: 7} })
	withRestoredTail := newReport(2, 2, 10, func(r *report) { r.LastTerm, r.LastIndex = restoredTerm, 11 })
	withOriginalMembership := newReport(2, 2, 10, func(r *report) { r.Membership.Term, r.Membership.Index = 3, 40 })
	for name, test := range map[string]struct {
		reports       []*report
		preferredNode raftgroup.NodeID
		discarded     []*report
	}{
		"one history":                       {reports: []*report{common, original}},
		"the original one, though shorter":  {reports: []*report{restored, common, original}, discarded: []*report{restored}},
		"the preferred one":                 {reports: []*report{restored, common, original}, preferredNode: 1, discarded: []*report{original}},
		"that of a later recovery":          {reports: []*report{recovered, original}, discarded: []*report{original}},
		"the longer one, if both rebooted":  {reports: []*report{restored, newReport(4, rebootedTerm, 95, jumpTo(rebootedTerm))}, discarded: []*report{restored}},
		"an uncommitted entry of the other": {reports: []*report{restored, withRestoredTail, original}, discarded: []*report{restored, withRestoredTail}},
		"equal commit indexes":              {reports: []*report{withOriginalMembership, newReport(1, 4, 10)}, discarded: []*report{withOriginalMembership}},
		"a membership without its entries":  {reports: []*report{restored, withOriginalMembership}, discarded: []*report{withOriginalMembership}},
	} {
		kept, discarded := Planner{PreferredNode: test.preferredNode}.SelectHistory(test.reports)
		require.Equal(t, test.discarded, discarded, name)
		require.Len(t, kept, len(test.reports)-len(discarded), name)
	}
}
