package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// openPool returns connections on which a test can act as a router.
func (f *fixture) openPool() *transport.Pool {
	credentials, err := transport.LoadCredentials(f.CredentialsDirectory)
	require.NoError(f.t, err)
	pool := transport.NewPool(credentials)
	f.t.Cleanup(func() { pool.Close() })
	return pool
}

// The test announces a map as a router does that has missed a restore of all disks.
func TestLostMapRevivesNoToken(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	token, api := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin})
	pool := f.openPool()
	var lost *pb.ClusterMap
	for !slices.ContainsFunc(lost.GetTokens(), func(record *pb.TokenRecord) bool { return record.Claims.Id == token.ID }) {
		var err error
		lost, err = clustermap.FetchMap(f.ctx, pool, f.Nodes[0].Address, lost, time.Minute)
		require.NoError(t, err)
	}
	lost.Version += 1000
	lost.Configuration.Revision += 1000
	_, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) { return f.api.RevokeToken(f.ctx, token.ID) })
	require.NoError(t, err)
	for _, node := range f.Nodes {
		require.NoError(t, ctxtime.RetryUntilSuccess(f.ctx, 10*time.Millisecond, func() error {
			return discardResult(transport.Call(f.ctx, pool, transport.Target{Address: node.Address}, time.Minute, pb.NewNodeClient,
				func(ctx context.Context, client pb.NodeClient) (*pb.BootstrapResponse, error) {
					return client.Bootstrap(ctx, &pb.BootstrapRequest{Map: lost})
				}))
		}))
	}
	// After a restart, no router has an earlier map or lease.
	f.killProcesses(f.Routers...)
	f.restartProcesses(f.Routers...)
	_, err = callUntilAnswered(f.ctx, func() (*client.Document, error) { return api.GetDocument(f.ctx, "acme", "d") })
	requireCode(t, err, client.CodeUnauthenticated)
}
