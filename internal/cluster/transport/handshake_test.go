package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

func newBoundPool(t *testing.T, credentials *Credentials, clusterID uint64) *Pool {
	pool := NewPool(credentials)
	t.Cleanup(pool.Close)
	require.NoError(t, pool.BindCluster(clusterID))
	return pool
}

func serveEcho(t *testing.T, server interface {
	grpc.ServiceRegistrar
	Serve(net.Listener) error
	Stop()
},
) string {
	listener, err := Listen(":0")
	require.NoError(t, err)
	pb.RegisterQueryServer(server, echoServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func startIdentifiedServer(t *testing.T, pool *Pool, identity Identity) string {
	server := NewServer(pool.credentials)
	server.SetIdentity(pool, identity)
	server.RegisterDownloadService(testProtocol, func(context.Context, []byte, io.Writer) error { return nil })
	return serveEcho(t, server)
}

// callEachProtocol returns the errors of a gRPC call, a multiplexed call and a download.
func callEachProtocol(t *testing.T, pool *Pool, target Target) (errs []error) {
	for _, dial := range []func(Target, Traffic) (grpc.ClientConnInterface, error){pool.DialTraffic, pool.DialMultiplexed} {
		connection, err := dial(target, InteractiveTraffic)
		if err == nil {
			_, err = pb.NewQueryClient(connection).Search(t.Context(), &pb.SearchRequest{Query: "x"})
		}
		errs = append(errs, err)
	}
	return append(errs, pool.Download(t.Context(), target, testProtocol, &pb.SearchRequest{Query: "x"}, time.Minute, func(response io.Reader) error {
		_, err := io.ReadAll(response)
		return err
	}))
}

func waitUntilAccepted(t *testing.T, pool *Pool, target Target) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.Equal(c, []error{nil, nil, nil}, callEachProtocol(t, pool, target))
	}, time.Minute, 10*time.Millisecond)
}

// requireRefused allows the first calls to fail for a closed connection, and not yet with message.
func requireRefused(t *testing.T, pool *Pool, target Target, message string) {
	t.Helper()
	require.NotContains(t, callEachProtocol(t, pool, target), nil)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for _, err := range callEachProtocol(t, pool, target) {
			require.ErrorContains(c, err, message)
		}
	}, time.Minute, 10*time.Millisecond)
}

func TestConnectionsStayWithinOneCluster(t *testing.T) {
	credentials := createTestCredentials(t)
	client, initClient, server := newBoundPool(t, credentials, 1), newBoundPool(t, credentials, 0), newBoundPool(t, credentials, 0)
	server.MarkAsNode()
	target := Target{Address: startIdentifiedServer(t, server, Identity{})}
	requireRefused(t, client, target, "the node has joined no cluster")
	waitUntilAccepted(t, initClient, target)

	require.NoError(t, server.BindCluster(2))
	requireRefused(t, client, target, "the client to 0000000000000001, and the server to 0000000000000002")
	require.ErrorIs(t, client.GetRecentRefusal(), errOtherCluster)
	require.Error(t, client.BindCluster(2))
	waitUntilAccepted(t, newBoundPool(t, credentials, 2), target)
}

func TestPeersNeedACommonClusterVersion(t *testing.T) {
	credentials := createTestCredentials(t)
	newPool := func(minVersion, maxVersion version.Version) *Pool {
		pool := newBoundPool(t, credentials, 1)
		pool.SetSupportedVersions(version.Range{Min: minVersion, Max: maxVersion})
		return pool
	}
	older, newer := newPool(1, 1), newPool(1, 2)
	olderTarget, newerTarget := Target{Address: startIdentifiedServer(t, older, Identity{})}, Target{Address: startIdentifiedServer(t, newer, Identity{})}
	waitUntilAccepted(t, older, newerTarget)
	require.Contains(t, newer.ListClients(), &pb.ClientVersion{Host: "127.0.0.1", MaxVersion: 1})
	waitUntilAccepted(t, newer, olderTarget)
	requireRefused(t, newPool(2, 3), olderTarget, "this one can use 2 to 3, and its peer 1")

	require.ErrorIs(t, older.RaiseClusterVersion(2), version.ErrUnsupported)
	require.ErrorContains(t, newPool(2, 3).RaiseClusterVersion(1), "upgrade finalize")
	require.NoError(t, errors.Join(newer.RaiseClusterVersion(2), newer.RaiseClusterVersion(1)))
	requireRefused(t, older, newerTarget, "this one can use 1, and its peer 2")
	requireRefused(t, newer, olderTarget, "this one can use 2, and its peer 1")
	waitUntilAccepted(t, newPool(2, 3), newerTarget)
}

func TestConnectionReachesOnlyItsNode(t *testing.T) {
	servers := newBoundPool(t, createTestCredentials(t), 1)
	var resolvedAddress atomic.Value
	pool := NewPoolWithDialer(servers.credentials, func(ctx context.Context, _ string) (net.Conn, error) {
		return dialTCP(ctx, resolvedAddress.Load().(string))
	})
	defer pool.Close()
	const address = "node.invalid:1"
	resolvedAddress.Store(startIdentifiedServer(t, servers, Identity{NodeID: 2, PredecessorID: 1}))
	requireRefused(t, pool, Target{Address: address, NodeID: 1}, "belongs to node 0000000002, expected 0000000001")
	requireRefused(t, pool, Target{Address: address, NodeID: 3, AcceptsSuccessor: true}, "expected 0000000003")
	waitUntilAccepted(t, pool, Target{Address: address, NodeID: 1, AcceptsSuccessor: true})

	resolvedAddress.Store(startIdentifiedServer(t, servers, Identity{NodeID: 1}))
	waitUntilAccepted(t, pool, Target{Address: address, NodeID: 1})
}

// Earlier versions speak plain gRPC over TLS, and have their own names for links and downloads.
func TestEarlierVersionsAreRefused(t *testing.T) {
	credentials := createTestCredentials(t)
	pool, earlier := newBoundPool(t, credentials, 0), grpccredentials.NewTLS(credentials.buildTLSConfig())
	requireRefused(t, pool, Target{Address: serveEcho(t, grpc.NewServer(grpc.Creds(earlier)))}, errOtherVersion.Error())

	address := startIdentifiedServer(t, pool, Identity{})
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(earlier))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	_, err = pb.NewQueryClient(connection).Search(t.Context(), &pb.SearchRequest{Query: "x"})
	require.ErrorContains(t, err, errOtherVersion.Error())
	_, err = (&tls.Dialer{Config: credentials.buildTLSConfig("genswitch-calls/1")}).DialContext(t.Context(), "tcp", address)
	require.ErrorContains(t, err, "no application protocol")
}
