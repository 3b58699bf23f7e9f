package storetest

import (
	"fmt"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The values of Register.Kind.
const (
	ContentKind = iota
	ACLKind
	MembershipKind
)

// Register names a document's content, its ACL, or the membership of "user:u" in the group ID.
type Register struct {
	Kind    int
	Org, ID string
}

// NewWrite returns a write whose payload is a function of version. For every third version it is a removal.
func (r Register) NewWrite(version int64) *pb.Operation {
	switch isRemoval := version%3 == 0; {
	case r.Kind == MembershipKind:
		return NewMembership(r.Org, r.ID, "user:u", version, !isRemoval)
	case r.Kind == ACLKind && isRemoval:
		return NewACL(r.Org, r.ID, version)
	case r.Kind == ACLKind:
		return NewACL(r.Org, r.ID, version, fmt.Sprint("user:u", version))
	case isRemoval:
		return NewDelete(r.Org, r.ID, version)
	default:
		put := NewPut(r.Org, r.ID, version, fmt.Sprint("text", version), nil)
		put.Content.Attributes = fmt.Append(nil, version)
		return put
	}
}

// NewBegin returns the first step of a repair.
func (r Register) NewBegin(epoch uint64, stuckVersion int64) *pb.Operation {
	begin := &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR + pb.OperationKind(r.Kind), Org: r.Org, Id: r.ID, Epoch: epoch, StuckVersion: stuckVersion,
	}
	if r.Kind == MembershipKind {
		begin.Principal = "user:u"
	}
	return begin
}

// NewCompletion returns a copy of write that is the second step of the repair with token.
func NewCompletion(write *pb.Operation, token uint64) *pb.Operation {
	completion := write.CloneVT()
	completion.RepairToken = token
	return completion
}

// NewACL returns the write of an ACL without a deny list.
func NewACL(org, id string, version int64, allow ...string) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: org, Id: id, Acl: &pb.ACL{Version: version, Allow: allow}}
}

// NewAwaitText returns the operation that hides a document until its text has reached version.
func NewAwaitText(org, id string, version int64) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_AWAIT_TEXT, Org: org, Id: id, Version: version}
}

// NewAttributeUpdate returns an update to the attributes that Register.NewWrite gives version.
func NewAttributeUpdate(org, id string, version int64) *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: org, Id: id, Version: version,
		Content: &pb.Content{Attributes: fmt.Append(nil, version)},
	}
}
