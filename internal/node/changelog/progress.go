package changelog

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A leader can exchange heartbeats and still commit, apply or confirm nothing. Whatever the cause, one whose oldest entry
// or barrier is overdue leaves the group to voters that are not late themselves. An overload of all replicas
// therefore moves nothing. A replica that has resigned counts as late. It cannot tell its own latency from
// that of its leader, so a leader ignores such penalties once it has led for the length of one. A network that is slow
// for all thus costs one election for each penalty.
const (
	overdueTicks = 3 * electionTicks
	// A replica is late for overdueTicks after its own write or apply has taken lateTicks. This is also the limit of
	// barriers: a rollback needs a dozen round trips, and the renewal of a router's lease can wait for two barriers.
	lateTicks = electionTicks
	// A leader that has resigned is late for minPenaltyTicks, which doubles with each repetition.
	minPenaltyTicks, maxPenaltyTicks = inactiveTicks, 16 * inactiveTicks
)

// lagMeter measures how long one log index takes to reach another.
type lagMeter struct {
	targetIndex uint64
	// lastTickCount is the time that the previous target took.
	startTick, lastTickCount int64
}

func (m *lagMeter) recordIndexes(tick int64, reachedIndex, targetIndex uint64) {
	if reachedIndex >= targetIndex {
		*m = lagMeter{startTick: tick}
	} else if reachedIndex >= m.targetIndex {
		*m = lagMeter{targetIndex, tick, tick - m.startTick}
	}
}

func (m *lagMeter) getAge(tick int64) int64 { return tick - m.startTick }

// isLagging stays true until a target is reached in time.
func (m *lagMeter) isLagging(tick int64) bool {
	return max(m.getAge(tick), m.lastTickCount) > overdueTicks
}

// progressMonitor is a replica's record of its own progress.
type progressMonitor struct {
	// commitLag runs only on a leader.
	commitLag, applyLag lagMeter
	// Times, unlike ticks, also pass while the group is quiescent.
	lateEndTime, penaltyEndTime time.Time
	penaltyTicks                int
	// leadershipStartTime is zero unless the replica leads.
	leadershipStartTime time.Time
	// A leader that has resigned has the longest log, so it would win an election before nextCampaignTick.
	nextCampaignTick int64
}

func (p *progressMonitor) isLate() bool {
	return !p.lateEndTime.IsZero() && time.Now().Before(p.lateEndTime)
}

func (p *progressMonitor) hasPenalty() bool {
	return p.penaltyTicks > 0 && time.Now().Before(p.penaltyEndTime)
}

// getRecentPenaltyTicks returns 0 if the last penalty ended over maxPenaltyTicks ago.
func (g *Group) getRecentPenaltyTicks() int {
	if time.Since(g.progress.penaltyEndTime) > g.host.convertToDuration(maxPenaltyTicks) {
		return 0
	}
	return g.progress.penaltyTicks
}

// measureProgress runs at every tick.
func (g *Group) measureProgress() {
	p := &g.progress
	p.applyLag.recordIndexes(g.tick, g.appliedIndex, g.state.CommitIndex)
	if g.isLeader() {
		p.commitLag.recordIndexes(g.tick, g.state.CommitIndex, g.state.LastIndex)
		if p.leadershipStartTime.IsZero() {
			p.leadershipStartTime = time.Now()
		}
	} else {
		p.commitLag, p.leadershipStartTime = lagMeter{startTick: g.tick}, time.Time{}
	}
	if p.applyLag.getAge(g.tick) > lateTicks || len(g.pendingWrites) > 0 && g.tick-g.pendingWrites[0].startTick > lateTicks {
		p.lateEndTime = time.Now().Add(g.host.convertToDuration(overdueTicks))
	}
	// Heartbeats that are all equally late look punctual, so only its own barriers show whether a former leader has recovered.
	if !g.isLeader() && p.hasPenalty() {
		if g.countUnconfirmedTicks() > lateTicks {
			p.penaltyEndTime = time.Now().Add(g.host.convertToDuration(p.penaltyTicks))
		}
		if g.tick%electionTicks == 0 && g.findUnreadableReason() == "" {
			g.openReadRound()
		}
	}
}

func (g *Group) countUnconfirmedTicks() int64 {
	if g.barrier.requested == nil {
		return 0
	}
	return g.tick - max(g.barrier.requested.firstRequestTick, g.proposals.roleChangeTick)
}

func (g *Group) isApplyOverdue() bool { return g.progress.applyLag.getAge(g.tick) > overdueTicks }

func (g *Group) isMajorityOverdue() bool {
	return g.progress.commitLag.getAge(g.tick) > overdueTicks || g.countUnconfirmedTicks() > lateTicks
}

// resignIfOverdue reports whether this leader has stepped down. Raft's transfer would first wait for the successor
// to receive the whole log, which is what fails.
func (g *Group) resignIfOverdue() bool {
	if !g.isMajorityOverdue() {
		return false
	}
	p, recentPenaltyTicks := &g.progress, g.getRecentPenaltyTicks()
	ignoresPenalties := time.Since(p.leadershipStartTime) > g.host.convertToDuration(max(recentPenaltyTicks, minPenaltyTicks))
	isFit := func(voter uint64) bool {
		peer := g.getPeer(memberID(voter))
		return memberID(voter) != g.memberID && g.tick-peer.contactTick < 2*electionTicks && !peer.isCatchingUp &&
			(!peer.isLate() || ignoresPenalties && peer.hasOnlyPenalty) && peer.space <= max(g.host.getSpaceLevel(), spaceForEdits)
	}
	if !raftgroup.HasMajority(g.state.Membership, isFit) {
		return false
	}
	var successor memberID
	for _, voter := range raftgroup.ListIncomingVoters(g.state.Membership) {
		if isFit(voter) && (successor == 0 || g.getPeer(memberID(voter)).isBetterSuccessorThan(g.getPeer(successor))) {
			successor = memberID(voter)
		}
	}
	g.logger.Warn("resigning the leadership, since a majority does not answer in time", "successor", successor.GetNodeID())
	p.penaltyTicks = min(max(2*recentPenaltyTicks, minPenaltyTicks), maxPenaltyTicks)
	p.penaltyEndTime = time.Now().Add(g.host.convertToDuration(p.penaltyTicks))
	p.nextCampaignTick = g.tick + 2*overdueTicks
	g.deliverMessage(convertToRaftMessage(g.memberID, successor, &pb.RaftProtocolMessage{Type: int32(raftpb.MsgTimeoutNow), Term: g.state.Term}))
	// Raft has no call to step down, but does so at any response of a later term.
	g.stepRaft(convertToRaftMessage(successor, g.memberID, &pb.RaftProtocolMessage{Type: int32(raftpb.MsgHeartbeatResp), Term: g.state.Term + 1}))
	return true
}

func (p *peerState) isBetterSuccessorThan(other *peerState) bool {
	if p.hasOnlyPenalty != other.hasOnlyPenalty {
		return other.hasOnlyPenalty
	}
	return p.matchIndex > other.matchIndex
}

// ListLaggingVoters returns the voters that could not take another's place in a majority at once. A leader judges all
// of them, and any other replica only itself.
func (g *Group) ListLaggingVoters() (nodes []NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isEmpty() || g.isRestoring() || g.isDiskStalled() || g.appliedIndex < g.state.CommitIndex && g.progress.applyLag.isLagging(g.tick) {
		nodes = append(nodes, g.host.config.NodeID)
	}
	if !g.isLeader() {
		return nodes
	}
	g.node.WithProgress(func(member uint64, kind raft.ProgressType, progress tracker.Progress) {
		peer := g.getPeer(memberID(member))
		isFarBehind := progress.Match < g.state.TruncatedIndex || peer.replicationLag.isLagging(g.tick) || g.isReplicationSuspended(peer) || g.isFarFromCommit(progress.Match)
		if kind == raft.ProgressTypePeer && progress.Match < g.state.CommitIndex && isFarBehind {
			nodes = append(nodes, memberID(member).GetNodeID())
		}
	})
	return nodes
}

func (g *Group) isFarFromCommit(matchIndex uint64) bool {
	return g.log.countBytes(matchIndex, g.state.CommitIndex) > 2*g.host.config.GroupBacklogBytes
}
