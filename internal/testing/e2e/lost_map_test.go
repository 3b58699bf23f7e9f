package e2e

import (
	"context"
	"errors"
	"os"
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
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// openPool returns connections on which a test can act as a router.
func (f *fixture) openPool() *transport.Pool {
	credentials, err := transport.LoadCredentials(f.CredentialsDirectory)
	require.NoError(f.t, err)
	pool := transport.NewPool(credentials)
	f.t.Cleanup(func() { pool.Close() })
	return pool
}

func (f *fixture) fetchMapWithToken(pool *transport.Pool, node *localcluster.Process, token *client.AccessToken) (current *pb.ClusterMap) {
	for !slices.ContainsFunc(current.GetTokens(), func(record *pb.TokenRecord) bool { return record.Claims.Id == token.ID }) {
		var err error
		current, err = clustermap.FetchMap(f.ctx, pool, node.Address, current, time.Minute)
		require.NoError(f.t, err)
	}
	return current
}

// The test announces a map as a node does that has missed a restore of the other machines with their memory.
func TestLostMapRevivesNoToken(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	token, api := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin})
	pool := f.openPool()
	lost := f.fetchMapWithToken(pool, f.Nodes[0], token)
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

func TestRouterThatMissedRestoreAdoptsRestoredHistory(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Run("the lost map has the greater version", func(t *testing.T) { runMissedRestore(t, 30, 0) })
	t.Run("the restored map overtakes it", func(t *testing.T) { runMissedRestore(t, 1, 30) })
}

func runMissedRestore(t *testing.T, lostTokenCount, extraRestoredTokenCount int) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 2})
	createToken := func(api *client.Client) *client.AccessToken {
		token, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) {
			return api.CreateToken(f.ctx, client.CreateTokenRequest{Role: client.RoleAdmin})
		})
		require.NoError(t, err)
		return token
	}
	urls := f.GetRouterURLs()
	requireReadCode := func(url string, token *client.AccessToken, expectedCode string) {
		api := f.connectWithToken(token, url)
		_, err := callUntilAnswered(f.ctx, func() (*client.Document, error) { return api.GetDocument(f.ctx, "acme", "d") })
		requireCode(t, err, expectedCode)
	}
	leaked := createToken(f.api)
	f.killProcesses(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(t, os.CopyFS(node.DataDirectory+".copy", os.DirFS(node.DataDirectory)))
	}
	f.restartProcesses(f.Nodes...)
	var child *client.AccessToken
	for range lostTokenCount {
		child = createToken(f.connectWithToken(leaked, urls...))
	}
	requireReadCode(urls[1], child, client.CodeNotFound)
	getHistoryID := func(api *client.Client) string {
		historyID, err := callUntilAnswered(f.ctx, func() (string, error) { return api.GetHistoryID(f.ctx) })
		require.NoError(t, err)
		return historyID
	}
	lostHistoryID := getHistoryID(f.routerClients[1])

	require.NoError(t, f.Routers[1].Pause())
	restarted := append(slices.Clone(f.Nodes), f.Routers[0])
	f.killProcesses(restarted...)
	for _, node := range f.Nodes {
		require.NoError(t, errors.Join(os.RemoveAll(node.MarkDirectory), os.RemoveAll(node.DataDirectory), os.Rename(node.DataDirectory+".copy", node.DataDirectory)))
	}
	f.restartProcesses(restarted...)
	for range extraRestoredTokenCount {
		createToken(f.routerClients[0])
	}
	created := createToken(f.routerClients[0])
	_, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) {
		return f.routerClients[0].RevokeTokenWithDescendants(f.ctx, leaked.ID)
	})
	require.NoError(t, err)
	for _, node := range f.Nodes {
		f.fetchMapWithToken(f.openPool(), node, created)
	}

	require.NoError(t, f.Routers[1].Resume())
	for _, url := range slices.Backward(urls) {
		requireReadCode(url, child, client.CodeUnauthenticated)
		requireReadCode(url, created, client.CodeNotFound)
	}
	waitUntil(t, "history_id changes", func() error {
		if getHistoryID(f.routerClients[0]) == lostHistoryID {
			return errors.New("history_id is still " + lostHistoryID)
		}
		return nil
	})
	createToken(f.routerClients[1])
	f.waitUntilHealthy()
}
