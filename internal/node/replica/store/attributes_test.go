package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestAttributeUpdatesCommuteWithPutsAndDeletes(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		const documentCount = 100
		var operations []*pb.Operation
		var contentVersions, versions [documentCount]int64
		for range 4 * documentCount {
			index, version := random.IntN(documentCount), 1+random.Int64N(8)
			operation := storetest.NewAttributeUpdate("org", fmt.Sprint(index), version)
			if random.IntN(2) == 0 {
				operation, contentVersions[index] = storetest.Register{Org: "org", ID: operation.Id}.NewWrite(version), max(contentVersions[index], version)
			}
			operations, versions[index] = append(operations, operation), max(versions[index], version)
		}
		applyShuffled := func(operations []*pb.Operation) *storetest.Writer {
			writer := storetest.OpenWriter(t, vfs.NewMem())
			for _, index := range random.Perm(len(operations)) {
				writer.ApplyOperation(operations[index])
			}
			return writer
		}
		source, restored := applyShuffled(operations), storetest.OpenWriter(t, vfs.NewMem())
		require.NoError(t, restored.RestorePartition(storetest.Partition, 1, writeSnapshot(t, source)))
		replayed := applyShuffled(exportChanges(t, source))
		for i, writer := range []*storetest.Writer{restored, applyShuffled(slices.Repeat(operations, 2)), replayed} {
			if !slices.Equal(listValues(t, writer), listValues(t, source)) {
				t.Fatalf("the feed of copy %d differs from that of the source", i)
			}
			for index, version := range versions {
				document, err := writer.GetDocument("org", fmt.Sprint(index))
				require.NoError(t, err)
				isLive := contentVersions[index]%3 != 0
				if document.IsLive() != isLive || document.GetVisibleVersion() != version ||
					isLive && string(document.GetVisibleAttributes()) != fmt.Sprint(version) {
					t.Fatalf("copy %d has %v, expected isLive=%t and the attributes of version %d", i, document.StoredDocument, isLive, version)
				}
			}
		}
	})
}

// exportChanges returns the whole feed.
func exportChanges(t *testing.T, writer *storetest.Writer) (operations []*pb.Operation) {
	for _, change := range readPartitionChanges(t, writer.Store, storetest.Partition) {
		operations = append(operations, change.Operation)
	}
	return operations
}

// listValues describes every register, without positions.
func listValues(t *testing.T, writer *storetest.Writer) (values []string) {
	for _, change := range readPartitionChanges(t, writer.Store, storetest.Partition) {
		operation := change.Operation
		if operation.Acl != nil {
			values = append(values, fmt.Sprint(operation.Org, operation.Id, operation.Acl))
		}
		if operation.Acl = nil; operation.Kind != pb.OperationKind_OPERATION_KIND_SET_ACL {
			values = append(values, operation.String())
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func runSeeds(t *testing.T, seedCount uint64, run func(*testing.T, *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}
