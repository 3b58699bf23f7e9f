package control

import (
	"cmp"
	"maps"
	"math/rand/v2"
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

// applySearchLoad scales the partitions' searches until the mean node has meanLoad.
// It returns the busiest node's load over that once the readers are stable.
func (model *growthModel) applySearchLoad(loads map[uint32]float64, meanLoad float64) (busiestRatio float64) {
	totalLoad := 0.0
	for _, load := range loads {
		totalLoad += load
	}
	model.loadShares = map[uint32]float64{}
	for id, load := range loads {
		model.loadShares[id] = load / totalLoad
		model.readRates[id] = load / totalLoad * meanLoad * float64(len(model.m.Nodes)) / readCostSeconds
	}
	model.runUntilStable()
	// As routers do, each partition gives the next part of its load to its least loaded node.
	const stepCount = 300
	nodeLoads := map[uint64]float64{}
	for range stepCount {
		for _, partition := range model.m.Partitions {
			nodeIDs := slices.Concat(partition.Placement.NodeIds, partition.Placement.ReaderNodeIds)
			nodeLoads[slices.MinFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(nodeLoads[a], nodeLoads[b]) })] += model.readRates[partition.Id] * readCostSeconds / stepCount
		}
	}
	return slices.Max(slices.Collect(maps.Values(nodeLoads))) / meanLoad
}

func TestReadersFollowTheExpectedAndThenTheMeasuredLoad(t *testing.T) {
	model := newGrowthModel(t, 100, 3, 2200, 338e9)
	model.coreCount = 8
	model.loadCorpus(5*time.Second, false)
	loads := model.computeSearchLoads()
	for _, meanLoad := range []float64{0.1, 1, 2, 4, 0.1} {
		require.Less(t, model.applySearchLoad(loads, meanLoad), 1.5, "meanLoad=%g", meanLoad)
		require.Zero(t, model.moveCount, "the expected load moves nothing: meanLoad=%g", meanLoad)
		require.Equal(t, 36, model.countReaders())
	}

	// Nobody searches the largest organization, and a small one has its load.
	current := model.decodeMap()
	small := uint32(current.FindPartitions(keyspace.GetOrgRange("org-00500"))[0].ID)
	for _, partition := range current.FindPartitions(keyspace.GetOrgRange("org-00000")) {
		loads[small], loads[uint32(partition.ID)] = loads[small]+loads[uint32(partition.ID)]/4, 0
	}
	model.applySearchLoad(loads, 0.1)
	for _, partition := range model.decodeMap().FindPartitions(keyspace.GetOrgRange("org-00000")) {
		require.Empty(t, partition.Readers)
	}
	require.Equal(t, 12, model.countReaders(), "those of the second largest organization")
	require.Less(t, model.applySearchLoad(loads, 2), 2.0)
	require.NotEmpty(t, model.decodeMap().GetGroup(keyspace.PartitionID(small)).Readers)
}

func TestExpectedReadersNeedSpareDiskAndFewBytes(t *testing.T) {
	for _, test := range []struct {
		name                  string
		otherBytes, freeBytes uint64
		expectedCount         int
	}{
		{"a large partition", 1e9, 1e12, 3}, {"space once others have left", 1e9, 10e9, 3}, {"no space for the next build", 1e9, 6.2e9, 0},
		{"no space for the copy", 5e8, 5.9e9, 0}, {"most of the data", 1e7, 1e12, 0},
	} {
		model := newPlannerModel(t, 48, 3, Layout{SplitOrgs: map[string]int{"large": 2}})
		for _, partition := range model.m.Partitions {
			model.textBytes[partition.Id] = test.otherBytes
			if keyspace.DecodeRange(partition.Range).Overlaps(keyspace.GetOrgRange("large")) {
				model.textBytes[partition.Id], model.largestOrgBytes[partition.Id] = 6e9, 6e9
			}
		}
		model.freeBytes = test.freeBytes
		model.runUntilStable()
		require.Equal(t, 2*test.expectedCount, model.countReaders(), test.name)
	}
}

func TestLoadSharesOutlastAnIdlePeriod(t *testing.T) {
	m := buildTestMap(t, 3, Layout{PartitionCount: 2})
	var o observer
	var observed *observation
	var searchSeconds [2]uint64
	now := time.Unix(0, 0)
	observeMinutes := func(loads [2]uint64) {
		for range 300 {
			descriptions, statuses := clustermap.Descriptions{}, map[clustermap.NodeID]*pb.GetStatusResponse{}
			searchSeconds[0], searchSeconds[1], now = searchSeconds[0]+loads[0], searchSeconds[1]+loads[1], now.Add(time.Second)
			for _, node := range m.Nodes {
				descriptions[node.ID] = map[keyspace.PartitionID]*pb.GroupInfo{1: {}, 2: {}}
				statuses[node.ID] = &pb.GetStatusResponse{CoreCount: 8, Replicas: []*pb.ReplicaStatus{
					{PartitionId: 1, SearchNanoseconds: searchSeconds[0] * 1e9}, {PartitionId: 2, SearchNanoseconds: searchSeconds[1] * 1e9},
				}}
			}
			observed = o.buildObservation(m, &survey{clustermap.NewSurvey(statuses), m}, descriptions, now)
		}
	}
	observeMinutes([2]uint64{})
	require.False(t, observed.groups[1].hasLoadShare)
	for _, loads := range [][2]uint64{{2, 0}, {}} {
		observeMinutes(loads)
		require.True(t, observed.groups[2].hasLoadShare)
		require.Zero(t, observed.groups[2].loadShare)
		require.GreaterOrEqual(t, observed.groups[1].loadShare, 0.99)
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

func TestBusyClusterMovesLittleAndNothingInABuild(t *testing.T) {
	model := newGrowthModel(t, 100, 3, 2200, 338e9)
	model.coreCount = 8
	model.loadCorpus(5*time.Second, false)
	model.growthBytes = nil
	loads, random := model.computeSearchLoads(), rand.New(rand.NewPCG(1, 0))
	for _, meanLoad := range []float64{0, 3} {
		for _, id := range slices.Sorted(maps.Keys(model.textBytes)) {
			model.textBytes[id] += random.Uint64N(model.textBytes[id]/200 + 1)
		}
		model.applySearchLoad(loads, meanLoad)
		require.Zero(t, model.moveCount, "edits moved a replica at meanLoad=%g", meanLoad)
	}

	// A surge on a large partition brings readers, which put their nodes far above the mean.
	loads[uint32(model.decodeMap().FindPartitions(keyspace.GetOrgRange("org-00003"))[0].ID)] *= 8
	model.m.Configuration.Generations = append(model.m.Configuration.Generations, &pb.Generation{Id: 2, Name: "g2", Scheme: model.m.Configuration.Generations[0].Scheme})
	model.m.Configuration.LastGenerationId = 2
	model.applySearchLoad(loads, 3)
	require.Greater(t, model.countReaders(), 36)
	require.Equal(t, model.countReaders()-36, model.moveCount, "only readers are copied in a build")

	model.m.Configuration.Generations[1].Ready, model.moveCount = true, 0
	for model.runRound() {
		movingCount := 0
		for _, partition := range model.m.Partitions {
			movingCount += convertToRank(slices.ContainsFunc(partition.Placement.Moves, func(move *pb.ReplicaMove) bool { return !move.IsReader }))
		}
		require.LessOrEqual(t, movingCount, 2)
	}
	require.Positive(t, model.moveCount)

	// New nodes are filled even in a build.
	model.addNodes(3)
	model.m.Configuration.Generations[1].Ready, model.moveCount = false, 0
	model.runRound()
	incomingCounts, suppliers := map[uint64]int{}, map[uint64]bool{}
	isToNewNode := func(move *pb.ReplicaMove) bool { return move.TargetNodeId > 100 }
	for _, partition := range model.m.Partitions {
		for _, move := range partition.Placement.Moves {
			if isToNewNode(move) {
				incomingCounts[move.TargetNodeId]++
				suppliers[move.SourceNodeId] = true
			}
		}
	}
	require.Equal(t, map[uint64]int{101: DefaultMovesPerNode, 102: DefaultMovesPerNode, 103: DefaultMovesPerNode}, incomingCounts)
	// The other voters of a partition may follow, and a node that gives up a large partition may fall far below the mean itself.
	for _, partition := range model.m.Partitions {
		moves := partition.Placement.Moves
		require.True(t, len(moves) == 0 || slices.ContainsFunc(moves, func(move *pb.ReplicaMove) bool { return isToNewNode(move) || suppliers[move.TargetNodeId] }),
			"partition %d moves in a build: %v", partition.Id, moves)
	}
}
