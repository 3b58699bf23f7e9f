package changelog

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
)

// DigestingStateMachine is a StateMachine whose Apply sets the Digest of each Entry.
type DigestingStateMachine interface {
	StateMachine
	// GetDigest returns the digest at the applied index, and whether data of an earlier format marks the state as
	// diverged. It is called after opening and after Restore.
	GetDigest() (digest uint64, wasDiverged bool)
	// SetDiverged may be called concurrently with the other methods, and must not block.
	SetDiverged(isDiverged bool)
}

// digestExchange sends the digests of a replica to its peers, and acts on the verdicts of its divergence.Checker.
type digestExchange struct {
	group *Group
	// machine is nil if the state machine has no digests. They are then all 0, and only show which indexes are applied.
	machine    DigestingStateMachine
	checker    divergence.Checker
	isOutvoted bool
	// isReplacingRedactedState covers the part of a restore in which the state is no longer redacted, but checker still has its digests.
	isReplacingRedactedState bool
	// awaitedRequestIndex is the last index for which the awaited members were asked.
	awaitedRequestIndex uint64
	// announcedIndex is the greatest argument of announceConfirmation.
	announcedIndex uint64
}

func (d *digestExchange) getStatus() divergence.Status {
	g := d.group
	return divergence.Status{MemberID: g.memberID, Membership: g.state.Membership, Tick: g.tick, IsDiverged: g.state.Diverged}
}

// loadDigest returns a function that starts the comparisons at the state machine's present state. loadDigest must be
// called without mutex, and serialized with Apply.
func (d *digestExchange) loadDigest(appliedIndex uint64) (resetDigests func()) {
	digest, wasDiverged := uint64(0), false
	if d.machine != nil {
		digest, wasDiverged = d.machine.GetDigest()
	}
	return func() {
		d.checker.ResetDigests(appliedIndex, digest)
		d.isReplacingRedactedState = false
		d.group.state.Diverged = d.group.state.Diverged || wasDiverged
		d.notifyStateMachine()
	}
}

func (d *digestExchange) notifyStateMachine() {
	if d.machine != nil {
		d.machine.SetDiverged(d.group.isDiverged())
	}
}

func (d *digestExchange) recordDigests(entries []Entry) {
	for _, recipient := range d.checker.AddDigests(len(entries), func(offset int) uint64 { return entries[offset].Digest }) {
		d.sendDigest(recipient, 0)
	}
	d.updateVerdict()
}

func (d *digestExchange) hasRedactedDigests() bool {
	return d.isReplacingRedactedState || d.group.redaction.isActive()
}

// describeDigest returns nil for a redacted state, which is compared with no other. It does so too until all voters have stored this
// copy's incarnation: an earlier copy of the disk may still be a witness or a reader, and its bounds do not cover what this one confirms.
func (d *digestExchange) describeDigest(recipient memberID, requestedIndex uint64) *pb.RaftDigest {
	if d.hasRedactedDigests() || d.group.freshness.isAwaitingPeers() {
		return nil
	}
	digest := d.checker.DescribeDigest(recipient, requestedIndex)
	digest.ServesWitnessedReads = d.group.witness.servesReads()
	return digest
}

func (d *digestExchange) sendDigest(recipient memberID, requestedIndex uint64) {
	d.group.messages.sendMessage(recipient, &pb.RaftMessage{Digest: d.describeDigest(recipient, requestedIndex)})
}

// requestDigests asks the fastest quorum, and with includesAwaited the awaited members, to reply once they have applied index.
// It omits what an earlier request covers.
func (d *digestExchange) requestDigests(index uint64, includesAwaited bool) {
	var voters []memberID
	if d.checker.AdmitRequest(index) {
		voters = d.group.quorum.selectVoters(index)
	}
	for _, voter := range voters {
		d.sendDigest(voter, index)
	}
	if !includesAwaited || index <= d.awaitedRequestIndex {
		return
	}
	d.awaitedRequestIndex = index
	for _, member := range d.checker.GetAwaitedMembers() {
		if !slices.Contains(voters, memberID(member)) && !d.checker.HasApplied(d.getStatus(), member, index) {
			d.sendDigest(memberID(member), index)
		}
	}
}

// announceConfirmation tells the awaited members of a rise of confirmedIndex, in the next frame to their nodes. Their searches would
// otherwise have to ask for digests until the group's next append.
func (d *digestExchange) announceConfirmation(confirmedIndex uint64) {
	if confirmedIndex <= d.announcedIndex {
		return
	}
	d.announcedIndex = confirmedIndex
	for _, member := range d.checker.GetAwaitedMembers() {
		if g, recipient := d.group, memberID(member); recipient != g.memberID && !g.isDetached() {
			g.host.messenger.deferMessage(recipient.GetNodeID(), g.messages.addressMessage(recipient, &pb.RaftMessage{Digest: d.describeDigest(recipient, 0)}))
		}
	}
}

// requestAllDigests asks all other voters to reply once they have caught up.
func (d *digestExchange) requestAllDigests() {
	for _, voter := range d.group.quorum.listOtherVoters() {
		d.sendDigest(voter, d.group.appliedIndex)
	}
}

func (d *digestExchange) receiveDigest(sender memberID, message *pb.RaftMessage) {
	if message.Digest == nil || d.hasRedactedDigests() {
		return
	}
	isReplyDue := d.checker.ReceiveDigest(sender, message.Digest)
	// The reply to a barrier request has a digest.
	if d.group.witness.receiveDigest(sender, message.Digest); isReplyDue && message.GetBarrierRequest() == nil {
		d.sendDigest(sender, 0)
	}
	d.updateVerdict()
}

// updateVerdict stores the verdict, so that a restart does not make a diverged replica answer.
func (d *digestExchange) updateVerdict() {
	g, verdict := d.group, d.checker.Evaluate(d.getStatus())
	if d.isOutvoted = verdict.IsOutvoted; verdict.IsDiverged == g.state.Diverged {
		return
	}
	g.state.Diverged = verdict.IsDiverged
	d.notifyStateMachine()
	g.writeState(nil)
	if !verdict.IsDiverged {
		g.logger.Info("the replica equals a majority again")
		return
	}
	g.logger.Error("the replica has diverged", "applied_index", g.appliedIndex)
	g.failRequests(g.findUnreadableReason())
	g.quiescence.wakeAllReplicas()
	d.requestAllDigests()
	// A crash must not discard the difference before the operator has seen it.
	g.host.startGoroutine(func() {
		if err := g.applier.syncStateMachine(); err != nil {
			g.host.reportFatalError(err)
		}
	})
}

// advanceTick lets a diverged replica find a majority. Followers exchange no other messages.
func (d *digestExchange) advanceTick() {
	if g := d.group; g.state.Diverged {
		if d.updateVerdict(); g.tick%g.timing.RetryTicks == 0 {
			d.requestAllDigests()
		}
	}
}

// resetVerdict makes only the present voters' differences count, for a recovery that has excluded others.
func (d *digestExchange) resetVerdict() {
	if g := d.group; g.state.Diverged && !g.isStopped {
		g.state.Diverged = false
		d.updateVerdict()
		d.notifyStateMachine()
		g.writeState(nil)
	}
}

// waitUntilSnapshotIsAllowed must be called without mutex.
func (d *digestExchange) waitUntilSnapshotIsAllowed(index uint64, recipient memberID) error {
	g := d.group
	for tick := range g.timing.RoundTimeoutTicks {
		isDiverged, isAllowed := true, false
		g.update(func() {
			if isDiverged, isAllowed = g.isDiverged(), d.checker.AllowsSnapshot(d.getStatus(), index, recipient); !isAllowed && tick%g.timing.RetryTicks == 0 {
				d.requestAllDigests()
			}
		})
		if isAllowed && !isDiverged {
			return nil
		}
		if isDiverged || !g.host.waitForTicks(1) {
			break
		}
	}
	return g.newNotReadyError("has a digest that no other voter confirms")
}
