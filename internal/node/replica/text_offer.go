package replica

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A copy that is about to be deleted may hold the last intact text of a document, and no replica fetches from it. So its node first
// asks the other nodes which texts they cannot read, and sends those.

const (
	// textOfferTimeout bounds the delay of the deletion, which an erasure or a new replica may be waiting for.
	textOfferTimeout = 15 * time.Second
	// A request of RepairTexts ends with the text that exceeds textOfferBatchBytes.
	textOfferBatchBytes = 4 << 20
)

// unreadableTextsByNode has the result of ListUnreadableTexts of each node that has any.
type unreadableTextsByNode map[changelog.NodeID][][]byte

// OfferReplicaTexts implements changelog.Config.PrepareRemoval.
func (s *textService) OfferReplicaTexts(ctx context.Context, id changelog.GroupID) {
	r, current := s.getReplica(keyspace.PartitionID(id)), s.config.GetMap()
	if r == nil || current == nil {
		return
	}
	loaded := r.state.Load()
	if loaded == nil {
		return
	}
	var holders []clustermap.Node
	for _, partition := range current.FindPartitions(loaded.keys) {
		holders = append(holders, s.config.listTextHolders(partition)...)
	}
	ctx, cancel := context.WithTimeout(ctx, textOfferTimeout)
	defer cancel()
	s.config.sendTexts(ctx, s.store, s.config.fetchUnreadableTexts(ctx, holders, loaded.keys))
}

// OfferDiscardedTexts precedes the deletion of directories, each the Config.Directory of an earlier identity. No Redactor may use them meanwhile.
func (s *textService) OfferDiscardedTexts(ctx context.Context, directories []string) {
	ctx, cancel := context.WithTimeout(ctx, textOfferTimeout)
	defer cancel()
	unreadable := s.config.fetchUnreadableTexts(ctx, s.config.GetMap().Nodes, keyspace.FullRange)
	for _, directory := range directories {
		if len(unreadable) == 0 || ctx.Err() != nil {
			return
		}
		discarded, err := store.OpenTextSource(s.config.FS, s.config.FS.PathJoin(directory, storeName), s.config.Logger)
		if err == nil {
			s.config.sendTexts(ctx, discarded, unreadable)
			err = discarded.Close()
		}
		if err != nil {
			s.config.Logger.Warn("cannot offer the texts of an earlier identity", "directory", directory, "error", err)
		}
	}
}

// fetchUnreadableTexts skips a node that does not answer.
func (c *Config) fetchUnreadableTexts(ctx context.Context, nodes []clustermap.Node, keys keyspace.Range) unreadableTextsByNode {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	unreadable, isCalled := unreadableTextsByNode{}, map[changelog.NodeID]bool{c.NodeID: true}
	for _, node := range nodes {
		id := changelog.NodeID(node.ID)
		if isCalled[id] {
			continue
		}
		isCalled[id] = true
		calls.Go(func() {
			if peer, err := c.dialPeer(id); err == nil {
				if listed, _ := peer.ListUnreadableTexts(ctx, keys.Encode()); len(listed.GetKeys()) > 0 {
					mutex.Lock()
					defer mutex.Unlock()
					unreadable[id] = listed.Keys
				}
			}
		})
	}
	calls.Wait()
	return unreadable
}

// sendTexts serves the nodes concurrently, so that a stalled one takes no time from the others.
func (c *Config) sendTexts(ctx context.Context, source store.TextSource, unreadable unreadableTextsByNode) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for id, keys := range unreadable {
		calls.Go(func() {
			if textCount, err := c.sendTextsToNode(ctx, source, id, keys); textCount > 0 || err != nil {
				c.Logger.Warn("sent texts that another node cannot read, before deleting this copy", "node", clustermap.NodeID(id).String(), "text_count", textCount, "error", err)
			}
		})
	}
}

// sendTextsToNode returns the number of texts that the node has received.
func (c *Config) sendTextsToNode(ctx context.Context, source store.TextSource, id changelog.NodeID, keys [][]byte) (textCount int, _ error) {
	peer, err := c.dialPeer(id)
	for err == nil && len(keys) > 0 {
		request := &pb.RepairTextsRequest{}
		for byteCount := 0; byteCount < textOfferBatchBytes && len(keys) > 0 && ctx.Err() == nil; keys = keys[1:] {
			if record, err := source.ReadLocalRecord(keys[0]); err == nil {
				request.Texts, byteCount = append(request.Texts, &pb.StoredText{Key: keys[0], Record: record}), byteCount+len(record)
			}
		}
		if len(request.Texts) == 0 {
			return textCount, ctx.Err()
		}
		if _, err = peer.RepairTexts(ctx, request); err == nil {
			textCount += len(request.Texts)
		}
	}
	return textCount, err
}

// ListUnreadableTexts implements pb.PeerStoreServer.
func (s *textService) ListUnreadableTexts(_ context.Context, keys *pb.KeyRange) (*pb.TextKeyList, error) {
	response := &pb.TextKeyList{}
	return response, s.useStore(func() (err error) {
		response.Keys, err = s.store.ListUnreadableTexts(keyspace.DecodeRange(keys))
		return err
	})
}

// RepairTexts implements pb.PeerStoreServer.
func (s *textService) RepairTexts(_ context.Context, request *pb.RepairTextsRequest) (*pb.RepairTextsResponse, error) {
	return &pb.RepairTextsResponse{}, s.useStore(func() error { return s.store.RepairTexts(request.Texts) })
}
