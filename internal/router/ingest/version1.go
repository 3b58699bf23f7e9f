package ingest

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file adapts records to cluster version 1, whose partitions withhold nothing themselves.

// convertToVersion1 replaces operations of request. A withheld one closes its register as an invalid one. An operation on which a
// later one of the record relies protects its own register after a conflict, since that later one is then still written.
func convertToVersion1(request *pb.WriteRequest) {
	operations := request.Operations
	// An earlier leader would omit an ACL that repeats the lists of a closed register.
	request.OptionalIndexes = slices.DeleteFunc(request.OptionalIndexes, func(index uint32) bool { return operations[index].IsWithheld })
	type documentID struct{ org, id string }
	hasLaterACL, hasLaterEdit, hasLaterMembership := map[documentID]bool{}, map[documentID]bool{}, map[string]bool{}
	for i, operation := range slices.Backward(operations) {
		id, isEdit := documentID{operation.Org, operation.Id}, document.IsEdit(operation)
		precedesGrant := (isEdit || operation.Kind == kindAwaitText) && (hasLaterACL[id] || hasLaterMembership[id.org])
		closesACL := operation.Acl != nil && (hasLaterEdit[id] || hasLaterMembership[id.org])
		switch {
		case operation.IsWithheld || operation.RequiresStoredValue:
			operations[i] = operation.CloneVT()
			operations[i].IsInvalid, operations[i].IsWithheld, operations[i].RequiresStoredValue = true, false, false
			continue
		case isMembership(operation):
			hasLaterMembership[id.org] = true
		case operation.Kind == kindSetACL:
			hasLaterACL[id] = true
		case isEdit && operation.Acl == nil:
			hasLaterEdit[id] = true
		}
		if precedesGrant || closesACL || operation.IgnoresEqualLists {
			operations[i] = operation.CloneVT()
			operations[i].PrecedesGrant, operations[i].ClosesAclOnConflict, operations[i].IgnoresEqualLists = precedesGrant, closesACL, false
		}
	}
}

// convertFromVersion1 completes the results of the operations of convertToVersion1. It reports every register that may have closed.
func convertFromVersion1(operations []*pb.Operation, results []*pb.WriteResult) {
	for i, result := range results {
		switch operation := operations[i]; {
		case operation.IsInvalid && result.Outcome == pb.Outcome_OUTCOME_OMITTED:
			result.Outcome, result.IsClosed = pb.Outcome_OUTCOME_WITHHELD, true
		case operation.PrecedesGrant && result.RefusedVersions != nil, operation.ClosesAclOnConflict && result.Outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
			result.IsClosed = true
		}
	}
}
