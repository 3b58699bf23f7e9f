package control

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// FirstMapVersion is the version of a new cluster's map, and of all its placements.
const FirstMapVersion = 1

// maxPartitionCount is the largest count for which BenchmarkController finds a round of the gate well within maxGateLag.
const maxPartitionCount = 100_000

const (
	defaultReplicaCount      = 3
	defaultPartitionsPerNode = 4
	maxControlSize           = 5
	firstGenerationID        = 1
	firstGenerationName      = "g1"
)

// Layout is the operator's choice of partitions for a new cluster.
type Layout struct {
	// PartitionCount includes the partitions that SplitOrgs adds, and is raised if they need more.
	// With 0, there are four for each node besides those.
	PartitionCount int
	// ReplicaCount is 3 if zero.
	ReplicaCount int
	// SplitOrgs maps an organization to the exact number of partitions that it spans.
	SplitOrgs map[string]int
	// Placement may be nil.
	Placement *pb.PlacementPolicy
	// SplitLimits may be nil. A limit of 0 has its default.
	SplitLimits *pb.SplitLimits
}

// Validate reports a value that is out of range.
func (l Layout) Validate() error {
	if l.PartitionCount < 0 || l.PartitionCount > maxPartitionCount {
		return fmt.Errorf("partition count is %d, expected 1 to %d", l.PartitionCount, maxPartitionCount)
	}
	if l.ReplicaCount < 0 {
		return fmt.Errorf("replica count is %d, expected at least 1", l.ReplicaCount)
	}
	for org, count := range l.SplitOrgs {
		if count < 1 || count > maxPartitionCount {
			return fmt.Errorf("partition count of organization %q is %d, expected 1 to %d", org, count, maxPartitionCount)
		}
	}
	return nil
}

// GetReplicaCount returns ReplicaCount or its default.
func (l Layout) GetReplicaCount() int { return cmp.Or(l.ReplicaCount, defaultReplicaCount) }

// BuildFirstMap returns the map of a new cluster of at least one node, with at most one replica for each node.
func BuildFirstMap(nodes []*pb.NodeInfo, layout Layout) (*pb.ClusterMap, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	if err != nil {
		return nil, err
	}
	replicaCount := min(layout.GetReplicaCount(), len(nodes))
	first := &pb.ClusterMap{
		ClusterId: rand.Uint64(), Version: FirstMapVersion, Nodes: nodes, ReplicaCount: uint32(replicaCount),
		Control:     buildPlacement(nodes, 0, getControlSize(len(nodes))),
		RouteChange: &pb.RouteChange{Revision: 1}, PlacementPolicy: layout.Placement, SplitLimits: layout.SplitLimits,
		Configuration: &pb.Configuration{
			Revision: 1, LastGenerationId: firstGenerationID,
			Generations: []*pb.Generation{{Id: firstGenerationID, Name: firstGenerationName, Scheme: scheme.EncodeJSON(), Ready: true}},
			Route:       &pb.Route{Epoch: 1, ActiveGenerationId: firstGenerationID},
		},
	}
	orderedNodes := interleaveZones(nodes)
	for i, keys := range layout.buildRanges(len(nodes)) {
		first.Partitions = append(first.Partitions, &pb.PartitionInfo{Id: uint32(i + 1), Range: keys.Encode(), Placement: buildPlacement(orderedNodes, i%len(nodes), replicaCount)})
	}
	balanceFirstMap(first)
	return first, nil
}

// getControlSize returns how many nodes of a cluster belong to the control group.
func getControlSize(nodeCount int) int {
	if nodeCount >= 7 {
		return maxControlSize
	}
	return min(nodeCount, 3)
}

// buildRanges cuts the key space evenly between organizations, and then inside the split ones.
func (l Layout) buildRanges(nodeCount int) []keyspace.Range {
	lastKeys := []keyspace.Key{keyspace.FullRange.Last}
	for org, count := range l.SplitOrgs {
		for i := 1; i < count; i++ {
			lastKeys = append(lastKeys, keyspace.Key{OrgHash: keyspace.HashName(org), DocumentHash: scaleFraction(i, count) - 1})
		}
	}
	evenCount := defaultPartitionsPerNode * nodeCount
	if l.PartitionCount != 0 {
		evenCount = l.PartitionCount - (len(lastKeys) - 1)
	}
	for i := 1; i < evenCount; i++ {
		lastKeys = append(lastKeys, keyspace.Key{OrgHash: scaleFraction(i, evenCount) - 1, DocumentHash: math.MaxUint64})
	}
	slices.SortFunc(lastKeys, keyspace.Key.Compare)

	var ranges []keyspace.Range
	var firstKey keyspace.Key
	for _, lastKey := range slices.Compact(lastKeys) {
		ranges = append(ranges, keyspace.Range{First: firstKey, Last: lastKey})
		firstKey = lastKey.GetNext()
	}
	return ranges
}

// scaleFraction returns 2^64 * numerator / denominator, for numerator < denominator.
func scaleFraction(numerator, denominator int) uint64 {
	quotient, _ := bits.Div64(uint64(numerator), 0, uint64(denominator))
	return quotient
}

// interleaveZones returns the first node of each zone, then the second of each, and so on.
func interleaveZones(nodes []*pb.NodeInfo) []*pb.NodeInfo {
	zoneSizes, ranks := map[string]int{}, map[*pb.NodeInfo]int{}
	for _, node := range nodes {
		ranks[node] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b *pb.NodeInfo) int { return cmp.Or(ranks[a]-ranks[b], cmp.Compare(a.Zone, b.Zone)) })
}

// buildPlacement divides nodes into copysets of replicaCount, the last of which also has the remaining nodes. It returns
// the node at leaderIndex and its successors within its copyset.
func buildPlacement(nodes []*pb.NodeInfo, leaderIndex, replicaCount int) *pb.Placement {
	firstIndex := min(leaderIndex/replicaCount, len(nodes)/replicaCount-1) * replicaCount
	copyset := nodes[firstIndex:]
	if len(copyset) >= 2*replicaCount {
		copyset = copyset[:replicaCount]
	}
	placement := &pb.Placement{Version: FirstMapVersion}
	for i := range replicaCount {
		placement.NodeIds = append(placement.NodeIds, copyset[(leaderIndex-firstIndex+i)%len(copyset)].Id)
	}
	return placement
}
