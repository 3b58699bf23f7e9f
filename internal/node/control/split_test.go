package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func buildSinglePartitionMap(t *testing.T) *clustermap.Map {
	encoded, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, Layout{PartitionCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	return decodeSplitMap(t, encoded)
}

func decodeSplitMap(t *testing.T, encoded *pb.ClusterMap) *clustermap.Map {
	decoded, err := clustermap.Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestOrgSplitsEndInEqualParts(t *testing.T) {
	keys := keyspace.GetOrgRange("acme")
	for _, partitionCount := range []int{1, 2, 3, 7, 100} {
		current := buildSinglePartitionMap(t)
		for len(current.FindPartitions(keys)) < partitionCount {
			next := current.Encoded.CloneVT()
			for _, request := range planOrgSplits(keys.First.OrgHash, current.FindPartitions(keys), partitionCount) {
				splits := []*pb.Split{{ChildId: getLastPartitionID(next) + 1, ChildRange: &pb.KeyRange{First: request.FirstKey, Last: request.ExpectedRange.Last}}}
				id := keyspace.PartitionID(request.PartitionId)
				if first, second := clustermap.ApplySplits(next, id, splits), clustermap.ApplySplits(next, id, splits); first != 1 || second != 0 {
					t.Fatalf("a split added %d partitions and its repetition %d, expected 1 and 0", first, second)
				}
			}
			current = decodeSplitMap(t, next)
		}
		for _, partition := range current.Partitions {
			first, last := partition.Range.GetDocumentHashes(keys.First.OrgHash)
			if share := float64(last-first) / math.MaxUint64; math.Abs(share*float64(partitionCount)-1) > 1e-9 {
				t.Errorf("partition %d has a share of %g, expected 1/%d", partition.ID, share, partitionCount)
			}
		}
	}
}

// manyDocumentCount documents without text are over the least default limit.
const manyDocumentCount = minSplitBytes/minDocumentBytes + 1

func TestSplitPolicy(t *testing.T) {
	const busyRate, never = defaultSplitRequestsPerSecond + 1, -1
	for name, test := range map[string]struct {
		documentCount, textBytes, payloadBytes uint64
		growthBytesPerSecond                   uint64
		getRate                                func(second int) uint64
		isBuilding                             bool
		expectedSecond                         int
	}{
		"within the limit":     {documentCount: manyDocumentCount - 1, textBytes: minSplitBytes, expectedSecond: never},
		"many empty documents": {documentCount: manyDocumentCount},
		"too much text":        {documentCount: 1000, textBytes: minSplitBytes + 1},
		"too many attributes":  {documentCount: 1000, payloadBytes: minSplitBytes + 1},
		"a few huge documents": {documentCount: 2, textBytes: minSplitBytes + 1, expectedSecond: never},
		"a running build":      {documentCount: manyDocumentCount, isBuilding: true, expectedSecond: never},
		"sustained load":       {documentCount: 1000, getRate: func(int) uint64 { return busyRate }, expectedSecond: 30},
		"a bulk load":          {documentCount: 1000, growthBytesPerSecond: minSplitBytes / 50, getRate: func(int) uint64 { return busyRate }, expectedSecond: 50},
		"bursts":               {documentCount: 1000, getRate: func(second int) uint64 { return uint64(second%20) * busyRate }, expectedSecond: never},
	} {
		current := buildSinglePartitionMap(t)
		if test.isBuilding {
			current.Configuration.Generations = append(current.Configuration.Generations, &pb.Generation{Id: 2})
		}
		replica := &pb.ReplicaStatus{PartitionId: 1, Range: keyspace.FullRange.Encode(), DocumentCount: test.documentCount, TextBytes: test.textBytes}
		replica.PayloadBytes = test.payloadBytes
		s := &survey{clustermap.NewSurvey(map[clustermap.NodeID]*pb.GetStatusResponse{1: {Replicas: []*pb.ReplicaStatus{replica}}}), current}
		policy, start, splitSecond := splitPolicy{}, time.Now(), never
		for second := 0; second < 100 && splitSecond == never; second++ {
			if replica.TextBytes += test.growthBytesPerSecond; test.getRate != nil {
				replica.RequestCount += test.getRate(second)
			}
			for _, request := range policy.planSplits(s, start.Add(time.Duration(second)*time.Second)) {
				if splitSecond = second; request.ByLoad != (test.getRate != nil && test.growthBytesPerSecond == 0) {
					t.Errorf("%s: by_load is %t", name, request.ByLoad)
				}
			}
		}
		if splitSecond != test.expectedSecond {
			t.Errorf("%s: the split is planned at second %d, expected %d", name, splitSecond, test.expectedSecond)
		}
	}
}

func TestLargeSplitsOfOneNodeTakeTurns(t *testing.T) {
	first, err := BuildFirstMap([]*pb.NodeInfo{{Id: 1}, {Id: 2}}, Layout{PartitionCount: 4, ReplicaCount: 1})
	require.NoError(t, err)
	current, nodes := decodeSplitMap(t, first), map[clustermap.NodeID]*pb.GetStatusResponse{1: {}, 2: {}}
	for _, partition := range current.Partitions {
		node := nodes[partition.Replicas[0].ID]
		node.Replicas = append(node.Replicas, &pb.ReplicaStatus{PartitionId: uint32(partition.ID), Range: partition.Range.Encode(), DocumentCount: manyDocumentCount})
	}
	policy := splitPolicy{}
	for round, expectedIDs := range [][]uint32{{1, 2}, {3, 4}, nil} {
		var ids []uint32
		for _, request := range policy.planSplits(&survey{clustermap.NewSurvey(nodes), current}, time.Unix(int64(round), 0)) {
			ids = append(ids, request.PartitionId)
		}
		if !slices.Equal(ids, expectedIDs) {
			t.Errorf("round %d splits the partitions %v, expected %v", round, ids, expectedIDs)
		}
	}
}
