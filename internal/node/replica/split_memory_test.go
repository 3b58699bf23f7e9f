package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

func TestSplitsThatOutrunMergesBoundTheDeadDocuments(t *testing.T) {
	const documentCount, roundCount = 10_000, 6
	n := openSplitNode(t, t.TempDir())
	setPaused := func(r *replica, isPaused bool) {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision++
		configuration.Generations[0].Paused = isPaused
		n.applyRecord(r, &pb.Record{Configuration: configuration})
	}
	replicas, firstHashes := []*replica{n.loadParent(documentCount)}, []uint64{0}
	setPaused(replicas[0], true)
	for round := range roundCount {
		for i, parent := range replicas {
			first := keyspace.Key{OrgHash: keyspace.HashName(splitOrg), DocumentHash: firstHashes[i] + 1<<(63-round)}
			id, keys := len(replicas)+1, keyspace.Range{First: first, Last: parent.state.Load().keys.Last}
			n.applyRecord(parent, &pb.Record{Split: &pb.Split{ChildId: uint32(id), ChildRange: keys.Encode()}})
			replicas, firstHashes = append(replicas, n.openReplica(changelog.GroupID(id))), append(firstHashes, first.DocumentHash)
		}
	}
	var trackedCount uint64
	for _, r := range replicas {
		trackedCount += r.state.Load().generations[1].GetStatus().SegmentDocumentCount
	}
	// Each of the 64 partitions would otherwise track all documents.
	require.LessOrEqual(t, trackedCount, uint64(32*documentCount))
	indexedCount := 0
	for _, r := range replicas {
		setPaused(r, false)
		indexedCount += n.countIndexedDocuments(r)
	}
	require.Equal(t, documentCount, indexedCount)
}
