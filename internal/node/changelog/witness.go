package changelog

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// maxEntriesPerWitnessedRead is where the two messages for each entry of an awaited member no longer pay.
const maxEntriesPerWitnessedRead = 64

// witnessedReads chooses the members that confirmations await, and describes the replica to routers. Package witness has the rule.
//
// The leader awaits each member that serves witnessed reads and keeps up, and the others adopt its choice. Any replica whose
// confirmation times out makes the others skip the late members, so nothing waits for one particular machine.
type witnessedReads struct {
	group *Group
	// The replica serves witnessed reads until it has applied endIndex.
	endIndex uint64
	// startIndex was the end of the log when the replica learned that it is awaited. The bounds of its witnesses are about that.
	startIndex uint64
}

// DescribeReader returns the report with which a router validates a read that follows this call and passes no read barrier.
// It returns nil if a barrier is needed, or witnesses would probably refuse the read.
func (g *Group) DescribeReader() *pb.ReplicaReport {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	w := &g.witness
	if w.endIndex = g.appliedIndex + maxEntriesPerWitnessedRead; g.isLeader() {
		w.setAwaited(g.memberID, true)
	}
	report, sharedBound := w.describeReplica()
	comparedIndex := g.barrier.comparedIndex.Load()
	if report == nil || !w.isAwaited(g.memberID) || comparedIndex < max(sharedBound, min(w.startIndex, g.state.LastIndex)) {
		return nil
	}
	report.ComparedIndex = comparedIndex
	g.barrier.readCount++
	return report
}

// DescribeWitness returns the report that validates the reads of other members, or nil. It sends no message.
func (g *Group) DescribeWitness() *pb.ReplicaReport {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	report, sharedBound := g.witness.describeReplica()
	if report == nil {
		return nil
	}
	report.Bounds = raftgroup.ListMembers(g.state.Membership)
	for i, member := range report.Bounds {
		bound, isAwaited := g.digests.checker.FindAwaitedIndex(member)
		if !isAwaited {
			bound = g.appliedIndex
		}
		report.Bounds[i] = max(bound, sharedBound)
	}
	return report
}

// describeReplica returns nil unless the replica is readable, and has applied its floor and every membership that it knows of.
// sharedBound is the last entry that no awaited member covers: an earlier run, another quorum or a child may have confirmed entries.
func (w *witnessedReads) describeReplica() (_ *pb.ReplicaReport, sharedBound uint64) {
	g := w.group
	if g.isStopped || g.isRemoved || g.isDetached() || g.host.isFenced.Load() || g.findUnreadableReason() != "" || g.redaction.isActive() {
		return nil, 0
	}
	membership, applied := g.state.Membership, entryID{Term: g.log.getTerm(g.appliedIndex), Index: g.appliedIndex}
	members, lastSplitIndex := raftgroup.ListMembers(membership), uint64(0)
	for _, split := range membership.GetSplits() {
		lastSplitIndex = max(lastSplitIndex, split.Index)
	}
	sharedBound = max(min(g.barrier.floor.Index, applied.Index), membership.GetIndex(), min(g.log.lastMembershipIndex, g.state.LastIndex), lastSplitIndex)
	ownIndex := slices.Index(members, uint64(g.memberID))
	if ownIndex < 0 || raftgroup.IsJoint(membership) || applied.IsBefore(g.barrier.floor) || sharedBound > applied.Index {
		return nil, 0
	}
	epoch := w.hashHistory(append([]uint64{uint64(len(membership.Voters)), membership.Index, lastSplitIndex}, members...)...)
	report := &pb.ReplicaReport{Epoch: epoch, VoterCount: uint32(len(membership.Voters)), OwnIndex: uint32(ownIndex), Incarnations: members}
	for i, member := range members {
		report.Incarnations[i] = g.host.incarnations.getLatest(memberID(member).GetNodeID()).GetValue()
	}
	report.Incarnations[ownIndex] = uint64(g.host.incarnations.own)
	return report, sharedBound
}

// HashHistory returns a hash of value and the history of g. Replicas with an equal result have committed prefixes of one log.
func HashHistory(g *Group, value uint64) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.witness.hashHistory(value)
}

// hashHistory covers the last recovery and the last term jump, with one of which every further history starts.
func (w *witnessedReads) hashHistory(values ...uint64) uint64 {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, 128), w.group.getRecoveryNumber())
	if jumps := w.group.state.Membership.GetTermJumps(); len(jumps) > 0 {
		encoded = binary.LittleEndian.AppendUint64(encoded, jumps[len(jumps)-1].Term)
	}
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return xxh3.Hash(encoded)
}

func (w *witnessedReads) servesReads() bool { return w.group.appliedIndex < w.endIndex }

func (w *witnessedReads) isAwaited(member memberID) bool {
	_, isAwaited := w.group.digests.checker.FindAwaitedIndex(uint64(member))
	return isAwaited
}

func (w *witnessedReads) awaitsAllVoters() bool {
	return !slices.ContainsFunc(w.group.quorum.listOtherVoters(), func(voter memberID) bool { return !w.isAwaited(voter) })
}

// getTimeout returns for how long the awaited members may follow a quorum. It is relative, so that it adds little to the writes' tail.
// Half of it skipped four times as many members, and made the writes no faster.
func (w *witnessedReads) getTimeout() time.Duration {
	return min(w.group.host.roundTrips.proposalTail.getEstimate(), w.group.timing.TickInterval)
}

func (w *witnessedReads) setAwaited(member memberID, isAwaited bool) {
	if members := w.group.digests.checker.GetAwaitedMembers(); isAwaited && !w.isAwaited(member) {
		w.setAwaitedMembers(append(slices.Clip(members), uint64(member)))
		w.group.digests.awaitedRequestIndex = 0 // The earlier requests have omitted member, which would time out.
	} else if !isAwaited && w.isAwaited(member) {
		w.setAwaitedMembers(raftgroup.SubtractMembers(members, uint64(member)))
	}
}

func (w *witnessedReads) setAwaitedMembers(members []uint64) {
	if !w.isAwaited(w.group.memberID) {
		w.startIndex = w.group.state.LastIndex
	}
	w.group.digests.checker.SetAwaitedMembers(members)
}

// receiveDigest precedes the reply to digest.
func (w *witnessedReads) receiveDigest(sender memberID, digest *pb.RaftDigest) {
	g := w.group
	switch {
	case sender == g.leader:
		w.setAwaitedMembers(digest.AwaitedMembers)
	case digest.HasTimedOut:
		w.skipMembers(g.appliedIndex, func(member uint64) bool { return !slices.Contains(digest.AwaitedMembers, member) })
	case !g.isLeader():
	case !digest.ServesWitnessedReads:
		w.setAwaited(sender, false)
	case !w.isAwaited(sender):
		peer := g.getPeer(sender)
		isSlow := peer.isCatchingUp || peer.health.Delay >= max(g.timing.SlowDelay, w.getTimeout())
		w.setAwaited(sender, !isSlow && raftgroup.ContainsMember(g.state.Membership, sender) && peer.lateness.admitPeer(digest.AppliedIndex))
	}
}

func (w *witnessedReads) skipMembers(index uint64, isLate func(member uint64) bool) {
	for _, member := range w.group.digests.checker.GetAwaitedMembers() {
		if !isLate(member) {
			continue
		} else if w.setAwaited(memberID(member), false); memberID(member) != w.group.memberID {
			w.group.getPeer(memberID(member)).lateness.recordTimeout(index, w.group.timing.TickInterval)
		}
	}
}

// skipLateMembers lets index be confirmed without the members that have not reported it, and tells all members.
// Unless maySkipAll, it leaves those other than the leader to the leader. Each timer would otherwise find the stalls of all its links.
func (w *witnessedReads) skipLateMembers(index uint64, maySkipAll bool) {
	g := w.group
	isLate := func(member uint64) bool {
		return (maySkipAll || memberID(member) == g.leader) && !g.digests.checker.HasApplied(g.digests.getStatus(), member, index)
	}
	if !maySkipAll && !slices.ContainsFunc(g.digests.checker.GetAwaitedMembers(), isLate) {
		return
	}
	w.skipMembers(index, isLate)
	for _, member := range raftgroup.SubtractMembers(raftgroup.ListMembers(g.state.Membership), uint64(g.memberID)) {
		if digest := g.digests.describeDigest(memberID(member), g.appliedIndex); digest != nil {
			digest.HasTimedOut = true
			g.messages.sendMessage(memberID(member), &pb.RaftMessage{Digest: digest})
		}
	}
}

// A backoff doubles, up to maxBackoffSteps, if the peer times out again within stableSteps.
const stableSteps, maxBackoffSteps = 8, 64

// latenessBackoff delays the return of a peer to the awaited members, so that one that is always late delays few entries.
type latenessBackoff struct {
	// missedIndex is the entry of the last timeout.
	missedIndex uint64
	// changeTime is that of the last timeout or return.
	changeTime time.Time
	delay      time.Duration
}

func (b *latenessBackoff) recordTimeout(index uint64, step time.Duration) {
	if b.delay = min(2*b.delay+step, maxBackoffSteps*step); time.Since(b.changeTime) > stableSteps*step {
		b.delay = 0
	}
	b.missedIndex, b.changeTime = index, time.Now()
}

// admitPeer reports whether the peer returns now.
func (b *latenessBackoff) admitPeer(appliedIndex uint64) bool {
	if appliedIndex < b.missedIndex || time.Since(b.changeTime) < b.delay {
		return false
	}
	b.changeTime = time.Now()
	return true
}

// tailEstimator follows the 99th percentile of durations. It is safe for concurrent use, but may then lose a sample.
type tailEstimator struct{ estimate atomic.Int64 }

func (e *tailEstimator) recordSample(sample time.Duration) {
	if estimate := e.getEstimate(); sample > estimate {
		e.estimate.Store(int64(estimate + estimate/8 + sample/1024))
	} else {
		e.estimate.Store(int64(estimate - estimate/(8*99)))
	}
}

func (e *tailEstimator) getEstimate() time.Duration { return time.Duration(e.estimate.Load()) }
