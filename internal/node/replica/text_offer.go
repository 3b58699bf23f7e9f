package replica

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A copy that is about to be deleted may hold the last intact text of a document, and no replica fetches from it. So its node first
// asks the other nodes which texts they cannot read, and sends those. It rescues the ones that they cannot store yet.

const (
	// textOfferTimeout bounds the delay of the deletion, which an erasure or a new replica may be waiting for.
	textOfferTimeout = 15 * time.Second
	// A request of RepairTexts ends with the text that exceeds textOfferBatchBytes.
	textOfferBatchBytes = 4 << 20
)

// unreadableTextsByNode has the result of ListUnreadableTexts of each node that has answered.
type unreadableTextsByNode map[changelog.NodeID]*pb.TextKeyList

// TextCopy has the Config.Directory and the Config.LogDirectory of an earlier identity.
type TextCopy struct{ Directory, LogDirectory string }

// recordReader returns the record of a key of the store's text table.
type recordReader func(encodedKey []byte) ([]byte, error)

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
	s.config.offerTexts(ctx, s.store.ReadLocalRecord, s.config.LogDirectory, s.config.fetchUnreadableTexts(ctx, holders, loaded.keys))
}

// OfferDiscardedTexts precedes the deletion of copies. No Redactor may use them meanwhile.
func (s *textService) OfferDiscardedTexts(ctx context.Context, copies []TextCopy) {
	ctx, cancel := context.WithTimeout(ctx, textOfferTimeout)
	defer cancel()
	unreadable := s.config.fetchUnreadableTexts(ctx, s.config.GetMap().Nodes, keyspace.FullRange)
	if len(unreadable.collectDigests()) == 0 {
		return
	}
	for _, discarded := range copies {
		source, err := store.OpenTextSource(s.config.FS, s.config.FS.PathJoin(discarded.Directory, storeName), s.config.Logger)
		if err == nil {
			s.config.offerTexts(ctx, source.ReadLocalRecord, discarded.LogDirectory, unreadable)
			err = source.Close()
		} else {
			s.config.offerTexts(ctx, func([]byte) ([]byte, error) { return nil, err }, discarded.LogDirectory, unreadable)
		}
		if err != nil {
			s.config.Logger.Warn("cannot offer the stored texts of an earlier identity", "directory", discarded.Directory, "error", err)
		}
	}
}

// collectDigests returns the digest of each key, or nil for one that no node has named.
func (u unreadableTextsByNode) collectDigests() map[string][]byte {
	digestByKey := map[string][]byte{}
	for _, listed := range u {
		for i, key := range listed.Keys {
			digest := digestByKey[string(key)]
			if i < len(listed.Digests) && len(listed.Digests[i]) > 0 {
				digest = listed.Digests[i]
			}
			digestByKey[string(key)] = digest
		}
	}
	return digestByKey
}

// offerTexts takes each text from the store, or else from the log, which has those that the store had not flushed before a crash.
func (c *Config) offerTexts(ctx context.Context, readStored recordReader, logDirectory string, unreadable unreadableTextsByNode) {
	digestByKey := unreadable.collectDigests()
	maps.DeleteFunc(digestByKey, func(key string, digest []byte) bool {
		_, err := readStored([]byte(key))
		return err == nil || digest == nil
	})
	logged, err := findLoggedTexts(ctx, changelog.DiscardedLog{FS: c.FS, Directory: logDirectory}, digestByKey)
	if err != nil {
		c.Logger.Warn("cannot read all of a log for the texts that other nodes cannot read", "directory", logDirectory, "error", err)
	}
	readRecord := func(key []byte) ([]byte, error) {
		if record := logged[string(key)]; record != nil {
			return record, nil
		}
		return readStored(key)
	}
	for key := range c.sendTexts(ctx, readRecord, unreadable).collectDigests() {
		if record, err := readRecord([]byte(key)); err == nil {
			c.rescueText(&pb.StoredText{Key: []byte(key), Record: record})
		}
	}
}

// findLoggedTexts returns the record for each key of digestByKey whose document has a text with that digest in log. The digest
// identifies it, so the entry need not be committed.
func findLoggedTexts(ctx context.Context, log changelog.DiscardedLog, digestByKey map[string][]byte) (map[string][]byte, error) {
	keysByDocument, recordByKey := map[keyspace.Key][]string{}, map[string][]byte{}
	for key := range digestByKey {
		if documentKey, err := store.DecodeDocumentKey([]byte(key)); err == nil {
			keysByDocument[documentKey] = append(keysByDocument[documentKey], key)
		}
	}
	if len(keysByDocument) == 0 {
		return nil, nil
	}
	return recordByKey, log.ReadEntries(func(data []byte) error {
		record := &pb.Record{}
		if record.UnmarshalVTUnsafe(data) == nil {
			for _, operation := range record.Operations {
				content := cmp.Or(operation.Content, operation.State.GetContent().GetContent())
				for _, key := range keysByDocument[keyspace.GetDocumentKey(operation.Org, operation.Id)] {
					if bytes.Equal(content.GetTextDigest(), digestByKey[key]) && len(content.Text) > 0 {
						recordByKey[key] = store.BuildTextRecord(operation.Id, content)
					}
				}
			}
		}
		return ctx.Err()
	})
}

// fetchUnreadableTexts skips a node that does not answer.
func (c *Config) fetchUnreadableTexts(ctx context.Context, nodes []clustermap.Node, keys keyspace.Range) unreadableTextsByNode {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	unreadable, isCalled := unreadableTextsByNode{}, map[changelog.NodeID]bool{}
	for _, node := range nodes {
		id := changelog.NodeID(node.ID)
		if isCalled[id] {
			continue
		}
		isCalled[id] = true
		calls.Go(func() {
			if peer, err := c.dialPeer(id); err == nil {
				if listed, err := peer.ListUnreadableTexts(ctx, keys.Encode()); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					unreadable[id] = listed
				}
			}
		})
	}
	calls.Wait()
	return unreadable
}

// sendTexts serves the nodes concurrently, so that a stalled one takes no time from the others. It returns those that have failed.
func (c *Config) sendTexts(ctx context.Context, readRecord recordReader, unreadable unreadableTextsByNode) unreadableTextsByNode {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	failed := unreadableTextsByNode{}
	for id, listed := range unreadable {
		calls.Go(func() {
			textCount, err := c.sendTextsToNode(ctx, readRecord, id, listed.Keys)
			if textCount > 0 || err != nil {
				c.Logger.Warn("sent texts that another node cannot read, from a copy that is deleted", "node", clustermap.NodeID(id).String(), "text_count", textCount, "error", err)
			}
			if err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failed[id] = listed
			}
		})
	}
	calls.Wait()
	return failed
}

// sendTextsToNode returns the number of texts that the node has received.
func (c *Config) sendTextsToNode(ctx context.Context, readRecord recordReader, id changelog.NodeID, keys [][]byte) (textCount int, _ error) {
	peer, err := c.dialPeer(id)
	for err == nil && len(keys) > 0 {
		request := &pb.RepairTextsRequest{}
		for byteCount := 0; byteCount < textOfferBatchBytes && len(keys) > 0 && ctx.Err() == nil; keys = keys[1:] {
			if record, err := readRecord(keys[0]); err == nil {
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
func (s *textService) ListUnreadableTexts(_ context.Context, keys *pb.KeyRange) (response *pb.TextKeyList, err error) {
	err = s.useStore(func() (err error) {
		response, err = s.store.ListUnreadableTexts(keyspace.DecodeRange(keys))
		return err
	})
	return response, err
}

// RepairTexts implements pb.PeerStoreServer.
func (s *textService) RepairTexts(_ context.Context, request *pb.RepairTextsRequest) (*pb.RepairTextsResponse, error) {
	return &pb.RepairTextsResponse{}, s.useStore(func() error { return s.store.RepairTexts(request.Texts) })
}
