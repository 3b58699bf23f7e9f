package document

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// MaxRefusedEditsOfKind exceeds the number of a register's fences. So the highest edit that is no repeated mistake is among that many.
const MaxRefusedEditsOfKind = 65

// RefusedEdit is a pb.RefusedEdit in less memory.
type RefusedEdit struct {
	Version           int64
	ContentHash       uint64
	IsAttributeUpdate bool
}

func (e RefusedEdit) conflictsWith(other RefusedEdit) bool {
	isKnown := func(hash uint64) bool { return hash != UnreadContentHash && hash != AnyContentHash }
	return e.Version == other.Version && e.IsAttributeUpdate == other.IsAttributeUpdate && e.ContentHash != other.ContentHash && isKnown(e.ContentHash) && isKnown(other.ContentHash)
}

// RefusedEdits has the highest MaxRefusedEditsOfKind puts and attribute updates of one document, by descending version.
type RefusedEdits []RefusedEdit

// AddEdit ignores an edit of version 0.
func (r RefusedEdits) AddEdit(added RefusedEdit) RefusedEdits {
	if slices.ContainsFunc(r, added.conflictsWith) {
		// The retry will write the earlier edit, and refuse this one.
		added = RefusedEdit{Version: min(added.Version, math.MaxInt64-1) + 1, ContentHash: AnyContentHash, IsAttributeUpdate: added.IsAttributeUpdate}
	}
	if added.Version == 0 || added.ContentHash != UnreadContentHash && slices.Contains(r, added) {
		return r
	}
	index, _ := slices.BinarySearchFunc(r, added, func(a, b RefusedEdit) int { return cmp.Compare(b.Version, a.Version) })
	sameKindCount := 0
	return slices.DeleteFunc(slices.Insert(r, index, added), func(edit RefusedEdit) bool {
		if edit.IsAttributeUpdate != added.IsAttributeUpdate {
			return false
		}
		sameKindCount++
		return sameKindCount > MaxRefusedEditsOfKind
	})
}

// Encode returns messages that share no memory with r.
func (r RefusedEdits) Encode() (encoded []*pb.RefusedEdit) {
	for _, edit := range r {
		encoded = append(encoded, &pb.RefusedEdit{Version: edit.Version, ContentHash: edit.ContentHash, IsAttributeUpdate: edit.IsAttributeUpdate})
	}
	return encoded
}
