package changelog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// Raft assumes that equal log indexes hold equal entries, and that applying them gives equal states. Every message
// tests that: it carries its sender's applied index and digest. An answer or a snapshot waits until a second voter has
// had the same digest, unless none answers within digestTimeoutTicks.
//
// A replica that differs from a voter is diverged until a majority equals it. It then serves no read, proposal or
// snapshot, but still replicates, so that a third voter can catch up and decide. Once a majority differs from it,
// it takes no part in Raft. It keeps its data. journal/divergence.md has the alternatives.

// DigestingStateMachine is a StateMachine whose Apply sets the Digest of each Entry.
type DigestingStateMachine interface {
	StateMachine
	// GetDigest returns the digest at the applied index, and whether data of an earlier format marks the state as
	// diverged. It is called after opening and after Restore.
	GetDigest() (digest uint64, wasDiverged bool)
	// SetDiverged may be called concurrently with the other methods, and must not block.
	SetDiverged(isDiverged bool)
}

// divergenceCheck is the part of a Group that compares digests.
type divergenceCheck struct {
	// machine is nil if the state machine has no digests.
	machine DigestingStateMachine
	history digestHistory
	// isOutvoted means that a majority of the voters differs from this replica.
	isOutvoted bool
	// The applied index and tick of the last request for the voters' digests.
	requestIndex uint64
	requestTick  int64
	// confirmedIndex is the greatest index that a read round has passed. It is read without mutex.
	confirmedIndex atomic.Uint64
}

// loadDigest returns a function that starts the history at the state machine's present state. loadDigest must be
// called without mutex, and serialized with Apply.
func (g *Group) loadDigest(appliedIndex uint64) (resetHistory func()) {
	if g.divergence.machine == nil {
		return func() {}
	}
	digest, wasDiverged := g.divergence.machine.GetDigest()
	return func() {
		g.divergence.history.firstIndex = appliedIndex
		g.divergence.history.addDigest(appliedIndex, digest)
		for _, peer := range g.peers {
			peer.comparison = digestComparison{}
		}
		g.state.Diverged = g.state.Diverged || wasDiverged
		g.divergence.machine.SetDiverged(g.state.Diverged)
	}
}

// recordDigests must precede the release of the proposals that wait for entries.
func (g *Group) recordDigests(entries []Entry) {
	for chunk := range slices.Chunk(entries, retainedDigestCount) {
		for _, entry := range chunk {
			g.divergence.history.addDigest(entry.Index, entry.Digest)
		}
		for member, peer := range g.peers {
			g.compareDigests(member, peer)
		}
	}
}

// describeDigest returns nil if the state machine has no digests.
func (g *Group) describeDigest(recipient memberID, expectsReply bool) *pb.RaftDigest {
	if g.divergence.machine == nil {
		return nil
	}
	history, compared := &g.divergence.history, &g.getPeer(recipient).comparison
	digest, _ := history.findDigest(history.lastIndex)
	return &pb.RaftDigest{AppliedIndex: history.lastIndex, Digest: digest, ComparedIndex: compared.index, IsDifferent: compared.isDifferent, ExpectsReply: expectsReply}
}

func (g *Group) sendDigest(recipient memberID, expectsReply bool) {
	g.host.messenger.queueMessage(recipient.GetNodeID(), controlLane, &pb.RaftMessage{
		GroupId: uint32(g.id), FromMemberId: uint64(g.memberID), ToMemberId: uint64(recipient), Digest: g.describeDigest(recipient, expectsReply),
	})
}

// requestDigests asks the other voters to reply once they have caught up, unless a recent request covers index.
func (g *Group) requestDigests(index uint64) {
	if d := &g.divergence; d.requestIndex < index || g.tick-d.requestTick >= retryTicks {
		d.requestIndex, d.requestTick = g.appliedIndex, g.tick
		for _, voter := range raftgroup.SubtractMembers(g.state.Membership.GetVoters(), uint64(g.memberID)) {
			g.sendDigest(memberID(voter), true)
		}
	}
}

// receiveDigest ignores a nil remote.
func (g *Group) receiveDigest(sender memberID, remote *pb.RaftDigest) {
	if remote == nil || g.divergence.machine == nil {
		return
	}
	peer := g.getPeer(sender)
	peer.comparison.recordResult(&g.divergence.history, remote.ComparedIndex, remote.IsDifferent)
	peer.comparison.addPending(remote)
	g.compareDigests(sender, peer)
}

func (g *Group) compareDigests(member memberID, peer *peerState) {
	if peer.comparison.comparePending(&g.divergence.history) {
		g.sendDigest(member, false)
	}
	if peer.comparison.isDifferent || g.state.Diverged {
		g.updateDivergence()
	}
}

// recordLostHistory is for a replica whose voters have continued from old disks. They have no recent index in common with it.
func (g *Group) recordLostHistory() {
	if g.divergence.machine == nil {
		return
	}
	for _, voter := range raftgroup.SubtractMembers(g.state.Membership.GetVoters(), uint64(g.memberID)) {
		g.getPeer(memberID(voter)).comparison = digestComparison{index: g.state.CommitIndex, isDifferent: true}
	}
	g.updateDivergence()
}

// updateDivergence stores the result, so that a restart does not make a diverged replica answer.
func (g *Group) updateDivergence() {
	membership, differenceIndex := g.state.Membership, uint64(0)
	isDifferent := func(voter uint64) bool { return g.getPeer(memberID(voter)).comparison.isDifferent }
	for _, voter := range membership.GetVoters() {
		if isDifferent(voter) {
			differenceIndex = max(differenceIndex, g.getPeer(memberID(voter)).comparison.index)
		}
	}
	isDiverged := (differenceIndex > 0 || g.state.Diverged) && !raftgroup.HasMajority(membership, func(voter uint64) bool {
		return memberID(voter) == g.memberID || g.getPeer(memberID(voter)).comparison.isEqualThrough(differenceIndex)
	})
	g.divergence.isOutvoted = raftgroup.HasMajority(membership, isDifferent)
	if isDiverged == g.state.Diverged {
		return
	}
	g.state.Diverged = isDiverged
	g.divergence.machine.SetDiverged(isDiverged)
	g.writeState(nil)
	if !isDiverged {
		g.logger.Info("the replica equals a majority again")
		return
	}
	g.logger.Error("the replica has diverged", "applied_index", g.divergence.history.lastIndex)
	g.barrier.failRounds(g.newNotReadyError(g.findUnreadableReason()))
	g.abandonProposals("the replica has diverged")
	g.wakeAllReplicas()
	g.requestDigests(math.MaxUint64)
	g.host.startGoroutine(g.syncDivergedState)
}

// syncDivergedState keeps a crash from discarding the difference before the operator has seen it. It must be called without mutex.
func (g *Group) syncDivergedState() {
	g.syncMutex.Lock()
	defer g.syncMutex.Unlock()
	if g.context.Err() != nil {
		return
	}
	if err := g.stateMachine.Sync(); err != nil {
		g.host.reportFatalError(fmt.Errorf("sync the diverged replica of group %d: %w", g.id, err))
	}
}

// seekMajority runs at every tick. Followers exchange no other messages.
func (g *Group) seekMajority() {
	if g.state.Diverged {
		g.updateDivergence()
		g.requestDigests(0)
	}
}

// forgetDivergence makes only the present voters' differences count, for a recovery that has excluded others.
func (g *Group) forgetDivergence() {
	if g.state.Diverged && !g.isStopped {
		g.state.Diverged = false
		g.updateDivergence()
		g.divergence.machine.SetDiverged(g.state.Diverged)
		g.writeState(nil)
	}
}

// confirmDigest reports whether the state at index, which is applied, may be used. If not, it asks for what is missing.
// A voter that is down, stuck or far behind delays that for digestTimeoutTicks, and not again until it has caught up.
func (g *Group) confirmDigest(index uint64, ignored memberID) bool {
	isOther := func(voter uint64) bool { return memberID(voter) != g.memberID && memberID(voter) != ignored }
	voters := g.state.Membership.GetVoters()
	if g.divergence.machine == nil || slices.ContainsFunc(voters, func(voter uint64) bool {
		return isOther(voter) && g.getPeer(memberID(voter)).comparison.isEqualThrough(index)
	}) {
		return true
	}
	isAwaited := false
	for _, voter := range voters {
		isAwaited = isOther(voter) && g.getPeer(memberID(voter)).comparison.awaitIndex(index, g.tick) || isAwaited
	}
	if isAwaited {
		g.requestDigests(index)
	}
	return !isAwaited
}

// ConfirmState must precede an answer that may reflect the committed entry at index. It waits for confirmDigest, and
// fails if the replica has diverged or ctx ends.
func (g *Group) ConfirmState(ctx context.Context, index uint64) error {
	if index <= g.divergence.confirmedIndex.Load() {
		return nil
	}
	var round *readRound
	g.update(func() {
		if !g.state.Diverged {
			round = &readRound{creationTick: g.tick, readIndex: index, done: make(chan struct{})}
			g.barrier.confirmed = append(g.barrier.confirmed, round)
		}
	})
	if round != nil {
		select {
		case <-round.done:
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "confirm entry %d of group %d: %v", index, g.id, ctx.Err())
		}
	}
	// The round's other errors, such as a lost leader, equal a timeout of the voters.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Diverged {
		return g.newNotReadyError(g.findUnreadableReason())
	}
	return nil
}

// waitForConfirmedDigest keeps a snapshot from making its recipient the equal of a leader that has diverged unnoticed.
// It must be called without mutex.
func (g *Group) waitForConfirmedDigest(index uint64, recipient memberID) error {
	for range roundTimeoutTicks {
		isDiverged, isConfirmed := true, false
		g.update(func() { isDiverged, isConfirmed = g.state.Diverged, g.confirmDigest(index, recipient) })
		if isConfirmed && !isDiverged {
			return nil
		}
		if isDiverged || !g.host.waitForTicks(1) {
			break
		}
	}
	return g.newNotReadyError("has a digest that no other voter confirms")
}
