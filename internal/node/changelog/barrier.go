package changelog

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// One in broadcastInterval of a leader's rounds asks all followers, to find the fastest again.
const broadcastInterval = 8

// readRound is one ReadIndex request, shared by all callers that arrived before it was first sent.
type readRound struct {
	// firstRequestTick is that of the first transmission to the current leader.
	creationTick, firstRequestTick int64
	// requestContext identifies the round among all nodes and restarts.
	requestContext []byte
	// The last transmission. A round may be sent many times: any response to it is valid.
	requestTick   int64
	requestTerm   uint64
	requestLeader memberID
	readIndex     uint64
	// minReadIndex is this replica's commit index before the first transmission.
	minReadIndex uint64
	// done is closed once err and endTime are set.
	done    chan struct{}
	err     error
	endTime time.Time
}

func (r *readRound) finishRound(err error) {
	r.err, r.endTime = err, time.Now()
	close(r.done)
}

// readBarrier moves rounds from collecting through requested to confirmed. One round at a time is
// requested, so the cost in messages does not grow with the rate of queries.
type readBarrier struct {
	group                        *Group
	nonce, roundCount, readCount uint64
	collecting, requested        *readRound
	// confirmed holds the rounds that wait for their readIndex to be applied, and for its digest to be confirmed.
	confirmed []*readRound
	// confirmedIndex is the greatest index that a round has passed. It is read without mutex.
	confirmedIndex atomic.Uint64
	// lastResponder sent the last heartbeat response, and fastestFollower the last that confirmed a round.
	lastResponder, fastestFollower memberID
	// soleRecipient, if set, is the only member that gets the heartbeats of Raft's next output.
	soleRecipient memberID
}

// WaitForReadBarrier returns nil once this replica has applied every entry that was committed before
// the call. It works on any replica and depends on no clock. It returns apierror.ReplicaNotReady if
// another replica is likely to do better.
func (g *Group) WaitForReadBarrier(ctx context.Context) error {
	return WaitForReadBarriers(ctx, []*Group{g}, nil)
}

// WaitForReadBarriers is WaitForReadBarrier for one or more groups of a Host. Their messages to a node share one frame.
// onPassed, if not nil, is told when each barrier was passed, and which node led the group.
func WaitForReadBarriers(ctx context.Context, groups []*Group, onPassed func(group *Group, leader NodeID, endTime time.Time)) (err error) {
	rounds := make([]*readRound, len(groups))
	for i := 0; i < len(groups) && err == nil; i++ {
		rounds[i], err = groups[i].barrier.joinReadRound()
	}
	groups[0].host.messenger.flushMessages()
	for i := 0; i < len(groups) && err == nil; i++ {
		select {
		case <-rounds[i].done:
			if err = rounds[i].err; err == nil && onPassed != nil {
				onPassed(groups[i], rounds[i].requestLeader.GetNodeID(), rounds[i].endTime)
			}
		case <-ctx.Done():
			err = apierror.New(apierror.Unavailable, "read barrier of group %d: %v", groups[i].id, ctx.Err())
		}
	}
	return err
}

// ConfirmState must precede an answer that may reflect the committed entry at index. It returns nil once a quorum has
// applied that entry with the digest of this replica. Proposals and read barriers include it.
func (g *Group) ConfirmState(ctx context.Context, index uint64) error {
	if index <= g.barrier.confirmedIndex.Load() {
		return nil
	}
	round := &readRound{readIndex: index, done: make(chan struct{})}
	if !g.update(func() {
		round.creationTick, g.barrier.confirmed = g.tick, append(g.barrier.confirmed, round)
		if g.isDiverged() || g.isDetached() {
			g.barrier.expireRounds()
		}
	}) {
		return g.newNotReadyError("is stopped")
	}
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return apierror.New(apierror.Unavailable, "no majority has confirmed entry %d of group %d: %v", index, g.id, ctx.Err())
	}
}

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
		b.collecting = &readRound{creationTick: b.group.tick, done: make(chan struct{})}
	}
	return b.collecting
}

// canRequestReadIndex guards a case that Raft does not: a sole voter answers with its commit index
// even before it has committed in its term, and after a restart that index may be too low.
func (b *readBarrier) canRequestReadIndex() bool {
	g := b.group
	if !g.isLeader() {
		return g.leader != 0
	}
	return len(g.state.Membership.Voters) > 1 || g.log.getTerm(g.state.CommitIndex) == g.state.Term
}

// requestReadIndex starts the next round, or repeats the current one if its request may be lost.
func (b *readBarrier) requestReadIndex() {
	g := b.group
	if b.requested == nil && b.collecting == nil || !b.canRequestReadIndex() {
		return
	}
	if b.requested == nil {
		b.requested, b.collecting = b.collecting, nil
		b.requested.minReadIndex = g.state.CommitIndex
		b.roundCount++
		requestContext := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), b.nonce)
		b.requested.requestContext = binary.LittleEndian.AppendUint64(requestContext, b.roundCount)
	}
	round := b.requested
	if round.requestLeader != g.leader {
		round.firstRequestTick = g.tick
	}
	if round.requestLeader != g.leader || round.requestTerm != g.state.Term || g.tick-round.requestTick >= g.timing.RetryTicks {
		if round.requestLeader != 0 {
			g.quiescence.wakeAllReplicas()
		} else if b.roundCount%broadcastInterval != 0 && b.formsMajorityWith(b.fastestFollower) {
			// If it does not answer, the next periodic heartbeat asks all followers.
			b.soleRecipient = b.fastestFollower
		}
		round.requestLeader, round.requestTerm, round.requestTick = g.leader, g.state.Term, g.tick
		g.node.ReadIndex(round.requestContext)
	}
}

// formsMajorityWith reports whether this replica leads, and needs only follower for a majority.
func (b *readBarrier) formsMajorityWith(follower memberID) bool {
	g := b.group
	return g.isLeader() && follower != g.memberID && slices.Contains(g.state.Membership.Voters, uint64(follower)) &&
		raftgroup.HasMajority(g.state.Membership, func(voter uint64) bool { return memberID(voter) == g.memberID || memberID(voter) == follower })
}

// answerReadIndex answers a follower's request at once if the two of them are a majority, and
// reports whether it did. The request carries the term that the follower had after its round began,
// so it proves what a heartbeat response would: no later term had a leader by then. This takes two
// messages in place of six.
func (b *readBarrier) answerReadIndex(sender memberID, request *pb.RaftProtocolMessage) bool {
	g := b.group
	if !b.formsMajorityWith(sender) || request.LogTerm != g.state.Term || g.log.getTerm(g.state.CommitIndex) != g.state.Term {
		return false
	}
	response := convertToRaftMessage(g.memberID, sender, &pb.RaftProtocolMessage{
		Type: int32(raftpb.MsgReadIndexResp), Term: g.state.Term, Index: g.state.CommitIndex, Entries: request.Entries,
	})
	g.messages.deliverMessage(response)
	return true
}

func (b *readBarrier) confirmRound(readState raft.ReadState) {
	switch {
	case b.requested == nil || !bytes.Equal(readState.RequestCtx, b.requested.requestContext):
	case readState.Index < b.requested.minReadIndex:
		b.group.conflicts.recordConflict(b.group.getRecoveryNumber()) // The leader has lost committed entries.
	default:
		b.requested.readIndex, b.fastestFollower = readState.Index, b.lastResponder
		b.confirmed, b.requested = append(b.confirmed, b.requested), nil
	}
}

func (b *readBarrier) releaseRounds() {
	count := 0
	for ; count < len(b.confirmed) && b.confirmed[count].readIndex <= b.group.appliedIndex && b.group.digests.confirmIndex(b.confirmed[count].readIndex); count++ {
		b.confirmedIndex.Store(max(b.confirmedIndex.Load(), b.confirmed[count].readIndex))
		b.confirmed[count].finishRound(nil)
	}
	b.confirmed = slices.Delete(b.confirmed, 0, count)
}

func (b *readBarrier) failRounds(err error) {
	for _, round := range append(b.confirmed, b.requested, b.collecting) {
		if round != nil {
			round.finishRound(err)
		}
	}
	b.confirmed, b.requested, b.collecting = nil, nil, nil
}

// expireRounds fails all rounds if the replica has become unreadable or the oldest has timed out.
func (b *readBarrier) expireRounds() {
	g := b.group
	oldest := b.collecting
	if len(b.confirmed) > 0 {
		oldest = b.confirmed[0]
	} else if b.requested != nil {
		oldest = b.requested
	}
	if oldest == nil {
		return
	}
	if reason := g.findUnreadableReason(); reason != "" {
		b.failRounds(g.newNotReadyError(reason))
	} else if g.tick-oldest.creationTick > g.timing.RoundTimeoutTicks {
		b.failRounds(g.newNotReadyError("is too far behind its leader, or no majority confirms its state"))
	}
}

func (b *readBarrier) countUnconfirmedTicks() int64 {
	if b.requested == nil {
		return 0
	}
	return b.group.tick - max(b.requested.firstRequestTick, b.group.roleChangeTick)
}

func (b *readBarrier) hasRounds() bool {
	return b.collecting != nil || b.requested != nil || len(b.confirmed) > 0
}
