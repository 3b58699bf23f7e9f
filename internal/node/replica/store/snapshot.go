package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const restoreBatchBytes, streamBufferBytes = 2 << 20, 256 << 10

// Snapshot is an immutable view of one partition.
type Snapshot struct {
	Reader
	// ReserveBytes, if set, can refuse each size that the response of ReadChanges is about to reach.
	ReserveBytes func(byteCount int) error
	partition    keyspace.PartitionID
	unpinFiles   func()
	// number orders the snapshots of a store. isRepetition means that a scrub has interrupted the partition's previous transfer.
	number       uint64
	isRepetition bool
	// transfer is nil unless OfferTexts has been called.
	transfer *textOffer
}

// NewSnapshot returns the current state of partition. The caller must close it.
func (s *Store) NewSnapshot(partition keyspace.PartitionID) *Snapshot {
	number, unpinFiles := s.transfers.lastNumber.Add(1), s.texts.PinFiles()
	_, isRepetition := s.transfers.interruptedPartitions.Load(partition)
	return &Snapshot{
		Reader: Reader{s.db.NewSnapshot(), s}, partition: partition, unpinFiles: unpinFiles, number: number, isRepetition: isRepetition,
	}
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	s.withdrawTexts()
	s.unpinFiles()
	return s.source.Close()
}

// WriteTo serializes the partition as length-prefixed frames: a header, alternating keys and values, and an empty frame.
// After OfferTexts it writes a manifest, which has the locations of texts and a trailer. Otherwise a text is sent as its
// record, or as an empty frame if it is damaged on every replica.
func (s *Snapshot) WriteTo(output io.Writer) (written int64, err error) {
	if !s.IsManifest() {
		s.store.transfers.runningCount.Add(1)
		defer func() { s.FinishTransfer(err) }()
	}
	header := &pb.SnapshotHeader{FormatVersion: formatVersion}
	if header.Partition, header.Configuration, err = s.GetPartition(s.partition); err != nil {
		return 0, err
	}
	if header.CutMarkers, err = s.GetCutMarkers(s.partition); err != nil {
		return 0, err
	}
	if s.IsManifest() {
		header.TransferId = s.transfer.id
	}
	state, buffered := header.Partition, bufio.NewWriterSize(output, streamBufferBytes)
	if state.Range != nil {
		if err := s.store.db.FindTableDamage(context.Background(), append(s.listPositionSpans(state), getDataSpans(keyspace.DecodeRange(state.Range))...)); err != nil {
			return 0, err
		}
	}
	if err := frame.WriteMessage(buffered, header); err != nil {
		return 0, err
	}
	buffer, trailer := textfile.NewBuffer(), &pb.SnapshotTrailer{}
	defer buffer.Release()
	err = s.scanRows(s.partition, state, s.IsManifest(), func(key, value []byte) (err error) {
		if s.IsInterrupted() {
			return errSnapshotInterrupted
		}
		if trailer.RowDigest += hashRow(key, value); key[0] == tableTexts && !s.IsManifest() {
			if value, err = resolveRecord(key, value, buffer, s.store.readOrRepairRecord); err != nil && !errors.Is(err, ErrNoIntactCopy) {
				return s.store.reportTextError(err)
			}
		}
		written += int64(len(key) + len(value))
		return writeRow(buffered, key, value)
	})
	if err != nil {
		return written, err
	}
	if err = frame.Write(buffered, nil); s.IsManifest() {
		err = frame.WriteMessage(buffered, trailer)
	}
	return written, cmp.Or(err, buffered.Flush())
}

// scanRows visits the rows of a snapshot in the order of compareRowKeys. If omitsSuperseded, they are equal on all replicas at one
// applied index, apart from the values of the text table and from purges.
func (r Reader) scanRows(partition keyspace.PartitionID, state *pb.StoredPartition, omitsSuperseded bool, visit func(key, value []byte) error) error {
	if state.GetRange() == nil {
		return nil
	}
	keys, isSuperseded := keyspace.DecodeRange(state.Range), map[string]bool{}
	for _, span := range getDataSpans(keys) {
		err := r.scanSpan(span, func(key, value []byte) error {
			if omitsSuperseded && key[0] == tableGarbage {
				isSuperseded[string(key[1:])] = true
			} else if key[0] != tableTexts || !isSuperseded[string(key[1:])] {
				return visit(key, value)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return r.scanPositions(partition, state, 0, filterPositions(keys, visit))
}

// compareRowKeys is the order of the bytes, but with positions last.
func compareRowKeys(a, b []byte) int {
	switch isPosition := a[0] == tablePositions; {
	case isPosition == (b[0] == tablePositions):
		return bytes.Compare(a, b)
	case isPosition:
		return 1
	default:
		return -1
	}
}

// hashRow omits the location of a text, which differs among replicas.
func hashRow(key, value []byte) uint64 {
	if key[0] == tableTexts {
		value = nil
	}
	return xxh3.HashSeed(value, xxh3.Hash(key))
}

func writeRow(output *bufio.Writer, key, value []byte) error {
	return cmp.Or(frame.Write(output, key), frame.Write(output, value))
}

// rowReader reads the rows of a snapshot. key is empty after the last one.
type rowReader struct {
	input      io.Reader
	key, value []byte
}

func (r *rowReader) readRow() (err error) {
	if r.key, err = readFrame(r.input, r.key); err == nil && len(r.key) > 0 {
		r.value, err = readFrame(r.input, r.value)
	}
	return err
}

// readTrailer follows the last row.
func (r *rowReader) readTrailer() (*pb.SnapshotTrailer, error) {
	trailer := &pb.SnapshotTrailer{}
	return trailer, frame.NewReader(r.input).ReadMessage(trailer)
}

func (s *Snapshot) listPositionSpans(state *pb.StoredPartition) (spans []pebble.KeyRange) {
	for _, writer := range append([]*pb.Ancestor{{PartitionId: uint32(s.partition)}}, state.Ancestors...) {
		id := keyspace.PartitionID(writer.PartitionId)
		spans = append(spans, pebble.KeyRange{Start: encodePositionKey(id, 0), End: encodePositionKey(id, math.MaxUint64)})
	}
	return spans
}

func readFrame(input io.Reader, buffer []byte) ([]byte, error) {
	buffer, err := frame.ReadInto(input, buffer)
	if err != nil {
		return nil, fmt.Errorf("read snapshot frame: %w", err)
	}
	return buffer, nil
}

// ReadSnapshotHeader reads the first frame of a stream from Snapshot.WriteTo.
func ReadSnapshotHeader(input io.Reader) (*pb.SnapshotHeader, error) {
	encoded, err := readFrame(input, nil)
	if err != nil {
		return nil, err
	}
	header := &pb.SnapshotHeader{Partition: &pb.StoredPartition{}}
	if err := header.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode snapshot header: %w", err)
	}
	if header.FormatVersion < minFormatVersion || header.FormatVersion > formatVersion {
		return nil, fmt.Errorf("snapshot format version is %d, expected %d to %d", header.FormatVersion, minFormatVersion, formatVersion)
	}
	return header, nil
}

// RestorePartition durably replaces partition with a stream from StageSnapshot or, unless that is a manifest, from Snapshot.WriteTo, taken at
// appliedIndex. If it is interrupted, the partition is either unchanged or uninitialized.
func (s *Store) RestorePartition(partition keyspace.PartitionID, appliedIndex uint64, input io.Reader) error {
	buffered := bufio.NewReaderSize(input, streamBufferBytes)
	header, err := ReadSnapshotHeader(buffered)
	if err != nil {
		return err
	}
	if header.Partition.AppliedIndex = appliedIndex; header.TransferId != 0 {
		return s.restoreStagedSnapshot(partition, header, &rowReader{input: buffered})
	}
	if err := s.resetPartition(partition, newPartialState(header.Partition)); err != nil {
		return err
	}
	if err := s.restorePairs(buffered); err != nil {
		return err
	}
	if header.FormatVersion < minDetachedACLFormatVersion && header.Partition.Range != nil {
		if err := s.detachACLs(keyspace.DecodeRange(header.Partition.Range)); err != nil {
			return err
		}
	}
	return s.finishRestore(partition, header)
}

// newPartialState is stored during a restore, so that its repetition or a removal can delete the rows of state.
func newPartialState(state *pb.StoredPartition) *pb.StoredPartition {
	return &pb.StoredPartition{Range: state.Range, Ancestors: state.Ancestors, Splits: state.Splits}
}

func (s *Store) finishRestore(partition keyspace.PartitionID, header *pb.SnapshotHeader) error {
	batch := s.NewBatch(partition)
	if err := errors.Join(batch.commitRestore(header), batch.Close()); err != nil {
		return err
	}
	return s.Sync()
}

func (b *Batch) commitRestore(header *pb.SnapshotHeader) (err error) {
	if header.Partition.Range != nil {
		// The sender may not have purged them yet.
		b.erasures, err = b.ListErasures(keyspace.DecodeRange(header.Partition.Range))
		for _, erasure := range b.erasures {
			err = errors.Join(err, writeErasure(b.batch, erasure))
		}
		if header.FormatVersion == minFormatVersion {
			err = errors.Join(err, b.upgradePartition(header.Partition))
		}
	}
	if header.Configuration != nil {
		err = errors.Join(err, b.SetConfiguration(header.Configuration))
	}
	if err := errors.Join(err, b.SetCutMarkers(b.partition, header.CutMarkers)); err != nil {
		return err
	}
	return b.Commit(header.Partition)
}

// restorePairs reads the rows of a snapshot that contains its texts, as those before cluster version 3 do.
func (s *Store) restorePairs(input io.Reader) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	var texts pendingTexts
	defer texts.release()
	rows := rowReader{input: input}
	// A garbage key precedes its text in the stream. An earlier sweep would leave that text for ever.
	var garbage []garbageItem
	for mayReclaim := true; ; {
		if err := rows.readRow(); err != nil {
			return err
		}
		key, value := rows.key, rows.value
		if len(key) == 0 {
			if err = s.commitWithTexts(batch, &texts); err == nil {
				s.garbage.addItems(garbage...)
			}
			return err
		}
		if key[0] == tableTexts && len(value) == 0 {
			textKey, err := decodeTextKey(key)
			if err != nil {
				return err
			}
			texts.addDamagedText(bytes.Clone(key))
			s.unreadableTexts.addKey(textKey)
		} else if key[0] == tableTexts {
			texts.addText(bytes.Clone(key), value)
		} else if err := batch.Set(key, value, nil); err != nil {
			return err
		}
		if key[0] == tableGarbage {
			textKey, err := decodeTextKey(key)
			if err != nil {
				return err
			}
			garbage = append(garbage, garbageItem{key: textKey})
		}
		if batch.Len()+texts.getSize() > restoreBatchBytes {
			// The previous texts of the partition are garbage by now.
			mayReclaim = mayReclaim && s.reclaimReserve(context.Background())
			if err := s.commitWithTexts(batch, &texts); err != nil {
				return err
			}
			batch.Reset()
		}
	}
}

// DeletePartition durably removes all data of partition.
func (s *Store) DeletePartition(partition keyspace.PartitionID) error {
	if err := s.resetPartition(partition, &pb.StoredPartition{}); err != nil {
		return err
	}
	return s.Sync()
}

// resetPartition atomically deletes a partition's data and configuration, and replaces its state.
func (s *Store) resetPartition(partition keyspace.PartitionID, state *pb.StoredPartition) error {
	previous, _, err := s.GetPartition(partition)
	if err != nil {
		return err
	}
	batch := s.NewBatch(partition)
	if err = batch.deleteConfiguration(); err == nil {
		err = batch.commitDeletion(partition, previous, state)
	}
	return errors.Join(err, batch.Close())
}

// deleteConfiguration makes the partition uninitialized.
func (b *Batch) deleteConfiguration() error {
	return errors.Join(b.batch.Delete(encodePartitionKey(tableConfiguration, b.partition), nil), b.SetCutMarkers(b.partition, nil))
}

// commitDeletion is Commit, and also deletes the registers, texts and positions of a partition, which
// need not be the batch's, whose state was deleted.
func (b *Batch) commitDeletion(partition keyspace.PartitionID, deleted, state *pb.StoredPartition) error {
	if deleted.Range == nil {
		return b.Commit(state)
	}
	keys, err := keyspace.DecodeRange(deleted.Range), b.deletePositions(partition, deleted)
	for _, span := range append(getDataSpans(keys), getRangeSpan(tablePurges, keys)) {
		err = errors.Join(err, b.batch.DeleteRange(span.Start, span.End, nil))
	}
	if err != nil {
		return err
	}
	b.store.garbage.sweepMutex.Lock()
	defer b.store.garbage.sweepMutex.Unlock()
	defer b.store.requestCollection()
	defer b.store.erasures.removeRange(keys)
	b.store.garbage.removeRange(keys)
	if err := b.store.requestScrub(b.batch); err != nil {
		return err
	}
	return b.Commit(state)
}
