package router

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// markRepeatedItems is for a record of which the router may have written an earlier attempt. There, a line
// preceded the later lines of its register, so losing to one of those says nothing about its version.
func markRepeatedItems(items []*bulkItem, results []*pb.WriteResult) {
	duplicateVersions := map[registerID]int64{}
	for i, result := range slices.Backward(results) {
		operation := items[i].operation
		id, version, outcome := getRegisterID(operation), operation.Acl.GetVersion(), result.Outcome
		switch {
		case isReset(operation.Kind):
			continue
		case isMembership(operation.Kind):
			version = operation.Version
		case operation.Kind != kindSetACL:
			id.resetKind, outcome = kindResetACL, result.AclOutcome
		}
		items[i].SupersededByLaterLine = outcome == pb.Outcome_OUTCOME_SUPERSEDED && version <= duplicateVersions[id]
		if outcome == pb.Outcome_OUTCOME_DUPLICATE {
			duplicateVersions[id] = max(duplicateVersions[id], version)
		}
	}
}
