package replica

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// The configuration of restored disks has a LastGenerationId below the lost generation's ID.
func TestFilesOfGenerationFromLostHistoryAreDeleted(t *testing.T) {
	t.Run("record", func(t *testing.T) {
		checkDeletionOfLostGeneration(t, func(n splitNode, r *replica, restored *pb.Record) { n.applyRecord(r, restored) })
	})
	t.Run("snapshot", func(t *testing.T) {
		checkDeletionOfLostGeneration(t, func(_ splitNode, r *replica, restored *pb.Record) {
			source := openSplitNode(t, t.TempDir())
			leader := source.loadParent(100)
			source.applyRecord(leader, restored)
			require.NoError(t, r.Restore(leader.stored.AppliedIndex, bytes.NewReader(source.encodeSnapshot(leader))))
		})
	})
}

func checkDeletionOfLostGeneration(t *testing.T, deliverRecord func(n splitNode, r *replica, restored *pb.Record)) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(100)
	lost, restored := r.state.Load().configuration.CloneVT(), r.state.Load().configuration.CloneVT()
	lost.Revision, lost.LastGenerationId, restored.Revision = 2, 2, 3
	lost.Generations = append(lost.Generations, &pb.Generation{Id: 2, Scheme: []byte(analysis.InitialSchemeJSON)})
	n.applyRecord(r, &pb.Record{Configuration: lost})
	require.Eventually(t, func() bool { return r.state.Load().generations[2].GetStatus().Built }, time.Minute, time.Millisecond)
	segmentDirectory := filepath.Join(directory, "segments", "1", "2")
	require.DirExists(t, segmentDirectory)

	deliverRecord(n, r, &pb.Record{Configuration: restored})
	r.drops.Wait()
	require.NoDirExists(t, segmentDirectory)
	require.Equal(t, 100, n.countIndexedDocuments(r))
}

func TestUnknownGenerationIsGoneOnlyBehindTheBarrierOfTheHomePartition(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	n.splitParent(n.loadParent(100))
	n.openReplica(splitChildID)
	for read, expectedCode := range map[*pb.PartitionRead]apierror.Code{
		{PartitionId: uint32(splitParentID)}:                  apierror.GenerationGone,
		{PartitionId: uint32(splitParentID), MinTimestamp: 1}: apierror.ReplicaNotReady,
		{PartitionId: uint32(splitChildID)}:                   apierror.ReplicaNotReady,
	} {
		_, err := n.newQueryServer(isNeverPaging).CollectStatistics(t.Context(), &pb.StatisticsRequest{
			Partitions: []*pb.PartitionRead{read}, Search: &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket", GenerationId: 2},
		})
		require.True(t, apierror.HasCode(err, expectedCode), "read %v: %v", read, err)
	}
}
