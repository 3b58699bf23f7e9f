package router

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// aclDependencies has the replayed or ordered set_acl lines that follow an edit of their document and replace another ACL.
// If one is refused with its edit, a later membership could satisfy the previous ACL.
type aclDependencies struct {
	// mayDenyByLine has each such line, and is true if a previous ACL may have a deny, which a remove_member can lift.
	mayDenyByLine map[int]bool
	// neverDenies is true for a document of those lines if neither its stored ACL nor one in the window has a deny.
	neverDenies map[keyspace.Key]bool
}

// mayDenyAfter reports whether the ACL of item's document may have a deny once item is written.
func (d aclDependencies) mayDenyAfter(item *bulkItem) bool {
	if acl := item.operation.Acl; acl != nil {
		return len(acl.Deny) > 0
	}
	return !d.neverDenies[item.key]
}

// documentLines summarizes the lines of one document so far.
type documentLines struct {
	editCount int
	// firstACL is nil if no line has an ACL, and hasSeveralACLs means that another has a different version.
	firstACL                *pb.ACL
	hasSeveralACLs, hasDeny bool
}

func (d *documentLines) addOperation(operation *pb.Operation) {
	if isEdit(operation.Kind) {
		d.editCount++
	}
	if acl := operation.Acl; acl != nil {
		if d.firstACL == nil {
			d.firstACL = acl
		}
		d.hasSeveralACLs, d.hasDeny = d.hasSeveralACLs || acl.Version != d.firstACL.Version, d.hasDeny || len(acl.Deny) > 0
	}
}

// findACLDependencies assumes that a stored ACL which it cannot read has a deny.
func (s *server) findACLDependencies(ctx context.Context, edits *refusedEdits, items []*bulkItem) aclDependencies {
	type candidate struct {
		item *bulkItem
		// followsDeny means that an earlier line of the document has a deny.
		followsDeny bool
	}
	var candidates []candidate
	var comparisons []*pb.Operation
	documents := map[keyspace.Key]documentLines{}
	for _, item := range items {
		if isMembership(item.kind) {
			continue
		}
		operation, lines := item.operation, documents[item.key]
		if item.kind == kindSetACL && item.mustKeepOrder() && (lines.editCount > 0 || edits.precedesItem(item)) {
			candidates = append(candidates, candidate{item, lines.hasDeny})
			// A partition selects the first if the document has no ACL, and the second if it has one without a deny.
			comparisons = append(comparisons, &pb.Operation{Org: operation.Org, Id: operation.Id}, &pb.Operation{Org: operation.Org, Id: operation.Id, Acl: &pb.ACL{}})
		}
		lines.addOperation(operation)
		documents[item.key] = lines
	}
	dependencies := aclDependencies{map[int]bool{}, map[keyspace.Key]bool{}}
	isSelected := s.compareACLs(ctx, comparisons, true)
	for i, next := range candidates {
		lines, hasStoredACL := documents[next.item.key], !isSelected[2*i]
		hasStoredDeny := hasStoredACL && !isSelected[2*i+1]
		dependencies.neverDenies[next.item.key] = !hasStoredDeny && !lines.hasDeny
		if hasStoredACL || lines.hasSeveralACLs || lines.editCount > 1 {
			dependencies.mayDenyByLine[next.item.Line] = hasStoredDeny || next.followsDeny
		}
	}
	return dependencies
}
