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

// modelOrg is an organization of a growthModel. loadedBefore is the size of the larger ones.
type modelOrg struct {
	keys                            keyspace.Range
	bytes, finalBytes, loadedBefore float64
}

// growthModel loads organizations with Zipf sizes into a default cluster, under the real split policy and planner.
type growthModel struct {
	*plannerModel
	// orgs are in key order.
	orgs       []modelOrg
	totalBytes float64
	// settleRatio is the time from the end of the load until the last move, over the duration of the load.
	settleRatio float64
}

func newGrowthModel(t testing.TB, nodeCount, zoneCount, orgCount int, totalBytes float64) *growthModel {
	model := &growthModel{plannerModel: newPlannerModel(t, nodeCount, zoneCount, Layout{}), totalBytes: totalBytes}
	var harmonicSum, loadedBefore float64
	for rank := range orgCount {
		harmonicSum += 1 / float64(rank+1)
	}
	for rank := range orgCount {
		org := modelOrg{keys: keyspace.GetOrgRange(fmt.Sprintf("org-%05d", rank)), finalBytes: totalBytes / harmonicSum / float64(rank+1), loadedBefore: loadedBefore}
		model.orgs, loadedBefore = append(model.orgs, org), loadedBefore+org.finalBytes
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
	requests := splitPolicy{}.planSplits(&survey{clustermap.NewSurvey(nodes), current}, time.Now())
	for _, request := range requests {
		keys := keyspace.DecodeRange(request.ExpectedRange)
		keys.First = model.chooseFirstKey(keys, float64(model.textBytes[request.PartitionId]))
		split := &pb.Split{ChildId: getLastPartitionID(model.m) + 1, ChildRange: keys.Encode()}
		require.Equal(model.t, 1, clustermap.ApplySplits(model.m, keyspace.PartitionID(request.PartitionId), []*pb.Split{split}))
	}
	return len(requests) > 0
}

// loadCorpus runs one placement round for each of stepCount parts of the corpus, and then until the map is stable.
// A move copies as fast as the mean node grows.
func (model *growthModel) loadCorpus(stepCount int, isSequential bool) {
	model.copyBytesPerRound = uint64(defaultReplicaCount * model.totalBytes / float64(len(model.m.Nodes)*stepCount))
	for step := range stepCount {
		share := float64(step+1) / float64(stepCount)
		for i := range model.orgs {
			org := &model.orgs[i]
			if org.bytes = share * org.finalBytes; isSequential {
				org.bytes = min(max(share*model.totalBytes-org.loadedBefore, 0), org.finalBytes)
			}
		}
		for hasSplit := true; hasSplit; {
			hasSplit = model.runSplitRound()
		}
		model.runRound()
	}
	loadedVersion := model.m.Version
	model.runUntilStable()
	model.settleRatio = float64(model.m.Version-loadedVersion) / float64(stepCount)
}

// growthFigures describe a loaded cluster. Organizations send queries in proportion to their size.
type growthFigures struct {
	// movedShare is the moved bytes over those of all replicas, and heaviestRatio the heaviest node's bytes over the mean.
	movedShare, heaviestRatio         float64
	partitionsPerQuery, callsPerRound float64
	// busiestRatio is the most bytes that a node searches in a unit of time, over the mean.
	busiestRatio float64
}

func (model *growthModel) computeFigures() (figures growthFigures) {
	replicaBytes, current := defaultReplicaCount*model.totalBytes, model.decodeMap()
	_, greatest := model.getByteSpread()
	figures.movedShare, figures.heaviestRatio = float64(model.movedBytes)/replicaBytes, float64(greatest*len(model.m.Nodes))/replicaBytes
	searchedBytes, totalSearchedBytes := map[clustermap.NodeID]float64{}, 0.0
	for _, org := range model.orgs {
		totalSearchedBytes += defaultReplicaCount * org.bytes * org.bytes
		// A router adds a partition to an earlier call if it can.
		partitions, calledNodes := current.FindPartitions(org.keys), map[clustermap.NodeID]bool{}
		for _, partition := range partitions {
			for _, node := range partition.Replicas {
				searchedBytes[node.ID] += org.bytes * org.getBytesWithin(partition.Range)
			}
			if !slices.ContainsFunc(partition.Replicas, func(node clustermap.Node) bool { return calledNodes[node.ID] }) {
				calledNodes[partition.Replicas[0].ID] = true
			}
		}
		figures.partitionsPerQuery += org.bytes / model.totalBytes * float64(len(partitions))
		figures.callsPerRound += org.bytes / model.totalBytes * float64(len(calledNodes))
	}
	figures.busiestRatio = slices.Max(slices.Collect(maps.Values(searchedBytes))) * float64(len(current.Nodes)) / totalSearchedBytes
	return figures
}

func TestUnknownCorpusEndsBalancedInFewCopysets(t *testing.T) {
	model := newGrowthModel(t, 24, 3, 550, 84e9)
	model.loadCorpus(100, false)
	figures := model.computeFigures()
	require.Less(t, figures.heaviestRatio, 1.05)
	require.Less(t, figures.busiestRatio, 1.7)
	require.Less(t, figures.movedShare, 0.25)
	require.Less(t, figures.partitionsPerQuery, 2.0)
	require.Less(t, model.getMeanPeerCount(), 3.0)

	// Here many partitions split while they move.
	model = newGrowthModel(t, 24, 3, 550, 84e9)
	model.loadCorpus(100, true)
	figures = model.computeFigures()
	require.Less(t, figures.heaviestRatio, 1.05)
	require.Less(t, figures.partitionsPerQuery, 2.0)
	require.Less(t, model.getMeanPeerCount(), 3.0)
}

func TestNodesOfTheLargestOrganizationTakeTheirShareOfData(t *testing.T) {
	model := newGrowthModel(t, 100, 0, 40_000, 6e12)
	model.loadCorpus(20, false)
	require.Less(t, model.computeFigures().heaviestRatio, 1.1)
}

func TestPartitionsOfAnOrganizationGrowWithItsSquareRoot(t *testing.T) {
	for orgBytes, expectedCount := range map[float64]int{1.5e9: 1, 5e9: 3, 41e9: 8, 150e9: 16, 500e9: 32} {
		model := newGrowthModel(t, 100, 0, 1, orgBytes)
		model.loadCorpus(20, true)
		require.Len(t, model.decodeMap().FindPartitions(model.orgs[0].keys), expectedCount, "orgBytes=%g", orgBytes)
	}
}

func BenchmarkGrowth(b *testing.B) {
	for _, size := range []struct {
		nodeCount, orgCount int
		totalBytes          float64
	}{{6, 200, 10e9}, {9, 200, 20e9}, {24, 550, 84e9}, {100, 2200, 333e9}, {100, 40_000, 6e12}} {
		for _, isSequential := range []bool{false, true} {
			b.Run(fmt.Sprintf("nodes=%d,gigabytes=%.0f,sequential=%t", size.nodeCount, size.totalBytes/1e9, isSequential), func(b *testing.B) {
				var model *growthModel
				for b.Loop() {
					model = newGrowthModel(b, size.nodeCount, 0, size.orgCount, size.totalBytes)
					model.loadCorpus(200, isSequential)
				}
				figures := model.computeFigures()
				for unit, value := range map[string]float64{
					"partitions": float64(len(model.m.Partitions)), "moved": figures.movedShare, "heaviest/mean": figures.heaviestRatio, "settle/load": model.settleRatio,
					"partitions/query": figures.partitionsPerQuery, "calls/round": figures.callsPerRound, "peers/node": model.getMeanPeerCount(),
					"busiest/mean": figures.busiestRatio,
				} {
					b.ReportMetric(value, unit)
				}
			})
		}
	}
}
