package legacy

import (
	"bytes"
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file converts between a stored document and the states of its registers.

func (r *Row) loadContent(document storedDocument) (*registerState, error) {
	var value, update *pb.RegisterValue
	if document.isLive() {
		value = &pb.RegisterValue{Version: document.Version, Content: document.describePut().Content, TextTimestamp: document.TextTimestamp}
	}
	if document.hasAttributeUpdate() {
		update = &pb.RegisterValue{Version: document.AttributeUpdate.Version, Content: document.describeAttributeUpdate().Content}
	}
	state, err := r.loadRegister(registerID{resetContent, document.org, document.id, ""}, document.getContentRegister(), value)
	if err == nil {
		state.updates, err = loadWrites(document.getAttributeRegister(), update)
	}
	return state, err
}

func (r *Row) loadACL(document storedDocument) (*registerState, error) {
	return r.loadRegister(registerID{resetACL, document.org, document.id, ""}, document.getACLRegister(), newACLValue(document.Acl))
}

// newACLValue returns nil for an empty ACL.
func newACLValue(acl *pb.ACL) *pb.RegisterValue {
	if newACLWrite(acl).isRemoval {
		return nil
	}
	return &pb.RegisterValue{Version: acl.Version, Acl: acl}
}

// storeDocument updates document in place from content and acl, of which one may be nil, and stores it. isUpdate tells
// that the operation is an attribute update.
func (r *Row) storeDocument(document storedDocument, content, acl *registerState, isUpdate bool, timestamp keyspace.Timestamp) (err error) {
	previousTimestamp := document.getLastTimestamp()
	contentHistory, aclHistory, update := document.ContentHistory, document.AclHistory, document.AttributeUpdate
	if content != nil {
		contentTimestamp, updateTimestamp := timestamp, timestamp-updateOffset
		if isUpdate {
			updateTimestamp = timestamp
		}
		// Only a put can share its position, with its ACL.
		if content.hasNewRepairs && (isUpdate || acl != nil && content.getVisibleWrite().isRemoval) {
			contentTimestamp -= contentOffset
		}
		err = errors.Join(r.storeReset(content, timestamp-resetOffset), r.setContent(document, content, contentTimestamp))
		document.setAttributeUpdate(content, updateTimestamp)
	}
	if acl != nil {
		if current := acl.getVisibleWrite(); acl.hasNewValue {
			if document.Acl, document.AclTimestamp = current.value.GetAcl(), uint64(timestamp); current.isRemoval {
				document.Acl = &pb.ACL{Version: current.version}
			}
		}
		document.AclHistory = acl.buildHistory()
		err = errors.Join(err, r.storeReset(acl, timestamp-aclResetOffset))
	}
	if document.getLastTimestamp() != previousTimestamp ||
		!contentHistory.EqualVT(document.ContentHistory) || !aclHistory.EqualVT(document.AclHistory) || !update.EqualVT(document.AttributeUpdate) {
		r.Document = document.StoredDocument
	}
	return err
}

func (r *Row) setContent(document storedDocument, content *registerState, timestamp keyspace.Timestamp) (err error) {
	if current := content.getVisibleWrite(); content.hasNewValue {
		if document.TextTimestamp, err = r.storeText(document, current.value, timestamp); err != nil {
			return err
		}
		value := current.value.GetContent()
		document.Version, document.ContentTimestamp = current.version, uint64(timestamp)
		document.TextBytes, document.TextDigest, document.Attributes = value.GetTextBytes(), value.GetTextDigest(), value.GetAttributes()
	}
	document.ContentHistory = content.buildHistory()
	if direct := document.ContentHistory.DirectValue; direct != nil && direct.TextTimestamp == 0 {
		// The operation is a direct put that a replayed one supersedes.
		direct.TextTimestamp, err = r.storeText(document, direct, timestamp)
		direct.Content = &pb.Content{TextBytes: direct.Content.TextBytes, TextDigest: direct.Content.TextDigest, Attributes: direct.Content.Attributes}
	}
	return err
}

func (d storedDocument) setAttributeUpdate(content *registerState, timestamp keyspace.Timestamp) {
	previousTimestamp := d.AttributeUpdate.GetTimestamp()
	if d.AttributeUpdate = nil; len(content.updates) == 0 {
		return
	}
	visible, direct := content.getVisibleUpdate(), content.updates.getHighestDirect()
	d.AttributeUpdate = &pb.AttributeUpdate{Version: content.updates.getHighest().version}
	content.updates = content.updates.compactWrites(content.recordVersion)
	d.AttributeUpdate.History = &pb.RegisterHistory{Writes: content.updates.encodeWrites()}
	if direct.value != visible && (d.isLive() || d.ContentHistory.DirectValue != nil) && direct.version > content.writes.getHighestDirect().version {
		d.AttributeUpdate.History.DirectValue = direct.value
	}
	if visible != nil {
		if d.AttributeUpdate.Timestamp, d.AttributeUpdate.Attributes = previousTimestamp, visible.Content.GetAttributes(); content.hasNewUpdate {
			d.AttributeUpdate.Timestamp = uint64(timestamp)
		}
	}
}

// storeText returns the text timestamp of value, or 0 if that is nil. Unless the text equals the document's, it is written at
// timestamp, even if it is stored already: a generation expects a new text to be later than its watermark.
func (r *Row) storeText(document storedDocument, value *pb.RegisterValue, timestamp keyspace.Timestamp) (_ uint64, err error) {
	if value == nil {
		return 0, nil
	} else if document.isLive() && bytes.Equal(document.TextDigest, value.Content.TextDigest) {
		return document.TextTimestamp, nil
	}
	return uint64(timestamp), r.Storage.WriteText(value.Content.Text, keyspace.Timestamp(value.TextTimestamp), timestamp)
}
