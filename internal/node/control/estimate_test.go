package control

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func (n *fakeNode) EstimateBuild(ctx context.Context, _ *pb.EstimateBuildRequest) (*pb.NodeEstimate, error) {
	estimate := &pb.NodeEstimate{}
	if err := n.accessWorld(ctx, func(world *fakeWorld) { estimate.DiskBytes = world.sampledDiskBytes }); err != nil || estimate.DiskBytes == 0 {
		return nil, errors.Join(err, errors.New("the sample failed"))
	}
	return estimate, nil
}

// Each node has 2,000 bytes of text.
func TestSampleDecidesWhetherAGenerationFits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeWorld(func(world *fakeWorld) { world.diskBuildBytes, world.sampledDiskBytes = 3000, 3001 })
		f.expectCode(apierror.InsufficientDisk)(f.createGeneration("large", true))
		f.changeWorld(func(world *fakeWorld) { world.diskBuildBytes, world.sampledDiskBytes = 400, 400 })
		f.expectCode("")(f.createGeneration("small", true))
		f.changeWorld(func(world *fakeWorld) { world.diskBuildBytes, world.sampledDiskBytes = 6000, 6001 })
		f.expectCode("")(f.createGeneration("unsampled", true))
		f.expectCode(apierror.NotFound)(f.GetGeneration(t.Context(), &pb.GetGenerationRequest{Name: "large"}))
	})
}

func TestNodesOnTheSameCoresShareTheIdleOnes(t *testing.T) {
	estimates := []*pb.NodeEstimate{
		{Seconds: 2, CoreSet: "a", CpuSeconds: 8, IdleCores: 4}, {Seconds: 1, CoreSet: "a", CpuSeconds: 4, IdleCores: 4},
		{Seconds: 2, CoreSet: "b", CpuSeconds: 8, IdleCores: 32}, {Seconds: 5, CpuSeconds: 100},
	}
	completeDurations(estimates)
	for i, expected := range []float64{3, 3, 2, 5} {
		require.InDelta(t, expected+coordinationSeconds, estimates[i].Seconds, 1e-9)
	}
}
