package document

import (
	"bytes"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// CopyLists returns an ACL with version that shares all lists of acl, which may be nil.
func CopyLists(acl *pb.ACL, version int64) *pb.ACL {
	return &pb.ACL{Version: version, Allow: acl.GetAllow(), Deny: acl.GetDeny(), Sections: acl.GetSections()}
}

// HaveEqualLists reports whether two ACLs, which may be nil, are equal but for their versions.
func HaveEqualLists(a, b *pb.ACL) bool {
	return slices.Equal(a.GetAllow(), b.GetAllow()) && slices.Equal(a.GetDeny(), b.GetDeny()) && bytes.Equal(a.GetListsDigest(), b.GetListsDigest()) &&
		(slices.EqualFunc(a.GetSections(), b.GetSections(), (*pb.SectionACL).EqualVT) || fault.IsInjected(fault.IgnoreSectionLists))
}

// FindSectionACL returns nil if acl, which may be nil, does not list the section with name.
func FindSectionACL(acl *pb.ACL, name string) *pb.SectionACL {
	index, isFound := slices.BinarySearchFunc(acl.GetSections(), name, func(section *pb.SectionACL, name string) int { return strings.Compare(section.Name, name) })
	if !isFound {
		return nil
	}
	return acl.Sections[index]
}

// Lists is a *pb.ACL or a *pb.SectionACL, which may be nil.
type Lists interface {
	GetAllow() []string
	GetDeny() []string
}

// NarrowsLists reports whether incoming may take the document or one of its sections from a reader under stored, which may be nil.
func NarrowsLists(stored, incoming *pb.ACL) bool {
	return len(stored.GetAllow()) > 0 && (narrowsPair(stored, incoming) || slices.ContainsFunc(stored.Sections, func(section *pb.SectionACL) bool {
		return narrowsPair(section, FindSectionACL(incoming, section.Name))
	}))
}

// narrowsPair reports whether stored has readers, and incoming drops one of its allow list or adds to its deny list.
func narrowsPair(stored, incoming Lists) bool {
	hasOther := func(list, sorted []string) bool {
		return slices.ContainsFunc(list, func(principal string) bool {
			_, isFound := slices.BinarySearch(sorted, principal)
			return !isFound
		})
	}
	return len(stored.GetAllow()) > 0 && (hasOther(stored.GetAllow(), incoming.GetAllow()) || hasOther(incoming.GetDeny(), stored.GetDeny()))
}
