package control

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestHotPartitionGetsReaderWhileVoterIsDown(t *testing.T) {
	model := newPlannerModel(t, 9, 3, Layout{})
	model.downDurations[getPlacement(model.m, 1).NodeIds[1]] = time.Minute
	model.readRates[1] = 2.5 * hotReadsPerCoreSecond
	model.runUntilStable()
	require.Len(t, getPlacement(model.m, 1).ReaderNodeIds, 1)
}

func TestReaderAvoidsAndLeavesSlowNodes(t *testing.T) {
	model := newPlannerModel(t, 6, 0, Layout{})
	model.slowNodes, model.readRates[1] = map[uint64]bool{4: true}, 3.5*hotReadsPerCoreSecond
	model.runUntilStable()
	require.Equal(t, []uint64{5}, getPlacement(model.m, 1).ReaderNodeIds)
	model.slowNodes = map[uint64]bool{5: true}
	model.runUntilStable()
	require.Equal(t, []uint64{4}, getPlacement(model.m, 1).ReaderNodeIds)
}

func TestReadLoadCountsSearchTimeAndSurvivesMissingReports(t *testing.T) {
	m := buildTestMap(t, 3, Layout{PartitionCount: 1})
	var sample readSample
	// Each replica serves 400 reads and searches for 0.9 s a second, or one core in all.
	sampleRound := func(secondsByNode map[clustermap.NodeID]uint64) float64 {
		descriptions, statuses := clustermap.Descriptions{}, map[clustermap.NodeID]*pb.GetStatusResponse{}
		for id, seconds := range secondsByNode {
			descriptions[id] = map[keyspace.PartitionID]*pb.GroupInfo{1: {ReadCount: 400 * seconds}}
			statuses[id] = &pb.GetStatusResponse{Replicas: []*pb.ReplicaStatus{{PartitionId: 1, SearchNanoseconds: 900e6 * seconds}}}
		}
		sample = (&survey{clustermap.NewSurvey(statuses), m}).sampleReads(m.Partitions[0], descriptions, sample, time.Second)
		return sample.load
	}
	require.Negative(t, sampleRound(map[clustermap.NodeID]uint64{1: 5, 2: 5, 3: 9000}))
	require.InDelta(t, 3, sampleRound(map[clustermap.NodeID]uint64{1: 6, 2: 6, 3: 9001}), 1e-6)
	sample.measuredDuration = readLoadTimeConstant
	require.InDelta(t, 3, sampleRound(map[clustermap.NodeID]uint64{1: 7, 2: 7}), 0.1)
	require.InDelta(t, 3, sampleRound(map[clustermap.NodeID]uint64{1: 8, 3: 9003}), 0.3, "a returning replica is no surge")
	require.InDelta(t, 3, sampleRound(map[clustermap.NodeID]uint64{1: 0}), 0.3, "a restart is no idle second")
}

// applySearchLoad gives organizations queries by their size, whose cost grows with the bytes searched, until the mean node has meanLoad.
// It returns the busiest node's load over that once the readers are stable.
func (model *growthModel) applySearchLoad(meanLoad float64) (busiestRatio float64, readerCount int) {
	const fixedCostBytes = 2e9
	current, totalCost := model.decodeMap(), 0.0
	clear(model.readRates)
	for _, org := range model.orgs {
		for _, partition := range current.FindPartitions(org.keys) {
			cost := org.bytes * (fixedCostBytes + org.getBytesWithin(partition.Range))
			model.readRates[uint32(partition.ID)], totalCost = model.readRates[uint32(partition.ID)]+cost, totalCost+cost
		}
	}
	for id := range model.readRates {
		model.readRates[id] *= meanLoad * float64(len(current.Nodes)) / totalCost / readCostSeconds
	}
	model.runUntilStable()
	// As routers do, each partition gives the next part of its load to its least loaded node.
	const stepCount = 300
	loads := map[uint64]float64{}
	for range stepCount {
		for _, partition := range model.m.Partitions {
			nodeIDs := slices.Concat(partition.Placement.NodeIds, partition.Placement.ReaderNodeIds)
			loads[slices.MinFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(loads[a], loads[b]) })] += model.readRates[partition.Id] * readCostSeconds / stepCount
		}
	}
	for _, partition := range model.m.Partitions {
		readerCount += len(partition.Placement.ReaderNodeIds)
	}
	return slices.Max(slices.Collect(maps.Values(loads))) / meanLoad, readerCount
}

func TestReadersEvenOutAZipfLoad(t *testing.T) {
	model := newGrowthModel(t, 100, 3, 2200, 338e9)
	model.coreCount = 8
	model.loadCorpus(5*time.Second, false)
	idleRatio, readerCount := model.applySearchLoad(0.1)
	require.Zero(t, readerCount)
	require.Greater(t, idleRatio, 1.9)
	for _, meanLoad := range []float64{0.5, 1, 2, 4} {
		busiestRatio, readerCount := model.applySearchLoad(meanLoad)
		t.Logf("meanLoad=%g: busiestRatio=%.2f, readerCount=%d, idleRatio=%.2f", meanLoad, busiestRatio, readerCount, idleRatio)
		require.True(t, busiestRatio < 1.5 || busiestRatio*meanLoad < 8*hotReadsPerCoreSecond*readCostSeconds)
		require.Less(t, readerCount, 40)
	}
}

func TestReaderOfALargePartitionOutlastsABriefFallOfTheLoad(t *testing.T) {
	const hotLoad = hotReadsPerCoreSecond * readCostSeconds
	for textBytes, expectedCount := range map[uint64]int{1 << 20: 0, 5 << 30: 1} {
		model := newPlannerModel(t, 6, 0, Layout{})
		model.readRates[1] = 3.9 * hotReadsPerCoreSecond
		model.runUntilStable()
		sample := readSample{peakLoad: 3.9 * hotLoad}
		for range 60 {
			sample.followPeak(sample, textBytes, time.Second)
		}
		observed := model.buildObservation()
		group := observed.groups[1]
		group.readLoad, group.peakReadLoad = 0, sample.peakLoad
		observed.groups[1] = group
		planPlacement(model.m, observed)
		require.Len(t, getPlacement(model.m, 1).ReaderNodeIds, expectedCount, "textBytes=%d", textBytes)
	}
}

func TestSurgeStartsSeveralReadersAtOnce(t *testing.T) {
	model := newPlannerModel(t, 12, 0, Layout{})
	model.readRates[1], model.isCopyStalled = 6.5*hotReadsPerCoreSecond, true
	model.runRound()
	require.Len(t, getPlacement(model.m, 1).Moves, maxReaderMoveCount)
	model.isCopyStalled = false
	model.runUntilStable()
	require.Len(t, getPlacement(model.m, 1).ReaderNodeIds, 4)
}

func TestReplicaReservesTheSpaceOfTwoGenerations(t *testing.T) {
	for expectedBytes, generationBytes := range map[uint64][]uint64{100: {100}, 70: {100, 30}, 0: {100, 100, 30}} {
		replica := &pb.ReplicaStatus{}
		for _, byteCount := range generationBytes {
			replica.Generations = append(replica.Generations, &pb.GenerationStatus{DiskBytes: byteCount})
		}
		require.Equal(t, expectedBytes, computeReservedBytes(replica))
	}
}

func TestReaderLeavesTheSpaceForItsNodesNextBuild(t *testing.T) {
	// A node holds 12 replicas, whose next generation takes 6 GB. A reader takes 1 GB, and 0.5 more in that generation.
	for freeBytes, expectedCount := range map[uint64]int{7.4e9: 0, 7.6e9: 1} {
		model := newPlannerModel(t, 6, 0, Layout{})
		for _, partition := range model.m.Partitions {
			model.textBytes[partition.Id] = 1e9
		}
		model.readRates[1], model.freeBytes = 3.5*hotReadsPerCoreSecond, freeBytes
		model.runUntilStable()
		readers := getPlacement(model.m, 1).ReaderNodeIds
		require.Len(t, readers, expectedCount, "freeBytes=%d", freeBytes)
		for _, id := range slices.Clone(readers) {
			observed := model.buildObservation()
			observed.nodes[id] = nodeObservation{isUp: true, freeBytes: 5e9, remainingBuildBytes: 5.1e9}
			planPlacement(model.m, observed)
			require.NotContains(t, getPlacement(model.m, 1).ReaderNodeIds, id)
		}
	}
}
