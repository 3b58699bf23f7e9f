package dispatch

import (
	"context"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// targetReply names the target that a reply is for, and the node that sent it.
type targetReply struct {
	index  int
	nodeID uint64
}

func listAllTargets() []Target {
	targets := make([]Target, partitionCount)
	for i := range targets {
		targets[i] = Target{PartitionID: keyspace.PartitionID(i + 1), AffinityKey: 1}
	}
	return targets
}

// readAll reads every partition, and checks that each reply is at its target. isReady fails a call by returning false.
func (f *fixture) readAll(isPreferred func(targetReply) bool, isReady func(targetReply) bool) []targetReply {
	f.t.Helper()
	targets := listAllTargets()
	replies, err := CallReplicas(f.t.Context(), f.Dispatcher, Read[targetReply]{Targets: targets, IsPreferred: isPreferred}, func(ctx context.Context, attempt Attempt) (batch Batch[targetReply], err error) {
		response, err := pb.NewDataClient(attempt.Connection).GetRevision(ctx, &pb.GetRevisionRequest{})
		for _, index := range attempt.Indexes {
			batch.Replies = append(batch.Replies, targetReply{index, response.GetConfigurationRevision()})
			if err == nil && isReady != nil && !isReady(targetReply{index, response.ConfigurationRevision}) {
				err = apierror.New(apierror.ReplicaNotReady, "")
			}
		}
		return batch, err
	})
	if err != nil {
		f.t.Fatal(err)
	}
	for i, reply := range replies {
		if reply.index != i || clustermap.NodeID(reply.nodeID) != targets[i].NodeID {
			f.t.Fatalf("target %d is %+v, and has the reply %+v", i, targets[i], reply)
		}
	}
	return replies
}

// No node can serve all partitions, so a call that is retried whole would never succeed.
func TestFailedBatchIsRetriedForEachPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readAll(nil, func(reply targetReply) bool { return reply.nodeID == uint64(reply.index%3+1) })
	})
}

func TestSilentBatchIsHedged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.nodes[1].silent.Store(true)
		f.nodes[2].silent.Store(true)
		f.readAll(nil, nil)
	})
}

func TestOnlyRejectedRepliesOfABatchAreRepeated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rejectionCounts := make([]int, partitionCount)
		f.readAll(func(reply targetReply) bool {
			rejectionCounts[reply.index]++
			return reply.index != 0
		}, nil)
		if maxCount := slices.Max(rejectionCounts[1:]); maxCount != 1 {
			t.Errorf("a preferred reply was examined %d times, expected once", maxCount)
		}
	})
}

func TestCostlyReadHasFewerCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for hasCostlyCalls, expectedCount := range map[bool]int{false: maxBatchCount, true: maxCostlyBatchCount} {
			assignments, err := f.assignTargets(slices.Repeat(listAllTargets(), maxBatchCount), hasCostlyCalls, 0)
			if err != nil || len(assignments) != expectedCount {
				t.Errorf("hasCostlyCalls=%v: %d calls and error %v, expected %d", hasCostlyCalls, len(assignments), err, expectedCount)
			}
		}
	})
}

func TestAssignmentsAreFewAndFollowPreferenceAndLoad(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		countTargets := func(targets []Target) (countsByNode map[clustermap.NodeID]int, callCount int) {
			assignments, err := f.assignTargets(targets, false, 0)
			if err != nil {
				t.Fatal(err)
			}
			countsByNode = map[clustermap.NodeID]int{}
			for _, assigned := range assignments {
				countsByNode[assigned.node.ID] += len(assigned.indexes)
			}
			return countsByNode, len(assignments)
		}
		targets := listAllTargets()
		if _, callCount := countTargets(targets); callCount != partitionCount/maxBatchTargetCount {
			t.Errorf("callCount is %d, expected %d", callCount, partitionCount/maxBatchTargetCount)
		}
		f.getPeer(1).runningCount.Store(10)
		f.getPeer(2).runningCount.Store(10)
		if counts, _ := countTargets(targets); counts[3] != partitionCount {
			t.Errorf("counts are %v, expected all on the idle node 3", counts)
		}
		for i := range targets {
			targets[i].NodeID = clustermap.NodeID(min(i+1, 3))
		}
		f.getPeer(3).runningCount.Store(10)
		f.getPeer(2).health.Store(int32(suspected))
		if counts, _ := countTargets(targets); counts[1] != 1 || counts[2] != 0 {
			t.Errorf("counts are %v, expected one on the preferred node 1, and none on the suspected node 2", counts)
		}
	})
}
