package store

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func (b *Batch) writeRow(key []byte, value marshaler, timestamp keyspace.Timestamp) error {
	return errors.Join(setMessage(b.batch, key, value), b.setPosition(timestamp, key))
}

// The store of 0.1.0 has an erasure in the partition's state, a reset membership without a row, and a repaired delete.
func TestUpgradeKeepsErasuresAndRepairCounts(t *testing.T) {
	const resetMember, resetContent = pb.OperationKind_OPERATION_KIND_RESET_MEMBER, pb.OperationKind_OPERATION_KIND_RESET_CONTENT
	config := Config{FS: vfs.NewMem(), Directory: "store", Logger: slog.New(slog.DiscardHandler)}
	config.OnFatalError = func(err error) { t.Error(err) }
	s, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	batch := s.NewBatch(1)
	deleted := Document{keyspace.GetDocumentKey("org", "d"), "org", "d", &pb.StoredDocument{Version: 3, ContentTimestamp: 13}}
	err = errors.Join(
		batch.batch.Set([]byte{tableFormat}, []byte{2}, nil),
		(&legacyStorage{batch: batch, operation: &pb.Operation{Org: "org", Id: "g", Principal: "user:u"}}).WriteReset(resetMember, 1, 11),
		(&legacyStorage{batch: batch, operation: &pb.Operation{Org: "org", Id: "d"}}).WriteReset(resetContent, 2, 12),
		batch.writeRow(deleted.encodeKey(), deleted.StoredDocument, 13),
		batch.Commit(&pb.StoredPartition{Clock: 13, Range: keyspace.FullRange.Encode(), Erasures: []*pb.Erasure{{Org: "erased", Timestamp: 10}}}),
		batch.Close(), s.Sync(), s.Close())
	if err == nil {
		s, err = Open(config)
	}
	if err != nil {
		t.Fatal(err)
	}
	snapshot := s.NewSnapshot(1)
	feed, err := snapshot.ReadChanges(&pb.ReadChangesRequest{Limit: 10, MaxBytes: 1 << 20, LastTimestamp: 13})
	membership, membershipErr := s.GetMembership("org", "g", "user:u")
	if err = errors.Join(err, membershipErr, snapshot.Close(), s.Close()); err != nil {
		t.Fatal(err)
	}
	expected := []*pb.Operation{
		{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "erased", Version: 1},
		{Kind: resetMember, Org: "org", Id: "g", Principal: "user:u", Version: 1},
		{Kind: resetContent, Org: "org", Id: "d", Version: 2},
		{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: "org", Id: "d", Version: 3},
	}
	if !slices.EqualFunc(feed.Changes, expected, func(c *pb.Change, o *pb.Operation) bool { return c.Operation.EqualVT(o) }) {
		t.Errorf("the feed is %v, expected %v", feed.Changes, expected)
	}
	if !membership.History.EqualVT(&pb.RegisterHistory{Repair: &pb.Repair{Count: 1}, MinFeedTimestamp: 11}) {
		t.Errorf("the history %v does not supersede exactly the backups from before timestamp 11", membership.History)
	}
	if !s.IsErased("erased", keyspace.GetDocumentKey("erased", "d")) || !membership.Removed || membership.Timestamp != 11 {
		t.Errorf("the erasure is lost, or the membership %v is not a removal at timestamp 11", membership.StoredMembership)
	}
}
