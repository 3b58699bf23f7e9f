package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// sortedCluster answers with a fixed page for each partition.
type sortedCluster struct {
	busyCluster
	pages                   [][]*pb.Hit
	roundCount, maxKeyBytes int
}

func (c *sortedCluster) Score(request *pb.ScoreRequest) (answers []*pb.SearchResponse, _ error) {
	keyBytes := 0
	for _, read := range request.Partitions {
		answers = append(answers, &pb.SearchResponse{Timestamp: c.clock, Hits: slices.Clone(c.pages[read.PartitionId])})
		keyBytes += document.MeasureSortKeys(c.pages[read.PartitionId])
	}
	c.roundCount, c.maxKeyBytes = c.roundCount+1, max(c.maxKeyBytes, keyBytes)
	return answers, nil
}

func TestLongSortKeysAreRequestedInBatches(t *testing.T) {
	const partitionCount, limit = 20, 1000
	for _, test := range []struct {
		keyBytes, maxRoundCount int
		groupBy                 string
	}{{8, 2, ""}, {3000, 5, ""}, {3000, 5, "thread"}} {
		c, random := &sortedCluster{busyCluster: busyCluster{clock: 1}}, rand.New(rand.NewPCG(1, 2))
		var partitions []*clustermap.Partition
		for id := range partitionCount {
			hits := make([]*pb.Hit, limit)
			for i := range hits {
				hits[i] = &pb.Hit{Id: fmt.Sprint(id, "-", i), SortKey: make([]byte, test.keyBytes)}
				if copy(hits[i].SortKey, fmt.Sprint(random.Uint32())); test.groupBy != "" {
					hits[i].Group = uint64(1 + i + id%2*limit)
				}
			}
			slices.SortFunc(hits, document.CompareHits)
			c.pages, partitions = append(c.pages, hits), append(partitions, &clustermap.Partition{ID: keyspace.PartitionID(id)})
		}
		expected := slices.SortedFunc(slices.Values(slices.Concat(c.pages...)), document.CompareHits)
		search := NewSearch(c, partitions, &pb.SearchRequest{User: "u", Limit: limit, Sort: &pb.Sort{}, GroupBy: test.groupBy})
		page, err := search.FindPage(0)
		require.NoError(t, err)
		require.True(t, slices.Equal(selectFirstOfGroups(expected)[:limit], page.Hits), "%+v", test)
		require.True(t, page.HasMore)
		require.False(t, slices.ContainsFunc(page.Hits, func(hit *pb.Hit) bool { return hit.Text == nil }))
		require.LessOrEqual(t, c.maxKeyBytes, maxBatchKeyBytes)
		require.LessOrEqual(t, c.roundCount, test.maxRoundCount)
		require.Less(t, len(search.parts[0].answer.Hits), limit/2)
	}
}
