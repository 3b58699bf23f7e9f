package coordinator

import (
	"cmp"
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

// rankedCluster has eight equal partitions with sorted matches. It is also a Guesser that is always right.
type rankedCluster struct {
	busyCluster
	partitions  []*clustermap.Partition
	matches     [8][]*pb.Hit
	maxHitCount uint32
}

func (*rankedCluster) GuessSearch(query *pb.SearchRequest) (*pb.SearchRequest, *pb.Principals) {
	return query, &pb.Principals{}
}
func (*rankedCluster) GetTimestamp() uint64                { return 0 }
func (*rankedCluster) RecordHomeAnswer(*pb.SearchResponse) {}

func (c *rankedCluster) Score(request *pb.ScoreRequest) (answers []*pb.SearchResponse, _ error) {
	for _, read := range request.Partitions {
		limit, hits := int(request.Search.Limit), c.matches[read.PartitionId]
		hits, c.maxHitCount = hits[:min(len(hits), cmp.Or(int(read.MaxHitCount), limit+1))], read.MaxHitCount
		answers = append(answers, &pb.SearchResponse{
			Range: c.partitions[read.PartitionId].Range.Encode(), Principals: request.Principals, Hits: hits[:min(len(hits), limit)], HasMore: len(hits) > limit,
		})
	}
	return answers, nil
}

func TestLimitedHitCountsGiveTheExactPageOrNone(t *testing.T) {
	const searchCount, limit = 10_000, 10
	random, orgHash := rand.New(rand.NewPCG(1, 1)), keyspace.HashName("")
	c := &rankedCluster{}
	for i := range uint64(len(c.matches)) {
		keys := keyspace.Range{First: keyspace.Key{OrgHash: orgHash, DocumentHash: i << 61}, Last: keyspace.Key{OrgHash: orgHash, DocumentHash: (i+1)<<61 - 1}}
		c.partitions = append(c.partitions, &clustermap.Partition{ID: keyspace.PartitionID(i), Range: keys})
	}
	// Matches in only two partitions often exceed the limit.
	for usedCount, expectedMissCounts := range map[int][2]int{8: {0, searchCount * 3 * maxHitLimitMissChance}, 2: {searchCount / 10, searchCount / 2}} {
		missCount := 0
		for range searchCount {
			matches := make([]*pb.Hit, random.IntN(4*limit))
			for i := range matches {
				matches[i] = &pb.Hit{Id: fmt.Sprint(i), Score: float64(random.IntN(3)), Text: &pb.HitText{}}
			}
			slices.SortFunc(matches, document.CompareHits)
			clear(c.matches[:])
			for _, hit := range matches {
				index := random.IntN(usedCount)
				c.matches[index] = append(c.matches[index], hit)
			}
			search := NewSearch(c, c.partitions, &pb.SearchRequest{Limit: limit, Statistics: &pb.Statistics{TableId: 1}})
			search.Guesser = c
			page, err := search.FindPageFromTable(&Memory{}, 0)
			if require.NoError(t, err); page == nil {
				missCount++
			} else if !slices.Equal(page.Hits, matches[:min(limit, len(matches))]) || page.HasMore != (len(matches) > limit) {
				t.Fatalf("page = %v, expected the first %d of %v", page, limit, matches)
			}
		}
		require.EqualValues(t, 7, c.maxHitCount)
		require.GreaterOrEqual(t, missCount, expectedMissCounts[0])
		require.LessOrEqual(t, missCount, expectedMissCounts[1])
	}
}
