package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
)

// clusterBinding keeps the connections of a process within one cluster. A process that has no cluster yet connects
// to anyone, in order to learn one. Once it has, it closes the connections on which neither side can rule out another.
type clusterBinding struct {
	mutex sync.Mutex
	// clusterID changes once, from 0.
	clusterID uint64
	// provisional holds the open connections that must be checked once clusterID is known.
	provisional map[net.Conn]provisionalConnection
}

type provisionalConnection struct {
	socket        net.Conn
	peerClusterID uint64
}

func newClusterBinding() *clusterBinding {
	return &clusterBinding{provisional: map[net.Conn]provisionalConnection{}}
}

// BindCluster restricts the pool, and each server that shares it through SetIdentity, to the cluster with
// clusterID. It fails if the pool is bound to another.
func (p *Pool) BindCluster(clusterID uint64) error {
	b := p.binding
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clusterID == clusterID {
		return nil
	}
	if b.clusterID != 0 {
		return fmt.Errorf("the cluster ID is %016x, but this process belongs to cluster %016x", clusterID, b.clusterID)
	}
	b.clusterID = clusterID
	for _, connection := range b.provisional {
		if connection.peerClusterID != clusterID {
			_ = connection.socket.Close() // Its user sees the failure.
		}
	}
	clear(b.provisional)
	return nil
}

// GetClusterID returns the argument of BindCluster, or 0 before that.
func (p *Pool) GetClusterID() uint64 { return p.binding.getClusterID() }

func (b *clusterBinding) getClusterID() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.clusterID
}

// admitClient leaves the check to a client without a cluster, which makes it once it has one.
func (b *clusterBinding) admitClient(connection *tls.Conn, clientClusterID uint64) error {
	if clientClusterID == 0 {
		return nil
	}
	return b.requireCluster(connection, clientClusterID)
}

// admitServer leaves the check to a server without a cluster, if that server was sent the client's.
func (b *clusterBinding) admitServer(connection *tls.Conn, sentClusterID, serverClusterID uint64) error {
	if serverClusterID == 0 && sentClusterID != 0 {
		return nil
	}
	return b.requireCluster(connection, serverClusterID)
}

// requireCluster compares peerClusterID with the process's own, now or once that is known.
func (b *clusterBinding) requireCluster(connection *tls.Conn, peerClusterID uint64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.clusterID == 0:
		ciphertext := connection.NetConn().(*ciphertextBuffer)
		b.provisional[ciphertext] = provisionalConnection{ciphertext.Conn, peerClusterID}
	case peerClusterID == 0:
		return errors.New("the process joined a cluster during the handshake")
	case peerClusterID != b.clusterID:
		return fmt.Errorf("%w: this one to %016x, and its peer to %016x; to change its cluster, a router needs a restart, "+
			"and a node an empty data directory", errOtherCluster, b.clusterID, peerClusterID)
	}
	return nil
}

func (b *clusterBinding) removeConnection(ciphertext *ciphertextBuffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.provisional, ciphertext)
}
