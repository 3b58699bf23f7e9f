package legacy

import (
	"errors"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file applies the repairs and resets in records of format versions 0 and 1.

// applyRepair applies a write with a stuck version. The past writes whose versions are nearer to the stuck
// one than to the write's belong to the mistake, unless they are removals. The others still count.
func (r *Row) applyRepair(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	id := getRegisterID(operation)
	current := r.readRegister(id)
	version := current.version
	for _, update := range current.updates {
		version = max(version, update.version)
	}
	switch {
	case version == operation.Version:
		// A retry. If the register holds the same write, it is a duplicate.
		return r.mergeOperation(operation, timestamp, nil)
	case current.isRemoval && current.history.GetRepair() != nil && operation.Version < version && version < operation.StuckVersion:
		// A retry, after the first attempt applied a later removal in its place.
		return r.mergeOperation(operation, timestamp, nil)
	case version != operation.StuckVersion:
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_VERSION_CONFLICT, Version: version}, nil
	}
	repair := &pb.Repair{Count: 1, MaxVersion: operation.Version + (operation.StuckVersion-operation.Version)/2}
	valid := slices.DeleteFunc(current.listWrites(), func(past write) bool {
		return past.version == 0 || past.version >= operation.StuckVersion || past.version > repair.MaxVersion && !past.isRemoval
	})
	winner := operation
	if len(valid) > 0 {
		if latest := valid[len(valid)-1]; latest.isRemoval && latest.version >= operation.Version {
			winner = id.newRemoval(latest.version)
		} else if latest.version > operation.Version {
			return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_REPAIR_OUTDATED, Version: latest.version}, nil
		}
	}
	for _, update := range slices.Backward(current.updates) {
		if winner.Content != nil && update.version > operation.Version && update.version <= repair.MaxVersion {
			return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_REPAIR_OUTDATED, Version: update.version}, nil
		}
	}
	if previous := current.history.GetRepair(); previous != nil {
		repair.Count, repair.MaxVersion = min(previous.Count, math.MaxInt64-1)+1, min(repair.MaxVersion, previous.MaxVersion)
	}
	history := &pb.RegisterHistory{PastWrites: encodePastWrites(valid), Repair: repair, MinFeedTimestamp: math.MaxUint64}
	if r.RecordVersion == 0 {
		history = NewUnmarkedHistory(repair.Count, uint64(timestamp-1))
	}
	r.removeAttributeUpdate(id)
	if err := r.Storage.WriteReset(id.resetKind, repair.Count, timestamp-1); err != nil {
		return nil, err
	}
	result, err := r.mergeOperation(winner, timestamp, &register{history: history})
	if err == nil && (result.Version != operation.Version || winner.Kind != operation.Kind || !winner.Acl.EqualVT(operation.Acl)) {
		result.Outcome = pb.Outcome_OUTCOME_SUPERSEDED
	}
	return result, err
}

// NewUnmarkedHistory is for a repair of release 0.1.0, whose later changes carry no repair count. Only their
// positions tell them from the earlier ones. feedTimestamp is that of the reset in the same feed.
func NewUnmarkedHistory(count int64, feedTimestamp uint64) *pb.RegisterHistory {
	return &pb.RegisterHistory{Repair: &pb.Repair{Count: count}, MinFeedTimestamp: feedTimestamp}
}

func newRepairedHistory(repair *pb.Repair) *pb.RegisterHistory {
	return &pb.RegisterHistory{Repair: repair, MinFeedTimestamp: math.MaxUint64}
}

// applyReset applies a reset from a feed, whose version is a repair count.
func (r *Row) applyReset(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	history := NewUnmarkedHistory(operation.Version, operation.FeedTimestamp)
	if operation.Repair != nil {
		history = newRepairedHistory(operation.Repair)
	} else if r.RecordVersion == 0 {
		history.MinFeedTimestamp = uint64(timestamp)
	} else if operation.FeedTimestamp == 0 {
		history = newRepairedHistory(history.Repair)
	}
	return r.raiseRepairCount(getRegisterID(operation), history, timestamp)
}

// replayRepairs applies the resets that a replayed write implies, at the six timestamps that end with timestamp.
func (r *Row) replayRepairs(operation *pb.Operation, timestamp keyspace.Timestamp) (err error) {
	if operation.Repair != nil {
		_, err = r.raiseRepairCount(getRegisterID(operation), newRepairedHistory(operation.Repair), timestamp-3)
	}
	if operation.AclRepair != nil && err == nil {
		_, err = r.raiseRepairCount(registerID{resetACL, operation.Org, operation.Id, ""}, newRepairedHistory(operation.AclRepair), timestamp)
	}
	return err
}

// raiseRepairCount gives a register history, if that has a higher repair count. It discards the replayed
// writes, which the repair has accounted for, and those above the repair's MaxVersion. The reset and each write that
// remains take one of the three timestamps that end with timestamp.
func (r *Row) raiseRepairCount(id registerID, history *pb.RegisterHistory, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	current := r.readRegister(id)
	count := history.Repair.Count
	if previous := current.history.GetRepair().GetCount(); count <= previous {
		reset, err := r.Storage.ReadReset(id.resetKind)
		outcome := register{write: write{version: previous}}.resolveWrite(write{version: count}, true)
		return &pb.WriteResult{Outcome: outcome, Version: previous, Timestamp: reset.Timestamp}, err
	}
	valid := slices.DeleteFunc(current.listWrites(), func(past write) bool {
		return past.isReplayed || past.version == 0 || past.version > history.Repair.MaxVersion
	})
	update := r.removeAttributeUpdate(id)
	keepsUpdate := update != nil && update.Version <= history.Repair.MaxVersion
	if keepsUpdate {
		timestamp--
	}
	survivor, resetTimestamp := write{isRemoval: true}, timestamp
	if last := len(valid) - 1; last >= 0 {
		if survivor = valid[last]; survivor == current.write || survivor.isRemoval {
			valid = valid[:last]
		} else {
			// Its payload was never stored. This removal supersedes every older write, and yields to a retry of that one.
			survivor = write{version: survivor.version - 1, isRemoval: true}
		}
	}
	if history.PastWrites = encodePastWrites(valid); survivor.version != 0 {
		history.PrecedesRepair, resetTimestamp = !survivor.isRemoval, timestamp-1
	}
	err := errors.Join(r.Storage.WriteReset(id.resetKind, count, resetTimestamp), r.rewriteRegister(id, survivor, history, timestamp))
	if err == nil && keepsUpdate {
		r.applyToAttributes(update, timestamp+1)
	}
	return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: count, Timestamp: uint64(resetTimestamp)}, err
}

// rewriteRegister moves a register to timestamp with value, which is its current write or a removal.
func (r *Row) rewriteRegister(id registerID, value write, history *pb.RegisterHistory, timestamp keyspace.Timestamp) error {
	if id.resetKind == resetMember {
		membership := r.readMembership()
		membership.History = history
		r.writeMembership(membership, value, timestamp)
		return nil
	}
	document, operation, isACL := r.readDocument(), id.newRemoval(value.version), id.resetKind == resetACL
	if !value.isRemoval {
		operation = document.describePut()
	}
	if isACL {
		document.AclHistory = history
	} else {
		document.ContentHistory = history
	}
	return r.writeDocument(document, operation, timestamp, !isACL, isACL)
}
