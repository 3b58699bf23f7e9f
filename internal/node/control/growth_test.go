package control

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const modelDocumentBytes = 6700

// Rates are in bytes of text a second, as on the virtual machines of the profile "large".
const (
	// A concurrent load offers a mean node modelMeanLoadRate, and a node takes at most modelMaxLoadRate.
	modelMeanLoadRate, modelMaxLoadRate, modelSequentialRate = 56e6, 110e6, 300e6
	// A node receives, and sends, copies at these rates. A move takes modelMoveSeconds besides.
	modelBusyCopyRate, modelIdleCopyRate, modelMoveSeconds = 130e6, 200e6, 1
)

// modelOrg is an organization of a growthModel. The largest has rank 0.
type modelOrg struct {
	keys              keyspace.Range
	rank              int
	bytes, finalBytes float64
}

type modelReplica struct {
	groupID uint32
	nodeID  uint64
}

// growthModel loads organizations with Zipf sizes into a default cluster, under the real split policy and planner.
type growthModel struct {
	*plannerModel
	// orgs are in key order.
	orgs       []modelOrg
	totalBytes float64
	policy     splitPolicy
	samples    map[uint32]groupSample
	// Each round of the model takes roundDuration.
	roundDuration, elapsed, loadDuration, settleTime time.Duration
	// copies has the bytes that each running move has yet to copy. departures has when each replica started to leave.
	copies     map[modelReplica]float64
	departures map[modelReplica]time.Duration
	// isExchanging has the groups whose voters changed in the last round.
	isExchanging              map[uint32]bool
	movedBytes, peakNodeBytes float64
	returnCount               int
	// isSkewed loads the smallest organizations over twice as fast as the largest.
	isSkewed bool
	// The organization of stragglerRank, unless that is 0, gets a fifth of its rate for two thirds of the load, and then all that its nodes take.
	stragglerRank int
}

func newGrowthModel(t testing.TB, nodeCount, zoneCount, orgCount int, totalBytes float64) *growthModel {
	return newNamedGrowthModel(t, "org", nodeCount, zoneCount, orgCount, totalBytes)
}

// newNamedGrowthModel takes the prefix of the organizations' names, which decides their partitions.
func newNamedGrowthModel(t testing.TB, orgPrefix string, nodeCount, zoneCount, orgCount int, totalBytes float64) *growthModel {
	model := &growthModel{plannerModel: newPlannerModel(t, nodeCount, zoneCount, Layout{}), totalBytes: totalBytes, policy: splitPolicy{}, samples: map[uint32]groupSample{}}
	var harmonicSum float64
	for rank := range orgCount {
		harmonicSum += 1 / float64(rank+1)
	}
	for rank := range orgCount {
		org := modelOrg{keys: keyspace.GetOrgRange(fmt.Sprintf("%s-%05d", orgPrefix, rank)), finalBytes: totalBytes / harmonicSum / float64(rank+1), rank: rank}
		model.orgs = append(model.orgs, org)
	}
	slices.SortFunc(model.orgs, func(a, b modelOrg) int { return a.keys.First.Compare(b.keys.First) })
	return model
}

func (model *growthModel) decodeMap() *clustermap.Map {
	decoded, err := clustermap.Decode(model.m.CloneVT())
	require.NoError(model.t, err)
	return decoded
}

func (model *growthModel) findOrgs(keys keyspace.Range) []modelOrg {
	compareHashes := func(org modelOrg, hash uint64) int { return cmp.Compare(org.keys.First.OrgHash, hash) }
	first, _ := slices.BinarySearchFunc(model.orgs, keys.First.OrgHash, compareHashes)
	last, isFound := slices.BinarySearchFunc(model.orgs, keys.Last.OrgHash, compareHashes)
	if isFound {
		last++
	}
	return model.orgs[first:last]
}

func (o modelOrg) getBytesWithin(keys keyspace.Range) float64 {
	first, last := keys.GetDocumentHashes(o.keys.First.OrgHash)
	return o.bytes * float64(last-first) / math.MaxUint64
}

// chooseFirstKey is what a leader does: it cuts between organizations if that leaves a quarter on each side, and otherwise at the median.
func (model *growthModel) chooseFirstKey(keys keyspace.Range, totalBytes float64) keyspace.Key {
	remainingBytes := totalBytes / 2
	for _, org := range model.findOrgs(keys) {
		orgBytes := org.getBytesWithin(keys)
		switch {
		case orgBytes < remainingBytes:
			remainingBytes -= orgBytes
		case min(remainingBytes, orgBytes-remainingBytes) > totalBytes/4:
			first, last := keys.GetDocumentHashes(org.keys.First.OrgHash)
			return keyspace.Key{OrgHash: org.keys.First.OrgHash, DocumentHash: first + uint64(float64(last-first)*remainingBytes/orgBytes)}
		case remainingBytes < orgBytes/2:
			return org.keys.First
		default:
			return org.keys.Last.GetNext()
		}
	}
	panic("the organizations of the range have less than half of totalBytes")
}

// runSplitRound updates the sizes of the partitions, and reports whether any has split.
func (model *growthModel) runSplitRound() bool {
	current, nodes := model.decodeMap(), map[clustermap.NodeID]*pb.GetStatusResponse{}
	for _, node := range current.Nodes {
		nodes[node.ID] = &pb.GetStatusResponse{}
	}
	for _, partition := range current.Partitions {
		replica := &pb.ReplicaStatus{PartitionId: uint32(partition.ID), Range: partition.Range.Encode()}
		for _, org := range model.findOrgs(partition.Range) {
			replica.TextBytes += uint64(org.getBytesWithin(partition.Range))
			replica.LargestOrgBytes = max(replica.LargestOrgBytes, uint64(org.getBytesWithin(partition.Range)))
		}
		model.largestOrgBytes[replica.PartitionId] = replica.LargestOrgBytes
		replica.DocumentCount, model.textBytes[replica.PartitionId] = replica.TextBytes/modelDocumentBytes, replica.TextBytes
		for _, node := range partition.Replicas {
			nodes[node.ID].Replicas = append(nodes[node.ID].Replicas, replica)
		}
	}
	requests := model.policy.planSplits(&survey{clustermap.NewSurvey(nodes), current}, time.Unix(0, 0).Add(model.elapsed))
	for _, request := range requests {
		keys := keyspace.DecodeRange(request.ExpectedRange)
		keys.First = model.chooseFirstKey(keys, float64(model.textBytes[request.PartitionId]))
		split := &pb.Split{ChildId: getLastPartitionID(model.m) + 1, ChildRange: keys.Encode()}
		require.Equal(model.t, 1, clustermap.ApplySplits(model.m, keyspace.PartitionID(request.PartitionId), []*pb.Split{split}))
		model.textBytes[split.ChildId] = 0
		for _, org := range model.findOrgs(keys) {
			model.textBytes[split.ChildId] += uint64(org.getBytesWithin(keys))
		}
		model.textBytes[request.PartitionId] -= min(model.textBytes[request.PartitionId], model.textBytes[split.ChildId])
	}
	return len(requests) > 0
}

// loadRound adds what the nodes can take in one round, and reports whether all is loaded. A concurrent load offers each organization
// at the rate that ends it after loadSeconds, or with what it is behind. A sequential one offers the largest that is incomplete.
func (model *growthModel) loadRound(isSequential bool) (isLoaded bool) {
	current, seconds := model.decodeMap(), model.roundDuration.Seconds()
	loadSeconds := model.totalBytes * defaultReplicaCount / float64(len(current.Nodes)) / modelMeanLoadRate
	offers, nodeOffers, budget := make([]float64, len(model.orgs)), map[clustermap.NodeID]float64{}, modelSequentialRate*seconds
	order := make([]int, len(model.orgs))
	for i, org := range model.orgs {
		order[org.rank] = i
	}
	visitNodes := func(org modelOrg, visit func(id clustermap.NodeID, share float64)) {
		org.bytes = 1
		for _, partition := range current.FindPartitions(org.keys) {
			for _, node := range slices.Concat(partition.Replicas, partition.GetLearners()) {
				visit(node.ID, org.getBytesWithin(partition.Range))
			}
		}
	}
	for _, i := range order {
		org := model.orgs[i]
		if offers[i] = min(org.finalBytes-org.bytes, budget); isSequential {
			budget -= offers[i]
		} else {
			orgSeconds := loadSeconds
			if model.isSkewed {
				orgSeconds *= 0.45 + 0.55/math.Sqrt(float64(org.rank+1))
			}
			offers[i] = min(org.finalBytes*min(1, model.elapsed.Seconds()/orgSeconds)-org.bytes, 1.3*org.finalBytes*seconds/orgSeconds)
			if org.rank > 0 && org.rank == model.stragglerRank {
				if offers[i] = min(org.finalBytes-org.bytes, modelSequentialRate*seconds); model.elapsed.Seconds() < loadSeconds*2/3 {
					offers[i] = org.finalBytes * seconds / loadSeconds / 5
				}
			}
		}
		if offers[i] > 0 {
			visitNodes(org, func(id clustermap.NodeID, share float64) { nodeOffers[id] += share * offers[i] })
		}
	}
	isLoaded = true
	for i := range model.orgs {
		org, accepted := &model.orgs[i], offers[i]
		if accepted > 0 {
			visitNodes(*org, func(id clustermap.NodeID, _ float64) {
				accepted = min(accepted, offers[i]*modelMaxLoadRate*seconds/nodeOffers[id])
			})
		}
		org.bytes += accepted
		isLoaded = isLoaded && org.bytes >= org.finalBytes-1
	}
	return isLoaded
}

// copyRound advances the running moves. previousBytes has the sizes of the partitions before the round.
func (model *growthModel) copyRound(previousBytes map[uint32]uint64, isLoading bool) {
	receivedCounts, sentCounts, nodeBytes, copies := map[uint64]float64{}, map[uint64]float64{}, map[uint64]float64{}, map[modelReplica]float64{}
	rate := map[bool]float64{true: modelBusyCopyRate, false: modelIdleCopyRate}[isLoading]
	for _, partition := range model.m.Partitions {
		for _, move := range partition.Placement.Moves {
			receivedCounts[move.TargetNodeId]++
			for _, id := range partition.Placement.NodeIds {
				sentCounts[id]++
			}
		}
	}
	for _, partition := range model.m.Partitions {
		textBytes, sourceShare := float64(model.textBytes[partition.Id]), 0.0
		for _, id := range partition.Placement.NodeIds {
			sourceShare, nodeBytes[id] = sourceShare+1/max(sentCounts[id], 1), nodeBytes[id]+textBytes
		}
		for _, id := range partition.Placement.ReaderNodeIds {
			nodeBytes[id] += textBytes
		}
		for _, move := range partition.Placement.Moves {
			key := modelReplica{partition.Id, move.TargetNodeId}
			remainingBytes, isRunning := model.copies[key]
			if !isRunning {
				remainingBytes, model.movedBytes = textBytes+modelMoveSeconds*rate, model.movedBytes+textBytes
				model.returnCount += convertToRank(model.departures[key] > 0 && model.elapsed-model.departures[key] < avoidanceDuration)
				model.departures[modelReplica{partition.Id, move.SourceNodeId}] = model.elapsed
			} else if remainingBytes > 0 {
				remainingBytes += max(0, textBytes-float64(previousBytes[partition.Id])) - rate*model.roundDuration.Seconds()*min(1/receivedCounts[key.nodeID], sourceShare)
			}
			copies[key], nodeBytes[key.nodeID] = remainingBytes, nodeBytes[key.nodeID]+textBytes-min(max(remainingBytes, 0), textBytes)
		}
	}
	model.copies, model.peakNodeBytes = copies, max(model.peakNodeBytes, slices.Max(slices.Collect(maps.Values(nodeBytes))))
}

// loadCorpus runs rounds of roundDuration until the corpus is loaded and the map is stable.
func (model *growthModel) loadCorpus(roundDuration time.Duration, isSequential bool) {
	model.roundDuration, model.departures = roundDuration, map[modelReplica]time.Duration{}
	model.isCopied = func(groupID uint32, targetID uint64) bool {
		remainingBytes, isRunning := model.copies[modelReplica{groupID, targetID}]
		return groupID == 0 || isRunning && remainingBytes <= 0
	}
	model.hasExchange = func(groupID uint32) bool { return model.isExchanging[groupID] }
	defer func() { model.isCopied, model.hasExchange = nil, nil }()
	for model.elapsed < model.settleTime+growthHorizon {
		model.elapsed += roundDuration
		isLoading, previousBytes := model.loadDuration == 0, maps.Clone(model.textBytes)
		if isLoading && model.loadRound(isSequential) {
			model.loadDuration = model.elapsed
		}
		hasSplit := model.runSplitRound()
		model.copyRound(previousBytes, isLoading)
		model.growthBytes, model.formerVoters = map[uint32]uint64{}, map[uint32][]uint64{}
		for _, partition := range model.decodeMap().Partitions {
			id, sample := uint32(partition.ID), groupSample{}
			model.growthBytes[id], model.formerVoters[id] = sample.followGrowth(partition, model.textBytes[id], model.samples[id], time.Unix(0, 0).Add(model.elapsed))
			model.samples[id] = sample
		}
		before := model.m
		if model.runRound() || hasSplit || isLoading || len(model.isExchanging) > 0 {
			model.settleTime = model.elapsed
		}
		model.isExchanging = map[uint32]bool{}
		for i, partition := range model.m.Partitions {
			if roundDuration <= time.Second && slices.ContainsFunc(partition.Placement.NodeIds, func(id uint64) bool { return !slices.Contains(before.Partitions[i].Placement.NodeIds, id) }) {
				model.isExchanging[partition.Id] = true
			}
		}
		require.Less(model.t, model.elapsed, 100*time.Hour, "the map is not stable")
	}
}

// The costs on a machine of the profile "large", from journal/expected-load.md.
const (
	// A search of one partition takes modelSearchSeconds, and modelByteSeconds for each byte of its organization there.
	modelSearchSeconds, modelByteSeconds = 1.1e-3, 0.165e-3 / 1e9
	// The organizations send modelQueryRate for each node. The router, the network and the writes take modelBaseCores.
	modelQueryRate, modelBaseCores = 600, 2.3
)

// growthFigures describe a loaded cluster. Organizations send queries in proportion to their size.
type growthFigures struct {
	// movedShare is the moved bytes over those of all voters, and heaviestRatio the heaviest node's bytes over the mean.
	movedShare, heaviestRatio float64
	// readerShare is the bytes of the readers over those of all voters.
	readerShare                       float64
	partitionsPerQuery, callsPerRound float64
	// meanCores is the CPU use of the mean node, and busiestRatio that of the busiest over it.
	meanCores, busiestRatio float64
}

// computeSearchLoads returns the cores that the searches of each partition take.
func (model *growthModel) computeSearchLoads() map[uint32]float64 {
	current, loads := model.decodeMap(), map[uint32]float64{}
	for _, org := range model.orgs {
		queryRate := modelQueryRate * float64(len(current.Nodes)) * org.bytes / model.totalBytes
		for _, partition := range current.FindPartitions(org.keys) {
			loads[uint32(partition.ID)] += queryRate * (modelSearchSeconds + modelByteSeconds*org.getBytesWithin(partition.Range))
		}
	}
	return loads
}

// computeFigures divides the searches of a partition equally among its replicas, although routers prefer the less busy ones.
func (model *growthModel) computeFigures() (figures growthFigures) {
	replicaBytes, current := defaultReplicaCount*model.totalBytes, model.decodeMap()
	nodeCount, searchLoads := float64(len(current.Nodes)), model.computeSearchLoads()
	nodeBytes, nodeLoads := map[clustermap.NodeID]float64{}, map[clustermap.NodeID]float64{}
	for _, partition := range current.Partitions {
		nodes, textBytes, load := partition.GetServingNodes(), float64(model.textBytes[uint32(partition.ID)]), searchLoads[uint32(partition.ID)]
		for _, node := range nodes {
			nodeBytes[node.ID], nodeLoads[node.ID] = nodeBytes[node.ID]+textBytes, nodeLoads[node.ID]+load/float64(len(nodes))
		}
		figures.readerShare += textBytes * float64(len(partition.Readers)) / replicaBytes
		figures.meanCores += load / nodeCount
	}
	figures.meanCores += modelBaseCores
	figures.movedShare = model.movedBytes / replicaBytes
	figures.heaviestRatio = slices.Max(slices.Collect(maps.Values(nodeBytes))) * nodeCount / replicaBytes / (1 + figures.readerShare)
	figures.busiestRatio = (modelBaseCores + slices.Max(slices.Collect(maps.Values(nodeLoads)))) / figures.meanCores
	for _, org := range model.orgs {
		// A router adds a partition to an earlier call if it can.
		partitions, calledNodes := current.FindPartitions(org.keys), map[clustermap.NodeID]bool{}
		for _, partition := range partitions {
			if !slices.ContainsFunc(partition.Replicas, func(node clustermap.Node) bool { return calledNodes[node.ID] }) {
				calledNodes[partition.Replicas[0].ID] = true
			}
		}
		figures.partitionsPerQuery += org.bytes / model.totalBytes * float64(len(partitions))
		figures.callsPerRound += org.bytes / model.totalBytes * float64(len(calledNodes))
	}
	return figures
}

func (model *plannerModel) countReaders() (count int) {
	for _, partition := range model.m.Partitions {
		count += len(partition.Placement.ReaderNodeIds)
	}
	return count
}

func TestUnknownCorpusEndsBalancedInFewCopysets(t *testing.T) {
	model := newGrowthModel(t, 24, 3, 550, 84e9)
	model.loadCorpus(time.Second, false)
	figures := model.computeFigures()
	require.Less(t, figures.heaviestRatio, 1.05)
	require.Less(t, figures.busiestRatio, 1.25)
	require.Less(t, figures.movedShare, 0.25)
	require.Less(t, figures.partitionsPerQuery, 2.0)
	require.Less(t, model.getMeanPeerCount(), 3.0)

	// Here many partitions split while they move.
	model = newGrowthModel(t, 24, 3, 550, 84e9)
	model.loadCorpus(time.Second, true)
	figures = model.computeFigures()
	require.Less(t, figures.heaviestRatio, 1.05)
	require.Less(t, figures.partitionsPerQuery, 2.0)
	require.Less(t, model.getMeanPeerCount(), 3.0)
}

func TestDefaultClusterKeepsUpWithABulkLoad(t *testing.T) {
	model := newGrowthModel(t, 100, 3, 2200, 338e9)
	model.loadCorpus(time.Second, false)
	figures := model.computeFigures()
	require.Less(t, model.loadDuration, 210*time.Second, "the load is offered within 181 s")
	require.Less(t, model.settleTime-model.loadDuration, 150*time.Second, "three voters take 102 s to send six readers of 10 GB")
	require.Less(t, model.returnCount, 10)
	require.Less(t, figures.heaviestRatio, 1.1)
	require.Less(t, figures.busiestRatio, 1.25)
	require.Less(t, figures.busiestRatio*figures.meanCores, 5.0)
	require.Less(t, figures.partitionsPerQuery, 1.9)
	require.Less(t, model.getMeanPeerCount(), 3.5)
	largest := model.decodeMap().FindPartitions(keyspace.GetOrgRange("org-00000"))
	require.Len(t, largest, 4)
	require.Equal(t, 4*6+4*3, model.countReaders(), "those of the two largest organizations")
	for _, partition := range largest {
		zones := map[uint64]bool{}
		for _, reader := range partition.Readers {
			zones[uint64(reader.ID)%3] = true
		}
		require.Len(t, zones, 3, "zones of the readers of partition %d", partition.ID)
	}
}

func TestLateOrganizationSpreadsOutBeforeItFillsACopyset(t *testing.T) {
	model := newGrowthModel(t, 100, 3, 2200, 338e9)
	model.stragglerRank, model.lateNodes = 1, map[uint64]bool{}
	for id := uint64(1); id <= 100; id += 10 {
		model.lateNodes[id] = true
	}
	model.loadCorpus(time.Second, false)
	require.Less(t, model.loadDuration, 250*time.Second, "one copyset takes over 290 s")
	require.Less(t, model.peakNodeBytes, 18.5e9, "a disk of 24 GB refuses bulk writes at about 20 GB of text")
	require.Equal(t, 36, model.countReaders())
}

func TestNodesOfTheLargestOrganizationTakeTheirShareOfData(t *testing.T) {
	model := newGrowthModel(t, 100, 0, 40_000, 6e12)
	model.loadCorpus(time.Minute, false)
	require.Less(t, model.computeFigures().heaviestRatio, 1.1)
}

func TestPartitionsOfAnOrganizationGrowWithItsSquareRoot(t *testing.T) {
	for orgBytes, expectedCount := range map[float64]int{1.5e9: 1, 5e9: 4, 41e9: 8, 150e9: 16, 500e9: 32} {
		model := newGrowthModel(t, 100, 0, 1, orgBytes)
		model.loadCorpus(time.Duration(orgBytes/5), true)
		require.Len(t, model.decodeMap().FindPartitions(model.orgs[0].keys), expectedCount, "orgBytes=%g", orgBytes)
	}
}

func BenchmarkGrowth(b *testing.B) {
	for _, size := range []struct {
		nodeCount, orgCount int
		totalBytes          float64
	}{{6, 200, 10e9}, {9, 200, 20e9}, {24, 550, 84e9}, {100, 2200, 333e9}, {100, 40_000, 6e12}} {
		for _, order := range []string{"even", "skewed", "sequential"} {
			b.Run(fmt.Sprintf("nodes=%d,gigabytes=%.0f,order=%s", size.nodeCount, size.totalBytes/1e9, order), func(b *testing.B) {
				var model *growthModel
				for b.Loop() {
					model = newGrowthModel(b, size.nodeCount, 3, size.orgCount, size.totalBytes)
					model.isSkewed = order == "skewed"
					model.loadCorpus(time.Second*time.Duration(1+size.totalBytes/4e11), order == "sequential")
				}
				figures := model.computeFigures()
				for unit, value := range map[string]float64{
					"partitions": float64(len(model.m.Partitions)), "moved": figures.movedShare, "heaviest/mean": figures.heaviestRatio,
					"load-s": model.loadDuration.Seconds(), "settle-s": (model.settleTime - model.loadDuration).Seconds(), "returns": float64(model.returnCount),
					"peak/mean":              model.peakNodeBytes * float64(size.nodeCount) / defaultReplicaCount / size.totalBytes,
					"largest-org-partitions": float64(len(model.decodeMap().FindPartitions(keyspace.GetOrgRange("org-00000")))),
					"partitions/query":       figures.partitionsPerQuery, "calls/round": figures.callsPerRound, "peers/node": model.getMeanPeerCount(),
					"busiest/mean": figures.busiestRatio, "cores/node": figures.meanCores, "readers": figures.readerShare,
				} {
					b.ReportMetric(value, unit)
				}
			})
		}
	}
}
