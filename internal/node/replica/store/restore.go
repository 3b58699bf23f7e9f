package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// RestoreScope is the part of one partition that a restore replaces.
type RestoreScope struct {
	Keys keyspace.Range
	// Org is empty for a restore of the cluster. Otherwise it excludes another organization with the same hash.
	Org string
}

// splitRestores returns the restores of a split's child. The controller sums line counts over the partitions that overlap a
// restore's scope, so the counts move from parent to child if remainder, the parent's new range, is outside that scope.
func splitRestores(parent []*pb.RestoreProgress, remainder keyspace.Range) (child []*pb.RestoreProgress) {
	for _, progress := range parent {
		inherited := progress.CloneVT()
		if remainder.Overlaps(keyspace.GetScopeRange(progress.Org)) {
			inherited.ReceivedLineCount, inherited.AppliedLineCount = 0, 0
		} else {
			progress.ReceivedLineCount, progress.AppliedLineCount = 0, 0
		}
		child = append(child, inherited)
	}
	return child
}

// visitRegisters visits up to maxCount rows of the scope from startKey on, except those of erased organizations.
// It returns the key of the next row, or nil if there is none.
func (s RestoreScope) visitRegisters(r Reader, startKey []byte, maxCount int, visit func(key, value []byte) error) (nextKey []byte, err error) {
	for _, table := range []byte{tableDocuments, tableMemberships} {
		span := getRangeSpan(table, s.Keys)
		if bytes.Compare(startKey, span.End) >= 0 {
			continue
		} else if bytes.Compare(startKey, span.Start) > 0 {
			span.Start = startKey
		}
		err = r.scanSpan(span, func(key, value []byte) error {
			var org []byte
			if err := decodeRegisterKey(key, &org); err != nil || s.Org != "" && s.Org != string(org) || r.store.IsErased(string(org), decodeKeyPrefix(key)) {
				return err
			}
			if maxCount--; maxCount < 0 {
				nextKey = bytes.Clone(key)
				return errStopScan
			}
			return visit(key, value)
		})
		if err != nil || nextKey != nil {
			break
		}
	}
	return nextKey, err
}

// HasRegisters reports whether the scope has a register, even a tombstone, of an organization that is not erased.
func (s RestoreScope) HasRegisters(r Reader) (bool, error) {
	firstKey, err := s.visitRegisters(r, nil, 0, nil)
	return firstKey != nil, err
}

// DeleteRegisters returns up to maxCount documents and memberships, from startKey on, to their unwritten state. The Updates
// that it adds use the timestamps after clock. It returns the next startKey, or nil at the end.
func (s RestoreScope) DeleteRegisters(b *Batch, startKey []byte, maxCount int, clock *keyspace.Timestamp) ([]byte, error) {
	return s.visitRegisters(b.store.Reader, startKey, maxCount, func(key, value []byte) (err error) {
		*clock++
		update := Update{Timestamp: *clock}
		var org, id, principal []byte
		if key[0] == tableMemberships {
			err = decodeRegisterKey(key, &org, &id, &principal)
			update.Membership = Membership{Org: string(org), Group: string(id), Principal: string(principal), StoredMembership: &pb.StoredMembership{Timestamp: uint64(*clock), Removed: true}}
		} else {
			stored := &pb.StoredDocument{}
			err = errors.Join(decodeRegisterKey(key, &org, &id), decodeMessage(value, stored))
			update.Document = Document{Key: decodeKeyPrefix(key), Org: string(org), ID: string(id), StoredDocument: &pb.StoredDocument{ContentTimestamp: uint64(*clock)}}
			update.PreviousTextTimestamp = keyspace.Timestamp(stored.TextTimestamp)
		}
		b.Updates = append(b.Updates, update)
		return errors.Join(err, b.purgeRegister(key, value))
	})
}

// StageLine stores a line of an increment, invisibly to all reads. The lines of a register are in one stream, so their keys are in line order.
func StageLine(b *Batch, stream uint32, index uint64, line *pb.Operation) error {
	key := appendKeyPrefix(nil, tableStagedLines, keyspace.GetOperationKey(line))
	return setMessage(b.batch, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, stream), index), line)
}

// StagedLines is the first staged lines of a scope.
type StagedLines struct {
	Lines   []*pb.Operation
	HasMore bool
	// endKey follows the keys of Lines.
	endKey []byte
}

// ReadStagedLines ends with the line that reaches maxCount or maxBytes.
func (s RestoreScope) ReadStagedLines(r Reader, maxCount, maxBytes int) (StagedLines, error) {
	span := getRangeSpan(tableStagedLines, s.Keys)
	staged := StagedLines{endKey: span.End}
	err := r.scanSpan(span, func(key, value []byte) error {
		if len(staged.Lines) >= maxCount || maxBytes <= 0 {
			staged.HasMore, staged.endKey = true, bytes.Clone(key)
			return errStopScan
		}
		line := &pb.Operation{}
		staged.Lines, maxBytes = append(staged.Lines, line), maxBytes-len(value)
		return decodeMessage(value, line)
	})
	return staged, err
}

// TakeStagedLines is ReadStagedLines, and deletes the lines that it returns.
func (s RestoreScope) TakeStagedLines(b *Batch, maxCount, maxBytes int) (StagedLines, error) {
	staged, err := s.ReadStagedLines(b.Reader, maxCount, maxBytes)
	if err != nil || len(staged.Lines) == 0 {
		return staged, err
	}
	return staged, b.batch.DeleteRange(appendKeyPrefix(nil, tableStagedLines, keyspace.GetOperationKey(staged.Lines[0])), staged.endKey, nil)
}

// DiscardStagedLines deletes all staged lines of the scope.
func (s RestoreScope) DiscardStagedLines(b *Batch) error {
	if staged, err := s.ReadStagedLines(b.Reader, 0, 0); err != nil || !staged.HasMore {
		return err
	}
	span := getRangeSpan(tableStagedLines, s.Keys)
	return b.batch.DeleteRange(span.Start, span.End, nil)
}
