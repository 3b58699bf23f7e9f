package ingest

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxOrderedAlternations is the number of alternations in one organization that are written in their order, with a commit each.
const maxOrderedAlternations = 16

// groupMemberships returns steps in an order with fewer stages for each organization that has over maxAlternations. It first closes the
// memberships that change, and moves only those behind the documents. A closed membership grants only what both of its values do, and
// opens with its last line, whichever older writes arrive meanwhile. An open one would admit those, so its line keeps its position.
func (r *Request) groupMemberships(ctx context.Context, current *clustermap.Map, steps []step) []step {
	isGrouped := findAlternatingOrgs(current, steps, r.writer.maxAlternations)
	if len(isGrouped) == 0 {
		return steps
	}
	var closures, ordered, moved []step
	for _, s := range steps {
		if isMembership(s.operation) && isGrouped[s.key.OrgHash] {
			s.operation, s.isClosure = s.operation.CloneVT(), true
			s.operation.IsWithheld, closures = true, append(closures, s)
		}
	}
	r.writeSteps(ctx, closures)
	for _, s := range steps {
		if s.mayBeApplied = s.line.isRepeated; s.line.Result.Closed {
			moved = append(moved, s)
		} else {
			ordered = append(ordered, s)
		}
	}
	return append(ordered, moved...)
}

// findAlternatingOrgs returns the hashes of the organizations in which over maxAlternations steps of other partitions follow a membership change.
// It omits one that both adds and removes a member with one version, since the first of those would open the register.
func findAlternatingOrgs(current *clustermap.Map, steps []step, maxAlternations int) map[uint64]bool {
	type membershipVersion struct {
		org, group, principal string
		version               int64
	}
	counts, lastHome, isAlternating := map[uint64]int{}, map[uint64]*clustermap.Partition{}, map[uint64]bool{}
	for _, s := range steps {
		if orgHash := s.key.OrgHash; isMembership(s.operation) {
			lastHome[orgHash] = current.FindPartition(keyspace.GetHomeKey(s.operation.Org))
		} else if home := lastHome[orgHash]; home != nil && !home.Range.Contains(s.key) {
			if counts[orgHash], lastHome[orgHash] = counts[orgHash]+1, nil; counts[orgHash] > maxAlternations {
				isAlternating[orgHash] = true
			}
		}
	}
	kinds := map[membershipVersion]pb.OperationKind{}
	for _, s := range steps {
		if operation := s.operation; isMembership(operation) && isAlternating[s.key.OrgHash] {
			id := membershipVersion{operation.Org, operation.Id, operation.Principal, operation.Version}
			if kind, isRepeated := kinds[id]; isRepeated && kind != operation.Kind {
				delete(isAlternating, s.key.OrgHash)
			}
			kinds[id] = operation.Kind
		}
	}
	return isAlternating
}
