package changelog

import "time"

// Every read barrier and every write of a group waits for its leader, so routers cannot avoid a
// leader whose process is throttled or starved. Its ticks are late too, by which it notices that. It
// then passes its leadership on, and does not get it back until it has recovered. Delays are
// compared between nodes, so an overload of all of them moves nothing.
const (
	// slowTickDelay is the mean delay of ticks from which a node may count as slow.
	slowTickDelay = 30 * time.Millisecond
	slownessRatio = 4
	// The mean gives the last tick a weight of 1/tickDelayWindow. With maxTickDelay, one pause is not enough.
	tickDelayWindow = 8
	maxTickDelay    = 200 * time.Millisecond
	// A node yields once the delays since it became slow add up to minTotalDelay. Transfers in a shorter
	// burst of work, such as a record in every partition, would only lengthen it.
	minTotalDelay = time.Second
)

// recordTickDelay must be called by one goroutine only.
func (h *Host) recordTickDelay(delay time.Duration) {
	delay = min(max(delay, 0), maxTickDelay)
	mean := h.getTickDelay()
	mean += (delay - mean) / tickDelayWindow
	if h.tickDelay.Store(int64(mean)); mean < slowTickDelay {
		h.totalDelay.Store(0)
	} else {
		h.totalDelay.Add(int64(delay))
	}
}

func (h *Host) getTickDelay() time.Duration { return time.Duration(h.tickDelay.Load()) }

func isMuchSlower(delay, otherDelay time.Duration) bool {
	return delay >= slowTickDelay && delay > slownessRatio*otherDelay
}

// selectLeaderCandidates returns those of voters that this leader should yield to. The first voter is
// the preferred leader.
func (g *Group) selectLeaderCandidates(voters []uint64) (candidates []uint64) {
	ownDelay := g.host.getTickDelay()
	isPersistent := time.Duration(g.host.totalDelay.Load()) >= minTotalDelay
	for i, voter := range voters {
		if memberID(voter) == g.memberID {
			continue
		}
		// The factor of 2 keeps a node near the limit from losing and regaining its groups in turn.
		if delay := g.getPeer(memberID(voter)).tickDelay; isPersistent && isMuchSlower(ownDelay, delay) || i == 0 && !isMuchSlower(2*delay, ownDelay) {
			candidates = append(candidates, voter)
		}
	}
	return candidates
}
