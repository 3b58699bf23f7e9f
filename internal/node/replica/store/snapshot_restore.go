package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// restoreStagedSnapshot can be repeated after a crash at any point. Until the partition has its new state, each row is set or deleted
// whatever it was, and the staged files stay out of the collector's reach.
func (s *Store) restoreStagedSnapshot(partition keyspace.PartitionID, header *pb.SnapshotHeader, rows *rowReader) error {
	state, configuration, err := s.GetPartition(partition)
	// Once the state is new, texts may have been relocated, and the end of the previous range may have another owner.
	isComplete := configuration != nil && state.EqualVT(header.Partition)
	switch {
	case err != nil || isComplete:
	case header.Base == nil:
		err = s.resetPartition(partition, newPartialState(header.Partition))
	case configuration != nil && !state.EqualVT(header.Base):
		err = fmt.Errorf("%w: partition %d is at index %d, and its snapshot was staged at %d", ErrCorrupt, partition, state.AppliedIndex, header.Base.AppliedIndex)
	default:
		batch := s.NewBatch(partition)
		err = errors.Join(batch.commitStartOfDifference(header), batch.Close())
	}
	if err == nil {
		err = s.writeStagedRows(rows, isComplete)
	}
	if err != nil {
		return err
	}
	trailer, err := rows.readTrailer()
	if err == nil && !isComplete {
		if err = s.checkRowDigest(partition, header, trailer.RowDigest); err == nil {
			err = s.finishRestore(partition, header)
		}
	}
	if err != nil {
		return err
	}
	if header.Base != nil {
		defer s.requestCollection()
	}
	numbers := make([]textfile.Number, len(trailer.StagedFileNumbers))
	for i, number := range trailer.StagedFileNumbers {
		numbers[i] = textfile.Number(number)
	}
	if err := s.texts.AdoptFiles(numbers); err != nil || !isComplete {
		return err
	}
	return s.finishRestore(partition, header) // The scrubs of its erasures may have passed over the staged files.
}

// commitStartOfDifference makes the partition uninitialized, and deletes the superseded texts, which the difference does not mention.
func (b *Batch) commitStartOfDifference(header *pb.SnapshotHeader) error {
	s, keys := b.store, keyspace.DecodeRange(header.Base.Range)
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	err := s.scanSpan(getRangeSpan(tableGarbage, keys), func(key, _ []byte) error {
		return errors.Join(b.batch.Delete(key, nil), b.batch.Delete(append([]byte{tableTexts}, key[1:]...), nil))
	})
	if !header.Base.Range.EqualVT(header.Partition.Range) {
		err = errors.Join(err, s.requestScrub(b.batch)) // The node will not learn of erasures in the keys that it gives up.
	}
	if err := errors.Join(err, b.deleteConfiguration()); err != nil {
		return err
	}
	s.garbage.removeRange(keys)
	defer s.erasures.removeRange(keys)
	return b.Commit(newPartialState(header.Base))
}

// writeStagedRows only reads the rows if isSkipped.
func (s *Store) writeStagedRows(rows *rowReader, isSkipped bool) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	// A relocation would write a deleted key of the text table again.
	commitRows := func() error {
		s.garbage.sweepMutex.Lock()
		defer s.garbage.sweepMutex.Unlock()
		return s.commitBatch(batch)
	}
	for err = rows.readRow(); err == nil && len(rows.key) > 0; err = rows.readRow() {
		if isSkipped {
			continue
		}
		if err := addStagedRow(batch, rows.key, rows.value, &s.unreadableTexts); err != nil {
			return err
		}
		if batch.Len() > restoreBatchBytes {
			if err := commitRows(); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	if err != nil {
		return err
	}
	return commitRows()
}

func addStagedRow(batch *pebble.Batch, key, value []byte, unreadableTexts *unreadableSet) error {
	if key[0]&deletionBit != 0 {
		key[0] &^= deletionBit
		return batch.Delete(key, nil)
	}
	if location, isLocated := decodeLocatedRow(key, value); isLocated && location.IsEmpty() {
		textKey, err := decodeTextKey(key)
		if err != nil {
			return err
		}
		unreadableTexts.addKey(textKey)
	}
	return batch.Set(key, value, nil)
}

// checkRowDigest proves that the rows which the partition has kept, with those that differed, are exactly the sender's.
func (r Reader) checkRowDigest(partition keyspace.PartitionID, header *pb.SnapshotHeader, expectedDigest uint64) error {
	if header.Base == nil || fault.IsInjected(fault.KeepChangedRows) {
		return nil
	}
	var digest uint64
	err := r.scanRows(partition, header.Base, true, func(key, value []byte) error {
		digest += hashRow(key, value)
		return nil
	})
	if err == nil && digest != expectedDigest {
		err = fmt.Errorf("%w: the rows of partition %d have the digest %016x after its snapshot, expected %016x", ErrCorrupt, partition, digest, expectedDigest)
	}
	return err
}
