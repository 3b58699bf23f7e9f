package store

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Applying an erasure writes one row. From then on every read omits the organization's registers, and each
// node deletes them by itself, in the background.

// erasureSet mirrors the erasure table.
type erasureSet struct {
	mutex sync.RWMutex
	byOrg map[string][]*pb.Erasure
}

// findErasure returns nil unless org is erased at key.
func (s *erasureSet) findErasure(org string, key keyspace.Key) *pb.Erasure {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, erasure := range s.byOrg[org] {
		if keyspace.DecodeRange(erasure.Range).Contains(key) {
			return erasure
		}
	}
	return nil
}

// addErasures replaces those that start at the same key.
func (s *erasureSet) addErasures(erasures []*pb.Erasure) {
	for _, added := range erasures {
		s.mutex.Lock()
		hasSameStart := func(other *pb.Erasure) bool { return getFirstKey(other) == getFirstKey(added) }
		s.byOrg[added.Org] = append(slices.DeleteFunc(s.byOrg[added.Org], hasSameStart), added)
		s.mutex.Unlock()
	}
}

func (s *erasureSet) removeRange(keys keyspace.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for org, erasures := range s.byOrg {
		s.byOrg[org] = slices.DeleteFunc(erasures, func(erasure *pb.Erasure) bool { return keys.Contains(getFirstKey(erasure)) })
		if len(s.byOrg[org]) == 0 {
			delete(s.byOrg, org)
		}
	}
}

func getFirstKey(erasure *pb.Erasure) keyspace.Key {
	return keyspace.DecodeKey(erasure.Range.GetFirst())
}

func encodeErasureKey(table byte, erasure *pb.Erasure) []byte {
	return encodeRegisterKey(table, getFirstKey(erasure), erasure.Org)
}

// IsErased reports whether the partition that holds key has erased org.
func (s *Store) IsErased(org string, key keyspace.Key) bool {
	return s.erasures.findErasure(org, key) != nil
}

// ListErasures returns the erasures that overlap keys.
func (r Reader) ListErasures(keys keyspace.Range) (erasures []*pb.Erasure, err error) {
	scanned := keyspace.Range{First: keyspace.Key{OrgHash: keys.First.OrgHash}, Last: keys.Last}
	err = r.scanSpan(getRangeSpan(tableErasures, scanned), func(_, value []byte) error {
		erasure := &pb.Erasure{}
		err := decodeMessage(value, erasure)
		if keyspace.DecodeRange(erasure.Range).Overlaps(keys) {
			erasures = append(erasures, erasure)
		}
		return err
	})
	return erasures, err
}

// hasErasure reports whether the partition whose range is keys has erased org.
func (r Reader) hasErasure(org string, keys keyspace.Range) (bool, error) {
	first := keyspace.GetHomeKey(org)
	first.DocumentHash, _ = keys.GetDocumentHashes(first.OrgHash)
	return r.readValue(encodeRegisterKey(tableErasures, first, org), func([]byte) error { return nil })
}

// findErasedContinuation returns the organization that a partition which starts at first continues from the previous one,
// if the partition erased it at minTimestamp or later, and otherwise "".
func (r Reader) findErasedContinuation(first keyspace.Key, minTimestamp uint64) (string, error) {
	if first.DocumentHash == 0 {
		return "", nil
	}
	erasures, err := r.ListErasures(keyspace.Range{First: first, Last: first})
	for _, erasure := range erasures {
		if erasure.Timestamp >= minTimestamp {
			return erasure.Org, err
		}
	}
	return "", err
}

func (s *Store) loadErasures() error {
	erasures, err := s.ListErasures(keyspace.FullRange)
	s.erasures.addErasures(erasures)
	return err
}

// scanRegisters is scanSpan for the registers of keys in table that are not erased.
func (r Reader) scanRegisters(table byte, keys keyspace.Range, visit func(key, value []byte) error) error {
	listed, err := r.ListErasures(keys)
	if err != nil {
		return err
	}
	return r.scanSpan(getRangeSpan(table, keys), skipErasedRegisters(listed, visit))
}

// skipErasedRegisters returns a visitor of one table's registers, in key order, that passes those outside listed to visit.
func skipErasedRegisters(listed []*pb.Erasure, visit func(key, value []byte) error) func(key, value []byte) error {
	return func(key, value []byte) error {
		var org []byte
		if err := decodeRegisterKey(key, &org); err != nil {
			return err
		}
		hash := decodeKeyPrefix(key)
		for len(listed) > 0 && getFirstKey(listed[0]).OrgHash < hash.OrgHash {
			listed = listed[1:]
		}
		for i := 0; i < len(listed) && getFirstKey(listed[i]).OrgHash == hash.OrgHash; i++ {
			if listed[i].Org == string(org) && keyspace.DecodeRange(listed[i].Range).Contains(hash) {
				return nil
			}
		}
		return visit(key, value)
	}
}

// writeErasure stores erasure and schedules its purge.
func writeErasure(batch *pebble.Batch, erasure *pb.Erasure) error {
	return errors.Join(setMessage(batch, encodeErasureKey(tableErasures, erasure), erasure), schedulePurge(batch, erasure))
}

// schedulePurge also leads to a scrub, which removes from the log what a later record has put there.
func schedulePurge(batch *pebble.Batch, erasure *pb.Erasure) error {
	return setMessage(batch, encodeErasureKey(tablePurges, erasure), erasure)
}

// addErasure gives only the home partition's erasure a position. It is applied last, so the feed has exactly one.
func (b *Batch) addErasure(org string, keys *pb.KeyRange, timestamp keyspace.Timestamp) error {
	erasure := &pb.Erasure{
		Org: strings.Clone(org), Timestamp: uint64(timestamp), Range: keys,
		Writers: append(slices.Clone(b.Ancestors), &pb.Ancestor{PartitionId: uint32(b.partition), Clock: uint64(timestamp)}),
	}
	b.erasures = append(b.erasures, erasure)
	err := writeErasure(b.batch, erasure)
	if getFirstKey(erasure) == keyspace.GetHomeKey(org) {
		err = errors.Join(err, b.setPosition(timestamp, encodeErasureKey(tableErasures, erasure)))
	}
	return err
}

// findErasure also sees the batch's own erasures.
func (b *Batch) findErasure(operation *pb.Operation) *pb.Erasure {
	for _, erasure := range b.erasures {
		if erasure.Org == operation.Org {
			return erasure
		}
	}
	return b.store.erasures.findErasure(operation.Org, keyspace.GetOperationKey(operation))
}

func (b *Batch) eraseOrg(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	if erasure := b.findErasure(operation); erasure != nil {
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_DUPLICATE, Version: operation.Version, Timestamp: erasure.Timestamp}, schedulePurge(b.batch, erasure)
	}
	b.Updates = append(b.Updates, Update{ErasedOrg: operation.Org, Timestamp: timestamp})
	return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: operation.Version, Timestamp: uint64(timestamp)},
		b.addErasure(operation.Org, operation.Range, timestamp)
}

// splitErasures divides the erasures that have keys both before and from first.
func (b *Batch) splitErasures(first keyspace.Key) error {
	erasures, err := b.ListErasures(keyspace.Range{First: first, Last: first})
	for _, before := range erasures {
		if getFirstKey(before) != first {
			after := before.CloneVT()
			before.Range.Last, after.Range.First = first.GetPrevious().Encode(), first.Encode()
			b.erasures = append(b.erasures, after, before)
			err = errors.Join(err, writeErasure(b.batch, before), writeErasure(b.batch, after))
		}
	}
	return err
}
