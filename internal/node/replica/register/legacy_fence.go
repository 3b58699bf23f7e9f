package register

import (
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// convertLegacyHashes lets the fences of document.ConvertLegacyRepair recognize operation, if it repeats their mistake.
func (s *State) convertLegacyHashes(operation *pb.Operation) {
	if operation.Principal != "" {
		value := newMembershipValue(operation)
		s.Membership.convertLegacyHash(&value, !value.IsPresent)
		return
	}
	content, acl := newContentValue(operation.Version, operation.Content), NewACLValue(operation.Acl)
	s.Content.convertLegacyHash(&content, !content.IsPresent)
	s.ACL.convertLegacyHash(&acl, !HasReaders(acl.ACL) && len(acl.ACL.GetDeny()) == 0)
}

func (r *Register) convertLegacyHash(value *Value, isRemoval bool) {
	fence := findFence(r.Repair.GetFences(), value.Version)
	if fence != nil && fence.ValueHash == document.HashLegacyWrite(value.Version, isRemoval, &pb.Content{TextDigest: value.TextDigest, Attributes: value.Attributes}, value.ACL) {
		r.Repair = r.Repair.CloneVT()
		findFence(r.Repair.Fences, value.Version).ValueHash = hashValue(value)
	}
}
