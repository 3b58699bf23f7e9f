package store

import (
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ListMissedErasures returns an operation for each of erasedOrgs that the partition whose range is keys has yet to erase.
func (s *Store) ListMissedErasures(keys keyspace.Range, erasedOrgs []string) (erasures []*pb.Operation) {
	for _, org := range erasedOrgs {
		if orgKeys := keyspace.GetOrgRange(org); keys.Overlaps(orgKeys) && !s.IsErased(org, keys.Intersect(orgKeys).First) {
			erasures = append(erasures, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Range: keys.Intersect(orgKeys).Encode()})
		}
	}
	return erasures
}

// CommitRedaction applies the erasures of ListMissedErasures to state outside its log, and commits the batch.
func (b *Batch) CommitRedaction(state *pb.StoredPartition, erasedOrgs []string) error {
	b.Ancestors = state.Ancestors
	for _, erasure := range b.store.ListMissedErasures(keyspace.DecodeRange(state.Range), erasedOrgs) {
		// The state must not pass for that of a replica which has applied only the same entries.
		state.Clock, state.Digest = state.Clock+1, xxh3.HashStringSeed(erasure.Org, state.Digest)
		if _, err := b.eraseOrg(erasure, keyspace.Timestamp(state.Clock)); err != nil {
			return err
		}
	}
	return b.Commit(state)
}
