package dispatch

import (
	"context"
	"math/rand/v2"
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
// error is an *apierror.Error, and never Overloaded or Unauthenticated after an attempt whose outcome is unknown.
func CallLeader[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID, traffic transport.Traffic,
	call func(context.Context, pb.DataClient) (Reply, error),
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	ctx = d.requireAcknowledged(ctx, 1, func(int) keyspace.PartitionID { return id })
	return runLeaderCall(ctx, d, id, traffic, func(ctx context.Context, connection grpc.ClientConnInterface) (Reply, error) {
		return call(ctx, pb.NewDataClient(connection))
	})
}

// CallControl is CallLeader for the control group. A gate can take long, so the call has no
// deadline of its own while the leader, or the follower that forwards to it, confirms who leads. Without a leader, it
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
	results    chan pathResult[Reply]
	// running holds the paths that have an attempt, at most one each.
	running []callPath
	// failed holds the paths that failed since the last retry delay.
	failed []callPath
	// unavailablePath is that of the last attempt whose outcome is unknown, as after a failed connection.
	unavailablePath callPath
	// isHeldBack limits this round of attempts to the probable leader, which a lookup finds more cheaply.
	isHeldBack bool
}

// callPath leads to node, through proxy unless that is zero.
type callPath struct{ node, proxy clustermap.Node }

type pathResult[Reply any] struct {
	attemptResult[Reply]
	path callPath
}

func runLeaderCall[Reply any](ctx context.Context, d *Dispatcher, id keyspace.PartitionID, traffic transport.Traffic,
	call func(context.Context, grpc.ClientConnInterface) (Reply, error),
) (Reply, error) {
	c := leaderCall[Reply]{dispatcher: d, id: id, traffic: traffic, call: call, results: make(chan pathResult[Reply], 1)}
	var (
		none           Reply
		lastErr        *apierror.Error
		outcomeUnknown bool
		retryDelay     = minRetryDelay
		startTime      = time.Now()
		lookupDone     <-chan struct{}
	)
	d.recordRequests(1)
	timer := time.NewTimer(lookupInterval)
	defer timer.Stop()
	for ctx.Err() == nil {
		isLate := time.Since(startTime) > CallTimeout
		if isLate && !slices.ContainsFunc(c.running, d.getLookup(id).isConfirmed) {
			break
		}
		replicas, err := d.getReplicas(id)
		if err != nil {
			return none, err
		}
		if c.startNextAttempt(ctx, replicas) {
			timer.Reset(d.extendDelay(lookupInterval, id, startTime))
		} else if len(c.running) == 0 {
			timer.Reset(d.extendDelay(retryDelay, id, startTime))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		select {
		case result := <-c.results:
			c.running = slices.DeleteFunc(c.running, func(path callPath) bool { return path == result.path })
			if result.err == nil {
				d.recordLeader(id, result.node.ID)
				return result.reply, nil
			}
			switch result.err.Code {
			case apierror.Unavailable:
				outcomeUnknown, c.unavailablePath = true, result.path
			case apierror.NotLeader, apierror.ReplicaNotReady:
			case apierror.Unauthenticated, apierror.Overloaded:
				if outcomeUnknown || len(c.running) > 0 {
					return none, apierror.New(apierror.Unavailable, "an earlier attempt's outcome is unknown, and the retry was refused: %s", result.err.Detail)
				}
				return none, result.err
			default:
				return none, result.err
			}
			d.leaders.CompareAndDelete(id, result.node.ID)
			d.recordReport(id, result.node, clustermap.NodeID(result.err.LeaderNodeID))
			// A follower's redirection must not replace the leader's error.
			if c.failed = append(c.failed, result.path); lastErr == nil || result.err.LeaderNodeID == 0 {
				lastErr = result.err
			}
		case <-lookupDone:
			lookupDone = nil
		case <-timer.C:
			if err := d.checkWaitLimit(ctx, id, true); err != nil {
				return none, err
			}
			c.failed, c.isHeldBack = nil, len(c.running) == 0 && !d.extraCalls.takeToken(maxRepetitionBurst)
			if len(c.running) > 0 || c.isHeldBack {
				lookupDone = d.startLookup(id, replicas)
				timer.Reset(d.extendDelay(lookupInterval, id, startTime))
			}
		case <-ctx.Done():
		}
	}
	return none, buildTimeoutError(id, lastErr)
}

// startNextAttempt tries the probable leader, or any replica if no attempt is running.
func (c *leaderCall[Reply]) startNextAttempt(ctx context.Context, replicas []clustermap.Node) bool {
	path, found := c.findPathToLeader()
	if !found && c.isHeldBack {
		return false
	}
	if !found && len(c.running) == 0 && len(c.failed) == 0 {
		path = callPath{node: replicas[0]} // The preferred leader.
		found = !c.dispatcher.getPeer(path.node.ID).isSuspected()
	}
	if !found && len(c.running) == 0 {
		untried := slices.DeleteFunc(slices.Clone(replicas), func(node clustermap.Node) bool { return !c.isUntried(callPath{node: node}) })
		path = callPath{}
		path.node, found = c.dispatcher.chooseNode(Target{AffinityKey: rand.Uint64()}, untried, 0)
	}
	if found {
		c.startAttempt(ctx, path)
	}
	return found
}

func (c *leaderCall[Reply]) isUntried(path callPath) bool {
	return !slices.Contains(c.running, path) && !slices.Contains(c.failed, path)
}

// findPathToLeader goes through a follower if the leader fails this process's probes, or has failed
// this call, whose connection is not that of the probes. A leader that is only slow does neither, so an overload causes no repeated writes.
func (c *leaderCall[Reply]) findPathToLeader() (callPath, bool) {
	d := c.dispatcher
	id, isKnown := d.leaders.Load(c.id)
	if !isKnown {
		return callPath{}, false
	}
	leader, found := d.getMap().FindNode(id.(clustermap.NodeID))
	path := callPath{node: leader}
	hasFailed := path == c.unavailablePath
	if peer := d.getPeer(leader.ID); found && (hasFailed || peer.isSuspected()) {
		if follower, silentNode := d.getLookup(c.id).getSources(); follower.ID != leader.ID && (hasFailed || silentNode == leader.ID || peer.getHealth() == unready) {
			path.proxy = follower
		}
	}
	if slices.Contains(c.failed, path) {
		path.proxy = clustermap.Node{}
	}
	return path, found && c.isUntried(path)
}

// startAttempt starts an attempt, whose result is dropped once ctx ends.
func (c *leaderCall[Reply]) startAttempt(ctx context.Context, path callPath) {
	c.running = append(c.running, path)
	c.dispatcher.workers.StartTask(func() {
		result := pathResult[Reply]{path: path}
		if path.proxy.ID == 0 {
			result.attemptResult = runAttempt(ctx, c.dispatcher, path.node, c.traffic, c.call)
		} else {
			result.attemptResult = c.runForwardedAttempt(ctx, path)
		}
		select {
		case c.results <- result:
		case <-ctx.Done():
		}
	})
}

// runForwardedAttempt reads only immutable fields. It suspects no node, since either hop may have failed.
func (c *leaderCall[Reply]) runForwardedAttempt(ctx context.Context, path callPath) attemptResult[Reply] {
	result := attemptResult[Reply]{node: path.node}
	connection, err := c.dispatcher.pool.DialForwarded(path.proxy.GetTarget(), uint64(path.node.ID), c.traffic)
	if err == nil {
		result.reply, err = c.call(ctx, connection)
	}
	if err != nil {
		result.err = apierror.Convert(err)
	}
	return result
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
