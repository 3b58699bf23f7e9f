package store_test

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func readPartitionChanges(t *testing.T, s *store.Store, id keyspace.PartitionID) []*pb.Change {
	t.Helper()
	snapshot := s.NewSnapshot(id)
	response, err := snapshot.ReadChanges(&pb.ReadChangesRequest{LastTimestamp: math.MaxUint64, Limit: math.MaxInt32, MaxBytes: math.MaxInt32})
	require.NoError(t, cmp.Or(err, snapshot.Close()))
	return response.Changes
}

// A store that splits at random must have the changes of one that does not, whichever of its
// partitions are deleted and restored.
func TestSplitPartitionsHoldEachChangeOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	whole, split := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem())
	states := []*pb.StoredPartition{split.State}
	for step := 1; step <= 3000; step++ {
		operation := storetest.DrawOperation(random, 100, int64(step/100+1))
		key := keyspace.GetOperationKey(operation)
		index := slices.IndexFunc(states, func(state *pb.StoredPartition) bool { return keyspace.DecodeRange(state.Range).Contains(key) })
		id, state := keyspace.PartitionID(index+1), states[index]
		whole.ApplyOperation(operation)
		batch := split.NewBatch(id)
		batch.Ancestors, state.Clock = state.Ancestors, whole.State.Clock
		_, err := batch.ApplyOperation(operation, keyspace.Timestamp(state.Clock))
		require.NoError(t, err)
		if keys := keyspace.DecodeRange(state.Range); step%200 == 0 && keys.First != key {
			keys.First = key
			child, err := batch.CommitSplit(state, &pb.Configuration{}, &pb.Split{ChildId: uint32(len(states) + 1), ChildRange: keys.Encode(), Clock: state.Clock}, true)
			require.NoError(t, err)
			states = append(states, child)
		} else {
			require.NoError(t, batch.Commit(state))
		}
		require.NoError(t, batch.Close())
		if step%70 == 0 {
			var stream bytes.Buffer
			snapshot := split.NewSnapshot(id)
			_, err := snapshot.WriteTo(&stream)
			require.NoError(t, cmp.Or(err, snapshot.Close(), split.DeletePartition(id), split.RestorePartition(id, 1, &stream)))
		}
	}
	var actual []*pb.Change
	for i := range states {
		actual = append(actual, readPartitionChanges(t, split.Store, keyspace.PartitionID(i+1))...)
	}
	slices.SortFunc(actual, func(a, b *pb.Change) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	expected := readPartitionChanges(t, whole.Store, storetest.Partition)
	if !slices.EqualFunc(actual, expected, func(a, b *pb.Change) bool { return a.Timestamp == b.Timestamp && a.Operation.EqualVT(b.Operation) }) {
		t.Fatalf("%d partitions have %d changes, which differ from the %d of one partition", len(states), len(actual), len(expected))
	}

	// The first partition covers the whole range again, so it would list any entry that remains.
	for i := range states {
		require.NoError(t, split.DeletePartition(keyspace.PartitionID(i+1)))
	}
	batch := split.NewBatch(storetest.Partition)
	require.NoError(t, cmp.Or(batch.Commit(whole.State), batch.Close()))
	if remaining := readPartitionChanges(t, split.Store, storetest.Partition); len(remaining) > 0 {
		t.Fatalf("%d changes remain after all partitions are deleted", len(remaining))
	}
}

func TestReadOfChildEndsAmongPositionsOfItsParent(t *testing.T) {
	parentOrg, childOrg := "acme", "globex"
	if keyspace.GetHomeKey(parentOrg).OrgHash > keyspace.GetHomeKey(childOrg).OrgHash {
		parentOrg, childOrg = childOrg, parentOrg
	}
	writer := storetest.OpenWriter(t, vfs.NewMem())
	var expected, actual []uint64
	for index := range 3000 {
		org := parentOrg
		if index%1000 == 900 {
			org = childOrg
		}
		if writer.ApplyOperation(storetest.NewDelete(org, strconv.Itoa(index), 1)); org == childOrg {
			expected = append(expected, writer.State.Clock)
		}
	}
	const childID = storetest.Partition + 1
	keys, batch := keyspace.FullRange, writer.NewBatch(storetest.Partition)
	keys.First = keyspace.GetHomeKey(childOrg)
	child, err := batch.CommitSplit(writer.State, &pb.Configuration{}, &pb.Split{ChildId: uint32(childID), ChildRange: keys.Encode(), Clock: writer.State.Clock}, true)
	require.NoError(t, cmp.Or(err, batch.Close()))

	for scanned := uint64(0); scanned < child.Clock; {
		snapshot := writer.NewSnapshot(childID)
		response, err := snapshot.ReadChanges(&pb.ReadChangesRequest{FirstTimestamp: scanned + 1, LastTimestamp: math.MaxUint64, Limit: 2, MaxBytes: math.MaxInt32})
		require.NoError(t, cmp.Or(err, snapshot.Close()))
		require.Greater(t, response.ScannedTimestamp, scanned)
		if scanned == 0 {
			require.Less(t, response.ScannedTimestamp, expected[0], "the first read passed 900 positions of the parent")
		}
		for _, change := range response.Changes {
			actual = append(actual, change.Timestamp)
		}
		scanned = response.ScannedTimestamp
	}
	require.Equal(t, expected, actual)
}
