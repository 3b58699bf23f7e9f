package store

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
)

// Document is the registers of one document, with its identity.
type Document struct {
	Key     keyspace.Key
	Org, ID string
	*pb.StoredDocument
}

// IsLive reports whether the document has content and is not deleted. A live document is indexed, even while it is hidden.
func (d Document) IsLive() bool { return d.TextTimestamp != 0 }

// IsContentClosed reports whether the content awaits a repair, so that no read returns it.
func (d Document) IsContentClosed() bool { return register.IsClosed(d.ContentRepair) }

// IsACLClosed reports whether the ACL awaits a repair, so that it allows nobody.
func (d Document) IsACLClosed() bool { return register.IsClosed(d.AclRepair) }

// IsAwaiting reports whether the document is hidden only because its permissions are for another version of its content.
func (d Document) IsAwaiting() bool { return d.IsHidden() && !d.IsContentClosed() && !d.IsACLClosed() }

// IsHidden reports whether the document is live, but no user may read it, whatever its ACL says.
func (d Document) IsHidden() bool {
	return d.IsLive() && (d.IsContentClosed() || d.IsACLClosed() || d.Bounds != nil && !register.DecodeBounds(d.Bounds).ContainsVersions(d.Version, d.GetVisibleVersion()))
}

// GetTextKey returns the key of a live document's text.
func (d Document) GetTextKey() TextKey { return TextKey{d.Key, keyspace.Timestamp(d.TextTimestamp)} }

// GetLastTimestamp returns the timestamp of the last change of any of its registers.
func (d Document) GetLastTimestamp() keyspace.Timestamp {
	return keyspace.Timestamp(max(d.ContentTimestamp, d.AclTimestamp, d.AttributeUpdate.GetTimestamp(), d.BoundsTimestamp))
}

// hasAttributeUpdate is false for the superseded updates that records before version 4 keep.
func (d Document) hasAttributeUpdate() bool { return d.AttributeUpdate.GetTimestamp() != 0 }

// GetVisibleVersion returns the version that readers see: that of the attribute update, if there is one.
func (d Document) GetVisibleVersion() int64 {
	if d.hasAttributeUpdate() {
		return d.AttributeUpdate.Version
	}
	return d.Version
}

// GetVisibleAttributes returns the attributes of GetVisibleVersion.
func (d Document) GetVisibleAttributes() []byte {
	if d.hasAttributeUpdate() {
		return d.AttributeUpdate.Attributes
	}
	return d.Attributes
}

// GetContentRepairState includes the repairs of records before version 4.
func (d Document) GetContentRepairState() *pb.RepairState {
	return cmp.Or(d.ContentRepair, document.ConvertLegacyRepair(d.ContentHistory.GetRepair(), d.Version))
}

// GetACLRepairState is GetContentRepairState for the ACL.
func (d Document) GetACLRepairState() *pb.RepairState {
	return cmp.Or(d.AclRepair, document.ConvertLegacyRepair(d.AclHistory.GetRepair(), d.Acl.GetVersion()))
}

func (d Document) getRegisters() register.State {
	content := register.Value{Version: d.Version, IsPresent: d.IsLive(), TextBytes: d.TextBytes, TextDigest: d.TextDigest, Attributes: d.Attributes}
	state := register.State{
		Content: register.Register{Value: content, Repair: d.GetContentRepairState(), Timestamp: d.ContentTimestamp},
		ACL:     register.Register{Value: register.NewACLValue(d.Acl), Repair: d.GetACLRepairState(), Timestamp: d.AclTimestamp},
		Bounds:  register.DecodeBounds(d.Bounds), BoundsTimestamp: d.BoundsTimestamp, InvalidLineHashes: d.InvalidLineHashes,
	}
	if update := d.AttributeUpdate; d.hasAttributeUpdate() {
		state.Attributes = register.Register{Value: register.NewAttributesValue(update.Version, update.Attributes), Timestamp: update.Timestamp}
	}
	return state
}

// encodeRegisters is the inverse of getRegisters, except for the text timestamp.
func encodeRegisters(state *register.State) *pb.StoredDocument {
	content := &state.Content
	stored := &pb.StoredDocument{
		Version: content.Version, TextBytes: content.TextBytes, TextDigest: content.TextDigest, Attributes: content.Attributes,
		ContentRepair: content.Repair, ContentTimestamp: content.Timestamp,
		Acl: state.ACL.ACL, AclRepair: state.ACL.Repair, AclTimestamp: state.ACL.Timestamp,
		Bounds: state.Bounds.Encode(), BoundsTimestamp: state.BoundsTimestamp, InvalidLineHashes: state.InvalidLineHashes,
	}
	if update := &state.Attributes; update.Version != 0 {
		stored.AttributeUpdate = &pb.AttributeUpdate{Version: update.Version, Timestamp: update.Timestamp, Attributes: update.Attributes}
	}
	return stored
}

// getPosition returns 0 for a register without a value or an epoch. If a record before version 4 has reset it, its reset row has the entry.
func getPosition(version int64, repair *pb.RepairState, timestamp uint64) uint64 {
	if version == 0 && repair == nil {
		return 0
	}
	return timestamp
}

func (d Document) listPositions() positionList {
	return positionList{
		getPosition(d.Version, d.ContentRepair, d.ContentTimestamp), getPosition(d.Acl.GetVersion(), d.AclRepair, d.AclTimestamp),
		d.AttributeUpdate.GetTimestamp(), d.BoundsTimestamp,
	}
}

// storedText is a text that a document refers to, unless timestamp is 0.
type storedText struct {
	timestamp uint64
	byteCount uint32
}

// listTexts returns the current text, and a superseded one that a record before version 4 has kept. They can be equal.
func (d Document) listTexts() [2]storedText {
	kept := d.ContentHistory.GetDirectValue()
	return [2]storedText{{d.TextTimestamp, d.TextBytes}, {kept.GetTextTimestamp(), kept.GetContent().GetTextBytes()}}
}

// Membership is the register that says whether Principal is a member of Group.
type Membership struct {
	Org, Group, Principal string
	*pb.StoredMembership
}

// IsClosed reports whether the membership awaits a repair. Whatever its value, it then satisfies every deny and no allow.
func (m Membership) IsClosed() bool { return register.IsClosed(m.Repair) }

// GetRepairState includes the repairs of records before version 4.
func (m Membership) GetRepairState() *pb.RepairState {
	return cmp.Or(m.Repair, document.ConvertLegacyRepair(m.History.GetRepair(), m.Version))
}

// IsMember reports whether the membership satisfies an allow.
func (m Membership) IsMember() bool { return !m.Removed && !m.IsClosed() }

func (m Membership) listPositions() positionList {
	return positionList{getPosition(m.Version, m.Repair, m.Timestamp)}
}
