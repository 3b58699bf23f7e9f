package legacy

import "github.com/genswitch/genswitch/internal/base/pb"

// A register's repair count is also a change of its own, a reset, for readers of the feed that only compare versions.

const (
	resetContent = pb.OperationKind_OPERATION_KIND_RESET_CONTENT
	resetACL     = pb.OperationKind_OPERATION_KIND_RESET_ACL
	resetMember  = pb.OperationKind_OPERATION_KIND_RESET_MEMBER
)

// getResetKind returns the kind that resets the register of an operation.
func getResetKind(kind pb.OperationKind) pb.OperationKind {
	switch kind {
	case pb.OperationKind_OPERATION_KIND_SET_ACL, resetACL:
		return resetACL
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, resetMember:
		return resetMember
	default:
		return resetContent
	}
}

func isReset(operation *pb.Operation) bool { return operation.Kind == getResetKind(operation.Kind) }

// registerID names a register.
type registerID struct {
	resetKind          pb.OperationKind
	org, id, principal string
}

func getRegisterID(operation *pb.Operation) registerID {
	return registerID{getResetKind(operation.Kind), operation.Org, operation.Id, operation.Principal}
}

func (r registerID) newOperation(kind pb.OperationKind, version int64) *pb.Operation {
	return &pb.Operation{Kind: kind, Org: r.org, Id: r.id, Principal: r.principal, Version: version}
}

func (r registerID) newRemoval(version int64) *pb.Operation {
	switch r.resetKind {
	case resetMember:
		return r.newOperation(pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, version)
	case resetACL:
		removal := r.newOperation(pb.OperationKind_OPERATION_KIND_SET_ACL, 0)
		removal.Acl = &pb.ACL{Version: version}
		return removal
	default:
		return r.newOperation(pb.OperationKind_OPERATION_KIND_DELETE, version)
	}
}

func (r *Row) readRegister(id registerID) register {
	switch id.resetKind {
	case resetMember:
		return r.readMembership().getRegister()
	case resetACL:
		return r.readDocument().getACLRegister()
	default:
		document := r.readDocument()
		content := document.getContentRegister()
		content.updates = document.getAttributeRegister().listWrites()
		return content
	}
}
