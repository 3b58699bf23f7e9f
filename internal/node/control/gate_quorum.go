package control

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// minorityGracePeriod is how long `ready` and a round of the gate wait for late replicas, once each partition has a quorum.
const minorityGracePeriod = time.Second

// replicaProgress says whether a replica can answer from a new generation.
type replicaProgress int

const (
	// replicaAbsent means that it answers from no generation, so a switch cannot take capacity from it.
	replicaAbsent replicaProgress = iota
	replicaLate
	replicaOnTime
)

// hasQuorum reports whether a switch may proceed without the late replicas of partition. Safety needs a majority of the voters.
// The replicas that are on time get all queries, so at most a third of the readers, rounded up, may be late.
func hasQuorum(partition *clustermap.Partition, getProgress func(clustermap.Node) replicaProgress) bool {
	var voterCounts, readerCounts [replicaOnTime + 1]int
	for _, node := range partition.GetServingNodes() {
		if partition.HasReplica(node.ID) {
			voterCounts[getProgress(node)]++
		} else {
			readerCounts[getProgress(node)]++
		}
	}
	return isMajority(voterCounts[replicaOnTime], partition) && readerCounts[replicaLate] <= readerCounts[replicaOnTime]/2+1
}

// partitionCheck is one partition's part of a round.
type partitionCheck struct {
	partition *clustermap.Partition
	request   *pb.VerifyRequest
	// results lacks the replicas that are still verifying.
	results map[clustermap.NodeID]*pb.VerifyResult
}

func (c *partitionCheck) getProgress(node clustermap.Node) replicaProgress {
	switch result := c.results[node.ID]; {
	case result != nil && result.Response == nil:
		return replicaAbsent
	case result == nil || result.Response.BuiltFailure != "" || result.Response.LagFailure != "":
		return replicaLate
	default:
		return replicaOnTime
	}
}

// gateRound verifies each partition as soon as it has its record, so that the slowest append and the slowest replica do not add up.
type gateRound struct {
	*gate
	context context.Context
	cancel  context.CancelFunc
	calls   sync.WaitGroup
	// With hasGracePeriod, the calls end soon after undecidedCount has reached 0.
	hasGracePeriod bool
	// undecidedCount is the number of partitions that have neither a quorum nor a failed append.
	undecidedCount atomic.Int64
}

func (g *gate) startRound(ctx context.Context, partitionCount int, hasGracePeriod bool) *gateRound {
	r := &gateRound{gate: g, hasGracePeriod: hasGracePeriod}
	r.context, r.cancel = context.WithCancel(ctx)
	r.undecidedCount.Store(int64(partitionCount))
	return r
}

// decidePartition must be called at most once for each partition.
func (r *gateRound) decidePartition() {
	if r.undecidedCount.Add(-1) == 0 && r.hasGracePeriod {
		// A skipped replica refuses queries until it has repeated its audit, so long audits get a longer period.
		time.AfterFunc(max(minorityGracePeriod, time.Since(r.roundStart)/2), r.cancel)
	}
}

// startVerifications fills the results of check. Each replica has its own call, so that one which is still building delays no other
// result of its node.
func (r *gateRound) startVerifications(check *partitionCheck) {
	decideOnce := sync.OnceFunc(r.decidePartition)
	for _, node := range check.partition.GetServingNodes() {
		r.calls.Go(func() {
			result := r.skipped[replicaKey{node.ID, check.request.PartitionId}]
			if result == nil {
				result = r.verifyReplica(r.context, node, check.request)
			}
			r.resultMutex.Lock()
			defer r.resultMutex.Unlock()
			if check.results[node.ID] = result; hasQuorum(check.partition, check.getProgress) {
				decideOnce()
			}
		})
	}
}

func (r *gateRound) waitForVerifications() {
	r.calls.Wait()
	r.cancel()
}

func (g *gate) verifyReplica(ctx context.Context, node clustermap.Node, request *pb.VerifyRequest) *pb.VerifyResult {
	monitor := g.monitors[node.ID]
	monitor.callCount.Add(1)
	defer monitor.callCount.Add(-1)
	callContext, cancel := context.WithCancel(monitor.context)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	connection, err := g.Pool.Dial(node.GetTarget())
	if err != nil {
		return &pb.VerifyResult{Error: err.Error()}
	}
	response, err := pb.NewBatchClient(connection).VerifyBatch(callContext, &pb.VerifyBatchRequest{Requests: []*pb.VerifyRequest{request}})
	if err != nil {
		return &pb.VerifyResult{Error: err.Error()}
	}
	return response.Results[0]
}

// skipLateReplicas makes the replicas that fail built or lag count as silent, if the partition has a quorum. Like
// unreachable ones, they refuse queries until they have passed the gate's record and an audit of their own.
func (g *gate) skipLateReplicas(check *partitionCheck) {
	if !hasQuorum(check.partition, check.getProgress) {
		return
	}
	for _, node := range check.partition.GetServingNodes() {
		progress := check.getProgress(node)
		if response := check.results[node.ID].Response; progress == replicaLate {
			check.results[node.ID] = &pb.VerifyResult{Error: cmp.Or(response.BuiltFailure, response.LagFailure)}
		}
		if progress != replicaOnTime {
			g.skipped[replicaKey{node.ID, check.request.PartitionId}] = check.results[node.ID]
		}
	}
}
