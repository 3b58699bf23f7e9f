package catalog

import (
	"bytes"
	"hash/maphash"

	"github.com/zeebo/xxh3"
)

// GetAudienceKey returns a hash of the groups that a document's ACL allows, which is equal on all replicas. In a segment
// that is ordered by this key, the documents that one user can read form a few ranges.
func (v *View) GetAudienceKey(ordinal Ordinal) (key uint32) {
	_, encoded := v.documents.getSlot(uint32(ordinal))
	allow, _, _ := payload(encoded).cutACL()
	for id := range allow.listIDs {
		switch name := v.principals.getName(id); {
		case string(name) == everyonePrincipal:
			return uint32(xxh3.Hash(name))
		case !bytes.HasPrefix(name, []byte(userPrefix)):
			key += uint32(xxh3.Hash(name))
		}
	}
	return key
}

func (v *View) isUser(id principalID) bool {
	return bytes.HasPrefix(v.principals.getName(id), []byte(userPrefix))
}

// HashACLClass returns a hash of a document's ACL class, which is never 0. Two ACLs are in one class if they differ only
// in the users that they allow. An organization has few classes, although each ticket names its requester.
func (v *View) HashACLClass(ordinal Ordinal) uint64 {
	_, encoded := v.documents.getSlot(uint32(ordinal))
	allow, deny, _ := payload(encoded).cutACL()
	class := principalList(appendSized(make([]byte, 0, 64), deny)).appendIf(allow, func(id principalID) bool { return !v.isUser(id) })
	return max(maphash.Bytes(hashSeed, class), 1)
}

// CheckACLClass reports whether the subject can read every document in the ACL class of one, and whether it is denied all of them.
func (m *Matcher) CheckACLClass(ordinal Ordinal) (isAllowed, isDenied bool) {
	_, encoded := m.view.documents.getSlot(uint32(ordinal))
	allow, deny, _ := payload(encoded).cutACL()
	if m.subject.denied.holdsAny(deny) {
		return false, true
	}
	for id := range allow.listIDs {
		if m.subject.holdsID(id) && !m.view.isUser(id) {
			return true, false
		}
	}
	return false, false
}
