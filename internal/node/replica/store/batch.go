package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/fault"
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
	prefetched map[string]*pb.StoredDocument // by key

	// Ancestors must be set to those of the partition before an operation is applied.
	Ancestors []*pb.Ancestor
	// Erasures must be set likewise, and be committed as a part of the partition's state.
	Erasures []*pb.Erasure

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
}

// NewBatch starts a batch, which the caller must close.
func (s *Store) NewBatch(partition keyspace.PartitionID) *Batch {
	batch := s.db.NewIndexedBatch()
	return &Batch{Reader: Reader{batch, s}, batch: batch, partition: partition}
}

// ApplyOperation merges operation into its registers. If it changes any, they take timestamp, which
// must be greater than all earlier ones of the partition. For a repair, so must timestamp-1.
func (b *Batch) ApplyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	if operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG {
		return b.eraseOrg(operation, timestamp)
	}
	if IsErased(b.Erasures, operation.Org) {
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_ORG_ERASED}, nil
	}
	if operation.StuckVersion != 0 {
		return b.applyRepair(operation, timestamp)
	}
	return b.mergeOperation(operation, timestamp, 0)
}

// mergeOperation treats a register that has ignoredVersion as unwritten.
func (b *Batch) mergeOperation(operation *pb.Operation, timestamp keyspace.Timestamp, ignoredVersion int64) (*pb.WriteResult, error) {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_PUT, pb.OperationKind_OPERATION_KIND_DELETE, pb.OperationKind_OPERATION_KIND_SET_ACL:
		return b.applyToDocument(operation, timestamp, ignoredVersion)
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER:
		return b.applyToMembership(operation, timestamp, ignoredVersion)
	case pb.OperationKind_OPERATION_KIND_RESET_CONTENT, pb.OperationKind_OPERATION_KIND_RESET_ACL, pb.OperationKind_OPERATION_KIND_RESET_MEMBER:
		return b.applyReset(operation, timestamp)
	default:
		return nil, fmt.Errorf("log record has unknown operation kind %d", operation.Kind)
	}
}

// registerValue is what decides between two writes of a register.
type registerValue struct {
	version   int64
	isRemoval bool
}

func (v registerValue) ignoreVersion(ignored int64) registerValue {
	if v.version == ignored {
		v.version = 0
	}
	return v
}

// resolveWrite decides a write: the highest version wins, and at equal versions a removal does.
func resolveWrite(current, incoming registerValue, hasEqualPayload bool) pb.Outcome {
	switch {
	case incoming.version > current.version:
		return pb.Outcome_OUTCOME_APPLIED
	case incoming.version < current.version:
		if fault.IsPlanted(fault.ApplyOlderVersions) && !current.isRemoval && !incoming.isRemoval ||
			fault.IsPlanted(fault.ForgetTombstones) && current.isRemoval && !incoming.isRemoval {
			return pb.Outcome_OUTCOME_APPLIED
		}
		return pb.Outcome_OUTCOME_SUPERSEDED
	case incoming.isRemoval && !current.isRemoval:
		return pb.Outcome_OUTCOME_APPLIED
	case current.isRemoval && !incoming.isRemoval:
		return pb.Outcome_OUTCOME_SUPERSEDED
	case current.isRemoval || hasEqualPayload:
		return pb.Outcome_OUTCOME_DUPLICATE
	default:
		return pb.Outcome_OUTCOME_VERSION_CONFLICT
	}
}

func (b *Batch) applyToDocument(operation *pb.Operation, timestamp keyspace.Timestamp, ignoredVersion int64) (*pb.WriteResult, error) {
	document, err := b.takeDocument(operation.Org, operation.Id)
	if err != nil {
		return nil, err
	}
	var contentOutcome, aclOutcome pb.Outcome
	if operation.Kind != pb.OperationKind_OPERATION_KIND_SET_ACL {
		contentOutcome = resolveWrite(registerValue{document.Version, !document.IsLive()}.ignoreVersion(ignoredVersion),
			registerValue{operation.Version, operation.Kind == pb.OperationKind_OPERATION_KIND_DELETE},
			bytes.Equal(document.TextDigest, operation.Content.GetTextDigest()) && bytes.Equal(document.Attributes, operation.Content.GetAttributes()))
	}
	if acl := operation.Acl; acl != nil {
		aclOutcome = resolveWrite(registerValue{version: document.Acl.GetVersion()}.ignoreVersion(ignoredVersion), registerValue{version: acl.Version},
			slices.Equal(document.Acl.GetAllow(), acl.Allow) && slices.Equal(document.Acl.GetDeny(), acl.Deny))
	}
	switch {
	case contentOutcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		aclOutcome = pb.Outcome_OUTCOME_UNSPECIFIED
	case aclOutcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
		contentOutcome = aclOutcome
	case contentOutcome == pb.Outcome_OUTCOME_APPLIED || aclOutcome == pb.Outcome_OUTCOME_APPLIED:
		err = b.writeDocument(document, operation, timestamp, contentOutcome == pb.Outcome_OUTCOME_APPLIED, aclOutcome == pb.Outcome_OUTCOME_APPLIED)
	}
	if operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL {
		return &pb.WriteResult{Outcome: aclOutcome, Version: document.Acl.GetVersion(), Timestamp: document.AclTimestamp}, err
	}
	return &pb.WriteResult{Outcome: contentOutcome, AclOutcome: aclOutcome, Version: document.Version, Timestamp: document.ContentTimestamp}, err
}

// writeDocument updates document in place and stores it.
func (b *Batch) writeDocument(document Document, operation *pb.Operation, timestamp keyspace.Timestamp, writesContent, writesACL bool) error {
	previousText, previousTextBytes := document.GetTextKey(), document.TextBytes
	previousTimestamps := []uint64{document.ContentTimestamp, document.AclTimestamp}
	var errs []error
	if writesACL {
		document.Acl, document.AclTimestamp = operation.Acl, uint64(timestamp)
	}
	if writesContent {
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
	}
	if previousText.Timestamp != 0 && previousText != document.GetTextKey() {
		errs = append(errs, b.discardText(previousText, previousTextBytes))
	}
	// Both registers share one position while they hold the same put.
	for _, previous := range slices.Compact(previousTimestamps) {
		if previous != document.ContentTimestamp && previous != document.AclTimestamp {
			errs = append(errs, b.deletePosition(previous))
		}
	}
	b.Updates = append(b.Updates, Update{Document: document, PreviousTextTimestamp: previousText.Timestamp, Timestamp: timestamp})
	return errors.Join(append(errs, b.writeRegister(document.encodeKey(), document.StoredDocument, timestamp))...)
}

// discardText leaves a text to the sweep.
func (b *Batch) discardText(key TextKey, textBytes uint32) error {
	b.garbage = append(b.garbage, garbageItem{key: key, textBytes: textBytes})
	return b.batch.Set(key.encode(tableGarbage), nil, nil)
}

func (b *Batch) applyToMembership(operation *pb.Operation, timestamp keyspace.Timestamp, ignoredVersion int64) (*pb.WriteResult, error) {
	membership, err := b.getMembership(operation.Org, operation.Id, operation.Principal)
	if err != nil {
		return nil, err
	}
	isRemoval := operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	outcome := resolveWrite(registerValue{membership.Version, membership.Removed}.ignoreVersion(ignoredVersion), registerValue{operation.Version, isRemoval}, true)
	if outcome == pb.Outcome_OUTCOME_APPLIED {
		previous := membership.Timestamp
		membership.Version, membership.Timestamp, membership.Removed = operation.Version, uint64(timestamp), isRemoval
		err = errors.Join(b.deletePosition(previous), b.writeRegister(membership.encodeKey(), membership.StoredMembership, timestamp))
		b.Updates = append(b.Updates, Update{Membership: membership, Timestamp: timestamp})
	}
	return &pb.WriteResult{Outcome: outcome, Version: membership.Version, Timestamp: membership.Timestamp}, err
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
	return errors.Join(setMessage(b.batch, key, value), b.batch.Set(encodePositionKey(b.partition, timestamp), key, nil))
}

func (b *Batch) deletePosition(timestamp uint64) error {
	if timestamp == 0 {
		return nil
	}
	writer := cmp.Or(FindAncestor(b.Ancestors, timestamp), b.partition)
	return b.batch.Delete(encodePositionKey(writer, keyspace.Timestamp(timestamp)), nil)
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
