package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const restoreBatchBytes = 2 << 20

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
	s.unpinFiles()
	return s.source.Close()
}

// WriteTo serializes the partition as length-prefixed frames: a header, alternating keys and
// values, and an empty frame. A text is sent as its record, wherever it is stored, or as an
// empty frame if it is damaged on every replica. The change log checksums the stream.
func (s *Snapshot) WriteTo(output io.Writer) (written int64, err error) {
	s.store.transfers.runningCount.Add(1)
	defer func() { s.finishTransfer(err) }()
	state, configuration, err := s.GetPartition(s.partition)
	if err != nil {
		return 0, err
	}
	markers, err := s.GetCutMarkers(s.partition)
	if err != nil {
		return 0, err
	}
	header, err := (&pb.SnapshotHeader{FormatVersion: formatVersion, Partition: state, Configuration: configuration, CutMarkers: markers}).MarshalVT()
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriterSize(output, 256<<10)
	writeFrame := func(data []byte) error {
		written += frame.PrefixBytes + int64(len(data))
		return frame.Write(buffered, data)
	}
	if err := writeFrame(header); err != nil {
		return written, err
	}
	buffer := textfile.NewBuffer()
	defer buffer.Release()
	writePair := func(key, value []byte) (err error) {
		if s.IsInterrupted() {
			return errSnapshotInterrupted
		}
		if key[0] == tableTexts {
			if value, err = resolveRecord(key, value, buffer, s.store.readOrRepairRecord); err != nil && !errors.Is(err, ErrNoIntactCopy) {
				return s.store.reportTextError(err)
			}
		}
		return errors.Join(writeFrame(key), writeFrame(value))
	}
	if state.Range != nil {
		spans := getDataSpans(keyspace.DecodeRange(state.Range))
		if err := s.store.db.FindTableDamage(context.Background(), append(s.listPositionSpans(state), spans...)); err != nil {
			return written, err
		}
		for _, span := range spans {
			if err := s.scanSpan(span, writePair); err != nil {
				return written, err
			}
		}
		if err := s.scanPositions(s.partition, state, 0, filterPositions(keyspace.DecodeRange(state.Range), writePair)); err != nil {
			return written, err
		}
	}
	err = errors.Join(writeFrame(nil), buffered.Flush())
	return written, err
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

// RestorePartition durably replaces partition with a stream from Snapshot.WriteTo, taken at
// appliedIndex. If it is interrupted, the partition is either unchanged or uninitialized.
func (s *Store) RestorePartition(partition keyspace.PartitionID, appliedIndex uint64, input io.Reader) error {
	buffered := bufio.NewReaderSize(input, 256<<10)
	header, err := ReadSnapshotHeader(buffered)
	if err != nil {
		return err
	}
	// The range is recorded first, so that a repeated restore can delete the partial data.
	partial := &pb.StoredPartition{Range: header.Partition.Range, Ancestors: header.Partition.Ancestors, Splits: header.Partition.Splits}
	if err := s.resetPartition(partition, partial); err != nil {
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
	batch := s.NewBatch(partition)
	header.Partition.AppliedIndex = appliedIndex
	if err = errors.Join(batch.commitRestore(header), batch.Close()); err != nil {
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

func (s *Store) restorePairs(input io.Reader) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	var texts pendingTexts
	defer texts.release()
	var key, value []byte
	// A garbage key precedes its text in the stream. An earlier sweep would leave that text for ever.
	var garbage []garbageItem
	for mayReclaim := true; ; {
		if key, err = readFrame(input, key); err != nil {
			return err
		}
		if len(key) == 0 {
			if err = s.commitWithTexts(batch, &texts); err == nil {
				s.garbage.addItems(garbage...)
			}
			return err
		}
		if value, err = readFrame(input, value); err != nil {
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
	if err = errors.Join(batch.batch.Delete(encodePartitionKey(tableConfiguration, partition), nil), batch.SetCutMarkers(partition, nil)); err == nil {
		err = batch.commitDeletion(partition, previous, state)
	}
	return errors.Join(err, batch.Close())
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
