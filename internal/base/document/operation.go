package document

import "github.com/genswitch/genswitch/internal/base/pb"

// IsEdit reports whether operation is a put or an attribute update. Overload refuses edits before permission changes,
// which are all other operations.
func IsEdit(operation *pb.Operation) bool {
	return operation.GetKind() == pb.OperationKind_OPERATION_KIND_PUT || operation.GetKind() == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
}

// UsesSections reports whether operation, which may be nil, writes or installs a text or an ACL with a section.
func UsesSections(operation *pb.Operation) bool {
	state := operation.GetState()
	return HasSections(operation.GetContent().GetText()) || HasSections(state.GetContent().GetContent().GetText()) ||
		len(operation.GetAcl().GetSections())+len(state.GetAcl().GetAcl().GetSections()) > 0
}
