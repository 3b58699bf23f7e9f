package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestReadinessWaitsForALateMinorityOnlyUntilItsTimeout(t *testing.T) {
	partition := &clustermap.Partition{ID: 1, Replicas: []clustermap.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Readers: []clustermap.Node{{ID: 4}}}
	configuration := &pb.Configuration{Generations: []*pb.Generation{{Id: 2}}, Route: &pb.Route{ActiveGenerationId: 1}}
	for name, test := range map[string]struct {
		lagSeconds                       []float64
		expectedCount, expectedLateCount int
	}{
		"no late replica": {[]float64{0, 0, 0, 0}, 1, 1},
		"late voter":      {[]float64{9, 0, 0, 0}, 0, 1},
		"late reader":     {[]float64{0, 0, 0, 9}, 0, 1},
		"late majority":   {[]float64{9, 9, 0, 0}, 0, 0},
	} {
		nodes := map[clustermap.NodeID]*pb.GetStatusResponse{}
		for i, lagSeconds := range test.lagSeconds {
			nodes[clustermap.NodeID(i+1)] = &pb.GetStatusResponse{Replicas: []*pb.ReplicaStatus{{
				PartitionId: 1, Range: partition.Range.Encode(), Generations: []*pb.GenerationStatus{{GenerationId: 1, Built: true}, {GenerationId: 2, Built: true, LagSeconds: lagSeconds}},
			}}}
		}
		s := &survey{clustermap.NewSurvey(nodes), &clustermap.Map{Partitions: []*clustermap.Partition{partition}}}
		times, start := quorumTimes{}, time.Now()
		require.Len(t, times.listReadyGenerations(s, configuration, start), test.expectedCount, name)
		require.Len(t, times.listReadyGenerations(s, configuration, start.Add(minorityGracePeriod)), test.expectedLateCount, name)
	}
}

func TestPauseRestartsTheTimeoutOfALateMinority(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeWorld(func(world *fakeWorld) { world.unbuiltNodes = map[uint64]bool{3: true} })
		f.expectCode("")(f.createGeneration("g2", false))
		time.Sleep(minorityGracePeriod / 2)
		f.expectCode("")(f.setPaused("g2", true))
		time.Sleep(minorityGracePeriod)
		f.expectCode("")(f.setPaused("g2", false))
		time.Sleep(minorityGracePeriod / 2)
		require.NotEqual(t, stateReady, f.getState("g2"))
		time.Sleep(minorityGracePeriod)
		f.waitForState("g2", stateReady)
		info, err := f.GetGeneration(t.Context(), &pb.GetGenerationRequest{Name: "g2"})
		require.NoError(t, err)
		require.Len(t, info.LateReplicas, 1)
		require.Equal(t, f.log.state.getMap().Nodes[2].Address, info.LateReplicas[0].Address)
		require.Equal(t, []uint32{1, 2}, info.LateReplicas[0].PartitionIds)
	})
}

func TestNewControllerEstimatesARunningBuildAtOnce(t *testing.T) {
	c := &controller{startTime: time.Now(), buildStarts: map[uint64]progressSample{}}
	summary := generationSummary{progress: &pb.GenerationProgress{BytesShared: 100, BytesDone: 110, BytesTotal: 130}}
	inherited := &pb.Generation{Id: 2, SnapshotTimestamp: uint64(c.startTime.Add(-time.Hour).UnixNano())}
	seconds := c.estimateSeconds(inherited, summary)
	require.NotNil(t, seconds)
	require.InEpsilon(t, 2*time.Hour.Seconds(), *seconds, 0.1)
	require.Nil(t, c.estimateSeconds(&pb.Generation{Id: 3, SnapshotTimestamp: uint64(c.startTime.UnixNano())}, summary))
}
