package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Erasures are a part of the partition's state and not of its key range, since an organization's
// erasure must hold in both halves of any later split.

func findErasure(erasures []*pb.Erasure, org string) (index int, found bool) {
	return slices.BinarySearchFunc(erasures, org, func(erasure *pb.Erasure, org string) int { return strings.Compare(erasure.Org, org) })
}

// IsErased reports whether a partition's erasures include org.
func IsErased(erasures []*pb.Erasure, org string) bool {
	_, found := findErasure(erasures, org)
	return found
}

// selectErasures returns the erasures of the organizations that overlap keys.
func selectErasures(erasures []*pb.Erasure, keys keyspace.Range) []*pb.Erasure {
	return slices.DeleteFunc(slices.Clone(erasures), func(erasure *pb.Erasure) bool { return !keys.Overlaps(keyspace.GetOrgRange(erasure.Org)) })
}

// eraseOrg deletes the organization's registers in operation.Range. Its texts become garbage.
func (b *Batch) eraseOrg(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	index, found := findErasure(b.Erasures, operation.Org)
	if found {
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_DUPLICATE, Version: operation.Version, Timestamp: b.Erasures[index].Timestamp}, nil
	}
	b.Erasures = slices.Insert(slices.Clone(b.Erasures), index, &pb.Erasure{Org: operation.Org, Timestamp: uint64(timestamp)})
	b.Updates = append(b.Updates, Update{ErasedOrg: operation.Org, Timestamp: timestamp})
	var positions []uint64
	for _, table := range []byte{tableDocuments, tableMemberships, tableResets} {
		// The iterator does not see the batch's later writes.
		err := b.scanSpan(getRangeSpan(table, keyspace.DecodeRange(operation.Range)), func(key, value []byte) (err error) {
			// Another organization may have the same hash.
			var org []byte
			if err := decodeRegisterKey(key, &org); err != nil || string(org) != operation.Org {
				return err
			}
			positions, err = b.eraseRegister(positions, key, value)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	// Insertion in key order is cheaper for the batch and the memtable.
	slices.Sort(positions)
	for _, position := range slices.Compact(positions) {
		if err := b.deletePosition(position); err != nil {
			return nil, err
		}
	}
	return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: operation.Version, Timestamp: uint64(timestamp)}, nil
}

// eraseRegister deletes a register and appends the timestamps of its positions.
func (b *Batch) eraseRegister(positions []uint64, key, value []byte) ([]uint64, error) {
	var err error
	switch key[0] {
	case tableMemberships:
		stored := &pb.StoredMembership{}
		err = decodeMessage(value, stored)
		positions = append(positions, stored.Timestamp)
	case tableResets:
		stored := &pb.StoredReset{}
		err = decodeMessage(value, stored)
		positions = append(positions, stored.Timestamp)
	default:
		document := Document{Key: decodeKeyPrefix(key), StoredDocument: &pb.StoredDocument{}}
		if err = decodeMessage(value, document.StoredDocument); document.IsLive() {
			err = errors.Join(err, b.discardText(document.GetTextKey(), document.TextBytes))
		}
		positions = append(positions, document.ContentTimestamp, document.AclTimestamp)
	}
	return positions, errors.Join(err, b.batch.Delete(key, nil))
}

// listErasureChanges returns the erasures of request's interval and organization. The
// home partition is erased last, and only its erasure is a change, so that the feed has exactly one.
func listErasureChanges(state *pb.StoredPartition, request *pb.ReadChangesRequest) (changes []*pb.Change) {
	for _, erasure := range state.Erasures {
		if request.FirstTimestamp <= erasure.Timestamp && erasure.Timestamp <= request.LastTimestamp && (request.Org == "" || request.Org == erasure.Org) &&
			keyspace.DecodeRange(state.Range).Contains(keyspace.GetHomeKey(erasure.Org)) {
			changes = append(changes, &pb.Change{
				Timestamp: erasure.Timestamp, AncestorId: uint32(FindAncestor(state.Ancestors, erasure.Timestamp)),
				Operation: &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: erasure.Org, Version: 1},
			})
		}
	}
	return changes
}

// mergeErasures adds the erasures up to response.ScannedTimestamp, which it lowers if they exceed the limit.
func mergeErasures(response *pb.ReadChangesResponse, state *pb.StoredPartition, request *pb.ReadChangesRequest) {
	erasures := slices.DeleteFunc(listErasureChanges(state, request), func(change *pb.Change) bool { return change.Timestamp > response.ScannedTimestamp })
	if len(erasures) == 0 {
		return
	}
	response.Changes = append(response.Changes, erasures...)
	slices.SortFunc(response.Changes, func(left, right *pb.Change) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	if limit := int(request.Limit); len(response.Changes) > limit {
		response.Changes, response.ScannedTimestamp = response.Changes[:limit], response.Changes[limit-1].Timestamp
	}
}
