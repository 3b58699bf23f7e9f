package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	maxFrameBytes     = 64 << 20
	restoreBatchBytes = 4 << 20
)

// Snapshot is an immutable view of one partition.
type Snapshot struct {
	Reader
	partition keyspace.PartitionID
}

// NewSnapshot returns the current state of partition. The caller must close it.
func (s *Store) NewSnapshot(partition keyspace.PartitionID) *Snapshot {
	return &Snapshot{Reader{s.db.NewSnapshot()}, partition}
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.source.Close() }

// WriteTo serializes the partition as length-prefixed frames: a header, alternating keys and
// values, and an empty frame. The change log checksums the stream.
func (s *Snapshot) WriteTo(output io.Writer) (written int64, err error) {
	state, configuration, err := s.GetPartition(s.partition)
	if err != nil {
		return 0, err
	}
	header, err := (&pb.SnapshotHeader{FormatVersion: formatVersion, Partition: state, Configuration: configuration}).MarshalVT()
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriterSize(output, 256<<10)
	writeFrame := func(frame []byte) error {
		written += 4 + int64(len(frame))
		if _, err := buffered.Write(binary.BigEndian.AppendUint32(buffered.AvailableBuffer(), uint32(len(frame)))); err != nil {
			return err
		}
		_, err := buffered.Write(frame)
		return err
	}
	if err := writeFrame(header); err != nil {
		return written, err
	}
	if state.Range != nil {
		for _, span := range getDataSpans(s.partition, keyspace.DecodeRange(state.Range)) {
			if err := s.scanSpan(span, func(key, value []byte) error { return errors.Join(writeFrame(key), writeFrame(value)) }); err != nil {
				return written, err
			}
		}
	}
	err = errors.Join(writeFrame(nil), buffered.Flush())
	return written, err
}

func readFrame(input io.Reader, buffer []byte) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil {
		return nil, fmt.Errorf("read snapshot frame: %w", err)
	}
	length := int(binary.BigEndian.Uint32(prefix[:]))
	if length > maxFrameBytes {
		return nil, fmt.Errorf("snapshot frame has %d bytes, limit %d", length, maxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	if _, err := io.ReadFull(input, buffer); err != nil {
		return nil, fmt.Errorf("read snapshot frame: %w", err)
	}
	return buffer, nil
}

// RestorePartition durably replaces partition with a stream from Snapshot.WriteTo, taken at
// appliedIndex. If it is interrupted, the partition is either unchanged or uninitialized.
func (s *Store) RestorePartition(partition keyspace.PartitionID, appliedIndex uint64, input io.Reader) error {
	buffered := bufio.NewReaderSize(input, 256<<10)
	frame, err := readFrame(buffered, nil)
	if err != nil {
		return err
	}
	header := &pb.SnapshotHeader{Partition: &pb.StoredPartition{}}
	if err := header.UnmarshalVT(frame); err != nil {
		return fmt.Errorf("decode snapshot header: %w", err)
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("snapshot format version is %d, expected %d", header.FormatVersion, formatVersion)
	}
	// The range is recorded first, so that a repeated restore can delete the partial data.
	if err := s.resetPartition(partition, &pb.StoredPartition{Range: header.Partition.Range}); err != nil {
		return err
	}
	if err := s.restorePairs(buffered); err != nil {
		return err
	}
	batch := s.NewBatch(partition)
	if header.Configuration != nil {
		err = batch.SetConfiguration(header.Configuration)
	}
	header.Partition.AppliedIndex = appliedIndex
	if err = errors.Join(err, batch.Commit(header.Partition), batch.Close()); err != nil {
		return err
	}
	return s.Sync()
}

func (s *Store) restorePairs(input io.Reader) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	var key, value []byte
	for {
		if key, err = readFrame(input, key); err != nil {
			return err
		}
		if len(key) == 0 {
			return batch.Commit(pebble.NoSync)
		}
		if value, err = readFrame(input, value); err != nil {
			return err
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
		if key[0] == tableGarbage {
			if err := s.garbage.addEncodedKey(key); err != nil {
				return err
			}
		}
		if batch.Len() > restoreBatchBytes {
			if err := batch.Commit(pebble.NoSync); err != nil {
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
	if previous.Range != nil {
		keys := keyspace.DecodeRange(previous.Range)
		s.garbage.removeRange(keys)
		for _, span := range getDataSpans(partition, keys) {
			err = errors.Join(err, batch.batch.DeleteRange(span.Start, span.End, nil))
		}
	}
	return errors.Join(err, batch.batch.Delete(encodePartitionKey(tableConfiguration, partition), nil), batch.Commit(state), batch.Close())
}
