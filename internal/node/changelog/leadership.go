package changelog

import (
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// A candidate gets the leadership after it has been healthy for minTransferDelayTicks. The delay
	// doubles with each return to the preferred leader, and is reset after twice the maximum without one.
	minTransferDelayTicks = electionTicks
	maxTransferDelayTicks = 64 * minTransferDelayTicks
	// A leader whose indexing lags by more than lateIndexingLag is about to refuse edits.
	lateIndexingLag = 3 * time.Second
)

// fitness says how well a replica could lead. Every Raft message carries its sender's.
type fitness struct {
	// delay is the mean of the node's delayMeter, or maxDelaySample if the replica is late.
	delay time.Duration
	space spaceLevel
	// unreachableCount is the number of voters whose nodes fail this node's probes.
	unreachableCount uint32
	// hearsCandidate means that the replica has a leader, but is asked for votes by a voter that has none.
	hearsCandidate bool
	// hasOnlyPenalty means that the replica would not be late if it had not resigned.
	hasOnlyPenalty bool
	// indexingLag is in no message. Only getFitness sets it.
	indexingLag time.Duration
}

// SetIndexingLags records how far the indexes of this replica and of the others are behind their logs. It retains lags.
func (g *Group) SetIndexingLags(lags map[NodeID]time.Duration) {
	g.mutex.Lock()
	g.transfers.indexingLags = lags
	needsWake := g.isLeader() && lags[g.host.config.NodeID] > lateIndexingLag
	if g.mutex.Unlock(); needsWake {
		g.WakeReplicas()
	}
}

// getFitness completes the fitness of a member, which may be this one.
func (g *Group) getFitness(member memberID) (result fitness) {
	if member == g.memberID {
		result = g.measureFitness()
	} else {
		result = g.getPeer(member).fitness
	}
	result.indexingLag = g.transfers.indexingLags[member.GetNodeID()]
	return result
}

func isIndexingMuchLater(lag, otherLag time.Duration) bool {
	return lag > lateIndexingLag && lag > slownessRatio*otherLag
}

// isLate also holds for a node that is starved.
func (f fitness) isLate() bool { return f.delay >= maxDelaySample/2 }

func (f fitness) encodeInto(body *pb.RaftProtocolMessage) {
	body.DelayMilliseconds, body.SpaceLevel = uint32(f.delay.Milliseconds()), int32(f.space)
	body.UnreachableVoterCount, body.HearsCandidate, body.HasOnlyPenalty = f.unreachableCount, f.hearsCandidate, f.hasOnlyPenalty
}

func decodeFitness(body *pb.RaftProtocolMessage) fitness {
	return fitness{
		delay: time.Duration(body.DelayMilliseconds) * time.Millisecond, space: spaceLevel(body.SpaceLevel),
		unreachableCount: body.UnreachableVoterCount, hearsCandidate: body.HearsCandidate, hasOnlyPenalty: body.HasOnlyPenalty,
	}
}

// isBetterThan reports whether leader should yield, whichever is preferred. The first criterion that
// differs decides. A voter that has not probed a dead node counts it as reachable, so only a request
// from that node is evidence.
func (f fitness) isBetterThan(leader fitness, isDelayPersistent bool) bool {
	switch {
	case f.space.allowsClass(ClassEdit) != leader.space.allowsClass(ClassEdit), (f.space == spaceForErasures) != (leader.space == spaceForErasures):
		return f.space < leader.space
	case isMuchSlower(leader.delay, f.delay) || isMuchSlower(2*f.delay, leader.delay):
		return isDelayPersistent && f.delay < leader.delay
	case isIndexingMuchLater(leader.indexingLag, f.indexingLag):
		return f.unreachableCount <= leader.unreachableCount
	}
	return f.hearsCandidate && f.unreachableCount < leader.unreachableCount
}

// isAsGoodAs reports whether a preferred leader may have its group back. The factor of 2 keeps a node
// near the limit from losing and regaining its groups in turn.
func (f fitness) isAsGoodAs(leader fitness) bool {
	return f.space <= max(leader.space, spaceForEdits) && !isMuchSlower(2*f.delay, leader.delay) &&
		f.unreachableCount <= leader.unreachableCount && !isIndexingMuchLater(2*f.indexingLag, leader.indexingLag)
}

// voteRequestSeries is a run of requests for votes, each within maxVoteRequestGapTicks of the last.
type voteRequestSeries struct{ firstTick, lastTick int64 }

const maxVoteRequestGapTicks = 3 * electionTicks

func (s *voteRequestSeries) recordRequest(tick int64) {
	if s.lastTick == 0 || tick-s.lastTick > maxVoteRequestGapTicks {
		s.firstTick = tick
	}
	s.lastTick = tick
}

// isPersistent is false for a voter that has just returned, and asks until its first heartbeat.
func (s *voteRequestSeries) isPersistent(tick int64) bool {
	return s.lastTick-s.firstTick >= electionTicks/2 && tick-s.lastTick <= maxVoteRequestGapTicks
}

// transferPacer spaces the leadership transfers of one replica.
type transferPacer struct {
	lastTick int64
	// lastReturnTime, unlike a tick, also ages while the group is quiescent.
	lastReturnTime   time.Time
	returnDelayTicks int64
	// indexingLags is the last argument of SetIndexingLags.
	indexingLags map[NodeID]time.Duration
}

func (g *Group) measureFitness() fitness {
	measured := fitness{
		delay: g.host.delay.getMean(), space: g.host.getSpaceLevel(),
		unreachableCount: g.host.reachability.countUnreachable(g.state.Membership.GetVoters()),
		hearsCandidate:   g.leader != 0 && g.voteRequests.isPersistent(g.tick),
	}
	if g.progress.isLate() {
		measured.delay = maxDelaySample
	} else if g.progress.hasPenalty() {
		measured.hasOnlyPenalty = !measured.isLate()
		measured.delay = maxDelaySample
	}
	return measured
}

// yieldToFitterVoter reports whether this leader has a voter to yield to.
func (g *Group) yieldToFitterVoter() bool {
	own := g.getFitness(g.memberID)
	for _, voter := range g.state.Membership.Voters {
		peer := g.getPeer(memberID(voter))
		// A leader whose disk is stalled cannot apply, so it answers no proposal.
		isBetter := g.isDiskStalled() || !slices.Contains(g.state.Membership.RemovedVoters, voter) && g.placement.mayContainNode(memberID(voter).GetNodeID()) &&
			(g.isApplyOverdue() && !peer.isLate() || g.getFitness(memberID(voter)).isBetterThan(own, g.host.delay.isPersistent()))
		if isBetter && g.tryTransfer(memberID(voter), retryTicks) {
			return true
		}
	}
	return false
}

// yieldToPlacedVoter returns the group to its preferred leader, placedVoters[0]. A leader that is not
// placed itself yields to any of them.
func (g *Group) yieldToPlacedVoter(placedVoters []uint64) {
	if g.isMemberPlaced(uint64(g.memberID)) {
		if placedVoters = placedVoters[:1]; !g.getFitness(memberID(placedVoters[0])).isAsGoodAs(g.getFitness(g.memberID)) {
			return
		}
	}
	p := &g.transfers
	if time.Since(p.lastReturnTime) > g.host.convertToDuration(2*maxTransferDelayTicks) {
		p.returnDelayTicks = minTransferDelayTicks
	}
	for _, voter := range placedVoters {
		if g.tryTransfer(memberID(voter), p.returnDelayTicks) {
			p.lastReturnTime, p.returnDelayTicks = time.Now(), min(2*p.returnDelayTicks, maxTransferDelayTicks)
			return
		}
	}
}

// tryTransfer starts a transfer if voter has been healthy for minHealthyTicks. Raft refuses proposals
// during a transfer, and abandons it after an election timeout.
func (g *Group) tryTransfer(voter memberID, minHealthyTicks int64) bool {
	isTooSoon := g.transfers.lastTick != 0 && g.tick-g.transfers.lastTick < max(minHealthyTicks, 2*electionTicks)
	if voter == g.memberID || isTooSoon || g.countHealthyTicks(voter) < minHealthyTicks {
		return false
	}
	g.transfers.lastTick = g.tick
	g.node.TransferLeader(uint64(voter))
	return true
}
