package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

func TestStoreWithoutItsLogIsReplaced(t *testing.T) {
	c := startCluster(t, 3)
	c.splitTestOrg()
	c.nodes[2].restartWith(func(dataDirectory string) error {
		return os.RemoveAll(filepath.Join(dataDirectory, stateName, logName))
	})
	c.waitUntilHealthy(1)
	c.checkReplicas()
}

// splitTestOrg also flushes the store of every replica.
func (c *testCluster) splitTestOrg() {
	c.requestSplit()
	c.checkReplicas()
}

func (c *testCluster) requestSplit() {
	c.waitUntil(func() error {
		_, err := dispatch.CallControl(c.t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.SplitOrgResponse, error) {
			return client.SplitOrg(ctx, &pb.SplitOrgRequest{Org: testOrg, PartitionCount: 2})
		})
		return err
	})
}
