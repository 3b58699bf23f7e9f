package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// The legacy files apply records up to this format version. After an upgrade, a replica replays records that its peers
// have applied with an earlier release. Outcomes and positions enter the digest, so these rules must never change.
const maxLegacyRecordVersion = 1

// countLegacyPositions counts one timestamp for the write, and three for each reset that it can cause.
func countLegacyPositions(operation *pb.Operation) keyspace.Timestamp {
	switch {
	case operation.StuckVersion != 0:
		return 2
	case operation.Repair != nil || operation.AclRepair != nil:
		return 7
	default:
		return 1
	}
}

func (b *Batch) applyLegacyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	switch {
	case operation.StuckVersion != 0:
		return b.applyRepair(operation, timestamp)
	case isReset(operation):
		return b.applyReset(operation, timestamp)
	}
	if err := b.replayRepairs(operation, timestamp-1); err != nil {
		return nil, err
	}
	return b.mergeOperation(operation, timestamp, nil)
}

// mergeOperation decides a write against its register, or against replacement if that is not nil.
func (b *Batch) mergeOperation(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) (*pb.WriteResult, error) {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_PUT, pb.OperationKind_OPERATION_KIND_DELETE, pb.OperationKind_OPERATION_KIND_SET_ACL:
		return b.applyToDocument(operation, timestamp, replacement)
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER:
		return b.applyToMembership(operation, timestamp, replacement)
	case pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES:
		return b.applyToAttributes(operation, timestamp)
	default:
		return nil, newUnknownKindError(operation)
	}
}

func (b *Batch) applyToDocument(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) (*pb.WriteResult, error) {
	document, err := b.takeDocument(operation.Org, operation.Id)
	if err != nil {
		return nil, err
	}
	content, acl := decision{history: document.ContentHistory}, decision{history: document.AclHistory}
	isSetACL, aclRepair := operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL, operation.AclRepair
	if isSetACL {
		aclRepair = operation.Repair
	} else {
		incoming := operation.Content
		content = b.decideWrite(*cmp.Or(replacement, new(document.getContentRegister())),
			write{version: operation.Version, isRemoval: incoming == nil}, getOrigin(operation, operation.Repair),
			bytes.Equal(document.TextDigest, incoming.GetTextDigest()) && bytes.Equal(document.Attributes, incoming.GetAttributes()))
	}
	if incoming := operation.Acl; incoming != nil {
		acl = b.decideWrite(*cmp.Or(replacement, new(document.getACLRegister())), newACLWrite(incoming), getOrigin(operation, aclRepair),
			slices.Equal(document.Acl.GetAllow(), incoming.Allow) && slices.Equal(document.Acl.GetDeny(), incoming.Deny) &&
				bytes.Equal(document.Acl.GetListsDigest(), incoming.ListsDigest))
	}
	switch {
	case content.outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		acl.outcome = pb.Outcome_OUTCOME_UNSPECIFIED
	case acl.outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		content.outcome = acl.outcome
	case content.isApplied() || acl.isApplied():
		document.ContentHistory, document.AclHistory = content.history, acl.history
		err = errors.Join(b.writeDocument(document, operation, timestamp, content.isApplied(), acl.isApplied()),
			b.setPosition(timestamp, document.encodeKey()))
	case content.history != document.ContentHistory || acl.history != document.AclHistory:
		document.ContentHistory, document.AclHistory = content.history, acl.history
		err = setMessage(b.batch, document.encodeKey(), document.StoredDocument)
	}
	if isSetACL {
		return &pb.WriteResult{Outcome: acl.outcome, Version: document.Acl.GetVersion(), Timestamp: document.AclTimestamp}, err
	}
	return &pb.WriteResult{
		Outcome: content.outcome, AclOutcome: acl.outcome, Version: document.Version, Timestamp: document.ContentTimestamp,
	}, err
}

// writeDocument updates document in place and stores it. The caller writes the position at timestamp.
func (b *Batch) writeDocument(document Document, operation *pb.Operation, timestamp keyspace.Timestamp, setsContent, setsACL bool) error {
	previousText, previousTextBytes, previousPositions := document.GetTextKey(), document.TextBytes, document.getPositions()
	if setsACL {
		document.Acl, document.AclTimestamp = operation.Acl, uint64(timestamp)
	}
	if setsContent {
		content := operation.Content
		if content == nil {
			document.TextTimestamp = 0
		} else if !document.IsLive() || !bytes.Equal(document.TextDigest, content.TextDigest) {
			document.TextTimestamp = uint64(timestamp)
			name := appendName(make([]byte, 0, 64), document.ID)
			b.texts.addText(document.GetTextKey().encode(tableTexts), name, content.Text)
		}
		document.Version, document.ContentTimestamp = operation.Version, uint64(timestamp)
		document.TextBytes, document.TextDigest, document.Attributes = content.GetTextBytes(), content.GetTextDigest(), content.GetAttributes()
		document.supersedeAttributeUpdate()
	}
	err := setMessage(b.batch, document.encodeKey(), document.StoredDocument)
	if previousText.Timestamp != 0 && previousText != document.GetTextKey() {
		err = errors.Join(err, b.discardText(previousText, previousTextBytes))
	}
	positions := document.getPositions()
	for _, previous := range previousPositions {
		if !slices.Contains(positions[:], previous) {
			err = errors.Join(err, b.deletePosition(previous))
		}
	}
	b.addUpdate(Update{Document: document, PreviousTextTimestamp: previousText.Timestamp, Timestamp: timestamp})
	return err
}

func (b *Batch) applyToMembership(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) (*pb.WriteResult, error) {
	membership, err := b.getMembership(operation.Org, operation.Id, operation.Principal)
	if err != nil {
		return nil, err
	}
	incoming := write{version: operation.Version, isRemoval: operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER}
	decided := b.decideWrite(*cmp.Or(replacement, new(membership.getRegister())), incoming, getOrigin(operation, operation.Repair), true)
	if decided.isApplied() {
		membership.History = decided.history
		err = errors.Join(b.writeMembership(membership, incoming, timestamp), b.setPosition(timestamp, membership.encodeKey()))
	} else if decided.history != membership.History {
		membership.History = decided.history
		err = setMessage(b.batch, membership.encodeKey(), membership.StoredMembership)
	}
	return &pb.WriteResult{Outcome: decided.outcome, Version: membership.Version, Timestamp: membership.Timestamp}, err
}

func (b *Batch) applyToAttributes(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	document, err := b.takeDocument(operation.Org, operation.Id)
	if err != nil {
		return nil, err
	}
	outcome := pb.Outcome_OUTCOME_SUPERSEDED
	if source := getOrigin(operation, operation.Repair); !source.precedesRepair(document.ContentHistory) {
		outcome, err = b.mergeAttributes(document, operation, source, timestamp)
	}
	return &pb.WriteResult{
		Outcome: outcome, Version: document.GetVisibleVersion(),
		Timestamp: max(document.ContentTimestamp, document.AttributeUpdate.GetTimestamp()),
	}, err
}

func (b *Batch) mergeAttributes(
	document Document, operation *pb.Operation, source origin, timestamp keyspace.Timestamp,
) (pb.Outcome, error) {
	attributes, previous := operation.Content.GetAttributes(), document.AttributeUpdate
	if operation.Version == document.Version && document.IsLive() && !document.hasAttributeUpdate() {
		return document.getContentRegister().resolveWrite(write{version: operation.Version}, bytes.Equal(attributes, document.Attributes)), nil
	}
	// An update that the content supersedes leaves only its version, for a later repair.
	isVisible := operation.Version > document.Version
	decided := b.decideWrite(document.getAttributeRegister(), write{version: operation.Version}, source,
		!isVisible || bytes.Equal(attributes, previous.GetAttributes()))
	update := &pb.AttributeUpdate{
		Version: max(previous.GetVersion(), operation.Version), History: decided.history,
		Timestamp: previous.GetTimestamp(), Attributes: previous.GetAttributes(),
	}
	document.AttributeUpdate = update
	var err error
	if !isVisible {
		decided.outcome = pb.Outcome_OUTCOME_SUPERSEDED
	} else if decided.isApplied() {
		update.Timestamp, update.Attributes = uint64(timestamp), attributes
		err = errors.Join(b.deletePosition(previous.GetTimestamp()), b.setPosition(timestamp, document.encodeKey()))
		b.addUpdate(Update{Document: document, PreviousTextTimestamp: document.GetTextKey().Timestamp, Timestamp: timestamp})
	}
	return decided.outcome, errors.Join(err, setMessage(b.batch, document.encodeKey(), document.StoredDocument))
}

// supersedeAttributeUpdate drops the payload of an update that the content's version has reached.
func (d Document) supersedeAttributeUpdate() {
	if update := d.AttributeUpdate; d.hasAttributeUpdate() && update.Version <= d.Version {
		d.AttributeUpdate = &pb.AttributeUpdate{Version: update.Version, History: update.History}
	}
}

// removeAttributeUpdate must precede a repair or reset of id, which updates the catalog. It returns
// the update if that is visible and a write of the source system.
func (b *Batch) removeAttributeUpdate(id registerID) (removed *pb.Operation, err error) {
	if id.resetKind != resetContent {
		return nil, nil
	}
	document, err := b.takeDocument(id.org, id.id)
	if err != nil || document.AttributeUpdate == nil {
		return nil, err
	}
	if document.hasAttributeUpdate() && !document.getAttributeRegister().isReplayed {
		removed = document.describeAttributeUpdate()
	}
	err = b.deletePosition(document.AttributeUpdate.Timestamp)
	document.AttributeUpdate = nil
	return removed, errors.Join(err, setMessage(b.batch, document.encodeKey(), document.StoredDocument))
}
