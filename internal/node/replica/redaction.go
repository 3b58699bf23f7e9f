package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// A copy that its log does not reach learns of erasures from other nodes, and is redacted: it deletes those organizations
// from its store and its log entries, and keeps all others.

const (
	// paddingFieldNumber is reserved in pb.Record.
	paddingFieldNumber = 61
	// paddingHeaderBytes is the tag and a length of one byte.
	paddingHeaderBytes = 3
	paddingFieldBytes  = 100
)

var _ changelog.RedactableStateMachine = (*replica)(nil)

// fetchErasedOrgs returns the sorted names of the organizations that any other of nodes has erased within keys.
func (c *Config) fetchErasedOrgs(ctx context.Context, nodes []clustermap.Node, keys keyspace.Range) (orgs []string) {
	var mutex sync.Mutex
	// The caller asks again, so a node that does not answer is skipped.
	_ = c.callPeers(ctx, &clustermap.Partition{Replicas: nodes}, func(ctx context.Context, peer pb.PeerStoreClient) error {
		listed, err := peer.ListErasures(ctx, keys.Encode())
		mutex.Lock()
		defer mutex.Unlock()
		for _, erasure := range listed.GetErasures() {
			orgs = append(orgs, erasure.Org)
		}
		return cmp.Or(err, errCallEveryPeer)
	})
	slices.Sort(orgs)
	return slices.Compact(orgs)
}

// findMissedErasures returns the organizations that another voter has erased in this replica's range, or nil if this one has erased them all.
func (r *replica) findMissedErasures(ctx context.Context, current *clustermap.Map) []string {
	loaded := r.state.Load()
	if loaded == nil {
		return nil
	}
	var voters []clustermap.Node
	for _, partition := range current.FindPartitions(loaded.keys) {
		voters = append(voters, partition.Replicas...)
	}
	if orgs := r.registry.config.fetchErasedOrgs(ctx, voters, loaded.keys); len(r.registry.store.ListMissedErasures(loaded.keys, orgs)) > 0 {
		return orgs
	}
	return nil
}

// redactState must be called by changelog.Group.RedactState.
func (r *replica) redactState(erasedOrgs []string, lastIndex uint64) (err error) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	previous := r.state.Load()
	if previous == nil {
		return nil
	}
	batch := r.registry.store.NewBatch(r.id)
	defer func() { err = errors.Join(err, batch.Close()) }()
	r.setRedactedIndex(lastIndex)
	r.feedSnapshots.discardAll()
	if err := batch.CommitRedaction(r.stored, erasedOrgs); err != nil {
		return err
	}
	r.registry.config.Logger.Warn("erased organizations ahead of the log, which does not reach this replica; the replica now needs a snapshot",
		"partition", r.id, "org_count", len(batch.Updates))
	next := *previous
	next.clock = keyspace.Timestamp(r.stored.Clock)
	updates, err := completeUpdates(batch)
	changed := applyUpdates(next.catalog, updates)
	for _, g := range next.indexes {
		g.NotifyChanges(changed, next.clock)
	}
	r.state.Store(&next)
	return err
}

// setRedactedIndex requires applyMutex.
func (r *replica) setRedactedIndex(index uint64) {
	r.stored.RedactedIndex = index
	r.redactedIndex.Store(index)
}

// GetRedactedIndex implements changelog.RedactableStateMachine.
func (r *replica) GetRedactedIndex() uint64 { return r.redactedIndex.Load() }

// RedactEntry implements changelog.RedactableStateMachine.
func (r *replica) RedactEntry(data []byte) []byte {
	return redactRecord(data, func(operation *pb.Operation) bool {
		return r.registry.store.IsErased(operation.Org, keyspace.GetOperationKey(operation))
	})
}

// redactRecord returns an encoded record without the writes for which isErased is true, at the same length.
func redactRecord(data []byte, isErased func(*pb.Operation) bool) []byte {
	record := &pb.Record{}
	if record.UnmarshalVTUnsafe(data) != nil {
		return data
	}
	operations, lineIndexes := record.Operations, record.Restore.GetLineIndexes()
	if record.Operations = nil; lineIndexes != nil {
		record.Restore.LineIndexes = nil
	}
	for i, operation := range operations {
		if isErased(operation) && !isErasure(operation) {
			continue
		}
		if record.Operations = append(record.Operations, operation); i < len(lineIndexes) {
			record.Restore.LineIndexes = append(record.Restore.LineIndexes, lineIndexes[i])
		}
	}
	if len(record.Operations) == len(operations) {
		return data
	}
	redacted, _ := record.MarshalVT() // A generated message cannot fail.
	for len(redacted) < len(data) {
		fieldBytes := len(data) - len(redacted)
		if fieldBytes >= paddingFieldBytes+paddingHeaderBytes {
			fieldBytes = paddingFieldBytes
		}
		redacted = protowire.AppendTag(redacted, paddingFieldNumber, protowire.BytesType)
		redacted = protowire.AppendBytes(redacted, make([]byte, fieldBytes-paddingHeaderBytes))
	}
	return redacted
}
