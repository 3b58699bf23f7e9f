package changelog

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// absentReportLimit is how often a node must report a member absent before it is replaced. The
	// delay lets Bootstrap reach all nodes.
	absentReportLimit = leaderlessTicks / heartbeatTicks
)

// placement is the membership that the cluster map asks for, and the leader's progress toward it.
type placement struct {
	version uint64
	nodes   []NodeID
	// learners are the nodes whose replicas are never promoted.
	learners []NodeID
	// creatingNodes have a CreateReplica call in progress.
	creatingNodes []NodeID
}

// SetPlacement names the nodes that should hold the group, with the preferred leader first. Call it
// on every replica. A leader converges one member at a time: it creates the replica, adds it as a
// learner, promotes it once it has caught up, and only then removes other voters. It does nothing
// while version is below the version of the last membership change. The nodes in learners hold
// replicas that follow the log and pass read barriers, but do not vote.
func (g *Group) SetPlacement(version uint64, nodes []NodeID, learners ...NodeID) {
	g.update(func() {
		p := &g.placement
		isKnown := version == p.version && slices.Equal(nodes, p.nodes) && slices.Equal(learners, p.learners)
		if version >= p.version && len(nodes) > 0 && !isKnown {
			p.version, p.nodes, p.learners = version, slices.Clone(nodes), slices.Clone(learners)
			g.transfers.lastReturnTime = time.Time{}
			g.wakeAllReplicas()
		}
	})
}

// mayContainNode is true for every node until the placement is known.
func (p *placement) mayContainNode(nodeID NodeID) bool {
	return len(p.nodes) == 0 || slices.Contains(p.nodes, nodeID) || slices.Contains(p.learners, nodeID)
}

// isPlacementReached reports whether a leader has nothing left to do for the placement that it knows.
func (g *Group) isPlacementReached() bool {
	p, current := &g.placement, g.state.Membership
	if len(p.nodes) == 0 || p.version < current.PlacementVersion {
		return true
	}
	return p.nodes[0] == g.host.config.NodeID && len(current.Voters) == len(p.nodes) && len(g.findPlacedVoters()) == len(p.nodes) &&
		len(current.Learners) == len(p.learners) &&
		!slices.ContainsFunc(current.Learners, func(learner uint64) bool { return !g.isMemberOn(p.learners, learner) })
}

// canChangeMembership requires that the leader has applied every membership change in its log.
func (g *Group) canChangeMembership() bool {
	return g.isLeader() && len(g.placement.nodes) > 0 && g.placement.version >= g.state.Membership.PlacementVersion &&
		g.log.getTerm(g.appliedIndex) == g.state.Term && len(g.log.readMemberships(g.appliedIndex, g.state.LastIndex)) == 0
}

// isMemberPlaced reports whether member exists and is on a node that is to vote.
func (g *Group) isMemberPlaced(member uint64) bool { return g.isMemberOn(g.placement.nodes, member) }

func (g *Group) isMemberOn(nodes []NodeID, member uint64) bool {
	return slices.Contains(nodes, memberID(member).getNodeID()) && g.getPeer(memberID(member)).absentCount < absentReportLimit
}

func (g *Group) findMember(members []uint64, nodeID NodeID) (member uint64, isPresent bool) {
	for _, member := range members {
		if g.isMemberOn([]NodeID{nodeID}, member) {
			return member, true
		}
	}
	return 0, false
}

// findPlacedVoters returns the voters that the placement names, in its order.
func (g *Group) findPlacedVoters() (voters []uint64) {
	for _, nodeID := range g.placement.nodes {
		if voter, isPresent := g.findMember(g.state.Membership.Voters, nodeID); isPresent {
			voters = append(voters, voter)
		}
	}
	return voters
}

func (g *Group) countHealthyTicks(member memberID) int64 {
	return g.tick - g.getPeer(member).healthySinceTick
}

func (g *Group) updatePeerHealth() {
	g.node.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := g.getPeer(memberID(member))
		isHealthy := progress.State == tracker.StateReplicate && !peer.isCatchingUp && g.tick-peer.contactTick < electionTicks/2 &&
			g.log.countBytes(progress.Match, g.state.CommitIndex) <= 2*g.host.config.GroupBacklogBytes
		if !isHealthy && memberID(member) != g.memberID {
			peer.healthySinceTick = g.tick
			if g.tick-max(peer.contactTick, g.proposals.roleChangeTick) >= suspicionTicks {
				g.host.startProbing(memberID(member).getNodeID())
			}
		}
	})
}

// convergePlacement takes the next step toward the placement. It runs on the leader at every tick.
func (g *Group) convergePlacement() {
	g.updatePeerHealth()
	current := g.state.Membership
	if g.host.isStopping.Load() {
		g.transferToSuccessor()
		return
	}
	if g.yieldToFitterVoter() || !g.canChangeMembership() {
		return
	}
	for _, learner := range current.Learners {
		isPlaced := g.isMemberPlaced(learner)
		if isPlaced && g.countHealthyTicks(memberID(learner)) < retryTicks || g.isMemberOn(g.placement.learners, learner) {
			continue
		}
		next := current.CloneVT()
		if next.Learners = subtractMembers(next.Learners, learner); isPlaced {
			next.Voters = append(next.Voters, learner)
		}
		g.proposeMembership(next)
		return
	}
	members := listMembers(current)
	for _, nodeID := range slices.Concat(g.placement.nodes, g.placement.learners) {
		if _, isPresent := g.findMember(members, nodeID); !isPresent {
			g.startReplicaCreation(nodeID)
		}
	}
	placedVoters := g.findPlacedVoters()
	if len(placedVoters) < len(g.placement.nodes) || g.removeUnplacedVoter() {
		return
	}
	g.yieldToPlacedVoter(placedVoters)
}

// removeUnplacedVoter proposes a removal that leaves a healthy majority. The leader never removes
// itself: it transfers the leadership instead.
func (g *Group) removeUnplacedVoter() (isProposed bool) {
	for _, voter := range g.state.Membership.Voters {
		if g.isMemberPlaced(voter) || memberID(voter) == g.memberID {
			continue
		}
		next := g.state.Membership.CloneVT()
		next.Voters = subtractMembers(next.Voters, voter)
		healthyCount := 0
		for _, remaining := range next.Voters {
			if g.countHealthyTicks(memberID(remaining)) > 0 {
				healthyCount++
			}
		}
		if healthyCount > len(next.Voters)/2 {
			g.proposeMembership(next)
			return true
		}
	}
	return false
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
			isNew := !containsMember(membership, member) && !slices.Contains(membership.Excluded, uint64(member))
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
