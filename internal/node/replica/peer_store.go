package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const peerCallTimeout = 2 * time.Second

// ErrTextUnreadable means that a text is damaged, and that no other replica has supplied it.
var ErrTextUnreadable = store.ErrTextUnreadable

// callPeers calls the other voters of partition concurrently, so that a silent one delays nothing, until a call returns nil.
func (c *Config) callPeers(ctx context.Context, partition *clustermap.Partition, call func(context.Context, pb.PeerStoreClient) error) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(partition.Replicas), func(node clustermap.Node) bool { return changelog.NodeID(node.ID) == c.NodeID })
	results := make(chan error, len(peers))
	for _, node := range peers {
		calls.Go(func() {
			peer, err := c.dialPeer(changelog.NodeID(node.ID))
			if err == nil {
				err = call(ctx, peer)
			}
			if err != nil {
				err = fmt.Errorf("node %s: %w", node.Address, err)
			}
			results <- err
		})
	}
	failures := fmt.Errorf("no other voter of partition %d has answered", partition.ID)
	for range peers {
		err := <-results
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (c *Config) dialPeer(id changelog.NodeID) (pb.PeerStoreClient, error) {
	connection, err := c.DialNode(id, transport.BulkTraffic)
	return pb.NewPeerStoreClient(connection), err
}

// fetchText implements store.Config.FetchText.
func (c *Config) fetchText(key store.TextKey, encodedKey []byte) ([]byte, error) {
	current := c.GetMap()
	if current == nil {
		return nil, errors.New("the node has no cluster map yet")
	}
	if current.Encoded.ReplicaCount == 1 {
		return nil, store.ErrNoOtherReplica
	}
	return c.fetchTextOfPartition(current.FindPartition(key.Key), encodedKey)
}

func (c *Config) fetchTextOfPartition(partition *clustermap.Partition, encodedKey []byte) (record []byte, _ error) {
	var setRecord sync.Once
	var missingCount atomic.Int64
	holders := c.listTextHolders(partition)
	err := c.callPeers(context.Background(), &clustermap.Partition{ID: partition.ID, Replicas: holders}, func(ctx context.Context, peer pb.PeerStoreClient) error {
		response, err := peer.ReadStoredText(ctx, &pb.ReadStoredTextRequest{Key: encodedKey})
		if err == nil {
			setRecord.Do(func() { record = response.Record })
		} else if apierror.HasCode(err, apierror.NotFound) {
			missingCount.Add(1)
		}
		return err
	})
	if err != nil && missingCount.Load() == int64(len(holders)) {
		err = errors.Join(store.ErrNoIntactCopy, err)
	}
	return record, err
}

// listTextHolders returns the other nodes that may have a text of partition. A node whose address a new replica has taken has lost its disk.
func (c *Config) listTextHolders(partition *clustermap.Partition) []clustermap.Node {
	return slices.DeleteFunc(slices.Concat(partition.Replicas, partition.GetLearners()), func(node clustermap.Node) bool {
		return changelog.NodeID(node.ID) == c.NodeID ||
			slices.ContainsFunc(partition.MoveTargets, func(target clustermap.Node) bool { return node.Address == target.Address && node.ID != target.ID })
	})
}

// textService implements pb.PeerStoreServer, and offers the texts of a replica that is deleted to the other replicas.
type textService struct{ *host }

// ReadStoredText implements pb.PeerStoreServer.
func (s *textService) ReadStoredText(_ context.Context, request *pb.ReadStoredTextRequest) (*pb.ReadStoredTextResponse, error) {
	response := &pb.ReadStoredTextResponse{}
	return response, s.useStore(func() (err error) {
		// Any other error, such as EIO, may hide an intact copy.
		if response.Record, err = s.store.ReadLocalRecord(request.Key); errors.Is(err, store.ErrTextNotFound) || errors.Is(err, store.ErrCorrupt) {
			return apierror.New(apierror.NotFound, "%v", err)
		}
		return err
	})
}

// ListErasures implements pb.PeerStoreServer.
func (s *textService) ListErasures(_ context.Context, keys *pb.KeyRange) (*pb.ErasureList, error) {
	response := &pb.ErasureList{}
	return response, s.useStore(func() (err error) {
		response.Erasures, err = s.store.ListErasures(keyspace.DecodeRange(keys))
		return err
	})
}

// useStore is serveRequest for a request that names no partition, since its sender may have missed a split.
func (s *textService) useStore(use func() error) error {
	if !s.addStoreUser() {
		return apierror.New(apierror.ReplicaNotReady, "the node is stopping")
	}
	defer s.storeUsers.Done()
	if err := use(); err != nil {
		return apierror.Convert(err)
	}
	return nil
}
