package replica

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A partition is vacant if it lies inside an erased organization and has no register. It stays vacant, so the controller can remove it.

// findEnclosingErasedOrg returns "" unless the partition lies inside an organization that it has erased.
func (s *state) findEnclosingErasedOrg() string {
	if s.keys.IsInsideOrg() {
		for _, org := range s.catalog.GetOrgs() {
			if org.IsErased() {
				return org.Name
			}
		}
	}
	return ""
}

// findVacatingOrg returns the organization whose erasure has made the partition vacant, once its rows are purged, and otherwise "".
func (r *replica) findVacatingOrg(current *state) string {
	org := current.findEnclosingErasedOrg()
	if org == "" || !r.applyMutex.TryRLock() {
		return ""
	}
	defer r.applyMutex.RUnlock()
	// A replica has a state only while the store is open and has its rows.
	if r.state.Load() != current || r.redactedIndex.Load() != 0 {
		return ""
	}
	if hasRows, err := r.registry.store.HasRegisterRows(current.keys); hasRows || err != nil {
		return ""
	}
	return org
}

// checkVacancy refuses operations that would give a vacant partition a register. Only a name with the erased one's hash can.
func (r *replica) checkVacancy(current *state, operations []*pb.Operation) (refusal, err error) {
	isWritable := func(operation *pb.Operation) bool {
		return !isErasure(operation) && !r.registry.store.IsErased(operation.Org, keyspace.GetOperationKey(operation))
	}
	if current.findEnclosingErasedOrg() == "" || !slices.ContainsFunc(operations, isWritable) {
		return nil, nil
	}
	if hasRegisters, err := r.registry.store.HasRegisters(current.keys); hasRegisters || err != nil {
		return nil, err
	}
	return apierror.New(apierror.OrgErased, "partition %d lies inside an erased organization, whose name has the same hash as org", r.id), nil
}
