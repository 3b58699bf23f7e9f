package changelog

import (
	"slices"
	"time"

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

// GetRecoveryNumber identifies the last recovery that has forced the group's membership, or is 0.
func (g *Group) GetRecoveryNumber() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getRecoveryNumber()
}

// IsLeader returns GroupStatus.IsLeader, at a fraction of the cost of GetStatus.
func IsLeader(g *Group) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isLeader()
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

// isDiskStalled means that a write or a read has been waiting for a slow or full disk for several seconds.
func (g *Group) isDiskStalled() bool { return g.countDiskWaitTicks() > g.timing.LeaderlessTicks }

// countDiskWaitTicks returns the age of the oldest pending write, or the node's read stall if that is longer.
func (g *Group) countDiskWaitTicks() int64 {
	stallTicks := int64(g.host.GetReadStall() / g.timing.TickInterval)
	if len(g.pendingWrites) == 0 {
		return stallTicks
	}
	return max(stallTicks, g.tick-g.pendingWrites[0].startTick)
}

// SetReadStall records for how long a read of the state machines has waited for the disk. A request can read before it proposes,
// so no commit or apply need be late.
func (h *Host) SetReadStall(duration time.Duration) {
	if h.readStall.Store(int64(duration)); duration > h.timing.ConvertToDuration(h.timing.LeaderlessTicks) {
		h.wakeGroups((*Group).isLeader)
	}
}

// GetReadStall returns the last argument of SetReadStall.
func (h *Host) GetReadStall() time.Duration { return time.Duration(h.readStall.Load()) }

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
