package changelog

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// RecoveryPlan is the next step of one group's recovery.
type RecoveryPlan struct {
	// Membership is what the group continues with. Its Recovery is the last one that may have lost entries, or nil.
	Membership *pb.RaftMembership
	// Recipients are the nodes that need Membership.
	Recipients []NodeID
	// Source is the surviving voter with the greatest log.
	Source *pb.RaftReplicaReport
	// Voters are the nodes of the surviving voters.
	Voters []NodeID
	// HasObsoleteLeader means that a replica still knows a leader, although a majority is missing. That ends
	// after an election timeout, unless the missing nodes are running.
	HasObsoleteLeader bool
	// IsIntact means that a proven majority survives, so that Membership is not forced.
	IsIntact bool
	// Leader is 0 until a proven majority has a leader that has applied all entries of earlier terms.
	Leader NodeID
}

// PlanRecovery returns nil if no member among reports, which are all surviving replicas of one group, has its state.
// number identifies this recovery, and finishedNumber the last one that was completed.
func PlanRecovery(reports []*pb.RaftReplicaReport, number, finishedNumber uint64) *RecoveryPlan {
	if len(reports) == 0 {
		return nil
	}
	membership, survivors, hasLeader := reports[0].Membership, survivorSet{}, false
	for _, report := range reports {
		membership = raftgroup.MergeMemberships(membership, report.Membership)
	}
	for _, report := range reports {
		if raftgroup.ContainsMember(membership, memberID(report.MemberId)) {
			survivors[report.MemberId], hasLeader = report, hasLeader || report.HasLeader
		}
	}
	if survivors.findGreatestLog(raftgroup.ListMembers(membership)) == nil {
		return nil
	}
	plan := &RecoveryPlan{Membership: membership, HasObsoleteLeader: hasLeader && !raftgroup.HasMajority(membership, survivors.hasMember)}
	plan.IsIntact = raftgroup.HasMajority(membership, survivors.isProven) && survivors.findGreatestLog(membership.Voters) != nil
	if !plan.IsIntact {
		plan.Membership = survivors.forceMembership(membership, number, finishedNumber)
	}
	// Under a leader, unproven voters catch up by themselves, or wait for a lost one until it steps down. Diverged ones do neither.
	isBlocked := !plan.IsIntact && (!hasLeader || slices.ContainsFunc(reports, (*pb.RaftReplicaReport).GetIsDiverged))
	plan.Source = survivors.findGreatestLog(plan.Membership.Voters)
	for _, report := range reports {
		nodeID := memberID(report.MemberId).GetNodeID()
		if isBlocked || plan.IsIntact && report.Membership.Recovery.GetNumber() < membership.Recovery.GetNumber() {
			plan.Recipients = append(plan.Recipients, nodeID)
		}
		if slices.Contains(plan.Membership.Voters, report.MemberId) {
			if plan.Voters = append(plan.Voters, nodeID); plan.IsIntact && report.IsEstablishedLeader {
				plan.Leader = nodeID
			}
		}
	}
	return plan
}

// FindConflictingHistories returns the nodes of two histories of one group, or nil. Each of reports must have been taken after all earlierReports.
//
// The successor of a membership is committed by a majority of it. So if a proven majority has no successor although a
// later membership was committed, their disks have lost it, and they continue on their own.
func FindConflictingHistories(earlierReports, reports []*pb.RaftReplicaReport) (majorityNodes, otherNodes []NodeID) {
	// A recovery has already given up the history of the members that it excluded.
	var excluded []uint64
	survivors := survivorSet{}
	for _, report := range reports {
		survivors[report.MemberId], excluded = report, raftgroup.UniteMembers(excluded, report.Membership.Excluded)
	}
	for _, member := range excluded {
		delete(survivors, member)
	}
	for _, report := range reports {
		current := report.Membership
		var others []uint64
		for _, earlier := range earlierReports {
			isAlternative := earlier.Membership.Index == current.Index &&
				len(raftgroup.SubtractMembers(raftgroup.ListMembers(earlier.Membership), slices.Concat(raftgroup.ListMembers(current), excluded)...)) > 0
			if survivors.hasMember(earlier.MemberId) && (earlier.Membership.Index > current.Index || isAlternative) {
				others = append(others, earlier.MemberId)
			}
		}
		members := slices.DeleteFunc(raftgroup.SubtractMembers(raftgroup.ListMembers(current), others...), func(member uint64) bool {
			return !survivors.hasMember(member) || survivors[member].Membership.Index > current.Index
		})
		lacksSuccessor := func(voter uint64) bool {
			return slices.Contains(members, voter) && survivors.isProven(voter) && len(survivors[voter].ProposedMembers) == 0
		}
		if len(others) > 0 && raftgroup.HasMajority(current, lacksSuccessor) {
			return raftgroup.CollectNodeIDs(members), raftgroup.CollectNodeIDs(others)
		}
	}
	return nil, nil
}

// FindAbandonedReplicas returns the nodes of the voters of current, the membership of a proven majority, that have adopted
// another history's membership. It returns nil unless that history has no majority left, and all its other members are on lost nodes.
func FindAbandonedReplicas(earlierReports, reports []*pb.RaftReplicaReport, isLost func(NodeID) bool) (nodes []NodeID, current *pb.RaftMembership) {
	majorityNodes, otherNodes := FindConflictingHistories(earlierReports, reports)
	others := survivorSet{}
	for _, report := range reports {
		switch nodeID := GetMemberNodeID(report.MemberId); {
		case slices.Contains(otherNodes, nodeID):
			others[report.MemberId] = report
		case slices.Contains(majorityNodes, nodeID):
			current = raftgroup.MergeMemberships(report.Membership, current)
		}
	}
	for member, report := range others {
		addedNodes := raftgroup.CollectNodeIDs(raftgroup.SubtractMembers(raftgroup.ListMembers(report.Membership), raftgroup.ListMembers(current)...))
		if !slices.Contains(current.Voters, member) || raftgroup.HasMajority(report.Membership, others.hasMember) ||
			len(addedNodes) == 0 || len(slices.DeleteFunc(addedNodes, isLost)) > 0 {
			return nil, nil
		}
	}
	return otherNodes, current
}

// PredictChildReport returns the first report of the replica that ancestor creates once it has caught up. That is
// empty unless its log has the split's entry or split.HasState is set, since it may catch up by a snapshot.
func PredictChildReport(ancestor *pb.RaftReplicaReport, split Split) *pb.RaftReplicaReport {
	report := &pb.RaftReplicaReport{
		GroupId: uint32(split.ID), MemberId: ancestor.MemberId, Membership: &pb.RaftMembership{Index: bootstrapIndex, Voters: split.Voters},
		IsProven: ancestor.IsProven, IsDiverged: ancestor.IsDiverged,
	}
	if split.HasState || ancestor.LastIndex >= split.Index && ancestor.LastTerm >= split.Term {
		report.LastTerm, report.LastIndex, report.CommitIndex = 1, bootstrapIndex, bootstrapIndex
	}
	return report
}

// GetMemberNodeID returns the node of the MemberId in a report.
func GetMemberNodeID(member uint64) NodeID { return memberID(member).GetNodeID() }

// survivorSet holds the reports of a group's members, by member ID.
type survivorSet map[uint64]*pb.RaftReplicaReport

func (s survivorSet) hasMember(member uint64) bool { return s[member] != nil }

func (s survivorSet) isProven(member uint64) bool {
	return s[member].GetIsProven() && !s[member].IsDiverged
}

// findGreatestLog returns the first of members with the greatest log, or nil if all are missing or empty.
func (s survivorSet) findGreatestLog(members []uint64) (greatest *pb.RaftReplicaReport) {
	for _, member := range members {
		if (entryID{Term: greatest.GetLastTerm(), Index: greatest.GetLastIndex()}).IsBefore(entryID{Term: s[member].GetLastTerm(), Index: s[member].GetLastIndex()}) {
			greatest = s[member]
		}
	}
	return greatest
}

// forceMembership keeps the surviving voters, and promotes a learner whose log is greater than all of theirs.
// It excludes all other members, and those that uncommitted entries would add.
func (s survivorSet) forceMembership(current *pb.RaftMembership, number, finishedNumber uint64) *pb.RaftMembership {
	forced := &pb.RaftMembership{
		Excluded: raftgroup.ListMembers(current), Promoted: raftgroup.SubtractMembers([]uint64{s.findGreatestLog(raftgroup.ListMembers(current)).MemberId}, current.Voters...),
		Recovery: &pb.RaftRecovery{VoterCount: uint32(len(current.Voters))},
	}
	voters := slices.DeleteFunc(slices.Concat(current.Voters, forced.Promoted), func(voter uint64) bool { return !s.hasMember(voter) })
	for _, voter := range voters {
		forced.Excluded = raftgroup.UniteMembers(forced.Excluded, s[voter].ProposedMembers)
		forced.Recovery.CommitIndex = max(forced.Recovery.CommitIndex, s[voter].CommitIndex)
		if s.isProven(voter) && slices.Contains(current.Voters, voter) {
			forced.Recovery.ProvenCount++
		}
	}
	if current.Recovery.GetNumber() > finishedNumber {
		forced.Recovery = current.Recovery.CloneVT()
	}
	forced.Excluded, forced.Recovery.Number = raftgroup.SubtractMembers(forced.Excluded, voters...), number
	return raftgroup.MergeMemberships(current, forced)
}
