package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/restore"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// applyResult is the outcome of one record. It is a function of the log alone.
type applyResult struct {
	// refusal is set if the record changed nothing because the partition cannot take it.
	refusal error
	index   uint64
	writes  []*pb.WriteResult
	// state is the state after the record.
	state        *state
	changedTexts []*catalog.Org
	cut          *pb.CutResult
	restoreStep  *pb.AdvanceRestoreResponse
	// divideState is set by applySplit, until Apply has started it.
	divideState func()
}

// Apply implements changelog.StateMachine.
func (r *replica) Apply(entries []changelog.Entry) ([]any, error) {
	results := make([]any, len(entries))
	for i, entry := range entries {
		result, err := r.applyEntry(&entries[i])
		if result != nil && result.divideState != nil {
			// The child's group must not exist, and its keys have no other owner, before the split is durable.
			// Dividing the catalog follows, since it would compete with the flush that writes wait for.
			err = cmp.Or(err, r.registry.store.Sync())
			go result.divideState()
			if result.divideState = nil; err == nil {
				_, unlock := lockForLog(r, nil)
				r.publishRange()
				unlock()
			}
		}
		if err != nil {
			return nil, fmt.Errorf("apply entry %d of partition %d: %w", entry.Index, r.id, err)
		}
		results[i] = result
	}
	if len(results) > 1 {
		indexAheadOfSearches(results)
	}
	return results, nil
}

// indexAheadOfSearches takes the results of one call of Apply.
func indexAheadOfSearches(results []any) {
	for _, result := range results {
		if applied := result.(*applyResult); len(applied.changedTexts) == 1 {
			for _, g := range applied.state.indexes {
				g.IndexAheadOfSearches(applied.changedTexts[0])
			}
		}
	}
}

func (r *replica) applyEntry(entry *changelog.Entry) (result *applyResult, err error) {
	record := &pb.Record{}
	if err := record.UnmarshalVTUnsafe(entry.Data); err != nil {
		return nil, errors.Join(store.ErrCorrupt, err)
	}
	// The record points into entry.Data, which whatever outlives this call would retain.
	record.Configuration = record.Configuration.CloneVT()
	pending, unlock := lockForLog(r, func(pending *pendingSplit) bool { return pending.admitRecord(record, len(entry.Data), r.state.Load()) })
	defer func() {
		if result == nil || result.divideState == nil {
			unlock()
		}
	}()
	if err := r.admitRecord(record); err != nil {
		return nil, err
	}
	batch := r.registry.store.NewBatch(r.id)
	defer func() { err = errors.Join(err, batch.Close()) }()
	r.stored.AppliedIndex, batch.Ancestors = entry.Index, r.stored.Ancestors
	batch.RecordVersion, batch.FenceTimestamp, batch.KeepsLossReports = record.FormatVersion, record.FenceTimestamp, record.KeepsLossReports
	if r.stored.RedactedIndex != 0 && entry.Index > r.stored.RedactedIndex {
		r.setRedactedIndex(0) // A recovery continues from this state.
	}
	r.extendDigest(batch, xxh3.HashSeed(entry.Data, entry.Index))
	if node := uint64(r.registry.config.NodeID); slices.Contains(record.OutvotedNodeIds, node) {
		r.extendDigest(batch, node)
	}
	defer func() { entry.Digest = r.stored.Digest }()
	if err := r.digestRegisters(batch); err != nil {
		return nil, err
	}

	r.recentRecords.addRecord(entry.Index, record, keyspace.Timestamp(r.stored.Clock))
	previous := r.state.Load()
	if previous == nil && record.InitialRange != nil && record.Configuration != nil {
		if err := r.checkInitialRange(keyspace.DecodeRange(record.InitialRange)); err != nil {
			return nil, err
		}
		r.stored.Range, r.stored.Clock = record.InitialRange, record.Timestamp
		if err := errors.Join(r.setConfiguration(batch, record.Configuration.Revision, record.Configuration), batch.Commit(r.stored)); err != nil {
			return nil, err
		}
		r.publishRange()
		err := r.loadState()
		return &applyResult{state: r.state.Load()}, err
	}
	if refusal := r.checkRecord(previous, record); refusal != nil {
		if slices.ContainsFunc(record.Operations, r.registry.mayMissErasure) {
			return &applyResult{refusal: refusal}, batch.CommitWithScrub(r.stored)
		}
		return &applyResult{refusal: refusal}, batch.Commit(r.stored)
	}
	if refusal, err := r.checkVacancy(previous, record.Operations); err != nil {
		return nil, err
	} else if refusal != nil {
		return &applyResult{refusal: refusal}, batch.CommitWithScrub(r.stored)
	}
	if refusal := r.enforceHolds(record); refusal != nil {
		return &applyResult{refusal: refusal}, batch.Commit(r.stored)
	}
	if record.Cut != nil {
		return r.applyCut(batch, previous, record.Cut)
	}
	if record.Split != nil || slices.ContainsFunc(record.Operations, isErasure) {
		r.feedSnapshots.discardAll()
	}
	if record.Split != nil {
		return r.applySplit(batch, previous, record.Split)
	}

	next := *previous
	result = &applyResult{index: entry.Index, state: &next}
	if err := r.writeRecord(batch, record, result); err != nil {
		return nil, err
	}
	if len(record.Operations) > 1 {
		r.lags.hasAppliedBatch.Store(true)
	}
	r.recentMemberships.addUpdates(next.keys, batch)
	r.dependentTimestamp = max(r.dependentTimestamp, batch.DependentTimestamp)
	updates, err := completeUpdates(batch)
	if err != nil {
		return nil, err
	}
	if pending != nil {
		pending.updates = append(pending.updates, updates...)
		r.state.Store(&next)
		return result, nil
	}
	result.changedTexts = applyUpdates(next.catalog, updates)
	loadBytes := sumLoadBytes(result.changedTexts, record.Operations)
	for _, g := range next.indexes {
		if loadBytes != nil {
			g.NotifyLoad(result.changedTexts, loadBytes, next.clock)
		} else if len(record.Operations) == 1 && len(result.changedTexts) == 1 {
			g.NotifyEdit(result.changedTexts[0], next.clock, int(record.Operations[0].Content.GetTextBytes()))
		} else {
			g.NotifyChanges(result.changedTexts, next.clock)
		}
	}
	if record.Configuration.GetRevision() > next.configuration.Revision {
		if err := r.configureGenerations(&next, record.Configuration); err != nil {
			return nil, err
		}
	}
	if record.VerificationId != 0 {
		r.checkpoints.addCheckpoint(r.captureCheckpoint(record.VerificationId, &next))
	}
	r.state.Store(&next)
	return result, nil
}

// waitForApply returns once the record that is being applied, if any, is in the catalog.
func (r *replica) waitForApply() {
	r.applyMutex.RLock()
	defer r.applyMutex.RUnlock()
}

func (r *replica) checkRecord(current *state, record *pb.Record) error {
	if current == nil {
		return apierror.New(apierror.ReplicaNotReady, "partition %d is not initialized", r.id)
	}
	for _, operation := range record.Operations {
		if err := current.checkKey(keyspace.GetOperationKey(operation)); err != nil {
			return err
		}
	}
	return r.checkRestoreRecord(current, record)
}

// writeRecord commits the record's effects on the store, and advances the clock of result.state.
func (r *replica) writeRecord(batch *store.Batch, record *pb.Record, result *applyResult) error {
	next := result.state
	next.clock = max(next.clock, keyspace.Timestamp(record.Timestamp))
	if record.Restore != nil {
		if err := r.expandRestoreRecord(batch, record, result); err != nil {
			return err
		}
	}
	if err := batch.PrefetchDocuments(record.Operations); err != nil {
		return err
	}
	for _, operation := range record.Operations {
		if record.Restore == nil && next.closedScopes.Contains(operation.Org) {
			result.writes = append(result.writes, &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_RESTORING})
			continue
		}
		next.clock += batch.CountPositions(operation)
		written, err := batch.ApplyOperation(operation, next.clock)
		if err != nil {
			return err
		}
		r.extendDigest(batch, uint64(written.Outcome), uint64(written.AclOutcome), uint64(written.Version), written.Timestamp)
		written.AncestorId = uint32(store.FindAncestor(batch.Ancestors, written.Timestamp))
		result.writes = append(result.writes, written)
		r.load.recordRequest(func() keyspace.Key { return keyspace.GetOperationKey(operation) })
	}
	if record.VerificationId != 0 {
		// Its own timestamp tells a replica that has applied the record from one that has not.
		next.clock++
	}
	if record.Configuration.GetRevision() > next.configuration.Revision {
		if err := r.setConfiguration(batch, next.configuration.Revision, record.Configuration); err != nil {
			return err
		}
		next.closedScopes = restore.ListClosedScopes(r.stored, next.closedScopes)
	}
	r.stored.Clock = uint64(next.clock)
	return batch.Commit(r.stored)
}

// completeUpdates returns batch.Updates in the form that a catalog takes.
func completeUpdates(batch *store.Batch) (_ []store.Update, err error) {
	for i := 0; i < len(batch.Updates) && err == nil; i++ {
		batch.Updates[i], err = batch.CompleteUpdate(batch.Updates[i])
	}
	return batch.Updates, err
}

// applyUpdates returns the organizations in which a text changed, possibly more than once each.
func applyUpdates(documents *catalog.Catalog, updates []store.Update) (changedTexts []*catalog.Org) {
	for _, update := range updates {
		if fault.IsInjected(fault.IgnoreCatalogACLs) && update.Document.GetAclTimestamp() == uint64(update.Timestamp) &&
			update.Document.ContentTimestamp != uint64(update.Timestamp) {
			continue
		}
		if org := documents.ApplyUpdate(update); org != nil && (len(changedTexts) == 0 || changedTexts[len(changedTexts)-1] != org) {
			changedTexts = append(changedTexts, org)
		}
	}
	return changedTexts
}
