package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestRedactedRecordKeepsItsLengthAndTheOtherOrganizations(t *testing.T) {
	kept := storetest.NewPut("kept", "d", 1, "text", nil)
	for idLength := range 3 * paddingFieldBytes {
		erased := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: "e", Id: strings.Repeat("#", idLength)}
		data, err := (&pb.Record{Operations: []*pb.Operation{erased, kept}, Restore: &pb.RestoreRecord{LineIndexes: []uint64{4, 9}}}).MarshalVT()
		require.NoError(t, err)
		redacted, decoded := redactRecord(data, func(operation *pb.Operation) bool { return operation.Org == erased.Org }), &pb.Record{}
		require.Len(t, redacted, len(data))
		require.NotContains(t, string(redacted), "##")
		require.NoError(t, decoded.UnmarshalVT(redacted))
		require.Len(t, decoded.Operations, 1)
		require.True(t, decoded.Operations[0].EqualVT(kept))
		require.Equal(t, []uint64{9}, decoded.Restore.LineIndexes)
	}
}

func TestRedactedReplicaAnswersNothingUntilAnEntryFollowsItsLog(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut("erased", "d", 1, "text", nil)}})
	lastIndex, clock, digest := r.GetAppliedIndex()+1, r.state.Load().clock, r.stored.Digest
	require.NoError(t, r.redactState([]string{"erased"}, lastIndex))
	require.True(t, r.registry.store.IsErased("erased", keyspace.GetDocumentKey("erased", "d")))
	require.EqualValues(t, 10, r.state.Load().catalog.GetSize().DocumentCount)
	require.NotEqual(t, digest, r.stored.Digest)
	require.NoError(t, r.reloadState(r.state.Load().catalog))

	const childID = 2
	childKeys := keyspace.Range{First: keyspace.GetHomeKey(splitOrg), Last: keyspace.FullRange.Last}
	n.applyRecord(r, &pb.Record{Split: &pb.Split{ChildId: childID, ChildRange: childKeys.Encode()}})
	for redacted, expectedIndex := range map[*replica]uint64{r: lastIndex, r.registry.getReplica(childID): 1} {
		require.Equal(t, expectedIndex, redacted.GetRedactedIndex())
		_, err := redacted.getState()
		require.ErrorContains(t, err, "waits for a snapshot")
		require.False(t, redacted.hasApplied(clock))
	}

	n.applyRecord(r, &pb.Record{})
	require.Zero(t, r.GetRedactedIndex())
	require.True(t, r.hasApplied(clock))
}
