package changelog

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// RecoveryAction is what RecoverGroups did to one replica.
type RecoveryAction string

const (
	// RecoveryStoppedWaiting means that an unproven replica no longer waits for the lost nodes, or for a
	// current disk. Entries that only lost nodes and old disks had acknowledged are lost.
	RecoveryStoppedWaiting RecoveryAction = "stopped_waiting"
	// RecoveryForcedMembership means that the majority was lost, and that the surviving voters now form
	// the group. Entries that only the lost nodes held are lost.
	RecoveryForcedMembership RecoveryAction = "forced_membership"
	// RecoveryRefused means that the majority was declared lost, but that the group has a leader.
	RecoveryRefused RecoveryAction = "refused"
	// RecoveryNoVoter means that no voter survives, so the group cannot be recovered.
	RecoveryNoVoter RecoveryAction = "no_voter"
)

// GroupRecovery reports on one replica that RecoverGroups found affected.
type GroupRecovery struct {
	ID     GroupID
	Action RecoveryAction
	// LastIndex is the end of this replica's log. The group resumes from the greatest surviving log.
	LastIndex uint64
	// Voters are the surviving voters.
	Voters []NodeID
}

// RecoverGroups makes this node's replicas carry on without the lost nodes, which may lose
// acknowledged entries. Call it on every surviving node. The lost nodes must never run again with
// their old data: a majority of them would form a second group.
func (h *Host) RecoverGroups(ctx context.Context, lost []NodeID) ([]GroupRecovery, error) {
	var report []GroupRecovery
	for _, group := range h.GetGroups() {
		group.update(func() {
			group.wakeAllReplicas()
			if recovery := group.recoverReplica(lost); recovery.Action != "" {
				group.logger.Warn("operator recovery", "action", recovery.Action, "lost_nodes", lost)
				report = append(report, recovery)
			}
		})
	}
	select {
	case <-h.appendRecords():
		return report, nil
	case <-h.context.Done():
		return report, errHostStopped
	case <-ctx.Done():
		return report, ctx.Err()
	}
}

func (g *Group) recoverReplica(lost []NodeID) GroupRecovery {
	if g.learnMembership(g.findCommittedMembership()); g.isStopped || !g.isInitialized() {
		return GroupRecovery{}
	}
	isLost := func(member uint64) bool { return slices.Contains(lost, memberID(member).getNodeID()) }
	membership := g.state.Membership
	survivors := slices.DeleteFunc(slices.Clone(membership.Voters), isLost)
	recovery := GroupRecovery{ID: g.id, LastIndex: g.state.LastIndex, Voters: collectNodeIDs(survivors)}
	switch {
	case hasMajority(membership, func(voter uint64) bool { return !isLost(voter) }):
		if slices.ContainsFunc(g.findAwaitedVoters(), isLost) || g.hasStaleMajority() {
			recovery.Action, g.proof.acceptsLoss = RecoveryStoppedWaiting, true
			g.proof.lostNodes = append(g.proof.lostNodes, lost...)
		}
	case len(survivors) == 0:
		recovery.Action = RecoveryNoVoter
	case isLost(uint64(g.memberID)) || g.isLeader() || g.leader != 0 && g.tick-g.leaderContactTick < electionTicks:
		recovery.Action = RecoveryRefused
		// The leader may be a survivor that has recovered. No entry holds the membership that it forced.
		g.sendStateQuery(&pb.RaftStateQuery{})
	default:
		recovery.Action = RecoveryForcedMembership
		g.forceMembership(survivors)
	}
	return recovery
}

// forceMembership excludes all members but survivors, including those that uncommitted entries would
// add. Learners are excluded too, because they may have applied entries that no survivor holds.
func (g *Group) forceMembership(survivors []uint64) {
	members := listMembers(g.state.Membership)
	for _, uncommitted := range g.log.readMemberships(g.state.Membership.Index, g.state.LastIndex) {
		members = append(members, subtractMembers(listMembers(uncommitted), members...)...)
	}
	// The proof makes the survivors compare all their logs before they elect a leader.
	g.startProof()
	g.proof.acceptsLoss, g.state.ShutdownToken = true, nil
	g.adoptMembership(&pb.RaftMembership{Excluded: subtractMembers(members, survivors...)})
}
