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
	// sharesThreshold gives the other partitions of a round the threshold of the first.
	sharesThreshold bool
}

func (*rankedCluster) GuessSearch(query *pb.SearchRequest) (*pb.SearchRequest, *pb.Principals, []*pb.Correction) {
	return query, &pb.Principals{}, nil
}
func (*rankedCluster) GetTimestamp() uint64                { return 0 }
func (*rankedCluster) RecordHomeAnswer(*pb.SearchResponse) {}

func (c *rankedCluster) Score(request *pb.ScoreRequest) (answers []*pb.SearchResponse, _ error) {
	for _, read := range request.Partitions {
		if len(answers) == 1 && c.sharesThreshold {
			_, threshold := BuildSample(request.Search, answers)
			request = &pb.ScoreRequest{Search: request.Search, MinScore: &threshold}
		}
		var hits []*pb.Hit
		for i, hit := range c.matches[read.PartitionId] {
			// A replica may return any of the hits below MinScore.
			if hit.Score >= request.GetMinScore() || i%3 == 2 {
				hits = append(hits, hit)
			}
		}
		limit := int(request.Search.Limit)
		hits, c.maxHitCount = hits[:min(len(hits), cmp.Or(int(read.MaxHitCount), limit+1))], read.MaxHitCount
		answers = append(answers, &pb.SearchResponse{
			Range: c.partitions[read.PartitionId].Range.Encode(), Principals: &pb.Principals{}, MinScore: request.GetMinScore(),
			Hits: hits[:min(len(hits), limit)], HasMore: len(hits) > limit,
		})
	}
	return answers, nil
}

func newRankedCluster() *rankedCluster {
	c, orgHash := &rankedCluster{}, keyspace.HashName("")
	for i := range uint64(len(c.matches)) {
		keys := keyspace.Range{First: keyspace.Key{OrgHash: orgHash, DocumentHash: i << 61}, Last: keyspace.Key{OrgHash: orgHash, DocumentHash: (i+1)<<61 - 1}}
		c.partitions = append(c.partitions, &clustermap.Partition{ID: keyspace.PartitionID(i), Range: keys})
	}
	return c
}

// searchRandomMatches places them in the first usedCount partitions, with scores that often tie. It fails t if the search has a wrong page.
func (c *rankedCluster) searchRandomMatches(t *testing.T, random *rand.Rand, usedCount, limit int, guesser Guesser) (_ *Search, hasPage bool) {
	matches := make([]*pb.Hit, random.IntN(4*limit))
	for i := range matches {
		matches[i] = &pb.Hit{Id: fmt.Sprint(i), Score: float64(1 + random.IntN(4)), Text: &pb.HitText{}}
	}
	slices.SortFunc(matches, document.CompareHits)
	clear(c.matches[:])
	for _, hit := range matches {
		index := random.IntN(usedCount)
		c.matches[index] = append(c.matches[index], hit)
	}
	search := NewSearch(c, c.partitions, &pb.SearchRequest{Limit: uint32(limit), Statistics: &pb.Statistics{TableId: 1}})
	search.Guesser = guesser
	page, err := search.FindPageFromTable(&Memory{}, 0)
	require.NoError(t, err)
	if page != nil && (!slices.Equal(page.Hits, matches[:min(limit, len(matches))]) || page.HasMore != (len(matches) > limit)) {
		t.Fatalf("page = %v, expected the first %d of %v", page, limit, matches)
	}
	return search, page != nil
}

// The home partition has half of the matches, so that many of its thresholds are too high.
func TestThresholdsNeverChangePages(t *testing.T) {
	const searchCount = 3000
	c, random, missCount := newRankedCluster(), rand.New(rand.NewPCG(1, 2)), 0
	for i := range searchCount {
		search, hasPage := c.searchRandomMatches(t, random, 2, 1+i%12, nil)
		if require.True(t, hasPage); search.HasMissedThreshold {
			missCount++
		}
	}
	require.True(t, 0 < missCount && missCount < searchCount/2, "missCount=%d, expected both exact and missed thresholds", missCount)
}

func TestLimitedHitCountsAndSharedThresholdsGiveTheExactPageOrNone(t *testing.T) {
	const searchCount = 10_000
	c, random := newRankedCluster(), rand.New(rand.NewPCG(1, 1))
	// Matches in only two partitions often exceed the limit.
	for _, test := range []struct {
		usedCount, minMissCount, maxMissCount int
		sharesThreshold                       bool
	}{
		{8, 0, 3 * searchCount * maxHitLimitMissChance, false}, {2, searchCount / 10, searchCount / 2, false},
		{8, 0, searchCount * (maxHitLimitMissChance + maxThresholdMissChance), true}, {4, 1, searchCount / 10, true},
	} {
		missCount := 0
		c.sharesThreshold = test.sharesThreshold
		for range searchCount {
			if _, hasPage := c.searchRandomMatches(t, random, test.usedCount, 10, c); !hasPage {
				missCount++
			}
		}
		require.EqualValues(t, 7, c.maxHitCount)
		require.GreaterOrEqual(t, missCount, test.minMissCount)
		require.LessOrEqual(t, missCount, test.maxMissCount)
	}
}
