package node

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestPartitionWithConfigurationOfLostHistoryNeedsRecovery(t *testing.T) {
	c := startCluster(t, 1)
	current, home := c.watcher.GetMap(), c.getHomePartition().ID
	lost := current.Configuration.CloneVT()
	lost.Revision += 100
	lost.Origin = &pb.MapOrigin{Version: current.Version, Branches: []*pb.MapBranch{{Id: 1}}}
	c.waitUntil(func() error {
		_, err := dispatch.CallLeader(t.Context(), c.dispatcher, home, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
			return client.Append(ctx, &pb.AppendRequest{PartitionId: uint32(home), Configuration: lost})
		})
		return err
	})
	c.waitUntil(func() error {
		if status := current.CollectStatus(t.Context(), c.pool); status.Healthy || status.RecoveryCommand == "" {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
	require.Len(t, c.recoverWithout().AtRisk, 3)
	c.waitUntilHealthy(0)
}
