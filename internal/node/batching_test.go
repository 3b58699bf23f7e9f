package node

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/batching"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestClusterServesWhileCallersRequestBatching(t *testing.T) {
	c := startCluster(t, 3)
	clock, err := batching.NewClock()
	require.NoError(t, err)
	defer func() { require.NoError(t, clock.Close()) }()
	pool := transport.NewPool(c.credentials)
	defer pool.Close()
	pool.EnableBatching(clock, batching.MaxInterval)
	var calls sync.WaitGroup
	defer calls.Wait()
	end := time.Now().Add(2 * time.Second)
	for _, address := range c.addresses {
		connection, err := pool.DialMultiplexed(transport.Target{Address: address}, transport.InteractiveTraffic)
		require.NoError(t, err)
		calls.Go(func() {
			for ; time.Now().Before(end); time.Sleep(4 * time.Millisecond) {
				calls.Go(func() {
					if _, err := pb.NewNodeClient(connection).DescribeNode(t.Context(), &pb.DescribeNodeRequest{}); err != nil {
						t.Error(err)
					}
				})
			}
		})
	}
	for time.Now().Before(end) {
		c.checkReplicas()
	}
}
