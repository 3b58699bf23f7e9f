package changelog

import (
	"slices"
	"time"
)

// syncDeferral lets a voter that commits do not wait for share the sync of a later append, and the frame of a later message.
// Such a spare voter still receives each entry at once, and acknowledges it only when it is durable. journal/serving-cpu.md has the gain.
type syncDeferral struct {
	group *Group
	// isPermitted is the MayDeferSync of the last append, until its entries are written.
	isPermitted bool
	// hasDeferredResponse means that an acknowledgement may be waiting in the link to the leader.
	hasDeferredResponse bool
	// A leader asks all voters to sync unless hedgeIndex is committed by hedgeTime, which is zero while no entry waits.
	hedgeIndex uint64
	hedgeTime  time.Time
}

// markSpareVoters follows each rise of a leader's commit index.
func (d *syncDeferral) markSpareVoters() {
	g := d.group
	for _, voter := range g.quorum.listOtherVoters() {
		peer := g.getPeer(voter)
		peer.isSpare = peer.acknowledgedIndex < g.state.CommitIndex && g.id != ControlGroupID
	}
	if g.state.CommitIndex >= d.hedgeIndex && !d.hedgeTime.IsZero() {
		if d.hedgeTime = (time.Time{}); g.state.LastIndex > g.state.CommitIndex {
			d.scheduleHedge(g.state.LastIndex)
		}
	}
}

// permitDeferral returns the MayDeferSync of a small append that ends at lastIndex. A permission change gets the fastest of all disks.
func (d *syncDeferral) permitDeferral(recipient memberID, flow *appendFlow, lastIndex uint64) bool {
	g := d.group
	if !flow.isSpare || g.proposals.urgentBytes > 0 || len(g.proposals.pending) == 0 || !slices.Contains(g.state.Membership.Voters, uint64(recipient)) {
		return false
	}
	if d.hedgeTime.IsZero() && lastIndex > g.state.CommitIndex {
		d.scheduleHedge(lastIndex)
	}
	return true
}

func (d *syncDeferral) scheduleHedge(index uint64) {
	d.hedgeIndex, d.hedgeTime = index, d.group.barrier.startHedgeTimer()
}

// hedgeCommit is called by the hedgeLoop until it returns false.
func (d *syncDeferral) hedgeCommit(now time.Time) (isWaiting bool) {
	if !d.hedgeTime.IsZero() && !now.Before(d.hedgeTime) {
		d.requestSyncs()
	}
	return !d.hedgeTime.IsZero()
}

// requestSyncs ends the deferral on all voters.
func (d *syncDeferral) requestSyncs() {
	g := d.group
	d.hedgeTime = time.Time{}
	for _, voter := range g.quorum.listOtherVoters() {
		g.getPeer(voter).isSpare = false
		g.digests.sendDigest(voter, 0)
	}
}

// takePermission reports whether the next write of entries may be deferred.
func (d *syncDeferral) takePermission() (isPermitted bool) {
	isPermitted, d.isPermitted = d.isPermitted, false
	return isPermitted
}

// endDeferral starts the deferred syncs, and sends their acknowledgements. It follows a tick, a read, and any message
// except an append or a request for only a bound.
func (d *syncDeferral) endDeferral() {
	g := d.group
	for _, write := range g.pendingWrites {
		if write.isDeferred {
			write.isDeferred = false
			g.host.wal.StartBatch()
		}
	}
	if d.hasDeferredResponse {
		g.host.messenger.releaseDeferredMessages(g.leader.GetNodeID())
	}
	d.isPermitted, d.hasDeferredResponse = false, false
}
