package legacy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// The version1 files apply the records up to this format version, which the names in this package call legacy records.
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

func (r *Row) applyLegacyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	switch {
	case operation.StuckVersion != 0:
		return r.applyRepair(operation, timestamp)
	case isReset(operation):
		return r.applyReset(operation, timestamp)
	}
	if err := r.replayRepairs(operation, timestamp-1); err != nil {
		return nil, err
	}
	return r.mergeOperation(operation, timestamp, nil)
}

// mergeOperation decides a write against its register, or against replacement if that is not nil.
func (r *Row) mergeOperation(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) (*pb.WriteResult, error) {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_PUT, pb.OperationKind_OPERATION_KIND_DELETE, pb.OperationKind_OPERATION_KIND_SET_ACL:
		return r.applyToDocument(operation, timestamp, replacement)
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER:
		return r.applyToMembership(operation, timestamp, replacement), nil
	case pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES:
		return r.applyToAttributes(operation, timestamp), nil
	default:
		return nil, newUnknownKindError(operation)
	}
}

func (r *Row) applyToDocument(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) (*pb.WriteResult, error) {
	document := r.readDocument()
	content, acl := decision{history: document.ContentHistory}, decision{history: document.AclHistory}
	isSetACL, aclRepair := operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL, operation.AclRepair
	if isSetACL {
		aclRepair = operation.Repair
	} else {
		incoming := operation.Content
		content = r.decideWrite(*cmp.Or(replacement, new(document.getContentRegister())),
			write{version: operation.Version, isRemoval: incoming == nil}, getOrigin(operation, operation.Repair),
			bytes.Equal(document.TextDigest, incoming.GetTextDigest()) && bytes.Equal(document.Attributes, incoming.GetAttributes()))
	}
	if incoming := operation.Acl; incoming != nil {
		acl = r.decideWrite(*cmp.Or(replacement, new(document.getACLRegister())), newACLWrite(incoming), getOrigin(operation, aclRepair),
			slices.Equal(document.Acl.GetAllow(), incoming.Allow) && slices.Equal(document.Acl.GetDeny(), incoming.Deny) &&
				bytes.Equal(document.Acl.GetListsDigest(), incoming.ListsDigest))
	}
	var err error
	switch {
	case content.outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		acl.outcome = pb.Outcome_OUTCOME_UNSPECIFIED
	case acl.outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		content.outcome = acl.outcome
	case content.isApplied() || acl.isApplied():
		document.ContentHistory, document.AclHistory = content.history, acl.history
		err = r.writeDocument(document, operation, timestamp, content.isApplied(), acl.isApplied())
	case content.history != document.ContentHistory || acl.history != document.AclHistory:
		document.ContentHistory, document.AclHistory = content.history, acl.history
		r.Document = document.StoredDocument
	}
	if isSetACL {
		return &pb.WriteResult{Outcome: acl.outcome, Version: document.Acl.GetVersion(), Timestamp: document.AclTimestamp}, err
	}
	return &pb.WriteResult{
		Outcome: content.outcome, AclOutcome: acl.outcome, Version: document.Version, Timestamp: document.ContentTimestamp,
	}, err
}

// writeDocument updates document in place and stores it.
func (r *Row) writeDocument(document storedDocument, operation *pb.Operation, timestamp keyspace.Timestamp, setsContent, setsACL bool) (err error) {
	if setsACL {
		document.Acl, document.AclTimestamp = operation.Acl, uint64(timestamp)
	}
	if setsContent {
		content := operation.Content
		if content == nil {
			document.TextTimestamp = 0
		} else if !document.isLive() || !bytes.Equal(document.TextDigest, content.TextDigest) {
			document.TextTimestamp = uint64(timestamp)
			err = r.Storage.WriteText(content.Text, 0, timestamp)
		}
		document.Version, document.ContentTimestamp = operation.Version, uint64(timestamp)
		document.TextBytes, document.TextDigest, document.Attributes = content.GetTextBytes(), content.GetTextDigest(), content.GetAttributes()
		document.supersedeAttributeUpdate()
	}
	r.Document = document.StoredDocument
	return err
}

func (r *Row) applyToMembership(operation *pb.Operation, timestamp keyspace.Timestamp, replacement *register) *pb.WriteResult {
	membership := r.readMembership()
	incoming := write{version: operation.Version, isRemoval: operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER}
	decided := r.decideWrite(*cmp.Or(replacement, new(membership.getRegister())), incoming, getOrigin(operation, operation.Repair), true)
	if decided.isApplied() {
		membership.History = decided.history
		r.writeMembership(membership, incoming, timestamp)
	} else if decided.history != membership.History {
		membership.History = decided.history
		r.Membership = membership.StoredMembership
	}
	return &pb.WriteResult{Outcome: decided.outcome, Version: membership.Version, Timestamp: membership.Timestamp}
}

func (r *Row) applyToAttributes(operation *pb.Operation, timestamp keyspace.Timestamp) *pb.WriteResult {
	document := r.readDocument()
	outcome := pb.Outcome_OUTCOME_SUPERSEDED
	if source := getOrigin(operation, operation.Repair); !source.precedesRepair(document.ContentHistory) {
		outcome = r.mergeAttributes(document, operation, source, timestamp)
	}
	return &pb.WriteResult{
		Outcome: outcome, Version: document.getVisibleVersion(),
		Timestamp: max(document.ContentTimestamp, document.AttributeUpdate.GetTimestamp()),
	}
}

func (r *Row) mergeAttributes(
	document storedDocument, operation *pb.Operation, source origin, timestamp keyspace.Timestamp,
) pb.Outcome {
	attributes, previous := operation.Content.GetAttributes(), document.AttributeUpdate
	if operation.Version == document.Version && document.isLive() && !document.hasAttributeUpdate() {
		return document.getContentRegister().resolveWrite(write{version: operation.Version}, bytes.Equal(attributes, document.Attributes))
	}
	// An update that the content supersedes leaves only its version, for a later repair.
	isVisible := operation.Version > document.Version
	decided := r.decideWrite(document.getAttributeRegister(), write{version: operation.Version}, source,
		!isVisible || bytes.Equal(attributes, previous.GetAttributes()))
	update := &pb.AttributeUpdate{
		Version: max(previous.GetVersion(), operation.Version), History: decided.history,
		Timestamp: previous.GetTimestamp(), Attributes: previous.GetAttributes(),
	}
	document.AttributeUpdate, r.Document = update, document.StoredDocument
	if !isVisible {
		decided.outcome = pb.Outcome_OUTCOME_SUPERSEDED
	} else if decided.isApplied() {
		update.Timestamp, update.Attributes = uint64(timestamp), attributes
	}
	return decided.outcome
}

// supersedeAttributeUpdate drops the payload of an update that the content's version has reached.
func (d storedDocument) supersedeAttributeUpdate() {
	if update := d.AttributeUpdate; d.hasAttributeUpdate() && update.Version <= d.Version {
		d.AttributeUpdate = &pb.AttributeUpdate{Version: update.Version, History: update.History}
	}
}

// removeAttributeUpdate must precede a repair or reset of id. It returns the update if that is visible and a write of the source system.
func (r *Row) removeAttributeUpdate(id registerID) (removed *pb.Operation) {
	if id.resetKind != resetContent || r.Document.AttributeUpdate == nil {
		return nil
	}
	document := r.readDocument()
	if document.hasAttributeUpdate() && !document.getAttributeRegister().isReplayed {
		removed = document.describeAttributeUpdate()
	}
	document.AttributeUpdate, r.Document = nil, document.StoredDocument
	return removed
}
