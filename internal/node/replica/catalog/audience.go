package catalog

import (
	"bytes"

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
