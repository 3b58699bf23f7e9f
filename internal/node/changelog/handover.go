package changelog

import "context"

// HandOverLeadership prepares the host for Close: from now on its replicas pass their leadership to
// healthy voters, and are not chosen as leaders. It returns once no replica that has a successor
// leads, after two election timeouts, or when ctx ends.
func (h *Host) HandOverLeadership(ctx context.Context) {
	h.isStopping.Store(true)
	h.wakeGroups(func(g *Group) bool { return g.isLeader() })
	for range 2 * electionTicks {
		isPending := false
		for _, group := range h.GetGroups() {
			isPending = group.continueHandover() || isPending
		}
		if !isPending || !h.waitForTicks(1) || ctx.Err() != nil {
			return
		}
	}
}

// continueHandover acquires mutex, and reports whether the handover is still in progress.
func (g *Group) continueHandover() (isPending bool) {
	g.update(func() {
		// The successor's election may need this replica's vote.
		isPending = g.transferToSuccessor() || g.leader == 0 && g.tick-g.proposals.roleChangeTick < retryTicks
	})
	return isPending
}

// transferToSuccessor reports whether this replica leads and has a successor. Placed voters come first.
func (g *Group) transferToSuccessor() bool {
	if !g.isLeader() {
		return false
	}
	for _, voter := range append(g.planPlacementStep().PlacedVoters, g.state.Membership.Voters...) {
		if memberID(voter) != g.memberID && g.countHealthyTicks(memberID(voter)) > 0 {
			g.node.TransferLeader(voter)
			return true
		}
	}
	return false
}
