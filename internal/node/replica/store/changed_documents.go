package store

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ListChangedDocuments returns the ascending keys of the partition's documents that were written after since. isComplete
// is false if an erasure or a reset may have changed other documents too.
func (s *Snapshot) ListChangedDocuments(since keyspace.Timestamp) (changed []keyspace.Key, isComplete bool, err error) {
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
		switch registerKey[0] {
		case tableDocuments:
			changed = append(changed, decodeKeyPrefix(registerKey))
		case tableMemberships:
		default:
			isComplete = false
		}
		return nil
	}))
	slices.SortFunc(changed, keyspace.Key.Compare)
	return changed, isComplete, err
}
