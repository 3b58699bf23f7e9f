package register

import (
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// MayRevoke reports whether the ACL or the membership of operation may take access away. A closed register's value is unknown, and
// a new member loses access where the group is denied. The ACL of a refused put counts if it changes the lists at all: the put's retry
// will write it, so a later ACL cannot be compared with the stored one.
func (s *State) MayRevoke(operation *pb.Operation) bool {
	if operation.Principal != "" {
		return s.Membership.IsClosed() || s.Membership.IsPresent != (operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER)
	}
	replacesLists := operation.AwaitedVersion != 0 && !document.HaveEqualLists(s.ACL.ACL, operation.Acl)
	return operation.Acl.GetVersion() > s.ACL.Version && (s.ACL.IsClosed() || replacesLists || removesAccess(s.ACL.ACL, operation.Acl))
}

// removesAccess is true for different lists of which one is a digest.
func removesAccess(stored, incoming *pb.ACL) bool {
	return HasReaders(stored) && !document.HaveEqualLists(stored, incoming) &&
		(len(stored.GetListsDigest())+len(incoming.GetListsDigest()) > 0 || document.NarrowsLists(stored, incoming))
}

// withholdOperation writes no value, since even a removal or a narrower ACL can be a grant. It closes the register instead.
func (s *State) withholdOperation(operation *pb.Operation, outcome pb.Outcome, timestamp uint64) *pb.WriteResult {
	if !s.MayRevoke(operation) {
		return &pb.WriteResult{Outcome: outcome}
	}
	target, value := &s.ACL, NewACLValue(operation.Acl)
	if operation.Principal != "" {
		target, value = &s.Membership, newMembershipValue(operation)
	}
	target.closeUntilReplaced(&write{Value: value, epoch: operation.Epoch, timestamp: timestamp})
	return &pb.WriteResult{Outcome: outcome, IsClosed: target.IsClosed()}
}

// mayHaveConflict reports whether the retry of one of edits may get a conflict. No version then shows that it has been corrected.
func (s *State) mayHaveConflict(edits []*pb.RefusedEdit) bool {
	for i, edit := range edits {
		if stored := s.getReplacedValue(edit); edit.ContentHash == document.AnyContentHash {
			// Two refused edits of one kind have the preceding version.
			if version := edit.Version - 1; version > stored.Version || version == stored.Version && stored.IsPresent {
				return true
			}
			continue
		}
		awaited, isDecided := s.getAwaitedVersions(edit)
		version := max(awaited.AwaitedVersion, awaited.AwaitedAttributesVersion)
		if !isDecided || version > edit.Version {
			return true
		}
		for j, other := range edits {
			mayDiffer := other.IsAttributeUpdate != edit.IsAttributeUpdate || other.ContentHash != edit.ContentHash || edit.ContentHash == document.UnreadContentHash
			if version != 0 && j != i && other.Version == version && other.ContentHash != document.AnyContentHash && mayDiffer {
				return true
			}
		}
	}
	return false
}
