package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// clusterBinding keeps the connections of a process within one cluster and its version.
type clusterBinding struct {
	// These do not change after the first connection.
	supported version.Range
	isNode    bool

	mutex sync.Mutex
	// clusterID follows the credentials until BindCluster sets isClusterIDFinal.
	clusterID        uint64
	isClusterIDFinal bool
	// clusterVersion is the highest that the process knows to be committed, or 0.
	clusterVersion version.Version
	// peers holds the handshake of each open connection.
	peers map[*ciphertextBuffer]connectedPeer
	// reloaded is nil until the certificates change.
	reloaded *certificateSet
}

type connectedPeer struct {
	handshakeMessage
	chain []*x509.Certificate
}

func newClusterBinding() *clusterBinding {
	return &clusterBinding{supported: version.Current.GetRange(), peers: map[*ciphertextBuffer]connectedPeer{}}
}

// MarkAsNode keeps the pool's process out of the ListClients of its peers. Call it before the first connection.
func (p *Pool) MarkAsNode() { p.binding.isNode = true }

// SetSupportedVersions replaces the range of version.Current. Call it before the first connection.
func (p *Pool) SetSupportedVersions(supported version.Range) { p.binding.supported = supported }

// BindCluster restricts the pool, and each server that shares it through SetIdentity, to the cluster with clusterID.
// It fails if the pool is bound to another. An unbound pool reaches every cluster, so only `init` may dial with one.
func (p *Pool) BindCluster(clusterID uint64) error {
	b := p.binding
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clusterID != 0 && b.clusterID != clusterID {
		return fmt.Errorf("the cluster ID is %016x, but this process belongs to cluster %016x", clusterID, b.clusterID)
	}
	b.clusterID, b.isClusterIDFinal = clusterID, clusterID != 0
	return nil
}

// BindFromCredentials binds the pool to the cluster of its credentials, unless BindCluster has bound it.
// So a later call follows a corrected ID. It returns ErrNoClusterID if they name no cluster.
func (p *Pool) BindFromCredentials() error {
	b := p.binding
	b.mutex.Lock()
	isFinal := b.isClusterIDFinal
	b.mutex.Unlock()
	if isFinal {
		return nil
	}
	clusterID, err := p.credentials.ReadClusterID()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClusterIDFinal {
		return nil
	} else if err != nil {
		return err
	}
	if b.clusterID != 0 && b.clusterID != clusterID {
		for ciphertext := range b.peers {
			_ = ciphertext.Conn.Close() // Its user sees the failure.
		}
	}
	b.clusterID = clusterID
	return nil
}

// GetClusterID returns the argument of BindCluster, or 0 before that.
func (p *Pool) GetClusterID() uint64 { return p.binding.buildHandshake().ClusterID }

// RaiseClusterVersion records that the cluster has committed at least the version committed, and disconnects the peers
// that lack it. It returns version.ErrUnsupported if this process does.
func (p *Pool) RaiseClusterVersion(committed version.Version) error {
	b := p.binding
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if committed <= b.clusterVersion {
		return nil
	}
	if err := b.supported.CheckVersion(committed); err != nil {
		return err
	}
	b.clusterVersion = committed
	for ciphertext, peer := range b.peers {
		if peer.Versions.Max < committed {
			_ = ciphertext.Conn.Close() // Its user sees the failure.
		}
	}
	return nil
}

// ListClients returns one element for each open connection of a router or command to a server that shares the pool.
func (p *Pool) ListClients() (clients []*pb.ClientVersion) {
	b := p.binding
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for ciphertext, peer := range b.peers {
		if !peer.IsNode {
			host, _, _ := net.SplitHostPort(ciphertext.RemoteAddr().String()) // A TCP address always has a port.
			clients = append(clients, &pb.ClientVersion{Host: host, MaxVersion: uint32(peer.Versions.Max)})
		}
	}
	return clients
}

func (b *clusterBinding) buildHandshake() handshakeMessage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return handshakeMessage{ClusterID: b.clusterID, Versions: b.getUsableVersions(), IsNode: b.isNode}
}

// getUsableVersions requires mutex.
func (b *clusterBinding) getUsableVersions() version.Range {
	return version.Range{Min: max(b.supported.Min, b.clusterVersion), Max: b.supported.Max}
}

// addConnection fails unless the peer has a version that this process can use.
func (b *clusterBinding) addConnection(connection *tls.Conn, peer handshakeMessage) error {
	chain := connection.ConnectionState().PeerCertificates
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if usable := b.getUsableVersions(); !usable.Overlaps(peer.Versions) {
		return fmt.Errorf("%w: this one can use %s, and its peer %s; upgrade the one with the lower versions", errNoCommonVersion, usable, peer.Versions)
	}
	// A handshake can outlast a reload.
	if b.reloaded != nil {
		if err := b.reloaded.verifyPeer(chain); err != nil {
			return err
		}
	}
	b.peers[connection.NetConn().(*ciphertextBuffer)] = connectedPeer{peer, chain}
	return nil
}

// closeUntrusted disconnects the peers whose certificates are not from an authority of reloaded.
func (b *clusterBinding) closeUntrusted(reloaded *certificateSet) {
	b.mutex.Lock()
	b.reloaded = reloaded
	peers := maps.Clone(b.peers)
	b.mutex.Unlock()
	for ciphertext, peer := range peers {
		if reloaded.verifyPeer(peer.chain) != nil {
			_ = ciphertext.Close() // Its user sees the failure.
		}
	}
}

func (b *clusterBinding) removeConnection(ciphertext *ciphertextBuffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.peers, ciphertext)
}
