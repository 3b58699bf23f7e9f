// Package dispatch sends a request to a suitable replica of a Raft group, and to another if that
// one fails or is silent.
//
// An attempt is never abandoned for being slow: a further one starts beside it, and the first
// conclusive reply wins. So a call function must be safe to run concurrently with itself, and may
// still be running, with a canceled context, after its Call has returned.
package dispatch

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/workerpool"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// CallTimeout bounds a call with all its retries. It leaves slack under the API's 10 s.
const CallTimeout = 8 * time.Second

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 150 * time.Millisecond
)

// Dispatcher tracks the leaders of groups and the load and health of nodes.
type Dispatcher struct {
	pool    *transport.Pool
	getMap  func() *clustermap.Map
	workers *workerpool.Pool

	// peers maps a clustermap.NodeID to its *peer.
	peers sync.Map
	// leaders maps a keyspace.PartitionID to the clustermap.NodeID that probably leads it.
	leaders sync.Map
	// acknowledged maps a keyspace.PartitionID to its last *pb.AcknowledgedEntry.
	acknowledged sync.Map
	// lookups maps a keyspace.PartitionID to its *leaderLookup.
	lookups sync.Map
	// budget bounds early hedges, and the retries of reads after Overloaded.
	budget balance.Budget
	// suspectCalls bounds the probes and lookups at suspected nodes. extraCalls bounds those at other nodes, late hedges and
	// retries. With one budget, either kind could take every token.
	suspectCalls, extraCalls callBudget
	congestion               congestionDetector

	// ctx ends the probes of suspected nodes.
	ctx    context.Context
	cancel context.CancelFunc
}

// New returns a Dispatcher that finds replicas in the result of getMap, which may be nil.
func New(pool *transport.Pool, getMap func() *clustermap.Map) *Dispatcher {
	ctx, cancel := context.WithCancel(context.Background())
	return &Dispatcher{
		pool: pool, getMap: getMap, workers: workerpool.New(ctx), ctx: ctx, cancel: cancel,
		suspectCalls: callBudget{startTime: time.Now(), tokenInterval: suspectCallInterval}, extraCalls: callBudget{startTime: time.Now(), tokenInterval: extraCallInterval},
	}
}

// Close ends the Dispatcher's background probes. It does not close the pool.
func (d *Dispatcher) Close() { d.cancel() }

// getReplicas returns the nodes that serve reads of a group in the newest map.
func (d *Dispatcher) getReplicas(id keyspace.PartitionID) ([]clustermap.Node, error) {
	current := d.getMap()
	if current == nil {
		return nil, apierror.New(apierror.Unavailable, "no cluster map is known: the cluster is not initialized, or no node is reachable")
	}
	group := current.GetGroup(id)
	if group == nil {
		return nil, apierror.New(apierror.WrongRange, "partition %d is not in cluster map version %d", id, current.Version)
	}
	return group.GetServingNodes(), nil
}

// attemptResult is the reply of one node.
type attemptResult[Reply any] struct {
	node  clustermap.Node
	reply Reply
	err   *apierror.Error
}

// runAttempt calls node, and suspects it if it is unavailable.
func runAttempt[Reply any](ctx context.Context, d *Dispatcher, node clustermap.Node, traffic transport.Traffic,
	call func(context.Context, grpc.ClientConnInterface) (Reply, error),
) attemptResult[Reply] {
	result := attemptResult[Reply]{node: node}
	connection, err := d.pool.DialMultiplexed(node.GetTarget(), traffic)
	if err == nil {
		result.reply, err = call(ctx, connection)
	}
	if err != nil {
		result.err = apierror.Convert(err)
		if result.err.Code == apierror.Unavailable && ctx.Err() == nil {
			d.suspectNode(node)
		}
	}
	return result
}

// buildTimeoutError reports a call that ended without a conclusive reply.
func buildTimeoutError(id keyspace.PartitionID, last *apierror.Error) error {
	cause := "no replica answered in time"
	if last != nil {
		cause = last.Detail
	}
	if id == clustermap.ControlGroupID {
		return apierror.New(apierror.Unavailable, "the control group is unavailable: %s", cause)
	}
	return apierror.New(apierror.Unavailable, "partition %d is unavailable: %s", id, cause)
}
