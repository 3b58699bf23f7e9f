package node

import (
	"context"
	"sync"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

func TestDrainEndsDuringConsecutiveGates(t *testing.T) {
	c := startCluster(t, 4)
	ctx, cancel := context.WithCancel(t.Context())
	var gates sync.WaitGroup
	defer gates.Wait()
	defer cancel()
	for range 8 {
		gates.Go(func() {
			for ctx.Err() == nil {
				// A gate can fail while the control group changes its leader.
				_, _ = dispatch.CallControl(ctx, c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.GateResult, error) {
					return client.VerifyGeneration(ctx, &pb.VerifyGenerationRequest{Name: "g1"})
				})
			}
		})
	}
	request := &pb.DrainNodeRequest{Node: c.watcher.GetMap().Control.Replicas[1].Address}
	c.waitUntil(func() error {
		_, err := dispatch.CallControl(ctx, c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.DrainStatus, error) {
			return client.DrainNode(ctx, request)
		})
		return err
	})
	c.waitUntil(func() error { return c.checkMemberCount(3, 1) })
}
