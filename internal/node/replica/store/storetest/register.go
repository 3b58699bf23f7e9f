package storetest

import (
	"fmt"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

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

// DrawOperation returns a write or a step of a repair for the register, which has repair. Versions are below 10, so they often meet a fence.
func (r Register) DrawOperation(random *rand.Rand, repair *pb.RepairState) *pb.Operation {
	drawVersion := func() int64 { return 1 + random.Int64N(9) }
	operation := r.NewWrite(drawVersion())
	switch choice := random.IntN(10); {
	case choice < 2:
		begin := r.NewBegin(repair.GetEpoch(), (7+random.Int64N(4))%10)
		begin.MinStuckVersion = min(begin.StuckVersion, 6+random.Int64N(4))
		return begin
	case choice < 5:
		operation.RepairToken = repair.GetToken() + random.Uint64N(8)/7
	case choice == 5:
		operation.Epoch = repair.GetEpoch()
	case choice == 8 && operation.Content == nil:
		operation.IsWithheld = r.Kind != ContentKind
	case choice == 6 && r.Kind == ContentKind:
		return NewAttributeUpdate(r.Org, r.ID, drawVersion())
	case choice == 7 && r.Kind == ContentKind:
		return NewAwaitText(r.Org, r.ID, drawVersion())
	}
	if operation.Content != nil && random.IntN(2) == 0 {
		operation.Acl = Register{Kind: ACLKind}.NewWrite(drawVersion()).Acl
	} else if r.Kind == ACLKind {
		operation.AwaitedVersion, operation.AwaitedAttributesVersion = drawVersion()-1, drawVersion()-1
	}
	operation.ExactText = operation.Acl != nil && random.IntN(4) == 0
	return operation
}

// DrawRepairOperation is Register.DrawOperation for a random register of org, among documentCount documents and the memberships of 4 groups.
func (w *Writer) DrawRepairOperation(random *rand.Rand, org string, documentCount int) *pb.Operation {
	w.t.Helper()
	target := Register{random.IntN(3), org, fmt.Sprint("d", random.IntN(documentCount))}
	drawPrincipal := func() string { return fmt.Sprint([]string{"user:u", "group:g"}[random.IntN(2)], random.IntN(4)) }
	if target.Kind == MembershipKind {
		membership, err := w.GetMembership(org, fmt.Sprint("g", random.IntN(4)), drawPrincipal())
		require.NoError(w.t, err)
		operation := target.DrawOperation(random, membership.Repair)
		operation.Id, operation.Principal = membership.Group, membership.Principal
		return operation
	}
	document, err := w.GetDocument(org, target.ID)
	require.NoError(w.t, err)
	operation := target.DrawOperation(random, []*pb.RepairState{document.ContentRepair, document.AclRepair}[target.Kind])
	if operation.Acl != nil {
		operation.Acl.Allow, operation.Acl.Deny = []string{drawPrincipal()}, []string{drawPrincipal()}
	}
	return operation
}
