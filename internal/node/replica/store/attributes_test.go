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

func newAttributeUpdate(org, id string, version int64) *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: org, Id: id, Version: version,
		Content: &pb.Content{Attributes: fmt.Append(nil, version)},
	}
}

func TestAttributeUpdatesCommuteWithPutsAndDeletes(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		const documentCount = 100
		var operations []*pb.Operation
		var contentVersions, versions [documentCount]int64
		for range 4 * documentCount {
			index, version := random.IntN(documentCount), 1+random.Int64N(8)
			operation := newAttributeUpdate("org", fmt.Sprint(index), version)
			if random.IntN(2) == 0 {
				operation, contentVersions[index] = testRegister{0, "org", operation.Id}.newWrite(version), max(contentVersions[index], version)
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

func TestRepairKeepsLaterAttributeUpdate(t *testing.T) {
	source, copied, target := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem()), testRegister{0, "org", "d"}
	source.ApplyOperation(newAttributeUpdate("org", "d", firstMistakenVersion))
	source.ApplyOperation(newAttributeUpdate("org", "d", 5))
	for i, expected := range []pb.Outcome{pb.Outcome_OUTCOME_REPAIR_OUTDATED, pb.Outcome_OUTCOME_APPLIED} {
		if result, _ := source.ApplyOperation(target.newRepair(4+int64(i), firstMistakenVersion)); result.Outcome != expected {
			t.Fatalf("the repair to version %d is %s, expected %s", 4+i, result.Outcome, expected)
		}
	}
	copied.ApplyOperation(newAttributeUpdate("org", "d", 6))
	for _, change := range exportChanges(t, source) {
		copied.ApplyOperation(change)
	}
	document, err := copied.GetDocument("org", "d")
	if require.NoError(t, err); !document.IsLive() || string(document.GetVisibleAttributes()) != "6" {
		t.Fatalf("the copy has %v, expected the repaired text with the attributes of version 6", document.StoredDocument)
	}
}
