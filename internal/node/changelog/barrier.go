package changelog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/node/changelog/readround"
)

// maxRequestedRounds overlap, so the cost in messages does not grow with the rate of queries beyond that. While no quorum
// replies, one more starts in each Timing.HedgeInterval, up to maxStalledRounds: a voter that resumes then answers all waiting reads at once.
const maxRequestedRounds, maxStalledRounds = 4, 64

// readRound is one request for the bounds of a quorum, shared by all callers that arrived before it was sent. The round
// of ConfirmState or of a proposal has no request.
type readRound struct {
	readround.Round
	creationTick int64
	// From hedgeTime on, the round asks all voters and has ticks.
	hedgeTime           time.Time
	isOverdue, isHedged bool
	// index is the entry that the round waits to be compared, and with includesAwaited to be confirmed.
	index                       uint64
	includesAwaited, isCompared bool
	// proposalTime is zero unless the round is that of a small proposal.
	proposalTime time.Time
	// passed is closed once the bounds are applied, and index and passTime are set. It stays open after an earlier failure.
	passed   chan struct{}
	passTime time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (r *readRound) finishRound(err error) {
	r.err = err
	close(r.done)
}

// readBarrier moves rounds from collecting through requested to confirming. Package readround has the rule, and
// barrier_exchange.go the messages.
type readBarrier struct {
	group                        *Group
	nonce, roundCount, readCount uint64
	// floor was the end of the log when the replica was opened or proven.
	floor      entryID
	collecting *readRound
	// The requested rounds wait for replies and for entries to be applied, and the confirming ones for digests.
	requested, confirming []*readRound
	// startTime is that of the last requested round.
	startTime time.Time
	// comparedIndex and confirmedIndex are those of the divergence.Checker. They are read without mutex.
	comparedIndex, confirmedIndex atomic.Uint64
	// isHedgeScheduled means that the hedgeLoop will call hedgeRounds.
	isHedgeScheduled bool
}

// WaitForReadBarrier returns nil once this replica has applied every entry that any replica had confirmed before the call, as
// by ConfirmState, and in the control group every committed one. It works on any replica, needs the replies of any quorum,
// and depends on no clock. It returns apierror.ReplicaNotReady if another replica is likely to do better.
//
// The caller may then see later entries, which the next barrier on another replica can miss. So ConfirmState must follow its read.
func (g *Group) WaitForReadBarrier(ctx context.Context) error {
	round, err := g.barrier.joinReadRound()
	if g.host.messenger.flushMessages(); err != nil {
		return err
	}
	if err := g.waitUntilPassed(ctx, round); err != nil {
		return err
	}
	return g.ConfirmState(ctx, round.index)
}

func (g *Group) waitUntilPassed(ctx context.Context, round *readRound) error {
	select {
	case <-round.passed:
		return nil
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return apierror.New(apierror.Unavailable, "read barrier of group %d: %v", g.id, ctx.Err())
	}
}

// PassedBarrier describes a read barrier whose bounds are applied.
type PassedBarrier struct {
	Group *Group
	// LastSender is the node whose reply came last.
	LastSender NodeID
	PassTime   time.Time
	// AppliedIndex is the argument of the CompareState that must follow the read.
	AppliedIndex uint64
}

// WaitForReadBarriers is WaitForReadBarrier for one or more groups of a Host. Their messages to a node share one frame.
// It does not wait for the comparison of the applied entries, which so overlaps the read.
func WaitForReadBarriers(ctx context.Context, groups []*Group, onPassed func(PassedBarrier)) (err error) {
	rounds := make([]*readRound, len(groups))
	for i := 0; i < len(groups) && err == nil; i++ {
		rounds[i], err = groups[i].barrier.joinReadRound()
	}
	groups[0].host.messenger.flushMessages()
	for i := 0; i < len(groups) && err == nil; i++ {
		round := rounds[i]
		if err = groups[i].waitUntilPassed(ctx, round); err == nil {
			onPassed(PassedBarrier{groups[i], round.GetLastSender().GetNodeID(), round.passTime, round.index})
		}
	}
	return err
}

// ConfirmState must precede an answer that may reflect the committed entry at index. It returns nil once a quorum and the members
// that it awaits have applied that entry with the digest of this replica. Proposals and WaitForReadBarrier include it.
func (g *Group) ConfirmState(ctx context.Context, index uint64) error {
	if index <= g.barrier.confirmedIndex.Load() {
		return nil
	}
	return g.barrier.waitForDigests(ctx, index, true)
}

// CompareState returns nil once a quorum has applied the entry at index with the digest of this replica. An answer that relies on
// having applied that entry needs no more, unless it reflects it.
func (g *Group) CompareState(ctx context.Context, index uint64) error {
	if index <= g.barrier.comparedIndex.Load() {
		return nil
	}
	return g.barrier.waitForDigests(ctx, index, false)
}

// waitForDigests must be called without mutex.
func (b *readBarrier) waitForDigests(ctx context.Context, index uint64, includesAwaited bool) error {
	g, round := b.group, &readRound{done: make(chan struct{}), includesAwaited: includesAwaited}
	if !g.update(func() { b.awaitConfirmation(round, index) }) {
		return g.newNotReadyError("is stopped")
	}
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return apierror.New(apierror.Unavailable, "no majority has confirmed entry %d of group %d: %v", index, g.id, ctx.Err())
	}
}

// RequestConfirmation starts what ConfirmState waits for, so that it overlaps the caller's work.
func (g *Group) RequestConfirmation(index uint64) {
	if index > g.barrier.confirmedIndex.Load() {
		g.update(func() {
			g.barrier.awaitConfirmation(&readRound{done: make(chan struct{}), includesAwaited: true}, index)
		})
	}
}

// GetConfirmedIndex returns the greatest index for which ConfirmState returns at once.
func (g *Group) GetConfirmedIndex() uint64 { return g.barrier.confirmedIndex.Load() }

// joinReadRound returns a round that has not been sent yet. The caller must call flushMessages.
func (b *readBarrier) joinReadRound() (round *readRound, _ error) {
	g := b.group
	reason := "is stopped"
	g.updateWithoutFlush(func() {
		if reason = g.findUnreadableReason(); reason != "" {
			return
		}
		round = b.openReadRound()
		b.readCount++
	})
	if round == nil {
		return nil, g.newNotReadyError(reason)
	}
	return round, nil
}

func (b *readBarrier) openReadRound() *readRound {
	if b.collecting == nil {
		b.collecting = &readRound{creationTick: b.group.tick, passed: make(chan struct{}), done: make(chan struct{})}
	}
	return b.collecting
}

// awaitConfirmation finishes round once a quorum has applied index with the digest of this replica.
func (b *readBarrier) awaitConfirmation(round *readRound, index uint64) {
	g := b.group
	if g.isDiverged() || g.isDetached() {
		round.finishRound(g.newNotReadyError(g.findUnreadableReason()))
		return
	}
	if round.hedgeTime.IsZero() {
		round.creationTick = g.tick
		b.scheduleHedge(round)
	}
	round.index, b.confirming = index, append(b.confirming, round)
}

// advanceRounds runs at the end of every update.
func (b *readBarrier) advanceRounds() {
	g := b.group
	if b.passRounds(); b.collecting != nil && b.mayStartRound() {
		b.startRound()
		b.passRounds() // A sole voter needs no reply.
	}
	b.publishIndexes()
	b.confirming = slices.DeleteFunc(b.confirming, func(round *readRound) bool {
		isConfirmed := round.index <= g.appliedIndex && b.checkDigests(round)
		if isConfirmed {
			b.publishIndexes()
			round.finishRound(nil)
		}
		return isConfirmed
	})
}

func (b *readBarrier) publishIndexes() {
	comparedIndex, confirmedIndex := b.group.digests.checker.AdoptConfirmations(b.group.digests.getStatus())
	b.comparedIndex.Store(comparedIndex)
	b.confirmedIndex.Store(confirmedIndex)
}

// checkDigests reports whether round has all digests that it needs, and otherwise asks for them.
func (b *readBarrier) checkDigests(round *readRound) bool {
	g := b.group
	checker, status, wasCompared := &g.digests.checker, g.digests.getStatus(), round.isCompared
	if round.isCompared = checker.CompareIndex(status, round.index); round.isCompared && !wasCompared && !round.proposalTime.IsZero() {
		g.host.roundTrips.proposalTail.recordSample(time.Since(round.proposalTime))
	}
	if round.isCompared && (!round.includesAwaited || checker.ConfirmIndex(status, round.index)) {
		return true
	} else if round.isCompared && !wasCompared {
		b.scheduleHedge(round)
	}
	g.digests.requestDigests(round.index, round.includesAwaited)
	return false
}

func (b *readBarrier) mayStartRound() bool {
	return len(b.requested) < maxRequestedRounds || len(b.requested) < maxStalledRounds && time.Since(b.startTime) >= b.group.timing.HedgeInterval
}

func (b *readBarrier) passRounds() {
	g := b.group
	b.requested = slices.DeleteFunc(b.requested, func(round *readRound) bool {
		isPassed := !g.isRestoring() && round.IsPassed(g.state.Membership, entryID{Term: g.log.getTerm(g.appliedIndex), Index: g.appliedIndex})
		if isPassed {
			b.scheduleHedge(round)
			if b.awaitConfirmation(round, g.appliedIndex); round.err == nil {
				round.passTime = time.Now()
				close(round.passed)
			}
		}
		return isPassed
	})
}

func (b *readBarrier) containsRound(isMatch func(*readRound) bool) bool {
	return slices.ContainsFunc(b.requested, isMatch) || slices.ContainsFunc(b.confirming, isMatch)
}

func (b *readBarrier) hasHedgedRound() bool {
	return b.containsRound(func(round *readRound) bool { return round.isHedged })
}

func (b *readBarrier) failRounds(err error) {
	for _, round := range append(slices.Concat(b.confirming, b.requested), b.collecting) {
		if round != nil {
			round.finishRound(err)
		}
	}
	b.confirming, b.requested, b.collecting = nil, nil, nil
}

// advanceTick fails all rounds if the replica has become unreadable or one has timed out. Otherwise it repeats the requests that may be lost.
func (b *readBarrier) advanceTick() {
	g := b.group
	hasWaited := func(tickCount int64) bool {
		return b.containsRound(func(round *readRound) bool { return g.tick-round.creationTick >= tickCount })
	}
	switch reason := g.findUnreadableReason(); {
	case !hasWaited(0):
	case reason != "":
		b.failRounds(g.newNotReadyError(reason))
	case hasWaited(g.timing.RoundTimeoutTicks + 1):
		b.failRounds(g.newNotReadyError("is too far behind its leader, or no majority confirms its state"))
	case g.tick%g.timing.RetryTicks == 0 && hasWaited(g.timing.HeartbeatTicks):
		b.askAllVoters(true)
	}
}

// countUnansweredTicks returns the age of the oldest round that no quorum has answered, or 0.
func (b *readBarrier) countUnansweredTicks() int64 {
	g := b.group
	for _, round := range b.requested {
		if !round.IsAnswered(g.state.Membership) {
			return g.tick - max(round.creationTick, g.roleChangeTick)
		}
	}
	return 0
}
