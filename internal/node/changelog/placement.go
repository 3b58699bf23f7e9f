package changelog

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/placement"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const (
	// absentReportLimit is how often a node must report a member absent before it is replaced. The
	// delay lets Bootstrap reach all nodes.
	absentReportLimit = leaderlessTicks / heartbeatTicks
	// blockedQueryLimit is the number of queries after which a leader gives up on a member's proof.
	blockedQueryLimit = inactiveTicks / retryTicks
	// stalledTicks without new data mean that a learner makes no progress. It is shorter than snapshotStallTicks.
	stalledTicks = 3 * inactiveTicks
)

// placementTarget is the membership that the cluster map asks for, and the leader's progress toward it.
type placementTarget struct {
	version uint64
	nodes   []NodeID
	// learners are the nodes whose replicas are never promoted.
	learners []NodeID
	// changeTick is when this replica learned of the placement.
	changeTick int64
	// creatingNodes have a CreateReplica call in progress.
	creatingNodes []NodeID
}

// SetPlacement names the nodes that should hold the group, with the preferred leader first. Call it
// on every replica. A leader converges one member at a time: it creates the replica, adds it as a
// learner, and exchanges it for another voter once it has caught up. It starts no change
// while version is below the version of the last membership change. The nodes in learners hold
// replicas that follow the log and pass read barriers, but do not vote.
func (g *Group) SetPlacement(version uint64, nodes []NodeID, learners ...NodeID) {
	g.update(func() {
		p := &g.placement
		isKnown := version == p.version && slices.Equal(nodes, p.nodes) && slices.Equal(learners, p.learners)
		if version >= p.version && len(nodes) > 0 && !isKnown {
			p.version, p.nodes, p.learners = version, slices.Clone(nodes), slices.Clone(learners)
			p.changeTick, g.transfers.lastReturnTime = g.tick, time.Time{}
			g.wakeAllReplicas()
		}
	})
}

// mayContainNode is true for every node until the placement is known.
func (p *placementTarget) mayContainNode(nodeID NodeID) bool {
	return len(p.nodes) == 0 || slices.Contains(p.nodes, nodeID) || slices.Contains(p.learners, nodeID)
}

func (g *Group) isPlacementCurrent() bool {
	return len(g.placement.nodes) > 0 && g.placement.version >= g.state.Membership.PlacementVersion
}

// isPlacementReached reports whether a leader has nothing left to do for the placement that it knows.
func (g *Group) isPlacementReached() bool {
	return !raftgroup.IsJoint(g.state.Membership) && (!g.isPlacementCurrent() || g.placement.nodes[0] == g.host.config.NodeID && g.planPlacementStep().IsReached)
}

// hasAppliedMemberships reports whether a leader has applied every membership change in its log, and all
// entries of earlier terms.
func (g *Group) hasAppliedMemberships() bool {
	return g.log.getTerm(g.appliedIndex) == g.state.Term && len(g.log.readMemberships(g.appliedIndex, g.state.LastIndex)) == 0
}

// canChangeMembership is false while a split is unapplied, so every membership lists the splits before it.
func (g *Group) canChangeMembership() bool {
	return g.isMembershipStable() && g.appliedIndex >= g.proposals.lastSplitIndex
}

// isMembershipStable reports whether this replica leads, knows the placement, and has no change in progress.
func (g *Group) isMembershipStable() bool {
	return g.isLeader() && g.isPlacementCurrent() && !raftgroup.IsJoint(g.state.Membership) && g.hasAppliedMemberships()
}

// isMemberPlaced reports whether member exists and is on a node that is to vote.
func (g *Group) isMemberPlaced(member uint64) bool {
	return slices.Contains(g.placement.nodes, memberID(member).GetNodeID()) && !g.getPeer(memberID(member)).isAbsent()
}

func (p *peerState) isAbsent() bool { return p.absentCount >= absentReportLimit }

// countBlockedQuery counts the queries of a proof that may wait for a node which never returns, while the group
// has a leader: that of a learner, or of a voter whose token's holder has left. The member cannot delete itself,
// since it may hold the last copy of an acknowledged entry, so its leader removes it and creates another.
func (g *Group) countBlockedQuery(sender memberID, query *pb.RaftStateQuery) {
	membership := g.state.Membership
	if !g.isLeader() || query.Nonce == 0 || !raftgroup.ContainsMember(membership, sender) {
		return
	}
	if slices.Contains(membership.Learners, uint64(sender)) ||
		query.Token != nil && !slices.Contains(raftgroup.CollectNodeIDs(membership.Voters), NodeID(query.Token.HolderNodeId)) {
		g.getPeer(sender).blockedQueryCount++
	}
}

// isMemberLost waits for a replaced identity to be silent under this leader and this placement. A voter that failed
// with it then no longer counts as healthy, and a disk that returned with the majority has time to register.
func (g *Group) isMemberLost(member memberID) bool {
	isReplaced, nodeID, peer := g.host.config.IsNodeReplaced, member.GetNodeID(), g.getPeer(member)
	isSilent := g.tick-max(peer.contactTick, g.proposals.roleChangeTick, g.placement.changeTick) >= leaderlessTicks
	return peer.blockedQueryCount >= blockedQueryLimit ||
		isSilent && !g.placement.mayContainNode(nodeID) && isReplaced(nodeID)
}

func (g *Group) listProgressingLearners() []NodeID {
	if !g.isLeader() {
		return nil
	}
	return raftgroup.CollectNodeIDs(slices.DeleteFunc(slices.Clone(g.state.Membership.Learners), func(learner uint64) bool {
		peer := g.getPeer(memberID(learner))
		return g.tick-peer.contactTick > leaderlessTicks || g.tick-peer.progressTick > stalledTicks
	}))
}

func (g *Group) planPlacementStep() placement.Step[NodeID] {
	ids := raftgroup.ListMembers(g.state.Membership)
	members := make([]placement.Member[NodeID], len(ids))
	for i, id := range ids {
		member := memberID(id)
		healthyTicks := g.countHealthyTicks(member)
		members[i] = placement.Member[NodeID]{
			ID: id, Node: member.GetNodeID(), IsVoter: i < len(g.state.Membership.Voters), IsLeader: member == g.memberID,
			IsAbsent: g.getPeer(member).isAbsent(), IsLost: g.isMemberLost(member), IsHealthy: healthyTicks > 0, IsStable: healthyTicks >= retryTicks,
		}
	}
	return placement.PlanStep(members, g.placement.nodes, g.placement.learners)
}

func (g *Group) countHealthyTicks(member memberID) int64 {
	return g.tick - g.getPeer(member).healthySinceTick
}

func (g *Group) updatePeerHealth() {
	g.node.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := g.getPeer(memberID(member))
		if peer.snapshotProgress.hasAdvanced() || progress.Match > peer.matchIndex || progress.Match >= g.state.CommitIndex {
			peer.progressTick = g.tick
		}
		peer.matchIndex = progress.Match
		peer.replicationLag.recordIndexes(g.tick, progress.Match, g.state.CommitIndex)
		isHealthy := progress.State == tracker.StateReplicate && !peer.isCatchingUp && g.tick-peer.contactTick < electionTicks/2 &&
			!g.isFarFromCommit(progress.Match)
		if !isHealthy && memberID(member) != g.memberID {
			peer.healthySinceTick = g.tick
			if g.tick-max(peer.contactTick, g.proposals.roleChangeTick) >= suspicionTicks {
				g.host.startProbing(memberID(member).GetNodeID())
			}
		}
	})
}

// convergePlacement takes the next step toward the placement. It runs on the leader at every tick.
func (g *Group) convergePlacement() {
	g.updatePeerHealth()
	if g.host.isStopping.Load() {
		g.transferToSuccessor()
		return
	}
	if g.resignIfOverdue() || g.yieldToFitterVoter() {
		return
	}
	if raftgroup.IsJoint(g.state.Membership) {
		g.finishVoterChange()
	}
	if !g.canChangeMembership() {
		return
	}
	step := g.planPlacementStep()
	for _, nodeID := range step.MissingNodes {
		g.startReplicaCreation(nodeID)
	}
	switch {
	case step.RemovedLearner != 0:
		next := g.state.Membership.CloneVT()
		next.Learners = raftgroup.SubtractMembers(next.Learners, step.RemovedLearner)
		g.proposeMembership(next)
	case step.AddedVoters != nil || step.RemovedVoters != nil:
		g.proposeMembership(raftgroup.EnterJoint(g.state.Membership, step.AddedVoters, step.RemovedVoters))
	case step.PlacedVoters != nil:
		g.yieldToPlacedVoter(step.PlacedVoters)
	}
}

// finishVoterChange leaves the joint membership, whatever the placement has become. An outgoing leader yields instead.
func (g *Group) finishVoterChange() {
	membership := g.state.Membership
	if slices.Contains(membership.RemovedVoters, uint64(g.memberID)) {
		for _, voter := range raftgroup.SubtractMembers(append(g.planPlacementStep().PlacedVoters, membership.Voters...), membership.RemovedVoters...) {
			if g.tryTransfer(memberID(voter), retryTicks) {
				return
			}
		}
	} else if g.hasAppliedMemberships() {
		g.proposeMembership(raftgroup.LeaveJoint(membership))
	}
}

// startReplicaCreation asks a node for an empty replica, and proposes it as a learner.
func (g *Group) startReplicaCreation(nodeID NodeID) {
	if slices.Contains(g.placement.creatingNodes, nodeID) {
		return
	}
	g.placement.creatingNodes = append(g.placement.creatingNodes, nodeID)
	membership := g.state.Membership
	g.host.startGoroutine(func() {
		member, err := g.requestReplica(nodeID, membership)
		if err != nil {
			g.logger.Debug("cannot create replica", "node", nodeID, "error", err)
			g.host.waitForTicks(retryTicks)
		}
		g.update(func() {
			g.placement.creatingNodes = slices.DeleteFunc(g.placement.creatingNodes, func(other NodeID) bool { return other == nodeID })
			isNew := !raftgroup.ContainsMember(membership, member) && !slices.Contains(membership.Excluded, uint64(member))
			if err == nil && isNew && g.state.Membership == membership && g.canChangeMembership() {
				next := membership.CloneVT()
				next.Learners = append(next.Learners, uint64(member))
				g.proposeMembership(next)
			}
		})
	})
}

// requestReplica must be called without mutex.
func (g *Group) requestReplica(nodeID NodeID, membership *pb.RaftMembership) (memberID, error) {
	ctx, cancel := context.WithTimeout(g.context, g.host.convertToDuration(inactiveTicks))
	defer cancel()
	client, envelope, err := g.host.messenger.connectToNode(nodeID)
	if err != nil {
		return 0, err
	}
	response, err := client.CreateReplica(ctx, &pb.RaftCreateReplicaRequest{Envelope: envelope, GroupId: uint32(g.id), Membership: membership})
	if err != nil {
		g.host.messenger.reportFailure(nodeID)
	}
	return memberID(response.GetMemberId()), err
}
