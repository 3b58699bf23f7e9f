// Package register decides how an operation changes the registers of a document or a membership. It does no I/O.
//
// Within an epoch, the highest version wins. A repair starts the next epoch in two steps: it discards the value and
// closes the register, and a write with the repair's token reopens it. Replicas must reach equal results, so a
// change of these rules needs a new record version.
package register

import (
	"bytes"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	applied         = pb.Outcome_OUTCOME_APPLIED
	duplicate       = pb.Outcome_OUTCOME_DUPLICATE
	superseded      = pb.Outcome_OUTCOME_SUPERSEDED
	versionConflict = pb.Outcome_OUTCOME_VERSION_CONFLICT
	epochConflict   = pb.Outcome_OUTCOME_EPOCH_CONFLICT
	fenced          = pb.Outcome_OUTCOME_FENCED
	omitted         = pb.Outcome_OUTCOME_OMITTED
	contentRequired = pb.Outcome_OUTCOME_CONTENT_REQUIRED
	withheld        = pb.Outcome_OUTCOME_WITHHELD
)

// Value is one write of a register. The fields of other kinds of register are zero.
type Value struct {
	// Version is 0 if the register has no value.
	Version int64
	// IsPresent is false for a delete and for the removal of a member.
	IsPresent  bool
	TextBytes  uint32
	TextDigest []byte
	Attributes []byte
	// ACL has either its lists or their digest.
	ACL *pb.ACL
}

func newContentValue(version int64, content *pb.Content) Value {
	return Value{
		Version: version, IsPresent: content != nil,
		TextBytes: content.GetTextBytes(), TextDigest: content.GetTextDigest(), Attributes: content.GetAttributes(),
	}
}

func newMembershipValue(operation *pb.Operation) Value {
	return Value{Version: operation.Version, IsPresent: operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER}
}

// NewACLValue returns the value of an ACL register. acl may be nil.
func NewACLValue(acl *pb.ACL) Value {
	return Value{Version: acl.GetVersion(), IsPresent: acl.GetVersion() != 0, ACL: acl}
}

// HasReaders reports whether acl, which may be nil, can allow anybody.
func HasReaders(acl *pb.ACL) bool { return len(acl.GetAllow()) > 0 || len(acl.GetListsDigest()) > 0 }

// compareWrite returns the outcome of incoming against v. The higher version wins, and at equal versions a removal does.
func (v *Value) compareWrite(incoming *Value) pb.Outcome {
	switch {
	case incoming.Version > v.Version:
		return applied
	case incoming.Version < v.Version:
		if incoming.IsPresent && (fault.IsInjected(fault.ApplyOlderVersions) && v.IsPresent || fault.IsInjected(fault.ForgetTombstones) && !v.IsPresent) {
			return applied
		}
		return superseded
	case v.IsPresent && !incoming.IsPresent:
		return applied
	case !v.IsPresent && incoming.IsPresent:
		return superseded
	case bytes.Equal(v.TextDigest, incoming.TextDigest) && bytes.Equal(v.Attributes, incoming.Attributes) && document.HaveEqualLists(v.ACL, incoming.ACL):
		return duplicate
	default:
		return versionConflict
	}
}

// Register is a document's content, attribute update or ACL, or a membership.
type Register struct {
	Value
	// Repair is nil for an open register of epoch 0. It is replaced, and never modified.
	Repair *pb.RepairState
	// Timestamp is that of the last change of Value or Repair.
	Timestamp uint64
}

// IsClosed reports whether the value may be wrong, so that it must grant no access.
func (r Register) IsClosed() bool { return IsClosed(r.Repair) }

// write is the part of an operation that concerns one register.
type write struct {
	Value
	// epoch and repairToken are 0 unless the sender has named them.
	epoch, repairToken uint64
	timestamp          uint64
	// isVersion4 selects the results of record version 4.
	isVersion4 bool
}

// applyWrite stores incoming if outcome, its result by version alone, is applied and no repair forbids it. It returns the final outcome.
func (r *Register) applyWrite(incoming *write, outcome pb.Outcome, mayRevoke bool) pb.Outcome {
	switch {
	case incoming.repairToken != 0 && incoming.repairToken != r.Repair.GetToken():
		return epochConflict
	case outcome == versionConflict:
		return outcome
	case outcome == applied && incoming.repairToken == 0 && r.isFenced(incoming.Version, incoming.epoch):
		if mayRevoke {
			r.closeUntilReplaced(incoming)
		}
		return fenced
	case outcome == applied:
		r.Value, r.Timestamp = incoming.Value, incoming.timestamp
		if version := r.Repair.GetRefusedVersion(); version != 0 && version <= r.Version {
			if r.copyRepair(incoming.timestamp).RefusedVersion = 0; r.Repair.Epoch == 0 {
				r.Repair = nil
			}
		}
	}
	if incoming.repairToken != 0 && r.Repair.IsRepairing {
		r.copyRepair(incoming.timestamp).IsRepairing = false
	}
	return outcome
}
