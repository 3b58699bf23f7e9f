package document

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// DescribeLine returns the line number of a request or a record, which has operation.
func DescribeLine(operation *pb.Operation, number int) withholding.Line {
	line := withholding.Line{Org: operation.Org, ID: operation.Id, Number: int64(number)}
	switch {
	case operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER || operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER:
		line.Kind = withholding.MembershipLine
	case IsEdit(operation) || operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL:
		line.Kind = withholding.DocumentLine
	}
	return line
}

// DescribeFailure returns the failure of a document's operation. hasFailed is false if later lines may pass it after result:
// a fenced permission change has closed its register, and the repetition of a repaired mistake was to replace nothing.
func DescribeFailure(operation *pb.Operation, number int, result *pb.WriteResult) (_ withholding.Failure, hasFailed bool) {
	switch result.GetOutcome() {
	case pb.Outcome_OUTCOME_VERSION_CONFLICT, pb.Outcome_OUTCOME_CONTENT_REQUIRED:
		hasFailed = operation.Kind != pb.OperationKind_OPERATION_KIND_SET_SYNONYMS
	case pb.Outcome_OUTCOME_FENCED:
		hasFailed = result.RefusedVersions != nil
	}
	return withholding.Failure{Scope: withholding.Scope{Org: operation.Org, IsDocument: true, ID: operation.Id}, Number: int64(number)}, hasFailed
}

// RestrictOperation returns operation, or what remains of it if it must follow one of failures. It does not modify operation.
func RestrictOperation(operation *pb.Operation, number int, failures *withholding.Failures) *pb.Operation {
	line := DescribeLine(operation, number)
	switch failure, mustFollow := failures.FindFailure(line); {
	case !mustFollow || operation.IsWithheld:
		return operation
	case line.Kind == withholding.MembershipLine:
		restricted := operation.CloneVT()
		restricted.RequiresStoredValue, restricted.IsWithheld = failure.IsDocument, !failure.IsDocument
		return restricted
	default:
		return BuildWithheldACL(operation)
	}
}

// BuildWithheldACL returns what remains of a document's withheld operation: its ACL, which may be nil, and which only closes the register.
func BuildWithheldACL(operation *pb.Operation) *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: operation.Org, Id: operation.Id, Acl: operation.Acl, Epoch: GetACLEpoch(operation),
		AwaitedVersion: operation.AwaitedVersion, IsWithheld: true,
	}
}

// GetACLEpoch returns the epoch that a put or a set_acl names for its ACL.
func GetACLEpoch(operation *pb.Operation) uint64 {
	if operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL {
		return operation.Epoch
	}
	return operation.AclEpoch
}
