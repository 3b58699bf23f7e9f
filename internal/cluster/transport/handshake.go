package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// protocolVersion is part of every ALPN name. It must rise whenever a process of the last release could
	// misread a message or a token, as by ignoring a new field.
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
	errOtherCluster = errors.New("the processes belong to different clusters")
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

// greeting is the first message in each direction of every connection. Its fields are little-endian.
type greeting struct {
	// ClusterID is 0 until the process knows its cluster.
	ClusterID uint64
	Identity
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
	if err := p.greetServer(ctx, connection, target); err != nil {
		p.refusals.logRefusal(target.Address, err)
		_ = ciphertext.Close() // The end of ctx may have closed it.
		return nil, fmt.Errorf("connect to %s: %w", target.Address, err)
	}
	return connection, nil
}

func (p *Pool) greetServer(ctx context.Context, connection *tls.Conn, target Target) error {
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	if connection.ConnectionState().NegotiatedProtocol == fallbackProtocol {
		return errOtherVersion
	}
	var server greeting
	client := greeting{ClusterID: p.binding.getClusterID()}
	if err := binary.Write(connection, binary.LittleEndian, client); err != nil {
		return err
	}
	if err := binary.Read(connection, binary.LittleEndian, &server); err != nil {
		return err
	}
	if err := p.binding.admitServer(connection, client.ClusterID, server.ClusterID); err != nil {
		return err
	}
	return target.checkIdentity(server.Identity)
}

// greetClient also answers a client that it refuses, which can then name the reason.
func (a *linkAcceptor) greetClient(connection *tls.Conn) error {
	defer context.AfterFunc(a.ctx, func() { _ = connection.NetConn().Close() })()
	var client greeting
	if err := binary.Read(connection, binary.LittleEndian, &client); err != nil {
		return err
	}
	err := a.binding.admitClient(connection, client.ClusterID)
	return errors.Join(err, binary.Write(connection, binary.LittleEndian, greeting{a.binding.getClusterID(), a.identity}))
}

// refusalLog warns of peers of another version or cluster.
type refusalLog struct {
	mutex    sync.Mutex
	lastTime time.Time
	lastErr  error
}

// logRefusal ignores any other failure of a handshake.
func (l *refusalLog) logRefusal(address string, err error) {
	if !errors.Is(err, errOtherVersion) && !errors.Is(err, errOtherCluster) {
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
