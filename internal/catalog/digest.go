package catalog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/store"
)

// Digest summarizes permissions. Digests of disjoint sets add, in any order.
type Digest uint64

// Each principal of an ACL is hashed with the document's hash, inverted for the deny list.
func digestPrincipal(name string, seed uint64) Digest { return Digest(xxh3.HashStringSeed(name, seed)) }

func digestMembership(member, group string) Digest {
	return digestPrincipal(member, xxh3.HashString(group))
}

// DigestStoredACL returns the digest of a document's ACL in the store.
func DigestStoredACL(document store.Document) (digest Digest) {
	for _, name := range document.Acl.GetAllow() {
		digest += digestPrincipal(name, document.Key.DocumentHash)
	}
	for _, name := range document.Acl.GetDeny() {
		digest += digestPrincipal(name, ^document.Key.DocumentHash)
	}
	return digest
}

// DigestStoredMembership returns the digest of a membership in the store, which is 0 if it is removed.
func DigestStoredMembership(membership store.Membership) Digest {
	if membership.Removed {
		return 0
	}
	return digestMembership(membership.Principal, groupPrefix+membership.Group)
}

// DigestACL returns the digest of the ACL that queries enforce for document.
func (v *View) DigestACL(document *Document) (digest Digest) {
	names := v.org.principals.getNames()
	allow, deny := document.getACL()
	for encoded := range slices.Chunk(allow, principalIDBytes) {
		digest += digestPrincipal(names[decodePrincipalID(encoded)], document.DocumentHash)
	}
	for encoded := range slices.Chunk(deny, principalIDBytes) {
		digest += digestPrincipal(names[decodePrincipalID(encoded)], ^document.DocumentHash)
	}
	return digest
}

// DigestMemberships returns the digest of the memberships that queries follow.
func (v *View) DigestMemberships() (digest Digest) {
	names := v.org.principals.getNames()
	for member := range v.memberships.length {
		_, groups := v.memberships.getSlot(member)
		for encoded := range slices.Chunk(groups, principalIDBytes) {
			digest += digestMembership(names[member], names[decodePrincipalID(encoded)])
		}
	}
	return digest
}
