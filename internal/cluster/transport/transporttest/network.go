package transporttest

import (
	"context"
	"fmt"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const connectionBufferBytes = 1 << 20

// Network connects pools and servers in memory, so that they can run on the clock of testing/synctest.
// All servers must start before the first call.
type Network struct {
	t           testing.TB
	credentials *transport.Credentials
	listeners   map[string]*bufconn.Listener
}

// NewNetwork returns a network whose pools and servers are closed when the test ends.
func NewNetwork(t testing.TB) *Network {
	return &Network{t, CreateCredentials(t), map[string]*bufconn.Listener{}}
}

// GetCredentials returns those of all pools and servers of the network.
func (n *Network) GetCredentials() *transport.Credentials { return n.credentials }

// GetAddress returns the address of a network's server. The first has the nodeID 1.
func GetAddress(nodeID uint64) string { return fmt.Sprintf("server%d.invalid:1", nodeID-1) }

// EnableForwarding lets server, which StartServer is starting, pass calls on to the others.
func (n *Network) EnableForwarding(server grpc.ServiceRegistrar) {
	pool := n.NewPool()
	server.(*transport.Server).EnableForwarding(func(nodeID uint64, traffic transport.Traffic) (grpc.ClientConnInterface, error) {
		return pool.DialTraffic(transport.Target{Address: GetAddress(nodeID)}, traffic)
	})
}

// StartServer serves the services that register adds, and returns the address.
func (n *Network) StartServer(register func(grpc.ServiceRegistrar)) string {
	address := GetAddress(uint64(len(n.listeners) + 1))
	n.listeners[address] = bufconn.Listen(connectionBufferBytes)
	serveListener(n.t, n.credentials, n.listeners[address], register)
	return address
}

// NewPool returns a pool that reaches the network's servers.
func (n *Network) NewPool() *transport.Pool {
	return n.NewPartitionedPool(func(string) bool { return false })
}

// NewPartitionedPool is NewPool, but opens no connection to an address for which isCut holds.
func (n *Network) NewPartitionedPool(isCut func(address string) bool) *transport.Pool {
	pool := transport.NewPoolWithDialer(n.credentials, func(ctx context.Context, address string) (net.Conn, error) {
		if n.listeners[address] == nil || isCut(address) {
			return nil, fmt.Errorf("no reachable server has the address %s", address)
		}
		return n.listeners[address].DialContext(ctx)
	})
	n.t.Cleanup(pool.Close)
	return pool
}
