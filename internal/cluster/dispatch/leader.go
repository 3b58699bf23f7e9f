package dispatch

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// lookupInterval is how often a call whose attempt is silent asks a replica who leads. Asking is
// cheaper than repeating a large write on a follower, and does not disturb a leader that is slow.
const lookupInterval = 200 * time.Millisecond

// confirmationTimeout is how long past CallTimeout a call outlives its leader's last confirmation.
const confirmationTimeout = 4 * time.Second

// CallLeader runs an idempotent write on the leader of a partition, following leader changes. The
// error is an *apierror.Error, and never Overloaded after an attempt whose outcome is unknown.
func CallLeader[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID, traffic transport.Traffic,
	call func(context.Context, pb.DataClient) (Reply, error),
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return runLeaderCall(ctx, d, id, traffic, func(ctx context.Context, connection grpc.ClientConnInterface) (Reply, error) {
		return call(ctx, pb.NewDataClient(connection))
	})
}

// CallControl is CallLeader for the control group. A gate can take long, so the call has no
// deadline of its own while the node that runs it confirms that it leads. Without a leader, it
// fails after CallTimeout.
func CallControl[Reply any](ctx context.Context, d *Dispatcher, call func(context.Context, pb.ControlClient) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return runLeaderCall(ctx, d, clustermap.ControlGroupID, transport.InteractiveTraffic,
		func(ctx context.Context, connection grpc.ClientConnInterface) (Reply, error) {
			return call(ctx, pb.NewControlClient(connection))
		})
}

// leaderCall is the state of one CallLeader or CallControl. Only the calling goroutine uses its methods.
type leaderCall[Reply any] struct {
	dispatcher *Dispatcher
	id         keyspace.PartitionID
	traffic    transport.Traffic
	call       func(context.Context, grpc.ClientConnInterface) (Reply, error)
	results    chan attemptResult[Reply]
	// running holds the nodes that have an attempt, at most one each.
	running []clustermap.Node
	// failed holds the nodes that refused since the last retry delay.
	failed []clustermap.Node
}

func runLeaderCall[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID, traffic transport.Traffic,
	call func(context.Context, grpc.ClientConnInterface) (Reply, error),
) (Reply, error) {
	c := leaderCall[Reply]{dispatcher: d, id: id, traffic: traffic, call: call, results: make(chan attemptResult[Reply], 1)}
	var (
		none           Reply
		lastErr        *apierror.Error
		outcomeUnknown bool
		retryDelay     = minRetryDelay
		startTime      = time.Now()
		lookupDone     <-chan struct{}
	)
	timer := time.NewTimer(lookupInterval)
	defer timer.Stop()
	for ctx.Err() == nil {
		isLate := time.Since(startTime) > CallTimeout
		if isLate && !c.isRunning(d.getLookup(id).getConfirmedLeader()) {
			break
		}
		replicas, err := d.getReplicas(id)
		if err != nil {
			return none, err
		}
		if c.startNextAttempt(ctx, replicas) {
			timer.Reset(lookupInterval)
		} else if len(c.running) == 0 {
			timer.Reset(retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		select {
		case result := <-c.results:
			c.running = removeNode(c.running, result.node)
			if result.err == nil {
				d.recordLeader(id, result.node.ID)
				return result.reply, nil
			}
			switch result.err.Code {
			case apierror.Unavailable:
				outcomeUnknown = true
			case apierror.NotLeader, apierror.ReplicaNotReady:
			case apierror.Overloaded:
				if outcomeUnknown || len(c.running) > 0 {
					return none, apierror.New(apierror.Unavailable, "an earlier attempt's outcome is unknown, and the retry was refused: %s", result.err.Detail)
				}
				return none, result.err
			default:
				return none, result.err
			}
			d.leaders.CompareAndDelete(id, result.node.ID)
			d.recordLeader(id, clustermap.NodeID(result.err.LeaderNodeID))
			lastErr, c.failed = result.err, append(c.failed, result.node)
		case <-lookupDone:
			lookupDone = nil
		case <-timer.C:
			c.failed = nil
			if len(c.running) > 0 {
				lookupDone = d.startLookup(id, replicas)
				timer.Reset(lookupInterval)
			}
		case <-ctx.Done():
		}
	}
	return none, buildTimeoutError(id, lastErr)
}

func (c *leaderCall[Reply]) isRunning(id clustermap.NodeID) bool {
	return slices.ContainsFunc(c.running, func(node clustermap.Node) bool { return node.ID == id })
}

// startNextAttempt tries the probable leader, or any replica if no attempt is running.
func (c *leaderCall[Reply]) startNextAttempt(ctx context.Context, replicas []clustermap.Node) bool {
	var node clustermap.Node
	var found bool
	if leader, known := c.dispatcher.leaders.Load(c.id); known {
		node, found = c.dispatcher.getMap().FindNode(leader.(clustermap.NodeID))
		found = found && !c.isRunning(node.ID) && !slices.Contains(c.failed, node)
	}
	if !found && len(c.running) == 0 && len(c.failed) == 0 {
		node = replicas[0] // The preferred leader.
		found = !c.dispatcher.getPeer(node.ID).suspected.Load()
	}
	if !found && len(c.running) == 0 {
		node, found = c.dispatcher.chooseNode(replicas, nil, c.failed)
	}
	if found {
		c.startAttempt(ctx, node)
	}
	return found
}

// startAttempt starts an attempt, whose result is dropped once ctx ends.
func (c *leaderCall[Reply]) startAttempt(ctx context.Context, node clustermap.Node) {
	c.running = append(c.running, node)
	peer := c.dispatcher.getPeer(node.ID)
	peer.runningCount.Add(1)
	go func() {
		result := runAttempt(ctx, c.dispatcher, node, c.traffic, c.call)
		peer.runningCount.Add(-1)
		select {
		case c.results <- result:
		case <-ctx.Done():
		}
	}()
}

func (d *Dispatcher) recordLeader(id keyspace.PartitionID, leader clustermap.NodeID) {
	if known, _ := d.leaders.Load(id); leader != 0 && known != leader {
		d.leaders.Store(id, leader)
	}
}

// FindProbableLeader returns the last known leader of partition, or else the preferred one.
func (d *Dispatcher) FindProbableLeader(partition *clustermap.Partition) clustermap.Node {
	leader, _ := d.leaders.Load(partition.ID)
	return partition.Replicas[max(0, slices.IndexFunc(partition.Replicas, func(node clustermap.Node) bool { return leader == node.ID }))]
}
