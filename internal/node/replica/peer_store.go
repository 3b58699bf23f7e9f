package replica

import (
	"context"
	"errors"
	"fmt"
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

// callPeers calls the other voters of partition in turn, until call returns nil.
func (c *Config) callPeers(ctx context.Context, partition *clustermap.Partition, call func(context.Context, pb.PeerStoreClient) error) error {
	failures := fmt.Errorf("no other voter of partition %d has answered", partition.ID)
	for _, node := range partition.Replicas {
		if changelog.NodeID(node.ID) == c.NodeID {
			continue
		}
		connection, err := c.DialNode(changelog.NodeID(node.ID), transport.BulkTraffic)
		if err == nil {
			callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
			err = call(callContext, pb.NewPeerStoreClient(connection))
			cancel()
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("node %s: %w", node.Address, err))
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
	err := c.callPeers(context.Background(), current.FindPartition(key.Key), func(ctx context.Context, peer pb.PeerStoreClient) error {
		response, err := peer.ReadStoredText(ctx, &pb.ReadStoredTextRequest{Key: encodedKey})
		record = response.GetRecord()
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
