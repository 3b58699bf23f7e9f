package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
			connection, err := c.DialNode(changelog.NodeID(node.ID), transport.BulkTraffic)
			if err == nil {
				err = call(ctx, pb.NewPeerStoreClient(connection))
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

// fetchText implements store.Config.FetchText.
func (c *Config) fetchText(key store.TextKey, encodedKey []byte) (record []byte, _ error) {
	current := c.GetMap()
	if current == nil {
		return nil, errors.New("the node has no cluster map yet")
	}
	if current.Encoded.ReplicaCount == 1 {
		return nil, store.ErrNoOtherReplica
	}
	var setRecord sync.Once
	err := c.callPeers(context.Background(), current.FindPartition(key.Key), func(ctx context.Context, peer pb.PeerStoreClient) error {
		response, err := peer.ReadStoredText(ctx, &pb.ReadStoredTextRequest{Key: encodedKey})
		if err == nil {
			setRecord.Do(func() { record = response.Record })
		}
		return err
	})
	return record, err
}

// ReadStoredText implements pb.PeerStoreServer.
func (s *Service) ReadStoredText(_ context.Context, request *pb.ReadStoredTextRequest) (*pb.ReadStoredTextResponse, error) {
	response := &pb.ReadStoredTextResponse{}
	return response, s.useStore(func() (err error) {
		response.Record, err = s.store.ReadLocalRecord(request.Key)
		return err
	})
}

// ListErasures implements pb.PeerStoreServer.
func (s *Service) ListErasures(_ context.Context, keys *pb.KeyRange) (*pb.ErasureList, error) {
	response := &pb.ErasureList{}
	return response, s.useStore(func() (err error) {
		response.Erasures, err = s.store.ListErasures(keyspace.DecodeRange(keys))
		return err
	})
}

// useStore is serveRequest for a request that names no partition, since its sender may have missed a split.
func (s *Service) useStore(use func() error) error {
	if !s.addStoreUser() {
		return apierror.New(apierror.ReplicaNotReady, "the node is stopping")
	}
	defer s.storeUsers.Done()
	if err := use(); err != nil {
		return apierror.Convert(err)
	}
	return nil
}
