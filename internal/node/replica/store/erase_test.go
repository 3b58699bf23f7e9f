package store_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func newErasure(org string) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Version: 1, Range: keyspace.GetOrgRange(org).Encode()}
}

func writeSnapshot(t *testing.T, writer *storetest.Writer) *bytes.Buffer {
	var stream bytes.Buffer
	snapshot := writer.NewSnapshot(storetest.Partition)
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, cmp.Or(err, snapshot.Close()))
	return &stream
}

func TestErasureLeavesOnlyTheNameInSnapshots(t *testing.T) {
	random, writer := rand.New(rand.NewPCG(1, 1)), storetest.OpenWriter(t, vfs.NewMem())
	writer.RecordVersion = 3
	for _, org := range []string{"org0", "org1"} {
		writer.ApplyOperation(storetest.NewDelete(org, "stuck", 99))
		repair := storetest.NewPut(org, "stuck", 1, "text", nil)
		repair.StuckVersion = 99
		writer.ApplyOperation(repair)
	}
	writer.RecordVersion = store.RecordFormatVersion
	for range 600 {
		writer.ApplyOperation(storetest.DrawOperation(random, 40, 9))
	}
	for kind := range 3 {
		writer.ApplyOperation(storetest.Register{Kind: kind, Org: "org0", ID: "closed"}.NewBegin(0, 0))
	}
	writer.ApplyOperation(storetest.NewAwaitText("org0", "awaiting", 1))
	textKeys := map[store.TextKey]bool{}
	require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
		if document.IsLive() {
			textKeys[document.GetTextKey()] = document.Org == "org1"
		}
		return nil
	}))
	expected := slices.DeleteFunc(readPartitionChanges(t, writer.Store, storetest.Partition), func(change *pb.Change) bool { return change.Operation.Org == "org0" })
	result, _ := writer.ApplyOperation(newErasure("org0"))
	expected = append(expected, &pb.Change{Timestamp: result.Timestamp, Operation: &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "org0", Version: 1}})
	if actual := readPartitionChanges(t, writer.Store, storetest.Partition); !slices.EqualFunc(actual, expected, (*pb.Change).EqualVT) {
		t.Errorf("before the purge, the partition has %d changes, which differ from the expected %d", len(actual), len(expected))
	}
	require.NoError(t, writer.PurgeErasures(t.Context()))
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Second)))

	stream, restored := writeSnapshot(t, writer), storetest.OpenWriter(t, vfs.NewMem())
	// The erasure's key, its value and its position.
	if count := bytes.Count(stream.Bytes(), []byte("org0")); count != 3 {
		t.Errorf("the snapshot names the erased organization %d times, expected 3", count)
	}
	require.NoError(t, restored.RestorePartition(storetest.Partition, 1, stream))
	if actual := readPartitionChanges(t, restored.Store, storetest.Partition); !slices.EqualFunc(actual, expected, (*pb.Change).EqualVT) {
		t.Errorf("the restored partition has %d changes, which differ from the expected %d", len(actual), len(expected))
	}
	for key, isKept := range textKeys {
		if err := restored.ReadText(key, func(_, _ []byte) error { return nil }); (err == nil) != isKept {
			t.Fatalf("reading text %v returned %v, expected isKept=%t", key, err, isKept)
		}
	}
	var err error
	restored.State, _, err = restored.GetPartition(storetest.Partition)
	require.NoError(t, err)
	if result, _ := restored.ApplyOperation(storetest.NewPut("org0", "late", 1, "text", nil)); result.Outcome != pb.Outcome_OUTCOME_ORG_ERASED {
		t.Errorf("a late put has the outcome %s, expected ORG_ERASED", result.Outcome)
	}
}

func BenchmarkEraseOrg(b *testing.B) {
	for _, documentCount := range []int{100, 100_000} {
		b.Run(fmt.Sprint("documents=", documentCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				writer := storetest.OpenWriter(b, vfs.NewMem())
				batch := writer.NewBatch(storetest.Partition)
				for i := range documentCount {
					writer.State.Clock++
					_, err := batch.ApplyOperation(storetest.NewPut("org", fmt.Sprint(i), 1, "text", nil), keyspace.Timestamp(writer.State.Clock))
					require.NoError(b, err)
				}
				require.NoError(b, cmp.Or(batch.Commit(writer.State), batch.Close(), writer.Sync()))
				b.StartTimer()
				writer.ApplyOperation(newErasure("org"))
			}
		})
	}
}

func TestErasureReadsNoRegisterAndLeavesTheStateUnchanged(t *testing.T) {
	s := openFailingStore(t, vfs.NewMem(), syscall.EIO, ".sst", errorfs.OpFileReadAt)
	s.ApplyOperation(storetest.NewPut("org", "d", 1, "text", nil))
	require.NoError(t, s.Sync())
	batch, stateBytes := s.NewBatch(storetest.Partition), s.State.SizeVT()
	s.isFailing.Store(true)
	_, err := batch.ApplyOperation(newErasure("org"), keyspace.Timestamp(s.State.Clock+1))
	s.isFailing.Store(false)
	require.NoError(t, errors.Join(err, batch.Commit(s.State), batch.Close()))
	state, _, err := s.GetPartition(storetest.Partition)
	if require.NoError(t, err); state.SizeVT() != stateBytes {
		t.Errorf("the state, which every record rewrites, grew from %d to %d bytes", stateBytes, state.SizeVT())
	}
}

func TestSplitBeforePurgeKeepsErasureInBothParts(t *testing.T) {
	const childID = 2
	writer := storetest.OpenWriter(t, vfs.NewMem())
	for i := range 20 {
		writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint("secret", i), 1, "text", nil))
	}
	writer.ApplyOperation(newErasure("org"))
	childKeys := keyspace.Range{First: keyspace.Key{OrgHash: keyspace.HashName("org"), DocumentHash: 1 << 63}, Last: keyspace.FullRange.Last}
	batch := writer.NewBatch(storetest.Partition)
	split := &pb.Split{ChildId: childID, ChildRange: childKeys.Encode(), Clock: writer.State.Clock + 1}
	_, err := batch.CommitSplit(writer.State, &pb.Configuration{}, split, true)
	require.NoError(t, errors.Join(err, batch.Close()))
	for _, keys := range []keyspace.Range{keyspace.DecodeRange(writer.State.Range), childKeys} {
		require.NoError(t, writer.ScanDocuments(keys, func(document store.Document) error { return fmt.Errorf("%s is not erased", document.ID) }))
	}
	if changes := readPartitionChanges(t, writer.Store, childID); len(changes) != 0 || !writer.IsErased("org", childKeys.First) {
		t.Errorf("the child accepts writes, or has the changes %v", changes)
	}
	require.NoError(t, errors.Join(writer.PurgeErasures(t.Context()), writer.SweepTexts(time.Now().Add(time.Second))))
	for _, id := range []keyspace.PartitionID{storetest.Partition, childID} {
		var stream bytes.Buffer
		snapshot := writer.NewSnapshot(id)
		_, err := snapshot.WriteTo(&stream)
		if require.NoError(t, errors.Join(err, snapshot.Close())); bytes.Contains(stream.Bytes(), []byte("secret")) {
			t.Errorf("partition %d has erased registers after the purge", id)
		}
	}
}
