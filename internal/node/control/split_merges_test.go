package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func (n *fakeNode) SplitPartition(ctx context.Context, request *pb.SplitPartitionRequest) (*pb.SplitList, error) {
	split := &pb.Split{ChildId: request.ChildId, ChildRange: &pb.KeyRange{First: request.FirstKey, Last: request.ExpectedRange.Last}}
	return &pb.SplitList{Splits: []*pb.Split{split}}, n.accessWorld(ctx, func(world *fakeWorld) {
		parent := world.partitions[request.PartitionId]
		remainder, _ := keyspace.DecodeRange(request.ExpectedRange).CutSuffix(keyspace.DecodeRange(split.ChildRange))
		parent.keys = remainder.Encode()
		world.partitions[split.ChildId] = &fakePartition{keys: split.ChildRange, configuration: parent.configuration, clock: parent.clock}
	})
}

func (f *fixture) setDeadDocumentCount(generationName string, count uint64) {
	id := f.getGenerationID(generationName)
	f.changeWorld(func(world *fakeWorld) { world.deadDocumentCounts = map[uint64]uint64{id: count} })
}

// startSplit returns a function that waits for the split.
func (f *fixture) startSplit(partitionCount uint32) func() error {
	var split errgroup.Group
	split.Go(func() error {
		_, err := f.SplitOrg(f.t.Context(), &pb.SplitOrgRequest{Org: "acme", PartitionCount: partitionCount})
		return err
	})
	return split.Wait
}

func (f *fixture) countPartitionsAfter(delay time.Duration) int {
	time.Sleep(delay)
	return len(f.config.Watcher.GetMap().FindPartitions(keyspace.GetOrgRange("acme")))
}

func TestOrgSplitWaitsWhileMergesMakeProgress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setDeadDocumentCount("g1", 400_000)
		waitForSplit := f.startSplit(32)
		for count := uint64(400_000); count > 0; count -= 100_000 {
			f.setDeadDocumentCount("g1", count)
			require.Equal(t, 8, f.countPartitionsAfter(mergeProgressTimeout/2))
		}
		f.setDeadDocumentCount("g1", 0)
		require.Equal(t, 32, f.countPartitionsAfter(time.Second))
		require.NoError(t, waitForSplit())
	})
}

func TestOrgSplitContinuesIfMergesStall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setDeadDocumentCount("g1", 400_000)
		waitForSplit := f.startSplit(24)
		require.Equal(t, 16, f.countPartitionsAfter(mergeProgressTimeout+time.Second))
		require.NoError(t, waitForSplit())
	})
}

func TestOrgSplitDoesNotWaitForPausedGeneration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectCode("")(f.createGeneration("g2", true))
		f.setDeadDocumentCount("g2", 400_000)
		waitForSplit := f.startSplit(24)
		require.Equal(t, 24, f.countPartitionsAfter(time.Second))
		require.NoError(t, waitForSplit())
	})
}
