package router

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// correctRepeatedResults is for a record of which the router may have written an earlier attempt. There, a line
// preceded the later lines of its register, so it is a duplicate if it has lost to one of those.
func correctRepeatedResults(operations []*pb.Operation, results []*pb.WriteResult) {
	type registerID struct {
		resetKind          pb.OperationKind
		org, id, principal string
	}
	duplicateVersions := map[registerID]int64{}
	for i, result := range slices.Backward(results) {
		operation := operations[i]
		correctOutcome := func(resetKind pb.OperationKind, version int64, outcome *pb.Outcome) {
			id := registerID{resetKind, operation.Org, operation.Id, operation.Principal}
			if *outcome == pb.Outcome_OUTCOME_SUPERSEDED && version <= duplicateVersions[id] {
				*outcome = pb.Outcome_OUTCOME_DUPLICATE
			} else if *outcome == pb.Outcome_OUTCOME_DUPLICATE {
				duplicateVersions[id] = max(duplicateVersions[id], version)
			}
		}
		switch {
		case isReset(operation.Kind):
		case isMembership(operation.Kind):
			correctOutcome(kindResetMember, operation.Version, &result.Outcome)
		case operation.Kind == kindSetACL:
			correctOutcome(kindResetACL, operation.Acl.Version, &result.Outcome)
		default:
			correctOutcome(kindResetContent, operation.Version, &result.Outcome)
			correctOutcome(kindResetACL, operation.Acl.GetVersion(), &result.AclOutcome)
		}
	}
}
