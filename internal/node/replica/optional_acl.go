package replica

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// findOmittedACLs returns those of request.OptionalIndexes that need not be written. These are the ACLs of refused puts, most of
// which are for new documents or repeat their lists. Writing them all would move an overload into the class of permission changes.
func (s *writeService) findOmittedACLs(ctx context.Context, request *pb.WriteRequest) ([]uint32, error) {
	if len(request.OptionalIndexes) == 0 {
		return nil, nil
	}
	if group := s.config.GetGroup(changelog.GroupID(request.PartitionId)); group == nil || !changelog.IsLeader(group) {
		return nil, nil // The proposal fails, and names the leader.
	}
	omitted, err := serveRead(ctx, s.host, request.PartitionId, func(_ *replica, current *state) (*[]uint32, error) {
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

func (s *writeService) selectOmittedACLs(current *state, request *pb.WriteRequest) (omitted []uint32, err error) {
	// The store does not show the earlier operations of the record yet.
	writtenKeys := map[keyspace.Key]bool{}
	for index, operation := range request.Operations {
		key := keyspace.GetOperationKey(operation)
		if err := current.checkKey(key); err != nil {
			return nil, err
		}
		if _, isOptional := slices.BinarySearch(request.OptionalIndexes, uint32(index)); !isOptional || writtenKeys[key] {
			writtenKeys[key] = true
		} else if writtenKeys[key], err = s.mayChangeAccess(operation); err != nil {
			return nil, err
		} else if !writtenKeys[key] {
			omitted = append(omitted, uint32(index))
		}
	}
	return omitted, nil
}

// mayChangeAccess is false only if the same users can read the document and each section before and after the SET_ACL operation.
func (s *writeService) mayChangeAccess(operation *pb.Operation) (bool, error) {
	stored, err := s.store.GetDocument(operation.Org, operation.Id)
	switch {
	case err == nil && operation.IsWithheld:
		return stored.MayLoseAccess(operation), nil
	// Without a text, stored lists still matter: a later ACL that repeats them would not await this put.
	case err != nil || !stored.IsLive() && !register.HasReaders(stored.Acl):
		return false, err
	case operation.ExactText && stored.Version > operation.AwaitedVersion:
		return true, nil
	case operation.Acl.Version <= stored.Acl.GetVersion():
		return false, nil
	case int(stored.Acl.GetListsBytes()) > operation.Acl.SizeVT():
		// So the comparison reads no more than the request has brought.
		return true, nil
	}
	acl, err := s.store.ReadACL(stored)
	return !document.HaveEqualLists(acl, operation.Acl), err
}

// mayRevokeAccess is false for an edit that brings no ACL, or one that changes nothing.
func (s *writeService) mayRevokeAccess(operation *pb.Operation) bool {
	if !document.IsEdit(operation) || store.MayHideDocument(operation) {
		return true
	}
	if operation.Acl == nil {
		return false
	}
	mayChange, err := s.mayChangeAccess(operation)
	return mayChange || err != nil
}
