package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// RecordFormatVersion is the format version of new log records.
const RecordFormatVersion = 5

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
	// isFenced means that a record before version 4 applies no further operation.
	isFenced bool
	// failures has the conflicts among the first operationCount operations.
	failures       withholding.Failures
	operationCount int

	// Ancestors must be set to those of the partition before an operation is applied.
	Ancestors []*pb.Ancestor
	// RecordVersion is the record's format version, by default RecordFormatVersion.
	RecordVersion uint32
	// FenceTimestamp and KeepsLossReports must be set to those of a record before version 4.
	FenceTimestamp   uint64
	KeepsLossReports bool

	// Updates lists the registers that the batch changed, in log order. Pass each to CompleteUpdate.
	Updates []Update
	// DependentTimestamp is at least that of each change that a later one of the batch supersedes, alters or completes in the feed.
	DependentTimestamp keyspace.Timestamp
}

// Update is the erasure of ErasedOrg, if that is set, or the new value of a membership, if Membership.StoredMembership
// is set, or of a table of statistics, if Statistics.Table is set, or else of a document.
type Update struct {
	Statistics OrgStatistics
	ErasedOrg  string
	Membership Membership
	Document   Document
	// PreviousTextTimestamp is 0 if Document was not live.
	PreviousTextTimestamp keyspace.Timestamp
	Timestamp             keyspace.Timestamp
	// KeepsACL means that Document was live with the same section names and the same lists, which it may omit, and that IsHidden has not changed.
	KeepsACL bool
	// TextHint locates the text of Document, if that is new. Commit sets it.
	TextHint TextHint
	// textCount is the number of texts that the batch had added at the time of the update.
	textCount int
	// isReset means that a repair has changed Membership, or that it is closed.
	isReset bool
}

// NewBatch starts a batch, which the caller must close.
func (s *Store) NewBatch(partition keyspace.PartitionID) *Batch {
	batch := s.db.NewIndexedBatch()
	return &Batch{Reader: Reader{s.db.WrapReader(batch), s}, batch: batch, partition: partition, RecordVersion: RecordFormatVersion}
}

func (b *Batch) addUpdate(update Update) {
	// A record is atomic, so a membership never existed without the record's other updates.
	if count := len(b.Updates); count > 0 && (b.Updates[count-1].Membership.StoredMembership != nil || update.Membership.StoredMembership != nil) {
		b.DependentTimestamp = max(b.DependentTimestamp, update.Timestamp)
	}
	update.textCount = len(b.texts.keys)
	b.Updates = append(b.Updates, update)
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
	for i := range b.Updates {
		if index := b.Updates[i].textCount - 1; 0 <= index && index < len(b.texts.hints) {
			b.Updates[i].TextHint = b.texts.hints[index]
		}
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
