package leadership

// AllowEarlyCampaign lets the first voter campaign at once for one election timeout, as after a start.
func (p *Policy) AllowEarlyCampaign(tick int64) {
	p.earlyCampaignEndTick = tick + p.timing.ElectionTicks
}

// ScheduleFailover follows the end of the leader's process. The other voters campaign in the order of their rank,
// from 0, since a split vote would cost a whole timeout.
func (p *Policy) ScheduleFailover(tick int64, rank int) {
	p.failoverTick = tick + 1 + int64(rank)*p.timing.RetryTicks
}

// IsCampaignDue reports whether a replica without a leader should campaign before its election timeout.
// Pre-vote makes that harmless if the group has a leader after all.
func (p *Policy) IsCampaignDue(tick int64, isFirstVoter bool) bool {
	// A turn ends shortly before that of the next rank.
	isFailoverDue := p.failoverTick != 0 && tick >= p.failoverTick && tick < p.failoverTick+p.timing.RetryTicks-1
	return isFailoverDue || isFirstVoter && tick < p.earlyCampaignEndTick
}

// AllowsCampaign is false for a while after a resignation.
func (p *Policy) AllowsCampaign(tick int64) bool { return tick >= p.nextCampaignTick }

// RecordVoteRequest is called for each request for a vote or pre-vote.
func (p *Policy) RecordVoteRequest(tick int64) {
	if p.lastVoteRequestTick == 0 || tick-p.lastVoteRequestTick > p.timing.LeaderlessTicks {
		p.firstVoteRequestTick = tick
	}
	p.lastVoteRequestTick = tick
}

// ResetVoteRequests follows a change of the leader or the role.
func (p *Policy) ResetVoteRequests() { p.firstVoteRequestTick, p.lastVoteRequestTick = 0, 0 }

// hasPersistentVoteRequests is false for a voter that has just returned, and asks until its first heartbeat.
func (p *Policy) hasPersistentVoteRequests(tick int64) bool {
	return p.lastVoteRequestTick-p.firstVoteRequestTick >= p.timing.ElectionTicks/2 && tick-p.lastVoteRequestTick <= p.timing.LeaderlessTicks
}
