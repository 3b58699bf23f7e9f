package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
)

// An entry of the position index has two readers. The feed gets a write, and a backup the registers' whole states.

// positionEntry is the row that an entry names. One of its fields is set.
type positionEntry struct {
	document   Document
	membership Membership
	// reset is from a record before version 4.
	erasure, reset *pb.Operation
}

func (r Reader) readPositionEntry(registerKey []byte, timestamp uint64) (entry positionEntry, err error) {
	var org, id, principal []byte
	switch registerKey[0] {
	case tableErasures:
		err = decodeRegisterKey(registerKey, &org)
		entry.erasure = &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: string(org), Version: 1}
	case tableResets:
		var found bool
		found, err = r.readValue(registerKey, func(value []byte) (err error) {
			entry.reset, _, err = decodeReset(registerKey, value)
			return err
		})
		if err == nil && !found {
			err = fmt.Errorf("%w: the reset at timestamp %d has no row", ErrCorrupt, timestamp)
		}
	case tableMemberships:
		if err = decodeRegisterKey(registerKey, &org, &id, &principal); err == nil {
			entry.membership, err = r.GetMembership(string(org), string(id), string(principal))
		}
	default:
		if err = decodeRegisterKey(registerKey, &org, &id); err != nil {
			return entry, err
		}
		entry.document, err = r.readDocument(string(org), string(id))
		if positions := entry.document.listPositions(); err == nil && !slices.Contains(positions[:], timestamp) {
			err = fmt.Errorf("%w: no register of document %q has timestamp %d", ErrCorrupt, id, timestamp)
		}
	}
	return entry, err
}

// buildState returns the INSTALL or ERASE_ORG that reproduces the registers which last changed at timestamp, or nil if
// the entry has no state. It passes the size of a text, attributes or an ACL to admit before it reads them.
func (r Reader) buildState(registerKey []byte, timestamp uint64, admit func(byteCount int) error) (*pb.Operation, error) {
	entry, err := r.readPositionEntry(registerKey, timestamp)
	if err != nil || entry.erasure != nil || entry.reset != nil {
		return entry.erasure, err
	}
	state := &pb.RegisterState{}
	if m := entry.membership; m.StoredMembership != nil {
		state.Membership = &pb.MembershipState{Version: m.Version, IsMember: !m.Removed, Repair: m.GetRepairState()}
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: m.Org, Id: m.Group, Principal: m.Principal, State: state}, nil
	}
	document, update, byteCount := entry.document, entry.document.getRegisters().Attributes, 0
	// The content of the synonyms' row has only the state of their repair, which belongs to each of their lines.
	if document.ContentTimestamp == timestamp || document.ID == keyspace.SynonymsID && document.GetContentRepairState() != nil {
		state.Content = &pb.ContentState{Version: document.Version, Repair: document.GetContentRepairState()}
		byteCount += int(document.TextBytes) + len(document.Attributes)
	}
	// A repair of the content removes the attribute update, and with it that register's position.
	if state.Content != nil || update.Timestamp == timestamp {
		state.Attributes = &pb.AttributesState{Version: update.Version, Attributes: update.Attributes}
		byteCount += len(update.Attributes)
	}
	if document.AclTimestamp == timestamp {
		state.Acl = &pb.ACLState{Repair: document.GetACLRepairState()}
		byteCount += document.GetACLBytes()
	}
	if document.BoundsTimestamp == timestamp {
		if state.Bounds = document.Bounds; state.Bounds == nil {
			state.Bounds = &pb.VersionBounds{}
		}
	}
	if err = admit(byteCount); err == nil && state.Content != nil && document.IsLive() {
		state.Content.Content, err = r.readContent(document)
	}
	if err == nil && state.Acl != nil && document.Acl.GetVersion() != 0 {
		state.Acl.Acl, err = r.ReadACL(document)
	}
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: document.Org, Id: document.ID, State: state}, err
}

// buildChange is buildState for the feed. A closed register is a reset, whose version is the epoch, or 1 at epoch 0.
func (r Reader) buildChange(registerKey []byte, timestamp uint64, admit func(byteCount int) error) (*pb.Operation, error) {
	switch entry, err := r.readPositionEntry(registerKey, timestamp); {
	case err != nil || entry.erasure != nil:
		return entry.erasure, err
	case entry.reset != nil:
		return entry.reset, nil
	case entry.membership.StoredMembership != nil:
		return entry.membership.buildChange(), nil
	default:
		return r.buildDocumentChange(entry.document, timestamp, admit)
	}
}

func (m Membership) buildChange() *pb.Operation {
	change := &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: strings.Clone(m.Org), Id: strings.Clone(m.Group),
		Principal: strings.Clone(m.Principal), Version: m.Version, Epoch: m.GetRepairState().GetEpoch(),
	}
	if m.IsClosed() {
		change.Kind, change.Version = pb.OperationKind_OPERATION_KIND_RESET_MEMBER, max(int64(change.Epoch), 1)
	} else if m.Removed {
		change.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	}
	return change
}

// BuildMembershipChange returns an update of a membership as the feed has it, and whether a repair is involved, so that it may both grant
// and revoke. The change shares no memory with the record.
func (b *Batch) BuildMembershipChange(update Update) (change *pb.Change, isReset bool) {
	timestamp := uint64(update.Timestamp)
	return &pb.Change{Timestamp: timestamp, Operation: update.Membership.buildChange(), AncestorId: uint32(FindAncestor(b.Ancestors, timestamp))}, update.isReset
}

func (r Reader) buildDocumentChange(document Document, timestamp uint64, admit func(byteCount int) error) (_ *pb.Operation, err error) {
	change := &pb.Operation{Org: document.Org, Id: document.ID, Epoch: document.GetContentRepairState().GetEpoch()}
	isContent, isUpdate := document.ContentTimestamp == timestamp, document.AttributeUpdate.GetTimestamp() == timestamp
	awaited := register.DecodeBounds(document.Bounds).OmitReached(document.Version, document.GetVisibleVersion())
	// The feed has no upper bounds, so it treats an ACL that is meant only for an earlier text as closed.
	withholdsACL := document.IsACLClosed() || document.IsLive() && awaited.ExactTextVersion != 0 && document.Version > awaited.ExactTextVersion
	isACL := document.AclTimestamp == timestamp || awaited.ExactTextVersion != 0 && document.Acl.GetVersion() != 0
	// The content of the synonyms' row has only the state of their repair, which is a change while they have no value.
	isSynonyms := document.ID == keyspace.SynonymsID
	isContent = isContent && (!isSynonyms || document.GetVisibleVersion() == 0)
	switch {
	case isContent && document.IsContentClosed():
		change.Kind, change.Version = pb.OperationKind_OPERATION_KIND_RESET_CONTENT, max(int64(change.Epoch), 1)
		// The ACL of a put shares this position, and so has no change of its own.
		if document.AclTimestamp == timestamp {
			if change.Acl, change.AclEpoch = (&pb.ACL{}), document.GetACLRepairState().GetEpoch(); !withholdsACL {
				if err := admit(document.GetACLBytes()); err != nil {
					return nil, err
				}
				change.Acl, err = r.ReadACL(document)
			}
		}
	case isContent && document.IsLive():
		if err := admit(document.GetPutBytes()); err != nil {
			return nil, err
		}
		change, err = r.BuildPut(document)
		if change.Epoch, change.AclEpoch = document.GetContentRepairState().GetEpoch(), document.GetACLRepairState().GetEpoch(); withholdsACL {
			// The ACL may share this position, and then has no reset of its own.
			change.Acl = &pb.ACL{}
		} else if change.Acl.GetVersion() == 0 || document.IsAwaiting() && document.AclTimestamp != timestamp {
			change.Acl = nil
		}
	case isContent:
		change.Kind, change.Version = pb.OperationKind_OPERATION_KIND_DELETE, document.Version
	case isUpdate:
		change.Kind, change.Version = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, document.AttributeUpdate.Version
		change.Content = &pb.Content{Attributes: document.AttributeUpdate.Attributes}
		if isSynonyms {
			change.Kind = pb.OperationKind_OPERATION_KIND_SET_SYNONYMS
		}
		err = admit(change.SizeVT())
	case isACL && (withholdsACL || document.Acl.GetVersion() == 0):
		// A restore can install an ACL without a value.
		change.Kind, change.Epoch = pb.OperationKind_OPERATION_KIND_RESET_ACL, document.GetACLRepairState().GetEpoch()
		change.Version = max(int64(change.Epoch), 1)
	case isACL:
		if err := admit(document.GetACLBytes()); err != nil {
			return nil, err
		}
		change.Kind, change.Epoch = pb.OperationKind_OPERATION_KIND_SET_ACL, document.GetACLRepairState().GetEpoch()
		change.Acl, err = r.ReadACL(document)
	case awaited.AwaitedVersion != 0 || awaited.AwaitedAttributesVersion != 0:
		change.Kind, change.Version, change.AwaitedAttributesVersion = pb.OperationKind_OPERATION_KIND_AWAIT_TEXT, awaited.AwaitedVersion, awaited.AwaitedAttributesVersion
		return change, nil
	default:
		return nil, nil
	}
	// The bounds can share any change's position, and then have no change of their own.
	change.AwaitedVersion, change.AwaitedAttributesVersion = awaited.AwaitedVersion, awaited.AwaitedAttributesVersion
	return change, err
}
