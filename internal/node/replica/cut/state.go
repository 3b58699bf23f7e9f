// Package cut is a partition's part of the protocol for consistent cuts: its markers and its holds.
// docs/development/architecture.md describes the protocol.
package cut

import (
	"cmp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A partition keeps maxMarkerCount markers. A chain with more than reservedChainLength loses its own first,
// so that the frequent cuts of a standby do not evict the parent of a nightly backup.
const (
	maxMarkerCount      = 1024
	reservedChainLength = 16
	// maxHoldCount bounds the holds of dead coordinators, which only a write ends.
	maxHoldCount = 64
)

// State is what cut records read and change. Its changes are a function of the log alone.
type State struct {
	Partition *pb.StoredPartition
	// Markers has the least recently used one first.
	Markers []*pb.CutMarker
	// RecordsParents is set from cluster version 2 on.
	RecordsParents bool
}

// Effect is the outcome of a record.
type Effect struct {
	Result *pb.CutResult
	// PinsSnapshot asks for a snapshot of the present state, under the record's attempt ID.
	PinsSnapshot bool
	// ObsoleteAttemptIDs are the attempts whose snapshots are no longer needed.
	ObsoleteAttemptIDs []uint64
}

// ApplyRecord changes nothing if it returns a refusal, or if it has applied record before. It retains record.Range.
func (s *State) ApplyRecord(record *pb.CutRecord) (effect Effect, refusal error) {
	owned, requested := keyspace.DecodeRange(s.Partition.Range), keyspace.DecodeRange(record.Range)
	if !owned.Overlaps(requested) {
		return effect, apierror.New(apierror.WrongRange, "the cut's range %s is outside the partition's range %s", requested, owned)
	}
	keys, marker := owned.Intersect(requested), s.findMarker(record.AttemptId)
	effect.Result = &pb.CutResult{Marker: marker}
	switch record.Action {
	case pb.CutAction_CUT_ACTION_MARK_DRAFT, pb.CutAction_CUT_ACTION_MARK_FINAL:
		return s.addMarker(record, keys)
	case pb.CutAction_CUT_ACTION_HOLD:
		s.addHold(record, keys)
	case pb.CutAction_CUT_ACTION_RELEASE:
		if isUninterrupted := s.removeHold(record.AttemptId); marker != nil && isUninterrupted {
			marker.IsConfirmed = true
		}
	case pb.CutAction_CUT_ACTION_SEAL:
		if !marker.GetIsConfirmed() {
			return effect, newLostMarkerError(keys)
		}
		marker.IsSealed, effect.ObsoleteAttemptIDs = true, s.listAttempts(record.CutId, keys)
		s.Markers = slices.DeleteFunc(s.Markers, func(other *pb.CutMarker) bool {
			return other != marker && slices.Contains(effect.ObsoleteAttemptIDs, other.AttemptId)
		})
	default:
		return effect, apierror.New(apierror.InvalidRequest, "cut action %d is unknown", record.Action)
	}
	return effect, nil
}

func newLostMarkerError(keys keyspace.Range) error {
	return apierror.New(apierror.InvalidRequest, "the partition of the keys %s has lost the marker of this export, as after a recovery or a restore of its disks: export again", keys)
}

func (s *State) findMarker(attemptID uint64) *pb.CutMarker {
	if index := slices.IndexFunc(s.Markers, func(marker *pb.CutMarker) bool { return marker.AttemptId == attemptID }); index >= 0 {
		return s.Markers[index]
	}
	return nil
}

// listAttempts returns the attempts of a cut that cover no key of the partition outside keys.
func (s *State) listAttempts(cutID uint64, keys keyspace.Range) (attemptIDs []uint64) {
	owned := keyspace.DecodeRange(s.Partition.Range)
	for _, marker := range s.Markers {
		if covered := owned.Intersect(keyspace.DecodeRange(marker.Range)); marker.CutId == cutID && keys.Intersect(covered) == covered {
			attemptIDs = append(attemptIDs, marker.AttemptId)
		}
	}
	return attemptIDs
}

func (s *State) addMarker(record *pb.CutRecord, keys keyspace.Range) (effect Effect, refusal error) {
	parents, refusal := s.findParentMarkers(record.ParentCutId, keys)
	effect.Result = &pb.CutResult{Marker: s.findMarker(record.AttemptId), ParentMarkers: parents}
	if refusal != nil || effect.Result.Marker != nil {
		return effect, refusal
	}
	predecessors := slices.Clone(parents)
	if previous := s.findMarker(record.PreviousAttemptId); previous != nil {
		predecessors = append(predecessors, previous)
	} else if record.PreviousAttemptId != 0 {
		return effect, newLostMarkerError(keys)
	}
	marker := &pb.CutMarker{CutId: record.CutId, AttemptId: record.AttemptId, ChainId: getChainID(record, predecessors), Range: record.Range, Clock: s.Partition.Clock}
	if s.RecordsParents {
		marker.ParentCutId = cmp.Or(record.ParentCutId, s.findMarker(record.PreviousAttemptId).GetParentCutId())
	}
	effect.Result.Marker, effect.ObsoleteAttemptIDs = marker, s.listAttempts(record.CutId, keys)
	if effect.PinsSnapshot = record.Action == pb.CutAction_CUT_ACTION_MARK_FINAL; effect.PinsSnapshot {
		if marker.IsConfirmed = keys.HasWholeOrgs(); !marker.IsConfirmed {
			s.addHold(record, keys)
		}
	}
	s.Markers = slices.DeleteFunc(s.Markers, func(other *pb.CutMarker) bool {
		return slices.Contains(predecessors, other) || slices.Contains(record.ObsoleteCutIds, other.CutId)
	})
	if s.Markers = append(append(s.Markers, predecessors...), marker); len(s.Markers) > maxMarkerCount {
		s.evictMarker()
	}
	return effect, nil
}

// getChainID counts all backups of one organization as one chain, so that its token cannot evict those of others.
func getChainID(record *pb.CutRecord, predecessors []*pb.CutMarker) uint64 {
	if len(predecessors) > 0 {
		return predecessors[0].ChainId
	}
	if keys := keyspace.DecodeRange(record.Range); keys.First.OrgHash == keys.Last.OrgHash {
		return keys.First.OrgHash
	}
	return record.CutId
}

func (s *State) findParentMarkers(cutID uint64, keys keyspace.Range) (parents []*pb.CutMarker, refusal error) {
	if cutID == 0 {
		return nil, nil
	}
	for next := keys.First; ; {
		index := slices.IndexFunc(s.Markers, func(marker *pb.CutMarker) bool {
			return marker.CutId == cutID && marker.IsSealed && keyspace.DecodeRange(marker.Range).Contains(next)
		})
		if index < 0 {
			return nil, apierror.New(apierror.InvalidRequest, "the cluster has no cut %016x for the key %s: that backup is too old, covered only one organization, "+
				"or has writes that a recovery or a restore of disks has undone; take a full backup", cutID, next)
		}
		parents = append(parents, s.Markers[index])
		covered := keyspace.DecodeRange(s.Markers[index].Range)
		if next = covered.Last.GetNext(); covered.Contains(keys.Last) {
			return parents, nil
		}
	}
}

// evictMarker prefers an old increment that another continues. So the branches of a chain keep their common start and their ends.
func (s *State) evictMarker() {
	lengths, maxLength, isContinued := map[uint64]int{}, 0, map[uint64]bool{}
	for _, marker := range s.Markers {
		lengths[marker.ChainId]++
		maxLength = max(maxLength, lengths[marker.ChainId])
		isContinued[marker.ParentCutId] = isContinued[marker.ParentCutId] || marker.IsSealed
	}
	isCandidate := func(marker *pb.CutMarker) bool {
		return maxLength <= reservedChainLength || lengths[marker.ChainId] == maxLength
	}
	index := slices.IndexFunc(s.Markers[:maxMarkerCount/2], func(marker *pb.CutMarker) bool {
		return isCandidate(marker) && marker.ParentCutId != 0 && isContinued[marker.CutId]
	})
	if index < 0 {
		index = slices.IndexFunc(s.Markers, isCandidate)
	}
	s.Markers = slices.Delete(s.Markers, index, index+1)
}

func (s *State) addHold(record *pb.CutRecord, keys keyspace.Range) {
	s.removeHold(record.AttemptId)
	hold := &pb.Hold{AttemptId: record.AttemptId, Range: keys.Encode(), TimeoutNanoseconds: record.HoldTimeoutNanoseconds}
	for _, org := range record.OmittedOrgs {
		hold.OmittedOrgs = append(hold.OmittedOrgs, strings.Clone(org))
	}
	holds := append(s.Partition.Holds, hold)
	s.Partition.Holds = holds[max(len(holds)-maxHoldCount, 0):]
}

func (s *State) removeHold(attemptID uint64) (wasPresent bool) {
	previousCount := len(s.Partition.Holds)
	s.Partition.Holds = slices.DeleteFunc(s.Partition.Holds, func(hold *pb.Hold) bool { return hold.AttemptId == attemptID })
	return len(s.Partition.Holds) < previousCount
}
