// Package leadership decides when a replica gives up or seeks the leadership of its group. It does no I/O, and has no locks.
//
// Every write of a group waits for its leader, so routers cannot avoid one whose process is
// starved or whose disk is slow. It passes its leadership on, and does not get it back until it has recovered.
package leadership

import (
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

// Progress describes a replica of any role at one tick.
type Progress struct {
	Tick                                 int64
	IsLeader                             bool
	AppliedIndex, CommitIndex, LastIndex uint64
	// WriteTicks and BarrierTicks are the ages of the oldest unsynced write or stalled read, and of the oldest unconfirmed read barrier, or 0.
	WriteTicks, BarrierTicks int64
}

// Status describes a leader and its group.
type Status struct {
	Progress
	Membership *pb.RaftMembership
	Health     Health
	// IsDelayPersistent is that of the node's DelayMeter.
	IsDelayPersistent bool
	// IsSendingSnapshot means that a transfer is under way, which the next leader would have to repeat from its start.
	// The leader then stays unless it cannot serve the group.
	IsSendingSnapshot bool
	// Followers are the other voters, in the order of Membership.
	Followers []Follower
}

// Follower is a voter, as its leader sees it.
type Follower struct {
	ID     raftgroup.MemberID
	Health Health
	// HealthyTicks is for how long it has been responsive and caught up, and SilentTicks the age of its last message.
	HealthyTicks, SilentTicks int64
	// AcknowledgementTicks is the time that it took for its last new entries, or 0 if it has acknowledged none during WriteTicks.
	AcknowledgementTicks int64
	MatchIndex           uint64
	IsCatchingUp         bool
	// IsLeaving means that the membership is removing it, or that the placement lacks it.
	IsLeaving bool
}

func (s Status) findFollower(member uint64) (_ Follower, isFound bool) {
	for _, follower := range s.Followers {
		if follower.ID == raftgroup.MemberID(member) {
			return follower, true
		}
	}
	return Follower{}, false
}

// Action is what a leader must do. The zero value keeps the leadership.
type Action struct {
	Successor raftgroup.MemberID
	// IsResignation means stepping down at once. A transfer first waits for Successor to receive the whole log.
	IsResignation bool
}

// Policy holds one replica's record of its own progress, transfers and campaigns.
type Policy struct {
	timing *timing.Timing
	// getTime reads a clock which, unlike ticks, also advances while the group is quiescent.
	getTime func() time.Time

	// commitLag runs only on a leader.
	commitLag, applyLag         LagMeter
	lateEndTime, penaltyEndTime time.Time
	penaltyTicks                int64
	// leadershipStartTime is zero unless the replica leads.
	leadershipStartTime time.Time

	// peakBarrierTicks follows each rise of Progress.BarrierTicks, and halves in each election timeout after peakTick.
	peakBarrierTicks, peakTick int64

	lastTransferTick int64
	lastReturnTime   time.Time
	returnDelayTicks int64

	// A leader that has resigned has the longest log, so it would win an election before nextCampaignTick.
	nextCampaignTick int64
	// Until earlyCampaignEndTick, the first voter does not wait for an election timeout.
	earlyCampaignEndTick int64
	// failoverTick, if not 0, is when this replica campaigns to succeed a stopped leader.
	failoverTick int64
	// The first and last of a run of requests for votes, each within Timing.LeaderlessTicks of the previous one.
	firstVoteRequestTick, lastVoteRequestTick int64
}

// NewPolicy returns the policy of a replica at tick 0.
func NewPolicy(timing *timing.Timing, getTime func() time.Time) *Policy {
	return &Policy{timing: timing, getTime: getTime, earlyCampaignEndTick: timing.ElectionTicks}
}

func (p *Policy) getTimeAfter(tickCount int64) time.Time {
	return p.getTime().Add(p.timing.ConvertToDuration(tickCount))
}

func (p *Policy) isOlderThan(start time.Time, tickCount int64) bool {
	return start.Before(p.getTimeAfter(-tickCount))
}

func (p *Policy) hasPenalty() bool { return p.penaltyTicks > 0 && p.getTime().Before(p.penaltyEndTime) }

// RecordProgress is called at every tick, before any plan. It reports whether the replica should start a read barrier:
// heartbeats that are all equally late look punctual, so only its own barriers measure its round trip, and show whether a former leader has recovered.
func (p *Policy) RecordProgress(progress Progress) (needsBarrier bool) {
	p.applyLag.RecordIndexes(progress.Tick, progress.AppliedIndex, progress.CommitIndex)
	if progress.IsLeader {
		p.commitLag.RecordIndexes(progress.Tick, progress.CommitIndex, progress.LastIndex)
		if p.leadershipStartTime.IsZero() {
			p.leadershipStartTime = p.getTime()
		}
	} else {
		p.commitLag, p.leadershipStartTime = LagMeter{startTick: progress.Tick}, time.Time{}
	}
	if max(p.applyLag.getAge(progress.Tick), progress.WriteTicks) > p.timing.LateTicks {
		p.lateEndTime = p.getTimeAfter(p.timing.OverdueTicks)
	}
	if progress.IsLeader {
		return false
	}
	if progress.BarrierTicks >= p.peakBarrierTicks || progress.Tick-p.peakTick > p.timing.ElectionTicks {
		p.peakBarrierTicks, p.peakTick = max(progress.BarrierTicks, p.peakBarrierTicks/2), progress.Tick
	}
	if p.hasPenalty() && progress.BarrierTicks > p.timing.LateTicks {
		p.penaltyEndTime = p.getTimeAfter(p.penaltyTicks)
	}
	return progress.Tick%p.timing.ElectionTicks == 0
}

// IsApplyLagging reports whether committed entries have lately taken over Timing.OverdueTicks to be applied.
func (p *Policy) IsApplyLagging(tick int64) bool {
	return p.applyLag.IsLagging(tick, p.timing.OverdueTicks)
}

// PlanYield is called at every tick of a leader. It gives the group to a voter that would serve it better.
func (p *Policy) PlanYield(status Status) Action {
	if action := p.planResignation(status); action.IsResignation {
		return action
	}
	// A leader whose disk is stalled cannot apply, so it answers no proposal. A follower that is late itself must have
	// shown that it is much faster, unless the disk has stopped for Timing.StalledTicks.
	isDiskStalled, isApplyOverdue := status.WriteTicks > p.timing.LeaderlessTicks, p.applyLag.getAge(status.Tick) > p.timing.OverdueTicks
	for _, follower := range status.Followers {
		hasFasterDisk := isDiskStalled && (follower.Health.HasOnlyPenalty || !p.isLate(follower.Health))
		isLessSlow := isDiskStalled && (status.WriteTicks > p.timing.StalledTicks || follower.AcknowledgementTicks > 0 && status.WriteTicks > slownessRatio*follower.AcknowledgementTicks)
		isBetter := hasFasterDisk || isLessSlow || !follower.IsLeaving &&
			(isApplyOverdue && !p.isLate(follower.Health) || p.isHealthier(follower.Health, status))
		if isBetter && p.admitTransfer(status, follower, p.timing.RetryTicks) {
			// Raft would abandon a transfer before a slow follower has synced the whole log.
			return Action{Successor: follower.ID, IsResignation: isLessSlow && !hasFasterDisk}
		}
	}
	return Action{}
}

// planResignation covers a leader that exchanges heartbeats, and still commits or confirms nothing. Whatever the cause, it
// leaves the group to voters that are not late themselves, and then counts as late. A voter whose own round trip explains the
// wait would do no better. A leader ignores penalties once it has led for the length of one, so any other cause that is common
// to all costs one election for each penalty.
func (p *Policy) planResignation(status Status) Action {
	if p.commitLag.getAge(status.Tick) <= p.timing.OverdueTicks && status.BarrierTicks <= p.timing.LateTicks {
		return Action{}
	}
	recentPenaltyTicks := p.penaltyTicks
	if p.isOlderThan(p.penaltyEndTime, p.timing.MaxPenaltyTicks) {
		recentPenaltyTicks = 0
	}
	ignoresPenalties := p.isOlderThan(p.leadershipStartTime, max(recentPenaltyTicks, p.timing.MinPenaltyTicks))
	waitDuration := p.timing.ConvertToDuration(max(p.commitLag.getAge(status.Tick), status.BarrierTicks))
	canLead := func(voter uint64) bool {
		follower, isFound := status.findFollower(voter)
		return isFound && follower.SilentTicks < 2*p.timing.ElectionTicks && !follower.IsCatchingUp && waitDuration > slownessRatio*follower.Health.RoundTrip &&
			(!p.isLate(follower.Health) || ignoresPenalties && follower.Health.HasOnlyPenalty) &&
			follower.Health.Space <= max(status.Health.Space, diskspace.LevelEdits)
	}
	if !raftgroup.HasMajority(status.Membership, canLead) {
		return Action{}
	}
	var successor Follower
	for _, voter := range raftgroup.ListIncomingVoters(status.Membership) {
		if follower, _ := status.findFollower(voter); canLead(voter) && (successor.ID == 0 || follower.isBetterSuccessorThan(successor)) {
			successor = follower
		}
	}
	p.penaltyTicks = min(max(2*recentPenaltyTicks, p.timing.MinPenaltyTicks), p.timing.MaxPenaltyTicks)
	p.penaltyEndTime, p.nextCampaignTick = p.getTimeAfter(p.penaltyTicks), status.Tick+2*p.timing.OverdueTicks
	return Action{Successor: successor.ID, IsResignation: true}
}

func (f Follower) isBetterSuccessorThan(other Follower) bool {
	if f.Health.HasOnlyPenalty != other.Health.HasOnlyPenalty {
		return other.Health.HasOnlyPenalty
	}
	return f.MatchIndex > other.MatchIndex
}

// PlanReturn gives the group to its preferred leader, placedVoters[0]. Unless isLeaderPlaced, any of them will do.
// A transfer refuses writes for two round trips or more, so a placed leader stays while those would exceed an election timeout.
func (p *Policy) PlanReturn(status Status, placedVoters []uint64, isLeaderPlaced bool) Action {
	if isLeaderPlaced {
		placedVoters = placedVoters[:1]
		preferred, isFound := status.findFollower(placedVoters[0])
		if !isFound || status.IsSendingSnapshot || !p.isAsHealthy(preferred.Health, status.Health) || 2*preferred.Health.RoundTrip > p.timing.ConvertToDuration(p.timing.ElectionTicks) {
			return Action{}
		}
	}
	if p.isOlderThan(p.lastReturnTime, 2*p.timing.MaxTransferDelayTicks) {
		p.returnDelayTicks = p.timing.MinTransferDelayTicks
	}
	action := p.planTransfer(status, placedVoters, p.returnDelayTicks)
	if action.Successor != 0 {
		p.lastReturnTime, p.returnDelayTicks = p.getTime(), min(2*p.returnDelayTicks, p.timing.MaxTransferDelayTicks)
	}
	return action
}

// ResetReturnDelay follows a change of the placement.
func (p *Policy) ResetReturnDelay() { p.lastReturnTime = time.Time{} }

// PlanTransfer is for a leader that cannot continue. It gives the group to the first healthy one of candidates.
func (p *Policy) PlanTransfer(status Status, candidates []uint64) Action {
	return p.planTransfer(status, candidates, p.timing.RetryTicks)
}

func (p *Policy) planTransfer(status Status, candidates []uint64, minHealthyTicks int64) Action {
	for _, candidate := range candidates {
		if follower, isFound := status.findFollower(candidate); isFound && p.admitTransfer(status, follower, minHealthyTicks) {
			return Action{Successor: follower.ID}
		}
	}
	return Action{}
}

// admitTransfer spaces transfers, since Raft refuses proposals during one, and abandons it only after an election timeout.
func (p *Policy) admitTransfer(status Status, follower Follower, minHealthyTicks int64) bool {
	isTooSoon := p.lastTransferTick != 0 && status.Tick-p.lastTransferTick < max(minHealthyTicks, 2*p.timing.ElectionTicks)
	if isTooSoon || follower.HealthyTicks < minHealthyTicks {
		return false
	}
	p.lastTransferTick = status.Tick
	return true
}

// PlanHandover is PlanTransfer without any delay, for a node that is stopping.
func PlanHandover(status Status, candidates []uint64) Action {
	for _, candidate := range candidates {
		if follower, _ := status.findFollower(candidate); follower.HealthyTicks > 0 {
			return Action{Successor: follower.ID}
		}
	}
	return Action{}
}
