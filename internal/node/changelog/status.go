package changelog

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// GetStatus returns the state of the group as this replica sees it.
func (g *Group) GetStatus() GroupStatus {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	membership := g.state.Membership
	status := GroupStatus{
		ID: g.id, Leader: g.leader.GetNodeID(), IsLeader: g.isLeader(),
		Term: g.state.Term, CommitIndex: g.state.CommitIndex, AppliedIndex: g.appliedIndex,
		Voters: listVoterNodes(membership.GetVoters(), g.memberID), Learners: raftgroup.CollectNodeIDs(membership.GetLearners()),
		ProgressingLearners: g.listProgressingLearners(),
		PlacementVersion:    membership.GetPlacementVersion(), RecoveryNumber: max(membership.GetRecovery().GetNumber(), g.state.DetachingRecoveryNumber),
		LogBytes: g.log.countBytes(0, g.state.LastIndex), ReadCount: g.barrier.readCount, HasConflict: g.state.HasConflict,
	}
	if verifier, replica := g.freshness.verifier, g.freshness.getStatus(); verifier != nil {
		status.Unproven, status.HasStaleMajority = true, verifier.HasStaleMajority(replica)
		status.AwaitedNodes = raftgroup.CollectNodeIDs(verifier.ListAwaitedVoters(replica))
	}
	if raftgroup.IsJoint(membership) {
		status.IncomingVoters, status.OutgoingVoters = raftgroup.CollectNodeIDs(raftgroup.ListIncomingVoters(membership)), raftgroup.CollectNodeIDs(raftgroup.ListOutgoingVoters(membership))
	}
	return status
}

func (g *Group) isLeader() bool { return g.role == raft.StateLeader }

func (g *Group) isLearner() bool {
	return slices.Contains(g.state.Membership.GetLearners(), uint64(g.memberID))
}

// isInitialized is false until a replica created by a leader has accepted its first snapshot.
func (g *Group) isInitialized() bool { return g.state.Membership != nil }

func (g *Group) isRestoring() bool { return g.appliedIndex < g.state.TruncatedIndex }

// isDiverged means that the replica's state or its log differs from another replica's.
func (g *Group) isDiverged() bool { return g.state.Diverged || g.state.HasConflict }

func (g *Group) getRecoveryNumber() uint64 { return g.state.Membership.GetRecovery().GetNumber() }

// isEmpty is true until the first snapshot of a replica that started without the group's state.
func (g *Group) isEmpty() bool { return g.state.LastIndex == 0 }

func (g *Group) isDetached() bool { return g.state.DetachingRecoveryNumber != 0 }

func (g *Group) hasRecentLeader() bool {
	return g.isLeader() || g.leader != 0 && g.tick-g.leaderContactTick < g.timing.ElectionTicks
}

func (g *Group) countCommittedBacklog() int64 {
	return g.log.countBytes(g.appliedIndex, g.state.CommitIndex)
}

// isCatchingUp means that this replica would be a poor voter or leader.
func (g *Group) isCatchingUp() bool {
	return !g.freshness.isProven() || g.isDiverged() || g.isEmpty() || g.isRestoring() || g.isDiskStalled() || g.host.isStopping.Load() || g.host.IsRecovering() ||
		g.host.backlog.IsApplyLagging(g.countCommittedBacklog())
}

// isDiskStalled means that a write has been waiting for a slow or full disk for several seconds.
func (g *Group) isDiskStalled() bool { return g.countPendingWriteTicks() > g.timing.LeaderlessTicks }

func (g *Group) countPendingWriteTicks() int64 {
	if len(g.pendingWrites) == 0 {
		return 0
	}
	return g.tick - g.pendingWrites[0].startTick
}

func (g *Group) findUnreadableReason() string {
	switch {
	case g.state.HasConflict:
		return "has one of two histories, and waits for `genswitch recover`"
	case !g.freshness.isProven():
		return "has not proven that its disk is current"
	case g.state.Diverged:
		return "has diverged from another replica"
	case g.isEmpty() || g.isRestoring():
		return "is loading a snapshot"
	case !g.isLeader() && g.space.isSuspended:
		return "has a full disk"
	case !g.isLeader() && g.tick-g.leaderContactTick > g.timing.LeaderlessTicks:
		return "has no leader"
	}
	return ""
}
