package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/witness"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// After two refused replies in a row, the next minRefusalPenalty calls to their node pass barriers. Each further refusal doubles their number. One refusal
// only shows the start of a stall, which is over before the router's next call.
// A node's own choice of a barrier has no penalty, which would outlast its reason and extend to the node's other partitions.
const minRefusalPenalty, maxRefusalPenalty = 8, 64

// witnessBackoff decides which calls to one node are witnessed. It is safe for concurrent use, but may then lose a count.
type witnessBackoff struct{ penalty, remainingCount atomic.Int32 }

func (b *witnessBackoff) admitCall() bool {
	return b.remainingCount.Load() <= 0 || b.remainingCount.Add(-1) < 0
}

func (b *witnessBackoff) recordRefusal() {
	penalty := b.penalty.Load()
	b.remainingCount.Store(penalty)
	b.penalty.Store(min(max(2*penalty, minRefusalPenalty), maxRefusalPenalty))
}

// CallWitnessed runs call, which reads partitionIDs on the node of attempt, and meanwhile asks other voters for their bounds. If those
// do not validate the reply, it repeats call without witnesses. A zero ID stands for a read that needs no barrier.
func CallWitnessed[Reply interface{ GetNode() *pb.NodeReport }](ctx context.Context, d *Dispatcher, attempt Attempt, partitionIDs []keyspace.PartitionID,
	call func(isWitnessed bool) (Reply, error),
) (Reply, error) {
	backoff := &d.getPeer(attempt.nodeID).witnesses
	if !backoff.admitCall() || d.IsCongested() {
		return call(false)
	}
	round := newWitnessRound(d, attempt.nodeID, partitionIDs)
	if round.askWitnesses(ctx, false); len(round.calls) == 0 {
		return call(false)
	}
	defer round.cancelCalls()
	reply, err := call(true)
	replyTime, timings := time.Now(), reply.GetNode().GetTimings()
	switch {
	case err != nil && (ctx.Err() != nil || slices.Contains(retriedCodes, apierror.Convert(err).Code)):
		return reply, err
	case err != nil: // Any other error, such as a missing generation, can come from an outdated state.
	case len(timings.GetPartitions()) != len(partitionIDs):
	case !slices.ContainsFunc(timings.Partitions, func(p *pb.PartitionTimings) bool { return p.Reader != nil }):
		timings.WitnessCallCount = uint32(len(round.calls))
		return reply, nil
	case round.validateReads(ctx, timings.Partitions):
		backoff.penalty.Store(0)
		timings.WitnessCallCount, timings.WitnessWait = uint32(len(round.calls)), int64(time.Since(replyTime))
		return reply, nil
	case ctx.Err() != nil:
		return reply, ctx.Err()
	default:
		backoff.recordRefusal()
	}
	refusedDuration := time.Since(round.startTime)
	reply, err = call(false)
	if timings := reply.GetNode().GetTimings(); timings != nil {
		timings.WitnessCallCount, timings.RefusedDuration = uint32(len(round.calls)), int64(refusedDuration)
	}
	return reply, err
}

// witnessRound has the calls to the witnesses of one attempt. Only its goroutine uses the methods.
type witnessRound struct {
	dispatcher *Dispatcher
	startTime  time.Time
	partitions []witnessedPartition
	calls      []*witnessCall
	// ended has room for a call to each witness of each partition.
	ended chan *witnessCall
	// delay is the greatest estimate of a round trip to an asked witness.
	delay time.Duration
}

type witnessedPartition struct {
	id keyspace.PartitionID
	// unasked has the other voters, best first. initialCount of them are asked at once, and form a quorum with the reader.
	unasked      []clustermap.Node
	initialCount int
	reports      []*pb.ReplicaReport
}

// witnessCall asks one node for the partitions at indexes.
type witnessCall struct {
	node      clustermap.Node
	indexes   []int
	request   pb.BoundsRequest
	response  pb.BoundsResponse
	err       error
	startTime time.Time
	pending   transport.PendingCall
}

func newWitnessRound(d *Dispatcher, readerID clustermap.NodeID, ids []keyspace.PartitionID) *witnessRound {
	r, current, witnessCount := &witnessRound{dispatcher: d, startTime: time.Now(), partitions: make([]witnessedPartition, len(ids))}, d.getMap(), 0
	for i, id := range ids {
		group, p := current.GetGroup(id), &r.partitions[i]
		if id == 0 || group == nil {
			continue
		}
		p.id, p.unasked = id, slices.DeleteFunc(slices.Clone(group.Replicas), func(node clustermap.Node) bool { return node.ID == readerID })
		p.initialCount, witnessCount = len(group.Replicas)/2+1-(len(group.Replicas)-len(p.unasked)), witnessCount+len(p.unasked)
		// The order does not depend on the partition, so those with the same voters share a call.
		slices.SortFunc(p.unasked, func(a, b clustermap.Node) int {
			first, second, rank := d.getPeer(a.ID), d.getPeer(b.ID), Target{AffinityKey: uint64(readerID)}
			return cmp.Or(cmp.Compare(first.getHealth(), second.getHealth()),
				cmp.Compare(first.EstimateDelay(r.startTime), second.EstimateDelay(r.startTime)), cmp.Compare(rank.getRank(a), rank.getRank(b)))
		})
		// The hedge for a slow witness would start long after the reader's reply.
		if p.initialCount > 0 && d.getPeer(p.unasked[p.initialCount-1].ID).EstimateDelay(r.startTime) > 2*d.getPeer(readerID).EstimateDelay(r.startTime) {
			p.initialCount = len(p.unasked)
		}
	}
	r.ended = make(chan *witnessCall, witnessCount)
	return r
}

// askWitnesses asks a quorum for each partition, or with includesAll its remaining voters.
func (r *witnessRound) askWitnesses(ctx context.Context, includesAll bool) {
	firstIndex := len(r.calls)
	for i := range r.partitions {
		p := &r.partitions[i]
		count := len(p.unasked)
		if !includesAll {
			count = p.initialCount
		}
		for _, node := range p.unasked[:count] {
			index := firstIndex + slices.IndexFunc(r.calls[firstIndex:], func(call *witnessCall) bool { return call.node == node })
			if index < firstIndex {
				index, r.calls = len(r.calls), append(r.calls, &witnessCall{node: node, startTime: time.Now()})
			}
			call := r.calls[index]
			call.indexes, call.request.PartitionIds = append(call.indexes, i), append(call.request.PartitionIds, uint32(p.id))
		}
		p.unasked = p.unasked[count:]
	}
	for _, call := range r.calls[firstIndex:] {
		peer := r.dispatcher.getPeer(call.node.ID)
		r.delay = max(r.delay, peer.EstimateDelay(call.startTime))
		onEnd := func(err error) {
			if call.err = err; err == nil {
				peer.RecordDelay(time.Since(call.startTime))
			} else if apierror.HasCode(err, apierror.Unavailable) && ctx.Err() == nil {
				r.dispatcher.suspectNode(call.node)
			}
			r.ended <- call
		}
		if connection, err := r.dispatcher.pool.DialMultiplexed(call.node.GetTarget(), transport.InteractiveTraffic); err != nil {
			onEnd(err)
		} else {
			call.pending = transport.StartCall(ctx, connection, pb.Query_GetBounds_FullMethodName, &call.request, &call.response, onEnd)
		}
	}
}

// validateReads waits until the witnesses decide. It asks the remaining voters once the first are late, and gives up after probeInterval.
func (r *witnessRound) validateReads(ctx context.Context, reads []*pb.PartitionTimings) bool {
	var timeout <-chan time.Time
	for endedCount, hasAskedAll := 0, false; ; {
		if len(r.ended) == 0 {
			if verdict := r.findVerdict(reads); verdict != witness.Undecided || hasAskedAll && endedCount == len(r.calls) {
				return verdict == witness.Valid
			}
			if remaining := 2*r.delay - time.Since(r.startTime); !hasAskedAll && (remaining <= 0 || endedCount == len(r.calls)) {
				r.askWitnesses(ctx, true)
				hasAskedAll, timeout = true, time.After(max(probeInterval, 4*r.delay))
				continue
			} else if timeout == nil {
				timeout = time.After(remaining)
			}
		}
		select {
		case call := <-r.ended:
			for i := 0; call.err == nil && i < min(len(call.indexes), len(call.response.Reports)); i++ {
				p := &r.partitions[call.indexes[i]]
				p.reports = append(p.reports, call.response.Reports[i])
			}
			endedCount++
		case <-timeout:
			if timeout = nil; hasAskedAll {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}

// findVerdict returns the worst verdict on reads. It leaves no further witness to the partitions that need none.
func (r *witnessRound) findVerdict(reads []*pb.PartitionTimings) witness.Verdict {
	worst := witness.Valid
	for i, read := range reads {
		verdict := witness.Valid
		if read.Reader != nil {
			verdict = witness.ValidateRead(read.Reader, r.partitions[i].reports)
		}
		switch verdict {
		case witness.Refused:
			return verdict
		case witness.Undecided:
			worst = verdict
		case witness.Valid:
			r.partitions[i].unasked = nil
		}
	}
	return worst
}

// cancelCalls counts the wait for each silent witness as its round trip.
func (r *witnessRound) cancelCalls() {
	for _, call := range r.calls {
		if peer, elapsed := r.dispatcher.getPeer(call.node.ID), time.Since(call.startTime); call.pending.Abandon() && elapsed > r.delay {
			peer.RecordDelay(elapsed)
		}
	}
}

// measureTransit returns the part of an attempt's latency that its last call has spent between the router and the node's handler.
func measureTransit(latency time.Duration, timings *pb.CallTimings) time.Duration {
	return max(0, latency-time.Duration(timings.Duration+timings.WitnessWait+timings.RefusedDuration))
}
