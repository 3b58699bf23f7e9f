// Package transporttest starts gRPC servers for tests, on loopback with real credentials.
package transporttest

import (
	"math"
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// CreateCredentials returns the credentials of a new cluster.
func CreateCredentials(t testing.TB) *transport.Credentials {
	directory := t.TempDir()
	if err := transport.CreateCredentials(directory); err != nil {
		t.Fatal(err)
	}
	credentials, err := transport.LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// StartServer serves the services that register adds until the test ends, and returns the address.
func StartServer(t testing.TB, credentials *transport.Credentials, register func(grpc.ServiceRegistrar)) string {
	listener, err := transport.Listen(":0")
	if err != nil {
		t.Fatal(err)
	}
	serveListener(t, credentials, listener, register)
	return listener.Addr().String()
}

func serveListener(t testing.TB, credentials *transport.Credentials, listener net.Listener, register func(grpc.ServiceRegistrar)) {
	server := transport.NewServer(credentials)
	// The server accepts clients of every cluster version.
	pool := transport.NewPool(credentials)
	t.Cleanup(pool.Close)
	pool.SetSupportedVersions(version.Range{Min: 1, Max: math.MaxUint32})
	server.SetIdentity(pool, transport.Identity{})
	register(server)
	// Serve fails only if the test has stopped the server already.
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}
