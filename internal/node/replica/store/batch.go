package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Batch applies one log record of one partition atomically. It reads its own writes.
type Batch struct {
	Reader
	batch      *pebble.Batch
	partition  keyspace.PartitionID
	texts      pendingTexts
	garbage    []garbageItem
	erasures   []*pb.Erasure
	prefetched map[string]*pb.StoredDocument // by key

	// Ancestors must be set to those of the partition before an operation is applied.
	Ancestors []*pb.Ancestor
	// IsLegacyRecord must be set for a record whose format version is 0.
	IsLegacyRecord bool

	// Updates lists the registers that the batch changed, in log order.
	Updates []Update
}

// Update is the erasure of ErasedOrg, if that is set, or the new value of a membership, if
// Membership.StoredMembership is set, or else of a document.
type Update struct {
	ErasedOrg  string
	Membership Membership
	Document   Document
	// PreviousTextTimestamp is 0 if Document was not live.
	PreviousTextTimestamp keyspace.Timestamp
	Timestamp             keyspace.Timestamp
	isReset               bool
}

// NewBatch starts a batch, which the caller must close.
func (s *Store) NewBatch(partition keyspace.PartitionID) *Batch {
	batch := s.db.NewIndexedBatch()
	return &Batch{Reader: Reader{batch, s}, batch: batch, partition: partition}
}

// CountPositions returns the number of timestamps that operation may use: one for the write, and three
// for each reset that it can cause.
func CountPositions(operation *pb.Operation) keyspace.Timestamp {
	switch {
	case operation.StuckVersion != 0:
		return 2
	case operation.Repair != nil || operation.AclRepair != nil:
		return 7
	default:
		return 1
	}
}

// ApplyOperation merges operation into its registers. It uses the CountPositions timestamps that end
// with timestamp, which must be greater than all earlier ones of the partition.
func (b *Batch) ApplyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	switch {
	case operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG:
		return b.eraseOrg(operation, timestamp)
	case b.findErasure(operation) != nil:
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_ORG_ERASED}, nil
	case operation.StuckVersion != 0:
		return b.applyRepair(operation, timestamp)
	case operation.Kind == getResetKind(operation.Kind):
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
		return nil, fmt.Errorf("log record has unknown operation kind %d", operation.Kind)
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
			slices.Equal(document.Acl.GetAllow(), incoming.Allow) && slices.Equal(document.Acl.GetDeny(), incoming.Deny))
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

// getPositions returns the timestamps of the document's entries in the position index, or 0 for none. A
// register that has been reset has the timestamp of the reset, which owns that entry.
func (d Document) getPositions() (timestamps [3]uint64) {
	timestamps[2] = d.AttributeUpdate.GetTimestamp()
	if d.Version != 0 {
		timestamps[0] = d.ContentTimestamp
	}
	// Both registers share one position while they hold the same put.
	if d.Acl.GetVersion() != 0 && d.AclTimestamp != timestamps[0] {
		timestamps[1] = d.AclTimestamp
	}
	return timestamps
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

// addUpdate merges update into the preceding one if that is the reset of the same document or membership,
// so that no reader sees the state between a reset and the write that caused it.
func (b *Batch) addUpdate(update Update) {
	if len(b.Updates) > 0 {
		if last := &b.Updates[len(b.Updates)-1]; last.isReset && last.getNames() == update.getNames() {
			update.PreviousTextTimestamp = last.PreviousTextTimestamp
			*last = update
			return
		}
	}
	b.Updates = append(b.Updates, update)
}

func (u *Update) getNames() [5]string {
	return [...]string{u.Document.Org, u.Document.ID, u.Membership.Org, u.Membership.Group, u.Membership.Principal}
}

// discardText leaves a text to the sweep.
func (b *Batch) discardText(key TextKey, textBytes uint32) error {
	b.garbage = append(b.garbage, garbageItem{key: key, textBytes: textBytes})
	return b.batch.Set(key.encode(tableGarbage), nil, nil)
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

// writeMembership updates membership in place and stores it. The caller writes the position at timestamp.
func (b *Batch) writeMembership(membership Membership, value write, timestamp keyspace.Timestamp) (err error) {
	if membership.Version != 0 {
		err = b.deletePosition(membership.Timestamp)
	}
	membership.Version, membership.Timestamp, membership.Removed = value.version, uint64(timestamp), value.isRemoval
	b.addUpdate(Update{Membership: membership, Timestamp: timestamp})
	return errors.Join(err, setMessage(b.batch, membership.encodeKey(), membership.StoredMembership))
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func setMessage(batch *pebble.Batch, key []byte, value marshaler) error {
	deferred := batch.SetDeferred(len(key), value.SizeVT())
	copy(deferred.Key, key)
	if _, err := value.MarshalToSizedBufferVT(deferred.Value); err != nil {
		return err
	}
	return deferred.Finish()
}

func (b *Batch) writeRegister(key []byte, value marshaler, timestamp keyspace.Timestamp) error {
	return errors.Join(setMessage(b.batch, key, value), b.setPosition(timestamp, key))
}

func (b *Batch) getPositionKey(timestamp keyspace.Timestamp) []byte {
	return encodePositionKey(cmp.Or(FindAncestor(b.Ancestors, uint64(timestamp)), b.partition), timestamp)
}

func (b *Batch) setPosition(timestamp keyspace.Timestamp, key []byte) error {
	return b.batch.Set(b.getPositionKey(timestamp), key, nil)
}

func (b *Batch) deletePosition(timestamp uint64) error {
	if timestamp == 0 {
		return nil
	}
	return b.batch.Delete(b.getPositionKey(keyspace.Timestamp(timestamp)), nil)
}

// SetConfiguration replaces the partition's configuration.
func (b *Batch) SetConfiguration(configuration *pb.Configuration) error {
	return setMessage(b.batch, encodePartitionKey(tableConfiguration, b.partition), configuration)
}

// Commit makes the batch visible, together with the partition's new state. It does not sync.
func (b *Batch) Commit(state *pb.StoredPartition) error {
	if err := setMessage(b.batch, encodePartitionKey(tablePartitions, b.partition), state); err != nil {
		return err
	}
	return b.commitRows()
}

func (b *Batch) commitRows() error {
	b.store.erasures.addErasures(b.erasures)
	if err := b.store.commitWithTexts(b.batch, &b.texts); err != nil {
		return err
	}
	b.store.garbage.addItems(b.garbage...)
	return nil
}

// Close releases the batch.
func (b *Batch) Close() error {
	b.texts.release()
	return b.batch.Close()
}
