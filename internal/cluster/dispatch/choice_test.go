package dispatch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func (f *fixture) findFirstNode(target Target) clustermap.NodeID {
	assignments, err := f.assignTargets([]Target{target}, false, 0)
	require.NoError(f.t, err)
	return assignments[0].node.ID
}

// readPartition reads partition 1, and returns the node whose answer is used. answer runs after a node has accepted the call.
func (f *fixture) readPartition(read Read[int], answer func(context.Context, clustermap.NodeID) (*pb.NodeReport, error)) (clustermap.NodeID, error) {
	read.Targets = []Target{{PartitionID: 1}}
	_, err := CallReplicas(f.t.Context(), f.Dispatcher, read, func(ctx context.Context, attempt Attempt) (Batch[int], error) {
		batch := Batch[int]{Replies: []int{0}}
		reply, err := pb.NewDataClient(attempt.Connection).GetRevision(ctx, &pb.GetRevisionRequest{})
		if err == nil {
			batch.Node, err = answer(ctx, clustermap.NodeID(reply.ConfigurationRevision))
		}
		return batch, err
	})
	return read.Targets[0].NodeID, err
}

func TestAffinityKeysSpreadEvenlyAndKeepTheirReplica(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keyCounts := map[clustermap.NodeID]int{}
		for key := uint64(1); key <= 3000; key++ {
			preferred := f.findFirstNode(Target{PartitionID: 1, AffinityKey: key})
			require.Equal(t, preferred, f.findFirstNode(Target{PartitionID: 2, AffinityKey: key}))
			keyCounts[preferred]++
		}
		for id := range f.nodes {
			require.InDelta(t, 1000, keyCounts[clustermap.NodeID(id)], 100)
		}
	})
}

func TestBusyReplicaIsLeftLaterWhileMostReplicasArePaging(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// countKeys returns how many of 3,000 organizations use node 3.
		countKeys := func(load float32) (keyCount int) {
			f.getPeer(3).recordReport(&pb.NodeReport{Load: load}, 0)
			for key := range uint64(3000) {
				if f.findFirstNode(Target{PartitionID: 1, AffinityKey: key + 1}) == 3 {
					keyCount++
				}
			}
			return keyCount
		}
		idleCount := countKeys(0)
		require.Equal(t, idleCount, countKeys(defaultCoreCount/4))
		f.getPeer(1).recordReport(&pb.NodeReport{IsPaging: true}, 0)
		require.Zero(t, countKeys(3*defaultCoreCount))
		f.getPeer(2).recordReport(&pb.NodeReport{IsPaging: true}, 0)
		require.Equal(t, idleCount, countKeys(3*defaultCoreCount))
		require.Less(t, countKeys(8*defaultCoreCount), idleCount/100)
	})
}

func TestStallingReplicaDoesNotSetTheTail(t *testing.T) {
	const readCount, usualLatency, stallPeriod = 2000, 5 * time.Millisecond, 90 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		preferred, origin, read := f.findFirstNode(Target{PartitionID: 1}), time.Now(), Read[int]{Class: &balance.Class{}}
		measureReads := func(stallDuration time.Duration) (latencies []time.Duration, lastNode clustermap.NodeID) {
			for range readCount {
				start := time.Now()
				var err error
				lastNode, err = f.readPartition(read, func(ctx context.Context, id clustermap.NodeID) (*pb.NodeReport, error) {
					latency := usualLatency
					if id == preferred {
						latency += max(0, stallDuration-time.Since(origin)%stallPeriod)
					}
					return nil, ctxtime.Sleep(ctx, latency)
				})
				require.NoError(t, err)
				latencies = append(latencies, time.Since(start))
			}
			slices.Sort(latencies)
			return latencies, lastNode
		}
		measureReads(0)
		latencies, _ := measureReads(stallPeriod * 2 / 3)
		require.Equal(t, usualLatency, latencies[readCount*99/100])
		require.LessOrEqual(t, latencies[readCount-1], 3*usualLatency)
		_, lastNode := measureReads(0)
		require.Equal(t, preferred, lastNode, "the recovered replica is used again")
		require.Less(t, f.countCalls(), 3*readCount*103/100)
	})
}

func (f *fixture) countCalls() (callCount int) {
	for _, node := range f.nodes {
		callCount += int(node.callCount.Swap(0))
	}
	return callCount
}

func TestRetriesDoNotMultiplyAnOverload(t *testing.T) {
	const readCount = 1000
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.nodes {
			node.refusal.Store(apierror.New(apierror.Overloaded, ""))
		}
		countRetries := func(read Read[int]) int {
			for range readCount {
				_, err := f.readPartition(read, nil)
				require.True(t, apierror.HasCode(err, apierror.Overloaded), err)
			}
			return f.countCalls() - readCount
		}
		require.Zero(t, countRetries(Read[int]{IsRepeated: true}))
		require.LessOrEqual(t, countRetries(Read[int]{}), balance.MaxRepetitionBurst/2+readCount/balance.RequestsPerRepetition)
		require.True(t, f.budget.AllowHedge())
	})
}

func TestNodeThatReportsRecoveryIsAvoidedUntilItHasRecovered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		findAnsweringNode := func() clustermap.NodeID {
			time.Sleep(3 * probeInterval)
			id, err := f.readPartition(Read[int]{}, func(_ context.Context, id clustermap.NodeID) (*pb.NodeReport, error) {
				return &pb.NodeReport{IsRecovering: f.nodes[uint64(id)].isRecovering.Load()}, nil
			})
			require.NoError(t, err)
			return id
		}
		preferred := findAnsweringNode()
		f.nodes[uint64(preferred)].isRecovering.Store(true)
		require.Equal(t, preferred, findAnsweringNode())
		require.NotEqual(t, preferred, findAnsweringNode())
		f.nodes[uint64(preferred)].isRecovering.Store(false)
		require.Equal(t, preferred, findAnsweringNode())
	})
}

func TestRefusedCallWithManyPartitionsCostsOneRetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.nodes[uint64(f.findFirstNode(listAllTargets()[0]))].refusal.Store(apierror.New(apierror.Overloaded, ""))
		for range balance.MaxRepetitionBurst / 2 / (partitionCount / maxBatchTargetCount) {
			f.readAll(nil, nil)
		}
	})
}

func TestReplicaThatWaitsForTwoStallingOnesGetsTheReadsWithoutHedges(t *testing.T) {
	const readCount, stallDuration = 200, 40 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		preferred, read := f.findFirstNode(Target{PartitionID: 1}), Read[int]{Class: &balance.Class{}}
		punctual := preferred%3 + 1
		// Every replica's answer takes as long, but only the punctual one spends that time in its handler.
		runReads := func(delay time.Duration) (lastNode clustermap.NodeID) {
			for i := range readCount {
				wait := time.Duration(i%2) * delay
				for id, node := range f.nodes {
					if clustermap.NodeID(id) != punctual {
						node.probeDelay.Store(int64(delay))
					}
				}
				var err error
				lastNode, err = f.readPartition(read, func(ctx context.Context, id clustermap.NodeID) (*pb.NodeReport, error) {
					timings := &pb.CallTimings{Duration: int64(4 * time.Millisecond)}
					err := ctxtime.Sleep(ctx, time.Duration(timings.Duration)+wait)
					if id == punctual {
						timings.Duration += int64(wait)
					}
					return &pb.NodeReport{Timings: timings}, err
				})
				require.NoError(t, err)
				time.Sleep(10 * time.Millisecond)
			}
			return lastNode
		}
		runReads(0)
		runReads(stallDuration)
		f.countCalls()
		require.Equal(t, punctual, runReads(stallDuration))
		require.EqualValues(t, readCount, f.nodes[uint64(punctual)].callCount.Load())
		require.Equal(t, readCount, f.countCalls())
		require.Equal(t, preferred, runReads(0), "probes find the end of the stalls")
	})
}
