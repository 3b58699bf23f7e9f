package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/cluster/version"
)

const (
	// protocolVersion is part of every ALPN name, and fixes only the handshake. Raising it would stop the cluster for an
	// upgrade, so every later change of a message takes a cluster version instead.
	protocolVersion = 6
	// fallbackProtocol is the last choice of both sides, and the name under which earlier versions call gRPC. It
	// lets a peer of any other version authenticate, so that it is refused with the reason.
	fallbackProtocol = "h2"
	// refusalLogInterval spaces the warnings about refused peers, which reconnect several times a second.
	refusalLogInterval = 10 * time.Second
)

var (
	errOtherVersion = fmt.Errorf("the processes run different versions of genswitch, and only one has protocol version %d: "+
		"run the same version on every node, router and command", protocolVersion)
	errNoCommonVersion = errors.New("the processes have no cluster version in common")
	errOtherCluster    = errors.New("the processes belong to different clusters")
)

// Target is the server that a connection must reach.
type Target struct {
	Address string
	// NodeID is 0 if any node of the cluster may answer.
	NodeID uint64
	// AcceptsSuccessor also admits the node whose Identity.PredecessorID is NodeID.
	AcceptsSuccessor bool
}

// Identity names the node behind a server. A server without one answers for any Target.
type Identity struct {
	NodeID uint64
	// PredecessorID is the discarded identity whose salvaged log the node serves, or 0.
	PredecessorID uint64
}

// handshakeMessage is the first message in each direction of every connection. Its fields are little-endian.
type handshakeMessage struct {
	// ClusterID is 0 for `init`, and for an empty node that waits for it.
	ClusterID uint64
	// Identity is set by a server.
	Identity
	// Versions are those that the process supports, without those that the cluster has left behind.
	Versions version.Range
	IsNode   bool
}

// checkClusterIDs lets only `init` reach a node of another cluster or of none.
func checkClusterIDs(client, server handshakeMessage) error {
	switch {
	case client.ClusterID == 0 || client.ClusterID == server.ClusterID:
		return nil
	case server.ClusterID != 0:
		return fmt.Errorf("%w: the client to %016x, and the server to %016x; check --join and the file %s of the credentials",
			errOtherCluster, client.ClusterID, server.ClusterID, ClusterIDFileName)
	case server.IsNode:
		return fmt.Errorf("the node has joined no cluster, and its credentials lack the file %s", ClusterIDFileName)
	}
	return nil
}

func getALPNName(protocol string) string {
	return fmt.Sprintf("genswitch-%s/%d", protocol, protocolVersion)
}

func (t Target) checkIdentity(actual Identity) error {
	if t.NodeID == 0 || actual.NodeID == 0 || t.NodeID == actual.NodeID || t.AcceptsSuccessor && t.NodeID == actual.PredecessorID {
		return nil
	}
	return fmt.Errorf("the address belongs to node %010x, expected %010x", actual.NodeID, t.NodeID)
}

// connectTLS returns a connection to target, which has the pool's protocol version and no other cluster.
func (p *Pool) connectTLS(ctx context.Context, target Target, protocol string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := p.dial(ctx, target.Address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()
	ciphertext := &ciphertextBuffer{Conn: plain, binding: p.binding}
	connection := tls.Client(ciphertext, p.credentials.buildTLSConfig(getALPNName(protocol), fallbackProtocol))
	if err := p.runClientHandshake(ctx, connection, target); err != nil {
		p.refusals.logRefusal(target.Address, err)
		_ = ciphertext.Close() // The end of ctx may have closed it.
		return nil, fmt.Errorf("connect to %s: %w", target.Address, err)
	}
	return connection, nil
}

func (p *Pool) runClientHandshake(ctx context.Context, connection *tls.Conn, target Target) error {
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	if connection.ConnectionState().NegotiatedProtocol == fallbackProtocol {
		return errOtherVersion
	}
	var server handshakeMessage
	client := p.binding.buildHandshake()
	if err := binary.Write(connection, binary.LittleEndian, client); err != nil {
		return err
	}
	if err := binary.Read(connection, binary.LittleEndian, &server); err != nil {
		return err
	}
	if err := cmp.Or(checkClusterIDs(client, server), target.checkIdentity(server.Identity)); err != nil {
		return err
	}
	return p.binding.addConnection(connection, server)
}

// runServerHandshake also answers a client that it refuses, which can then name the reason.
func (a *linkAcceptor) runServerHandshake(connection *tls.Conn) error {
	defer context.AfterFunc(a.ctx, func() { _ = connection.NetConn().Close() })()
	var client handshakeMessage
	if err := binary.Read(connection, binary.LittleEndian, &client); err != nil {
		return err
	}
	server := a.binding.buildHandshake()
	server.Identity = a.identity
	err := checkClusterIDs(client, server)
	if err == nil {
		err = a.binding.addConnection(connection, client)
	}
	return errors.Join(err, binary.Write(connection, binary.LittleEndian, server))
}

// refusalLog warns of peers of another version or cluster.
type refusalLog struct {
	mutex    sync.Mutex
	lastTime time.Time
	lastErr  error
}

// logRefusal ignores any other failure of a handshake.
func (l *refusalLog) logRefusal(address string, err error) {
	if !errors.Is(err, errOtherVersion) && !errors.Is(err, errNoCommonVersion) && !errors.Is(err, errOtherCluster) {
		return
	}
	l.mutex.Lock()
	isDue := time.Since(l.lastTime) >= refusalLogInterval
	if isDue {
		l.lastTime, l.lastErr = time.Now(), err
	}
	l.mutex.Unlock()
	if isDue {
		slog.Warn("refused a connection", "peer_address", address, "error", err)
	}
}

// GetRecentRefusal returns why the pool has lately refused a server of another version or cluster, or nil.
func (p *Pool) GetRecentRefusal() error {
	p.refusals.mutex.Lock()
	defer p.refusals.mutex.Unlock()
	if time.Since(p.refusals.lastTime) >= 2*refusalLogInterval {
		return nil
	}
	return p.refusals.lastErr
}
