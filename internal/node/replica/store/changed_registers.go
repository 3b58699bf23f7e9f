package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// RowKey orders the rows of documents and memberships. All documents come first.
type RowKey string

// Every RowKey is between these.
const (
	MinRowKey RowKey = ""
	MaxRowKey RowKey = "\xff"
)

// GetRowKey returns the key of d's row.
func (d Document) GetRowKey() RowKey { return RowKey(d.encodeKey()) }

// GetRowKey returns the key of m's row.
func (m Membership) GetRowKey() RowKey { return RowKey(m.encodeKey()) }

// ListChangedRows returns the ascending keys of the partition's documents and memberships that were written after since. isComplete
// is false if an erasure or a reset may have changed other rows too.
func (s *Snapshot) ListChangedRows(since keyspace.Timestamp) (changed []RowKey, isComplete bool, err error) {
	state, _, err := s.GetPartition(s.partition)
	if err != nil {
		return nil, false, err
	}
	keys := keyspace.DecodeRange(state.Range)
	// Only an organization's home partition has a position entry for its erasure.
	erasures, err := s.ListErasures(keys)
	if err != nil || slices.ContainsFunc(erasures, func(erasure *pb.Erasure) bool { return erasure.Timestamp > uint64(since) }) {
		return nil, false, err
	}
	isComplete = true
	err = s.scanPositions(s.partition, state, since+1, filterPositions(keys, func(_, registerKey []byte) error {
		if table := registerKey[0]; table == tableDocuments || table == tableMemberships {
			changed = append(changed, RowKey(registerKey))
		} else {
			isComplete = false
		}
		return nil
	}))
	slices.Sort(changed)
	return changed, isComplete, err
}

// RowScanner reads ascending spans of the documents and memberships of one range, without those that are erased. It keeps
// one iterator, which makes a short span several times cheaper than a scan of its own.
type RowScanner struct {
	iterator *pebble.Iterator
	tables   [2]scannedTable
}

type scannedTable struct {
	span  pebble.KeyRange
	visit func(key, value []byte) error
}

// NewRowScanner returns a scanner, which must be closed. visitDocument is that of ScanDocumentsInPlace.
func (r Reader) NewRowScanner(keys keyspace.Range, visitDocument func(Document) error, visitMembership func(Membership) error) (*RowScanner, error) {
	erasures, err := r.ListErasures(keys)
	if err != nil {
		return nil, err
	}
	iterator, err := r.source.NewIter(nil)
	return &RowScanner{iterator, [...]scannedTable{
		{getRangeSpan(tableDocuments, keys), skipErasedRegisters(erasures, r.newDocumentDecoder(true, visitDocument))},
		{getRangeSpan(tableMemberships, keys), skipErasedRegisters(erasures, newMembershipDecoder(visitMembership))},
	}}, err
}

// ScanRows visits the rows from start to just before end. start must not precede the end of the previous call.
func (s *RowScanner) ScanRows(start, end RowKey) (err error) {
	for _, table := range s.tables {
		if start, end := max(start, RowKey(table.span.Start)), min(end, RowKey(table.span.End)); start < end && err == nil {
			s.iterator.SetBounds([]byte(start), []byte(end))
			err = errors.Join(visitPairs(s.iterator, table.visit), s.iterator.Error())
		}
	}
	return err
}

// Close releases the iterator.
func (s *RowScanner) Close() error { return s.iterator.Close() }
