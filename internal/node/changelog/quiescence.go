package changelog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// An idle group is quiescent: its replicas receive no ticks, so they send nothing and no timeout
// advances. Raft's safety does not depend on ticks, and a read barrier still confirms the leader with
// messages, so quiescence affects only when a failure is noticed. These events end it:
// a proposal, a barrier without an answer, a new placement, a broken link to a member's node, and a
// silent leader in another group. journal/coordination.md has the alternatives.

const (
	// idleTicks without a write or a wake-up let a leader quiesce its group. It is short, so that a
	// record in every partition costs one round of heartbeats each, not several.
	idleTicks = 1
	// maxHeartbeatTicks separate the heartbeats that recordHeartbeat delays. If the number of heartbeats
	// grew with the latency, they would sustain an overload.
	maxHeartbeatTicks = 3 * heartbeatTicks
	// suspicionTicks of a leader's silence wake the group's voters, and the other groups that its node leads.
	suspicionTicks = 2 * maxHeartbeatTicks
)

// sentHeartbeat describes a leader's periodic heartbeat to one peer.
type sentHeartbeat struct {
	tick                       int64
	wasQuiescent, isUnanswered bool
}

// tickSchedule holds the groups that need the next tick.
type tickSchedule struct {
	mutex  sync.Mutex
	groups []*Group
	// suspectedNodes may have failed since the last tick.
	suspectedNodes map[NodeID]bool
	hasWork        chan struct{}
}

func (s *tickSchedule) addWork(add func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	add()
	select {
	case s.hasWork <- struct{}{}:
	default:
	}
}

func (s *tickSchedule) takeWork() (groups []*Group, suspectedNodes map[NodeID]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groups, s.groups = s.groups, nil
	suspectedNodes = maps.Clone(s.suspectedNodes)
	clear(s.suspectedNodes)
	return groups, suspectedNodes
}

// suspectNode wakes, at the next tick, the groups that a failure of the node would affect.
func (h *Host) suspectNode(nodeID NodeID) {
	h.schedule.addWork(func() { h.schedule.suspectedNodes[nodeID] = true })
}

// runTicks sets no timer while all groups are quiescent.
func (h *Host) runTicks() {
	for {
		idleStart := time.Now()
		select {
		case <-h.schedule.hasWork:
		case <-h.context.Done():
		}
		start := time.Now()
		if start.Sub(idleStart) > h.convertToDuration(electionTicks) {
			h.delay.mean.Store(int64(min(h.wal.GetSyncDelay(), h.delay.getMean()))) // The last burst of work says nothing about this one.
		}
		if !h.waitForTicks(1) {
			return
		}
		h.delay.recordSample(h.convertToDuration(1), max(time.Since(start)-h.convertToDuration(1), h.wal.GetSyncDelay()))
		groups, suspectedNodes := h.schedule.takeWork()
		for _, group := range groups {
			group.updateWithoutFlush(func() {
				if group.isScheduled = false; group.needsTick() {
					group.advanceTick()
				}
			})
		}
		h.messenger.flushMessages()
		if len(suspectedNodes) > 0 {
			h.wakeGroups(func(g *Group) bool {
				if suspectedNodes[g.leader.GetNodeID()] {
					h.startProbing(g.leader.GetNodeID())
				}
				return suspectedNodes[g.leader.GetNodeID()] || g.isLeader() &&
					slices.ContainsFunc(raftgroup.ListMembers(g.state.Membership), func(member uint64) bool { return suspectedNodes[memberID(member).GetNodeID()] })
			})
		}
	}
}

// wakeGroups calls isAffected with the mutex of each group held.
func (h *Host) wakeGroups(isAffected func(*Group) bool) {
	for _, group := range *h.groups.Load() {
		group.update(func() {
			if isAffected(group) {
				group.wakeAllReplicas()
			}
		})
	}
}

// WakeReplicas makes a quiescent group check that its leader is alive.
func (g *Group) WakeReplicas() { g.update(g.wakeAllReplicas) }

func (g *Group) wakeAllReplicas() {
	if g.isQuiescent && !g.isLeader() {
		g.sendWakeMessages()
	}
	g.wakeReplica()
}

// wakeReplica resumes the ticks of this replica. A leader's next heartbeat wakes its followers.
func (g *Group) wakeReplica() {
	g.isQuiescent, g.activityTick = false, g.tick
	for _, peer := range g.peers {
		peer.isQuiescent = false
	}
}

// sendWakeMessages makes a live leader send heartbeats, and starts the election timeouts of the other
// followers, which support no candidate until theirs has passed.
func (g *Group) sendWakeMessages() {
	for _, voter := range g.state.Membership.GetVoters() {
		if memberID(voter) != g.memberID {
			g.sendMessage(memberID(voter), &pb.RaftMessage{Body: &pb.RaftMessage_Wake{Wake: &pb.RaftEmpty{}}})
		}
	}
}

func (g *Group) scheduleTick() {
	if !g.isScheduled && g.needsTick() {
		g.isScheduled = true
		g.host.schedule.addWork(func() { g.host.schedule.groups = append(g.host.schedule.groups, g) })
	}
}

// needsTick is true for a quiescent leader until every follower has confirmed its own quiescence.
func (g *Group) needsTick() bool {
	if !g.isQuiescent || len(g.pendingWrites) > 0 || len(g.proposals.pending) > 0 ||
		g.barrier.collecting != nil || g.barrier.requested != nil || len(g.barrier.confirmed) > 0 {
		return true
	}
	isAwake := func(member uint64) bool {
		return memberID(member) != g.memberID && !g.getPeer(memberID(member)).isQuiescent
	}
	return g.isLeader() && (slices.ContainsFunc(g.state.Membership.Voters, isAwake) || slices.ContainsFunc(g.state.Membership.Learners, isAwake))
}

// needsHeartbeat is true for a quiescent follower that has ticked while it waited for a barrier. Its
// next barrier asks for heartbeats, since nothing else would reset its election timeout.
func (g *Group) needsHeartbeat() bool { return g.isQuiescent && g.tick > g.leaderContactTick }

// updateQuiescence runs at every tick.
func (g *Group) updateQuiescence() {
	if g.isLeader() {
		g.isQuiescent = g.canQuiesceGroup()
		return
	}
	silentTicks := g.tick - g.leaderContactTick
	if silentTicks == 0 || silentTicks%suspicionTicks != 0 {
		return
	}
	g.wakeReplica()
	g.sendWakeMessages()
	if silentTicks == suspicionTicks && g.leader != 0 {
		g.host.suspectNode(g.leader.GetNodeID())
		g.host.startProbing(g.leader.GetNodeID())
	}
}

// canQuiesceGroup excludes the control group, whose leader has work that no request announces.
func (g *Group) canQuiesceGroup() bool {
	isIdle := g.id != ControlGroupID && g.tick-g.activityTick >= idleTicks && g.appliedIndex == g.state.LastIndex &&
		!g.isCatchingUp() && g.isPlacementReached()
	if isIdle {
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			isIdle = isIdle && progress.Match == g.state.LastIndex
		})
	}
	return isIdle
}

// recordHeartbeat reports whether a heartbeat that no read barrier waits for is due. It is delayed if the
// last one is unanswered, if the peer is quiescent already, or if the group has just woken and may
// soon quiesce again.
func (g *Group) recordHeartbeat(peer *peerState) (isDue bool) {
	last := &peer.lastHeartbeat
	isDelayed := last.isUnanswered || g.isQuiescent && peer.isQuiescent || !g.isQuiescent && last.wasQuiescent
	if isDelayed && g.tick-last.tick < maxHeartbeatTicks {
		return false
	}
	*last = sentHeartbeat{tick: g.tick, wasQuiescent: g.isQuiescent, isUnanswered: true}
	return true
}

// followQuiescence runs before Raft sees the message. Reads leave a group quiescent.
func (g *Group) followQuiescence(peer *peerState, body *pb.RaftProtocolMessage) {
	switch raftpb.MessageType(body.Type) {
	case raftpb.MsgHeartbeat:
		// A replica that the map no longer names must stay awake to learn of its removal.
		g.isQuiescent = body.IsQuiescent && body.Term == g.state.Term && body.Commit == g.state.LastIndex &&
			g.proof == nil && !g.isDiverged() && g.isInitialized() && g.placement.mayContainNode(g.host.config.NodeID)
	case raftpb.MsgHeartbeatResp:
		peer.isQuiescent, peer.lastHeartbeat.isUnanswered = body.IsQuiescent, false
	case raftpb.MsgApp:
		// The heartbeat that quiesced this replica can overtake an append that only has the commit index.
		if len(body.Entries) > 0 || body.Term != g.state.Term || body.Index > g.state.LastIndex {
			g.wakeReplica()
		}
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
	default:
		g.wakeReplica()
	}
}
