package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/replica/cut"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// enforceHolds is cut.EnforceHolds. It requires applyMutex.
func (r *replica) enforceHolds(record *pb.Record) (refusal error) {
	if len(r.stored.Holds) == 0 {
		return nil
	}
	refusal = cut.EnforceHolds(r.stored, record)
	r.holdTimers.SetHolds(r.stored.Holds)
	return refusal
}

// applyCut commits batch. It requires applyMutex.
func (r *replica) applyCut(batch *store.Batch, current *state, record *pb.CutRecord) (*applyResult, error) {
	markers, err := r.registry.store.GetCutMarkers(r.id)
	if err != nil {
		return nil, err
	}
	var effect cut.Effect
	next := cut.State{Partition: r.stored, Markers: markers.Markers, RecordsParents: !version.IsVersion1(current.configuration)}
	refusal := current.closedScopes.CheckRange(current.keys.Intersect(keyspace.DecodeRange(record.Range)), record.OmittedOrgs...)
	if refusal == nil {
		effect, refusal = next.ApplyRecord(record)
	}
	if refusal != nil {
		return &applyResult{refusal: refusal}, batch.Commit(r.stored)
	}
	if err := errors.Join(batch.SetCutMarkers(r.id, &pb.CutMarkerList{Markers: next.Markers}), batch.Commit(r.stored)); err != nil {
		return nil, err
	}
	r.holdTimers.SetHolds(r.stored.Holds)
	r.feedSnapshots.discardSnapshots(func(kept *feedSnapshot) bool { return slices.Contains(effect.ObsoleteAttemptIDs, kept.id) })
	if effect.PinsSnapshot {
		pinned := r.newFeedSnapshot(record.AttemptId)
		defer pinned.releaseReference()
		pinned.isConfirmed = true
		r.feedSnapshots.keepSnapshot(pinned, getSnapshotOwner(keyspace.DecodeRange(record.Range), true))
	}
	return &applyResult{state: current, cut: effect.Result}, nil
}

// writeAfterHolds waits before the admission of request, so that a held organization takes no capacity from others.
func (s *writeService) writeAfterHolds(ctx context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
	r := s.getReplica(keyspace.PartitionID(request.PartitionId))
	if r == nil {
		return nil, newNoReplicaError(request.PartitionId)
	}
	return r.holdTimers.RunWrite(ctx, request, func() (*pb.WriteResponse, error) { return s.writeOperations(ctx, request) })
}
