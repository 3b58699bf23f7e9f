package replica

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/register"
)

// findOmittedACLs returns those of request.OptionalIndexes that need not be written. These are the ACLs of refused puts, most of
// which are for new documents or repeat their lists. Writing them all would move an overload into the class of permission changes.
func (s *Service) findOmittedACLs(ctx context.Context, request *pb.WriteRequest) ([]uint32, error) {
	if len(request.OptionalIndexes) == 0 && !slices.ContainsFunc(request.Operations, func(operation *pb.Operation) bool { return isVersion1Closure(request, operation) }) {
		return nil, nil
	}
	if group := s.config.GetGroup(changelog.GroupID(request.PartitionId)); group == nil || !group.GetStatus().IsLeader {
		return nil, nil // The proposal fails, and names the leader.
	}
	omitted, err := serveRead(ctx, s, request.PartitionId, func(_ *replica, current *state) (*[]uint32, error) {
		ticket, err := s.limiter.aclLookups.Acquire(ctx, request.Operations[0].Org, int64(request.SizeVT()))
		if err != nil {
			return nil, err
		}
		defer ticket.Release()
		indexes, err := s.selectOmittedACLs(current, request)
		return &indexes, err
	})
	if err != nil {
		return nil, err
	}
	return *omitted, nil
}

// isVersion1Closure reports whether operation stands for a withheld line. Record version 4 closes its register even if the line
// revokes nothing, so the leader omits it then.
func isVersion1Closure(request *pb.WriteRequest, operation *pb.Operation) bool {
	return request.ClusterVersion == 1 && operation.IsInvalid
}

func (s *Service) selectOmittedACLs(current *state, request *pb.WriteRequest) (omitted []uint32, err error) {
	// The store does not show the earlier operations of the record yet.
	isWritten := map[[3]string]bool{}
	for index, operation := range request.Operations {
		if err := current.checkKey(keyspace.GetOperationKey(operation)); err != nil {
			return nil, err
		}
		row := [3]string{operation.Org, operation.Id, operation.Principal}
		if _, isOptional := slices.BinarySearch(request.OptionalIndexes, uint32(index)); !isOptional && !isVersion1Closure(request, operation) || isWritten[row] {
			isWritten[row] = true
		} else if isWritten[row], err = s.mayChangeAccess(operation); err != nil {
			return nil, err
		} else if !isWritten[row] {
			omitted = append(omitted, uint32(index))
		}
	}
	return omitted, nil
}

// mayChangeAccess is false only if the same users can read the document before and after operation.
func (s *Service) mayChangeAccess(operation *pb.Operation) (bool, error) {
	if operation.IsInvalid || operation.IsWithheld {
		state, err := s.store.GetRegisters(operation)
		return state.MayRevoke(operation), err
	}
	document, err := s.store.GetDocument(operation.Org, operation.Id)
	switch {
	// Without a text, stored lists still matter: a later ACL that repeats them would not await this put.
	case err != nil || !document.IsLive() && !register.HasReaders(document.Acl):
		return false, err
	case operation.ExactText && document.Version > operation.AwaitedVersion:
		return true, nil
	case operation.Acl.Version <= document.Acl.GetVersion():
		return false, nil
	case int(document.Acl.GetListsBytes()) > operation.Acl.SizeVT():
		// So the comparison reads no more than the request has brought.
		return true, nil
	}
	stored, err := s.store.ReadACL(document)
	return !slices.Equal(stored.GetAllow(), operation.Acl.Allow) || !slices.Equal(stored.GetDeny(), operation.Acl.Deny), err
}
