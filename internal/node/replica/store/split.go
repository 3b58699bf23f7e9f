package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A position keeps the ID of the partition that wrote it, so a split moves no entry of the position
// index either. The entries from before a split are shared: each belongs to the partition whose
// range has its register.

// FindAncestor returns the ancestor that wrote the change at timestamp, or 0 if none did.
func FindAncestor(ancestors []*pb.Ancestor, timestamp uint64) keyspace.PartitionID {
	for _, ancestor := range ancestors {
		if timestamp <= ancestor.Clock {
			return keyspace.PartitionID(ancestor.PartitionId)
		}
	}
	return 0
}

// CommitSplit commits the batch, in which the partition gives split.ChildRange to a child. It
// updates parent, and returns the child's state. Without keepsChild, that range is deleted instead.
func (b *Batch) CommitSplit(parent *pb.StoredPartition, configuration *pb.Configuration, split *pb.Split, keepsChild bool) (*pb.StoredPartition, error) {
	childID := keyspace.PartitionID(split.ChildId)
	remainder, _ := keyspace.DecodeRange(parent.Range).CutSuffix(keyspace.DecodeRange(split.ChildRange))
	child := &pb.StoredPartition{
		AppliedIndex: 1, Clock: split.Clock, Range: split.ChildRange, Digest: parent.Digest, IsDiverged: parent.IsDiverged,
		RedactedIndex:        min(parent.RedactedIndex, 1),
		Ancestors:            append(slices.Clone(parent.Ancestors), &pb.Ancestor{PartitionId: uint32(b.partition), Clock: split.Clock}),
		HasDigestedRegisters: parent.HasDigestedRegisters,
		Restores:             splitRestores(parent.Restores, remainder),
	}
	parent.Range, parent.Clock, parent.Splits = remainder.Encode(), split.Clock, append(parent.Splits, split)
	if err := b.splitErasures(keyspace.DecodeKey(split.ChildRange.First)); err != nil {
		return nil, err
	}
	if !keepsChild {
		return child, b.commitDeletion(childID, child, parent)
	}
	err := errors.Join(setMessage(b.batch, encodePartitionKey(tablePartitions, childID), child),
		setMessage(b.batch, encodePartitionKey(tableConfiguration, childID), configuration), b.copyCutMarkers(childID))
	if err != nil {
		return nil, err
	}
	return child, b.Commit(parent)
}

// positionVisitor receives an entry of the position index.
type positionVisitor func(key, registerKey []byte) error

// filterPositions passes only the entries of registers in keys to visit.
func filterPositions(keys keyspace.Range, visit positionVisitor) positionVisitor {
	return func(key, registerKey []byte) error {
		if !keys.Contains(decodeKeyPrefix(registerKey)) {
			return nil
		}
		return visit(key, registerKey)
	}
}

// scanPositions passes a partition's position entries from first on to visit, in timestamp order. That
// includes the shared entries that belong to its relatives.
func (r Reader) scanPositions(partition keyspace.PartitionID, state *pb.StoredPartition, first keyspace.Timestamp, visit positionVisitor) error {
	return r.scanLineage(append(slices.Clone(state.Ancestors), &pb.Ancestor{PartitionId: uint32(partition), Clock: math.MaxUint64 - 1}), first, visit)
}

// scanLineage visits the entries that each of writers wrote up to its clock.
func (r Reader) scanLineage(writers []*pb.Ancestor, first keyspace.Timestamp, visit positionVisitor) error {
	var visitErr error
	for _, writer := range writers {
		id, last := keyspace.PartitionID(writer.PartitionId), keyspace.Timestamp(writer.Clock)
		if first > last {
			continue
		}
		err := r.scanSpan(pebble.KeyRange{Start: encodePositionKey(id, first), End: encodePositionKey(id, last+1)}, func(key, registerKey []byte) error {
			if len(registerKey) < keyPrefixBytes {
				return fmt.Errorf("%w: position names a key of %d bytes", ErrCorrupt, len(registerKey))
			}
			visitErr = visit(key, registerKey)
			return visitErr
		})
		// scanSpan does not return errStopScan.
		if err != nil || visitErr != nil {
			return err
		}
	}
	return nil
}

// deletePositions deletes a partition's entries of the position index, and no relative's.
func (b *Batch) deletePositions(partition keyspace.PartitionID, state *pb.StoredPartition) error {
	shared := &pb.Ancestor{PartitionId: uint32(partition)}
	if count := len(state.Splits); count > 0 {
		shared.Clock = state.Splits[count-1].Clock
	}
	err := b.store.scanLineage(append(slices.Clone(state.Ancestors), shared), 0,
		filterPositions(keyspace.DecodeRange(state.Range), func(key, _ []byte) error { return b.batch.Delete(key, nil) }))
	return errors.Join(err, b.batch.DeleteRange(encodePositionKey(partition, keyspace.Timestamp(shared.Clock+1)), encodePositionKey(partition, math.MaxUint64), nil))
}
