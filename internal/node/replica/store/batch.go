package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// RecordFormatVersion is the format version of new log records.
const RecordFormatVersion = 3

// minPastWritesRecordVersion is the first record version whose repairs keep hashes and apply a removal without
// min_stuck_version, and whose ranges of past writes avoid spanning units.
const minPastWritesRecordVersion = 3

// Batch applies one log record of one partition atomically. It reads its own writes.
type Batch struct {
	Reader
	batch      *pebble.Batch
	partition  keyspace.PartitionID
	texts      pendingTexts
	garbage    []garbageItem
	erasures   []*pb.Erasure
	prefetched map[string]*pb.StoredDocument // by key
	acls       batchACLs
	isFenced   bool

	// Ancestors must be set to those of the partition before an operation is applied.
	Ancestors []*pb.Ancestor
	// RecordVersion is the record's format version, by default RecordFormatVersion.
	RecordVersion uint32
	// FenceTimestamp and KeepsLossReports must be set to those of the record.
	FenceTimestamp   uint64
	KeepsLossReports bool

	// Updates lists the registers that the batch changed, in log order. Pass each to CompleteUpdate.
	Updates []Update
	// DependentTimestamp is at least that of each change that a later one of the batch supersedes, alters or completes in the feed.
	DependentTimestamp keyspace.Timestamp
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
	// KeepsACL means that Document was live with the same lists, which it omits.
	KeepsACL bool
	isReset  bool
}

// NewBatch starts a batch, which the caller must close.
func (s *Store) NewBatch(partition keyspace.PartitionID) *Batch {
	batch := s.db.NewIndexedBatch()
	return &Batch{Reader: Reader{batch, s}, batch: batch, partition: partition, RecordVersion: RecordFormatVersion}
}

// CountPositions returns the number of timestamps that operation may use.
func (b *Batch) CountPositions(operation *pb.Operation) keyspace.Timestamp {
	switch {
	case b.RecordVersion <= maxLegacyRecordVersion:
		return countLegacyPositions(operation)
	case operation.StuckVersion != 0 || operation.Repair != nil || operation.AclRepair != nil || operation.FeedTimestamp != 0 || isReset(operation):
		return repairPositionCount
	default:
		return 1
	}
}

// ApplyOperation merges operation into its registers. It uses the CountPositions timestamps that end
// with timestamp, which must be greater than all earlier ones of the partition.
func (b *Batch) ApplyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	if b.CountPositions(operation) > 1 || operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG {
		b.DependentTimestamp = timestamp
	}
	return b.applyWithReferences(operation, timestamp)
}

func (b *Batch) applyToRegisters(operation *pb.Operation, timestamp keyspace.Timestamp) (result *pb.WriteResult, err error) {
	switch {
	case b.isFenced:
	case operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG:
		return b.eraseOrg(operation, timestamp)
	case b.findErasure(operation) != nil:
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_ORG_ERASED}, schedulePurge(b.batch, b.findErasure(operation))
	case b.RecordVersion <= maxLegacyRecordVersion:
		return b.applyLegacyOperation(operation, timestamp)
	default:
		result, err = b.updateRegisters(operation, timestamp)
		b.isFenced = result.GetOutcome() == pb.Outcome_OUTCOME_FENCED
	}
	if b.isFenced {
		result = &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED, Timestamp: uint64(timestamp)}
	}
	return result, err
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

// addUpdate merges update into the preceding one if that is the reset of the same document or membership,
// so that no reader sees the state between a reset and the write that caused it.
func (b *Batch) addUpdate(update Update) {
	if len(b.Updates) > 0 {
		last := &b.Updates[len(b.Updates)-1]
		// A record is atomic, so a membership never existed without the record's other updates.
		if last.Membership.StoredMembership != nil || update.Membership.StoredMembership != nil {
			b.DependentTimestamp = max(b.DependentTimestamp, update.Timestamp)
		}
		if last.isReset && last.getNames() == update.getNames() {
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
	b.DependentTimestamp = max(b.DependentTimestamp, keyspace.Timestamp(timestamp))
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
func (b *Batch) Close() (err error) {
	if b.texts.release(); b.acls.snapshot != nil {
		err = b.acls.snapshot.Close()
	}
	return errors.Join(err, b.batch.Close())
}
