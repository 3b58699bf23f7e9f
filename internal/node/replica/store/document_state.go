package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file converts between a stored document and the states of its registers.

func (r Reader) loadContent(document Document) (*registerState, error) {
	var value, update *pb.RegisterValue
	if document.IsLive() {
		value = &pb.RegisterValue{Version: document.Version, Content: document.describePut().Content, TextTimestamp: document.TextTimestamp}
	}
	if document.hasAttributeUpdate() {
		update = &pb.RegisterValue{Version: document.AttributeUpdate.Version, Content: document.describeAttributeUpdate().Content}
	}
	state, err := r.loadRegister(registerID{resetContent, document.Org, document.ID, ""}, document.getContentRegister(), value)
	if err == nil {
		state.updates, err = loadWrites(document.getAttributeRegister(), update)
	}
	return state, err
}

func (r Reader) loadACL(document Document) (*registerState, error) {
	return r.loadRegister(registerID{resetACL, document.Org, document.ID, ""}, document.getACLRegister(), newACLValue(document.Acl))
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
func (b *Batch) storeDocument(document Document, content, acl *registerState, isUpdate bool, timestamp keyspace.Timestamp) (err error) {
	previousTexts, previousPositions, previousTimestamp := document.listTexts(), document.getPositions(), document.GetLastTimestamp()
	contentHistory, aclHistory, update := document.ContentHistory, document.AclHistory, document.AttributeUpdate
	var hasNewRepairs bool
	if content != nil {
		contentTimestamp, updateTimestamp := timestamp, timestamp-updateOffset
		if isUpdate {
			updateTimestamp = timestamp
		}
		// Only a put can share its position, with its ACL.
		if hasNewRepairs = content.hasNewRepairs; hasNewRepairs && (isUpdate || acl != nil && content.getVisibleWrite().isRemoval) {
			contentTimestamp -= contentOffset
		}
		err = errors.Join(b.storeReset(content, timestamp-resetOffset), b.setContent(document, content, contentTimestamp))
		document.setAttributeUpdate(content, updateTimestamp)
	}
	if acl != nil {
		if current := acl.getVisibleWrite(); acl.hasNewValue {
			if document.Acl, document.AclTimestamp = current.value.GetAcl(), uint64(timestamp); current.isRemoval {
				document.Acl = &pb.ACL{Version: current.version}
			}
		}
		document.AclHistory, hasNewRepairs = acl.buildHistory(), hasNewRepairs || acl.hasNewRepairs
		err = errors.Join(err, b.storeReset(acl, timestamp-aclResetOffset))
	}
	if lastTimestamp := document.GetLastTimestamp(); lastTimestamp != previousTimestamp {
		// In the feed, a put has the document's later ACL.
		b.DependentTimestamp = max(b.DependentTimestamp, previousTimestamp)
		b.addUpdate(Update{
			Document: document, PreviousTextTimestamp: keyspace.Timestamp(previousTexts[0].timestamp), Timestamp: lastTimestamp, isReset: hasNewRepairs,
		})
	} else if contentHistory.EqualVT(document.ContentHistory) && aclHistory.EqualVT(document.AclHistory) && update.EqualVT(document.AttributeUpdate) {
		return err
	}
	key := document.encodeKey()
	return errors.Join(err, setMessage(b.batch, key, document.StoredDocument),
		b.discardTexts(document.Key, previousTexts, document.listTexts()), b.movePositions(key, previousPositions, document.getPositions()))
}

func (b *Batch) movePositions(key []byte, previous, current [3]uint64) (err error) {
	for i := range previous {
		if !slices.Contains(current[:], previous[i]) {
			err = errors.Join(err, b.deletePosition(previous[i]))
		}
		if current[i] != 0 && !slices.Contains(previous[:], current[i]) {
			err = errors.Join(err, b.setPosition(keyspace.Timestamp(current[i]), key))
		}
	}
	return err
}

func (b *Batch) setContent(document Document, content *registerState, timestamp keyspace.Timestamp) (err error) {
	if current := content.getVisibleWrite(); content.hasNewValue {
		if document.TextTimestamp, err = b.storeText(document, current.value, timestamp); err != nil {
			return err
		}
		value := current.value.GetContent()
		document.Version, document.ContentTimestamp = current.version, uint64(timestamp)
		document.TextBytes, document.TextDigest, document.Attributes = value.GetTextBytes(), value.GetTextDigest(), value.GetAttributes()
	}
	document.ContentHistory = content.buildHistory()
	if direct := document.ContentHistory.DirectValue; direct != nil && direct.TextTimestamp == 0 {
		// The operation is a direct put that a replayed one supersedes.
		direct.TextTimestamp, err = b.storeText(document, direct, timestamp)
		direct.Content = &pb.Content{TextBytes: direct.Content.TextBytes, TextDigest: direct.Content.TextDigest, Attributes: direct.Content.Attributes}
	}
	return err
}

func (d Document) setAttributeUpdate(content *registerState, timestamp keyspace.Timestamp) {
	previousTimestamp := d.AttributeUpdate.GetTimestamp()
	if d.AttributeUpdate = nil; len(content.updates) == 0 {
		return
	}
	visible, direct := content.getVisibleUpdate(), content.updates.getHighestDirect()
	d.AttributeUpdate = &pb.AttributeUpdate{Version: content.updates.getHighest().version}
	content.updates = content.updates.compactWrites(content.recordVersion)
	d.AttributeUpdate.History = &pb.RegisterHistory{Writes: content.updates.encodeWrites()}
	if direct.value != visible && (d.IsLive() || d.ContentHistory.DirectValue != nil) && direct.version > content.writes.getHighestDirect().version {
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
func (b *Batch) storeText(document Document, value *pb.RegisterValue, timestamp keyspace.Timestamp) (_ uint64, err error) {
	if value == nil {
		return 0, nil
	} else if document.IsLive() && bytes.Equal(document.TextDigest, value.Content.TextDigest) {
		return document.TextTimestamp, nil
	}
	text := value.Content.Text
	if value.TextTimestamp != 0 {
		if text, err = b.copyText(TextKey{document.Key, keyspace.Timestamp(value.TextTimestamp)}); err != nil {
			return 0, err
		}
	}
	b.texts.addText(TextKey{document.Key, timestamp}.encode(tableTexts), appendName(make([]byte, 0, 64), document.ID), text)
	return uint64(timestamp), nil
}

// copyText also finds a text that the batch has written.
func (b *Batch) copyText(key TextKey) (copied []byte, err error) {
	consume := func(_, text []byte) error {
		copied = bytes.Clone(text)
		return nil
	}
	encodedKey := key.encode(tableTexts)
	if index := slices.IndexFunc(b.texts.keys, func(pending []byte) bool { return bytes.Equal(pending, encodedKey) }); index >= 0 {
		err = consumeRecord(b.texts.records.GetValue(index), consume)
	} else {
		err = b.ReadText(key, consume)
	}
	return copied, err
}

// storedText is a text that a document refers to, unless timestamp is 0.
type storedText struct {
	timestamp uint64
	byteCount uint32
}

// listTexts returns the current text and that of the superseded direct put. They can be equal.
func (d Document) listTexts() [2]storedText {
	direct := d.ContentHistory.GetDirectValue()
	return [2]storedText{{d.TextTimestamp, d.TextBytes}, {direct.GetTextTimestamp(), direct.GetContent().GetTextBytes()}}
}

// discardTexts discards the texts of previous that are not in current.
func (b *Batch) discardTexts(key keyspace.Key, previous, current [2]storedText) (err error) {
	for _, text := range slices.Compact(previous[:]) {
		if text.timestamp != 0 && !slices.Contains(current[:], text) {
			err = errors.Join(err, b.discardText(TextKey{key, keyspace.Timestamp(text.timestamp)}, text.byteCount))
		}
	}
	return err
}
