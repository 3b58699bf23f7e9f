package control

import (
	"cmp"
	"context"
	"sync"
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

// verifyReplicas fills the results of checks. Each replica has its own call, so that one which is still building delays no other
// result of its node. If hasGracePeriod, the calls end soon after every partition has a quorum.
func (g *gate) verifyReplicas(ctx context.Context, checks []*partitionCheck, hasGracePeriod bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	undecided := map[*partitionCheck]bool{}
	for _, check := range checks {
		check.results, undecided[check] = map[clustermap.NodeID]*pb.VerifyResult{}, true
	}
	// A skipped replica refuses queries until it has repeated its audit, so long audits get a longer period.
	startGracePeriod := sync.OnceFunc(func() { time.AfterFunc(max(minorityGracePeriod, time.Since(g.roundStart)/2), cancel) })
	runInParallel(checks, func(_ int, check *partitionCheck) {
		runInParallel(check.partition.GetServingNodes(), func(_ int, node clustermap.Node) {
			result := g.skipped[replicaKey{node.ID, check.request.PartitionId}]
			if result == nil {
				result = g.verifyReplica(ctx, node, check.request)
			}
			g.resultMutex.Lock()
			defer g.resultMutex.Unlock()
			if check.results[node.ID] = result; hasQuorum(check.partition, check.getProgress) {
				delete(undecided, check)
			}
			if len(undecided) == 0 && hasGracePeriod {
				startGracePeriod()
			}
		})
	})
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
