package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const readerIndex = 7

// fakeWitness is the query service of a fakeNode.
type fakeWitness struct {
	pb.UnimplementedQueryServer
	node  *fakeNode
	bound atomic.Uint64
}

func newReport(nodeID, bound uint64) *pb.ReplicaReport {
	return &pb.ReplicaReport{VoterCount: 3, OwnIndex: uint32(nodeID - 1), Incarnations: make([]uint64, 3), ComparedIndex: readerIndex, Bounds: []uint64{bound, bound, bound}}
}

func (w *fakeWitness) GetBounds(ctx context.Context, request *pb.BoundsRequest) (*pb.BoundsResponse, error) {
	response := &pb.BoundsResponse{}
	for range request.PartitionIds {
		response.Reports = append(response.Reports, newReport(w.node.id, w.bound.Load()))
	}
	return response, w.node.admitCall(ctx)
}

// readWitnessed reads three partitions on node 1. It returns the timings, and the argument of each call.
func (f *fixture) readWitnessed(witnessedErr error) (_ *pb.CallTimings, calls []bool) {
	reply, err := CallWitnessed(f.t.Context(), f.Dispatcher, Attempt{nodeID: 1}, []keyspace.PartitionID{1, 0, 2}, func(isWitnessed bool) (*pb.ScoreResponse, error) {
		timings := &pb.CallTimings{Partitions: []*pb.PartitionTimings{{}, {}, {}}}
		if calls = append(calls, isWitnessed); isWitnessed && witnessedErr != nil {
			return nil, witnessedErr
		} else if isWitnessed {
			timings.Partitions[0].Reader, timings.Partitions[2].Reader = newReport(1, 0), newReport(1, 0)
		}
		return &pb.ScoreResponse{Node: &pb.NodeReport{Timings: timings}}, nil
	})
	require.NoError(f.t, err)
	return reply.Node.Timings, calls
}

func TestOneWitnessValidatesAllPartitionsOfACall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		timings, calls := f.readWitnessed(nil)
		require.Equal(t, []bool{true}, calls)
		require.EqualValues(t, 1, timings.WitnessCallCount)
		require.EqualValues(t, 1, f.nodes[2].callCount.Load()+f.nodes[3].callCount.Load())
	})
}

func TestReadWaitsForNoParticularWitness(t *testing.T) {
	for _, silentID := range []uint64{2, 3} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.nodes[silentID].silent.Store(true)
			for range 3 {
				start := time.Now()
				_, calls := f.readWitnessed(nil)
				require.Equal(t, []bool{true}, calls)
				require.LessOrEqual(t, time.Since(start), 2*balance.MinDelay)
			}
		})
	}
}

func TestReadPassesBarriersIfNoWitnessAnswers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.nodes[2].silent.Store(true)
		f.nodes[3].refusal.Store(apierror.New(apierror.Overloaded, "the node is busy"))
		timings, calls := f.readWitnessed(nil)
		require.Equal(t, []bool{true, false}, calls)
		require.LessOrEqual(t, time.Duration(timings.RefusedDuration), probeInterval+2*balance.MinDelay)
	})
}

func TestErrorOfUnvalidatedReadIsNotReturned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, calls := f.readWitnessed(apierror.New(apierror.GenerationNotReady, "the generation is not ready"))
		require.Equal(t, []bool{true, false}, calls)
	})
}

func TestRefusalsAddLittleWorkToALateReplica(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const readCount = 1000
		countCalls := func(bound uint64) (callCount, witnessedCount int) {
			f.nodes[2].witness.bound.Store(bound)
			f.nodes[3].witness.bound.Store(bound)
			for range readCount {
				_, calls := f.readWitnessed(nil)
				require.False(t, bound > readerIndex && calls[len(calls)-1], "the read has returned a refused reply")
				if callCount += len(calls); calls[0] {
					witnessedCount++
				}
			}
			return callCount, witnessedCount
		}
		callCount, _ := countCalls(readerIndex + 1)
		require.Less(t, callCount, readCount+readCount/50)
		_, witnessedCount := countCalls(readerIndex)
		require.GreaterOrEqual(t, witnessedCount, readCount-maxRefusalPenalty)
	})
}

func TestBarriersThatANodeChoosesSuppressNoLaterWitness(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 10 {
			_, err := CallWitnessed(t.Context(), f.Dispatcher, Attempt{nodeID: 1}, []keyspace.PartitionID{1}, func(isWitnessed bool) (*pb.ScoreResponse, error) {
				require.True(t, isWitnessed)
				return &pb.ScoreResponse{Node: &pb.NodeReport{Timings: &pb.CallTimings{Partitions: []*pb.PartitionTimings{{Barrier: 1}}}}}, nil
			})
			require.NoError(t, err)
		}
	})
}

func TestReadAsksAllWitnessesAtOnceIfAllAreSlow(t *testing.T) {
	for _, silentID := range []uint64{2, 3} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for range 8 {
				time.Sleep(time.Second)
				f.getPeer(2).RecordDelay(8 * balance.MinDelay)
				f.getPeer(3).RecordDelay(8 * balance.MinDelay)
			}
			f.nodes[silentID].silent.Store(true)
			timings, calls := f.readWitnessed(nil)
			require.Equal(t, []bool{true}, calls)
			require.Zero(t, timings.WitnessWait)
		})
	}
}
