package ingest

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxRefusedEdits exceeds the number of a register's fences. So the highest of these edits that is no repeated mistake is among them.
const maxRefusedEdits = 65

// refusedEdit is a pb.RefusedEdit in less memory.
type refusedEdit struct {
	version           int64
	contentHash       uint64
	isAttributeUpdate bool
}

func describeEdit(line *Line) refusedEdit {
	edit := refusedEdit{line.Operation.Version, line.ContentHash, line.Operation.Kind != kindPut}
	if content := line.Operation.Content; content != nil {
		edit.contentHash = document.HashContent(content.TextDigest, content.Attributes)
	}
	return edit
}

// refusedEdits has the highest maxRefusedEdits puts and attribute updates of one document, by descending version.
type refusedEdits []refusedEdit

func (r refusedEdits) addEdit(added refusedEdit) refusedEdits {
	if added.version == 0 || slices.Contains(r, added) {
		return r
	}
	conflictsWithAdded := func(edit refusedEdit) bool {
		isRead := edit.contentHash != document.UnreadContentHash && added.contentHash != document.UnreadContentHash
		return isRead && edit.version == added.version && edit.isAttributeUpdate == added.isAttributeUpdate
	}
	if slices.ContainsFunc(r, conflictsWithAdded) {
		// The retry will write the earlier edit, and refuse this one.
		added.version, added.contentHash = min(added.version, math.MaxInt64-1)+1, document.InvalidContentHash
	}
	index, _ := slices.BinarySearchFunc(r, added, func(a, b refusedEdit) int { return cmp.Compare(b.version, a.version) })
	sameKindCount := 0
	return slices.DeleteFunc(slices.Insert(r, index, added), func(edit refusedEdit) bool {
		if edit.isAttributeUpdate != added.isAttributeUpdate {
			return false
		}
		sameKindCount++
		return sameKindCount > maxRefusedEdits
	})
}

func (r refusedEdits) encodeEdits() (encoded []*pb.RefusedEdit) {
	for _, edit := range r {
		encoded = append(encoded, &pb.RefusedEdit{Version: edit.version, ContentHash: edit.contentHash, IsAttributeUpdate: edit.isAttributeUpdate})
	}
	return encoded
}

// mayRequireContent reports whether s can get OUTCOME_CONTENT_REQUIRED, so that no dependent line may share its record.
func mayRequireContent(s step) bool {
	return slices.ContainsFunc(s.operation.RefusedEdits, func(edit *pb.RefusedEdit) bool { return edit.ContentHash == document.UnreadContentHash })
}

// buildAwaitingACL returns the ACL of a put or a set_acl as a set_acl that awaits the refused edits of its document.
func buildAwaitingACL(source *pb.Operation, refused refusedEdits) *pb.Operation {
	epoch := source.Epoch
	if source.Kind == kindPut {
		epoch = source.AclEpoch
	}
	return &pb.Operation{
		Kind: kindSetACL, Org: source.Org, Id: source.Id, Acl: source.Acl, Epoch: epoch, ExactText: source.ExactText,
		AwaitedVersion: cmp.Or(source.Version, source.AwaitedVersion), AwaitedAttributesVersion: source.AwaitedAttributesVersion,
		RefusedEdits: refused.encodeEdits(), IsInvalid: source.IsInvalid, ClosesAclOnConflict: source.ClosesAclOnConflict,
	}
}

// buildSubstitutes returns what replaces the refused edit of s. refused includes that edit. Before a membership change, even
// an unchanged ACL can gain readers, so the document is then hidden until the edit has applied.
func (s step) buildSubstitutes(refused refusedEdits, precedesMembership bool) (steps []step) {
	edit := s.operation
	s.isSubstitute = true
	if edit.Acl != nil && (!edit.IsInvalid || edit.ClosesAclOnConflict) {
		acl := s
		acl.operation, acl.isOptional = buildAwaitingACL(edit, refused), !precedesMembership && !edit.IsInvalid
		steps = append(steps, acl)
	}
	if precedesMembership {
		s.operation = &pb.Operation{Kind: kindAwaitText, Org: edit.Org, Id: edit.Id, RefusedEdits: refused.encodeEdits()}
		steps = append(steps, s)
	}
	return steps
}
