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
	"github.com/genswitch/genswitch/internal/node/replica/query"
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
		_, err := n.newQueryServer().CollectStatistics(t.Context(), &pb.StatisticsRequest{
			Partitions: []*pb.PartitionRead{read}, Search: &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket", GenerationId: 2},
		})
		require.True(t, apierror.HasCode(err, expectedCode), "read %v: %v", read, err)
	}
}

func TestRepeatedGenerationIDDoesNotReuseTheLostIndex(t *testing.T) {
	for _, delivery := range []string{"record", "snapshot"} {
		t.Run(delivery, func(t *testing.T) {
			directory := t.TempDir()
			n := openSplitNode(t, directory)
			r := n.loadParent(100)
			server := query.NewServer(query.Config{Source: n, Store: n.store, Limiter: n.readService.readLimiter, Metrics: query.NewMetrics(nil)})
			buildRecord := func(revision uint64, uuid byte, scheme string) *pb.Record {
				configuration := r.state.Load().configuration.CloneVT()
				configuration.Revision, configuration.LastGenerationId = revision, 2
				configuration.Generations = append(configuration.Generations[:1], &pb.Generation{Id: 2, Uuid: []byte{uuid}, Scheme: []byte(scheme), Ready: true})
				return &pb.Record{Configuration: configuration}
			}
			countMatches := func(query string) uint64 {
				require.Eventually(t, func() bool { return r.state.Load().generations[2].GetStatus().Built }, time.Minute, time.Millisecond)
				response, err := server.Search(t.Context(), &pb.SearchRequest{
					PartitionId: uint32(splitParentID), Org: splitOrg, User: "u", Query: query, GenerationId: 2, Limit: 1, CountTotal: true,
				})
				require.NoError(t, err)
				return response.Total
			}
			// Only the lost generation stems.
			n.applyRecord(r, buildRecord(2, 0xaa, analysis.BenchmarkSchemeJSON))
			require.Equal(t, []uint64{100, 100}, []uint64{countMatches("tickets"), countMatches("tickets")})

			if repeated := buildRecord(3, 0xbb, analysis.InitialSchemeJSON); delivery == "record" {
				n.applyRecord(r, repeated)
			} else {
				source := openSplitNode(t, t.TempDir())
				leader := source.loadParent(100)
				source.applyRecord(leader, repeated)
				require.NoError(t, r.Restore(leader.stored.AppliedIndex, bytes.NewReader(source.encodeSnapshot(leader))))
			}
			require.Equal(t, []uint64{0, 100}, []uint64{countMatches("tickets"), countMatches("ticket")})
			reads := []*pb.PartitionRead{{PartitionId: uint32(splitParentID)}}
			search := &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket", GenerationId: 2, Limit: 1}
			statistics, err := server.CollectStatistics(t.Context(), &pb.StatisticsRequest{Partitions: reads, Search: search})
			require.NoError(t, err)
			search.Statistics = statistics.Answers[0].Statistics
			scores, err := server.Score(t.Context(), &pb.ScoreRequest{Partitions: reads, Search: search, Principals: statistics.Answers[0].Principals})
			require.NoError(t, err)
			require.Equal(t, [][]byte{{0xbb}, {0xbb}}, [][]byte{statistics.Answers[0].GenerationUuid, scores.Answers[0].GenerationUuid})

			r.drops.Wait()
			paths, err := filepath.Glob(filepath.Join(directory, "segments", "1", "2*"))
			require.NoError(t, err)
			require.Equal(t, []string{filepath.Join(directory, "segments", "1", "2-bb")}, paths)
			require.Nil(t, r.state.Load().getVerifiedGenerations(&pb.VerifyRequest{ActiveGenerationId: 1, CandidateGenerationId: 2, CandidateUuid: []byte{0xaa}}))
		})
	}
}
