package dispatch

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/clustermap"
	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	// earlyHedgeDelay is when a silent read is repeated elsewhere, if there is credit for it.
	earlyHedgeDelay = 60 * time.Millisecond
	// lateHedgeDelay is when it is repeated regardless.
	lateHedgeDelay = 700 * time.Millisecond
	// hedgeCost limits early hedges to one read in 20, so that they cannot multiply an overload.
	hedgeCost      = 20
	maxHedgeCredit = 100 * hedgeCost
)

// CallAnyReplica runs a read on the least loaded replica of a partition, with retries and hedging
// on the others. The error is an *apierror.Error. It is Overloaded only if all replicas said so.
func CallAnyReplica[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID,
	call func(context.Context, pb.DataClient) (Reply, error),
) (Reply, error) {
	return CallPreferredReplica(ctx, d, id, func(Reply) bool { return true }, call)
}

// CallPreferredReplica is CallAnyReplica, except that a reply that is not preferred, such as a stale
// one, is held back briefly while another replica is asked. That counts as an early hedge.
func CallPreferredReplica[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID, isPreferred func(Reply) bool,
	call func(context.Context, pb.DataClient) (Reply, error),
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if d.hedgeCredit.Load() < maxHedgeCredit {
		d.hedgeCredit.Add(1)
	}
	attempts := attemptSet[Reply]{dispatcher: d, results: make(chan attemptResult[Reply], 1),
		call: func(ctx context.Context, connection grpc.ClientConnInterface) (Reply, error) {
			return call(ctx, pb.NewDataClient(connection))
		}}
	var (
		none          Reply
		lastErr       *apierror.Error
		failed        []clustermap.Node // in this round over the replicas
		overloadCount int               // in this round
		retryDelay    = minRetryDelay
		hedgeTime     time.Time
	)
	timer := time.NewTimer(earlyHedgeDelay)
	defer timer.Stop()
	for shouldStart := true; ; {
		if shouldStart {
			replicas, err := d.getReplicas(id)
			if err != nil {
				return none, err
			}
			if node, found := d.chooseNode(replicas, attempts.running, failed); found {
				attempts.startAttempt(ctx, node)
				hedgeTime = time.Now().Add(lateHedgeDelay)
				timer.Reset(earlyHedgeDelay)
			} else if overloadCount >= len(replicas) {
				return none, lastErr
			} else {
				failed, overloadCount, hedgeTime = nil, 0, time.Time{}
				timer.Reset(retryDelay)
				retryDelay = min(2*retryDelay, maxRetryDelay)
			}
		}
		select {
		case result := <-attempts.results:
			if result.err == nil {
				for _, overtaken := range attempts.running[:slices.Index(attempts.running, result.node)] {
					d.suspectNode(overtaken)
				}
				if isPreferred(result.reply) {
					return result.reply, nil
				}
				return attempts.improveReply(ctx, id, result, isPreferred), nil
			}
			switch result.err.Code {
			case apierror.Overloaded:
				overloadCount++
			case apierror.Unavailable, apierror.ReplicaNotReady, apierror.NotLeader:
			default:
				return none, result.err
			}
			attempts.running = removeNode(attempts.running, result.node)
			lastErr, failed, shouldStart = result.err, append(failed, result.node), true
		case <-timer.C:
			remaining := time.Until(hedgeTime)
			if shouldStart = remaining <= 0 || d.spendHedgeCredit(); !shouldStart {
				timer.Reset(remaining)
			}
		case <-ctx.Done():
			return none, buildTimeoutError(id, lastErr)
		}
	}
}

// improveReply returns a preferred reply from one more replica, or else the reply of first.
func (s *attemptSet[Reply]) improveReply(ctx context.Context, id keyspace.PartitionID, first attemptResult[Reply], isPreferred func(Reply) bool) Reply {
	replicas, err := s.dispatcher.getReplicas(id)
	if err != nil {
		return first.reply
	}
	node, found := s.dispatcher.chooseNode(replicas, s.running, nil)
	if !found || s.dispatcher.getPeer(node.ID).suspected.Load() || !s.dispatcher.spendHedgeCredit() {
		return first.reply
	}
	s.startAttempt(ctx, node)
	select {
	case second := <-s.results:
		if second.err == nil && isPreferred(second.reply) {
			s.dispatcher.suspectNode(first.node)
			return second.reply
		}
	case <-time.After(earlyHedgeDelay):
	case <-ctx.Done():
	}
	return first.reply
}

// spendHedgeCredit may overdraw by one hedge for each concurrent caller.
func (d *Dispatcher) spendHedgeCredit() bool {
	if d.hedgeCredit.Load() < hedgeCost {
		return false
	}
	d.hedgeCredit.Add(-hedgeCost)
	return true
}
