package document

import "github.com/genswitch/genswitch/internal/base/pb"

// IsEdit reports whether operation is a put or an attribute update. Overload refuses edits before permission changes,
// which are all other operations.
func IsEdit(operation *pb.Operation) bool {
	return operation.GetKind() == pb.OperationKind_OPERATION_KIND_PUT || operation.GetKind() == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
}
