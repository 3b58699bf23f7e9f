package store

import (
	"bytes"
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// An attribute update has a version from the content's sequence, but is a register of its own: it overrides the
// attributes while its version is above the content's. So it commutes with puts and deletes, and never makes a document live.
// It shares the content's repair count.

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

func (d Document) getAttributeRegister() register {
	return newRegister(write{version: d.AttributeUpdate.GetVersion()}, d.AttributeUpdate.GetHistory(), false)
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

func (d Document) describeAttributeUpdate() *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: d.Org, Id: d.ID,
		Version: d.AttributeUpdate.Version, Content: &pb.Content{Attributes: d.AttributeUpdate.Attributes},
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
