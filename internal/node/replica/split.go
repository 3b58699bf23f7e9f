package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// splitState is the part of a replica that concerns splits.
//
// All replicas of a node share the store, so no two of them may own the same key. A replica owns its
// stored range until a smaller one, or its destruction, is durable.
type splitState struct {
	// The service's rangeMutex guards the next three fields.
	// ownedRange is the stored range. A replica without one has a reservedRange while it gets a snapshot.
	ownedRange, reservedRange *pb.KeyRange
	// isOpen is false for a child that the change log has not asked for yet.
	isOpen bool

	// startedSplitCount rises before a split changes the catalog.
	startedSplitCount atomic.Int64
	// pendingSplit is nil unless the catalog is being divided.
	pendingSplit atomic.Pointer[pendingSplit]
	// reportedSplitCount is the number of splits that TakeSplits has returned. applyMutex guards it.
	reportedSplitCount int
	load               loadSampler
}

var _ changelog.SplittingStateMachine = (*replica)(nil)

// applySplit moves the end of the range to a child replica, and makes that durable. A repeated or
// outdated record changes nothing. If the result has a divideState, that takes over the replica's applyMutex.
func (r *replica) applySplit(batch *store.Batch, previous *state, split *pb.Split) (*applyResult, error) {
	remainder, isSuffix := previous.keys.CutSuffix(keyspace.DecodeRange(split.ChildRange))
	if !isSuffix {
		return &applyResult{state: previous}, batch.Commit(r.stored)
	}
	start := time.Now()
	split.Index, split.Clock = r.stored.AppliedIndex, uint64(previous.clock+1)
	r.startedSplitCount.Add(1)
	removeSuffix := sync.OnceValue(func() []*catalog.Org {
		return previous.catalog.RemoveSuffix(keyspace.DecodeKey(split.ChildRange.First), keyspace.Timestamp(split.Clock))
	})
	child, err := r.commitSplit(batch, previous, split, removeSuffix)
	if err != nil {
		return nil, err
	}
	next := *previous
	next.keys, next.clock, next.splits = remainder, keyspace.Timestamp(split.Clock), r.stored.Splits
	// Cached replies state the old range.
	next.loadTimestamp, next.catalogNumber = next.clock, lastCatalogNumber.Add(1)
	r.checkpoints.discardAll()
	startPendingSplit(r, next, hasErasedOrg(previous.catalog, remainder.First.OrgHash))
	if child != nil {
		keys := keyspace.DecodeRange(split.ChildRange)
		startPendingSplit(child, state{
			keys: keys, clock: next.clock, loadTimestamp: next.clock, configuration: next.configuration, closedScopes: next.closedScopes,
			catalog: catalog.New(), catalogNumber: lastCatalogNumber.Add(1),
		}, hasErasedOrg(previous.catalog, keys.First.OrgHash))
	}
	return &applyResult{state: &next, divideState: func() {
		for fault.IsInjected(fault.StallDivisions) {
			time.Sleep(verifyPollInterval)
		}
		var tasks errgroup.Group
		var err error
		divided, childState := next, &state{}
		if child != nil {
			childState, err = child.inheritState(previous, split, &tasks)
		}
		changed := removeSuffix()
		for _, g := range divided.indexes {
			g.NotifySplit(changed, divided.clock)
		}
		generations, composeErr := divided.indexes.ComposeGenerations(divided.configuration, divided.catalog)
		if divided.generations, err = generations, errors.Join(err, composeErr, tasks.Wait()); err != nil {
			r.registry.config.OnFatalError(fmt.Errorf("split partition %d: %w", r.id, err))
		}
		r.registry.config.Logger.Info("applied a split", "partition", r.id, "child", split.ChildId,
			"kept_documents", divided.catalog.GetSize().DocumentCount, "duration", time.Since(start))
		if child != nil {
			finishSplit(child, childState)
		}
		finishSplit(r, &divided)
	}}, nil
}

// commitSplit changes the store, and returns the child with its applyMutex held. It returns nil if
// the child's leader has already created an empty replica here, which waits for a snapshot.
func (r *replica) commitSplit(batch *store.Batch, previous *state, split *pb.Split, removeSuffix func() []*catalog.Org) (*replica, error) {
	s, id := r.registry, keyspace.PartitionID(split.ChildId)
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	keepsChild := s.getReplica(id) == nil
	if !keepsChild {
		// The commit deletes the texts at once. To an indexer, a missing text that the catalog lists is corruption.
		removeSuffix()
	}
	stored, err := batch.CommitSplit(r.stored, previous.configuration, split, keepsChild)
	if err != nil || !keepsChild {
		return nil, err
	}
	child := &replica{registry: s, id: id, stored: stored}
	child.recentRecords.resetRecords(stored.AppliedIndex)
	child.redactedIndex.Store(stored.RedactedIndex)
	child.applyMutex.Lock()
	s.addReplica(child)
	return child, nil
}

// inheritState builds a child's catalog and indexes from its parent's memory. They are complete when tasks have ended,
// and the parent may change before that.
func (r *replica) inheritState(parent *state, split *pb.Split, tasks *errgroup.Group) (*state, error) {
	childState := &state{
		clock: keyspace.Timestamp(split.Clock), configuration: parent.configuration,
		catalog: parent.catalog.CopySuffix(keyspace.DecodeKey(split.ChildRange.First)), indexes: composite.Indexes{},
	}
	// Links can remain from an attempt that a crash interrupted.
	if err := r.registry.indexer.DeleteFiles(r.id, func(generation.Key) bool { return true }); err != nil {
		return childState, err
	}
	for key, g := range parent.indexes {
		child, attach, err := g.OpenChild(r.id, r, childState.catalog, childState.clock)
		if err != nil {
			return childState, err
		}
		childState.indexes[key] = child
		tasks.Go(func() error {
			attach()
			return nil
		})
	}
	var err error
	childState.generations, err = childState.indexes.ComposeGenerations(childState.configuration, childState.catalog)
	return childState, err
}

// hasSplitSince reports whether the catalog may lack a part of the range of an earlier state.
func (r *replica) hasSplitSince(earlier *state) bool {
	return r.startedSplitCount.Load() != int64(len(earlier.splits))
}

// readWithinRange runs read on the current state, and again if a split overlapped it. So the range
// that a reply states is the range of the data that it was computed from.
func readWithinRange[Response any](r *replica, read func(*state) (*Response, error)) (*Response, error) {
	for current, err := r.getState(); ; {
		if err != nil {
			return nil, err
		}
		if response, err := read(current); !r.hasSplitSince(current) && !r.hasClosedScopeSince(current) {
			return response, err
		}
		r.applyMutex.RLock()
		current, err = r.getState()
		r.applyMutex.RUnlock()
		if err == nil && r.hasSplitSince(current) {
			err = apierror.New(apierror.ReplicaNotReady, "partition %d is splitting on this node", r.id)
		}
	}
}

// TakeSplits implements changelog.SplittingStateMachine.
func (r *replica) TakeSplits() (splits []changelog.Split, err error) {
	_, unlock := lockForLog(r, nil)
	defer unlock()
	for _, split := range r.stored.Splits[r.reportedSplitCount:] {
		hasState, err := r.registry.hasUnopenedState(keyspace.PartitionID(split.ChildId))
		if err != nil {
			return nil, err
		}
		splits = append(splits, changelog.Split{
			ID: changelog.GroupID(split.ChildId), Index: split.Index, Term: split.Term, Voters: split.Voters, Learners: split.Learners, HasState: hasState,
		})
	}
	r.reportedSplitCount = len(r.stored.Splits)
	return splits, nil
}

// ReserveSnapshot implements changelog.SplittingStateMachine.
func (r *replica) ReserveSnapshot(input io.Reader) error {
	header, err := store.ReadSnapshotHeader(input)
	if err != nil {
		return err
	}
	return r.registry.reserveRange(r, header.Partition)
}

// reserveRange returns ReplicaNotReady while another replica than r can own a key of incoming.
func (s *registry) reserveRange(r *replica, incoming *pb.StoredPartition) error {
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	// Ranges only shrink, and Raft accepts only a snapshot that is later than the replica's state.
	if r.ownedRange != nil || incoming.Range == nil {
		return nil
	}
	overlaps := func(keys *pb.KeyRange) bool {
		return keys != nil && keyspace.DecodeRange(keys).Overlaps(keyspace.DecodeRange(incoming.Range))
	}
	for _, other := range s.getReplicas() {
		// An ancestor without a range may still get its first one from its log.
		isAncestor := slices.ContainsFunc(incoming.Ancestors, func(ancestor *pb.Ancestor) bool { return ancestor.PartitionId == uint32(other.id) })
		if other != r && (overlaps(other.ownedRange) || overlaps(other.reservedRange) || isAncestor && other.ownedRange == nil) {
			return apierror.New(apierror.ReplicaNotReady, "partition %d on this node still covers the range of partition %d", other.id, r.id)
		}
	}
	r.reservedRange = incoming.Range
	return nil
}

// checkInitialRange returns ErrCorrupt if another replica owns a part of keys. The log has then lost
// the record of this replica's removal, and replaying it would overwrite the data of its descendant.
func (r *replica) checkInitialRange(keys keyspace.Range) error {
	r.registry.rangeMutex.Lock()
	defer r.registry.rangeMutex.Unlock()
	for _, other := range r.registry.getReplicas() {
		if other != r && other.ownedRange != nil && keyspace.DecodeRange(other.ownedRange).Overlaps(keys) {
			return fmt.Errorf("%w: partition %d owns a part of the initial range of partition %d", store.ErrCorrupt, other.id, r.id)
		}
	}
	return nil
}

// publishRange makes the replica the owner of its stored range, and of no other. It requires applyMutex or lockForLog.
func (r *replica) publishRange() {
	r.registry.rangeMutex.Lock()
	defer r.registry.rangeMutex.Unlock()
	r.ownedRange, r.reservedRange = r.stored.Range, nil
}
