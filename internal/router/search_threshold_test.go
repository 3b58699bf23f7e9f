package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Scores tie often, and some partitions hold most of the best hits, so that many estimates are too high.
func TestThresholdsNeverChangePages(t *testing.T) {
	const count = 16
	random := rand.New(rand.NewPCG(1, 2))
	var hitsByPartition [count + 1][]*pb.Hit
	boundedCount, repeatedCount := 0, 0
	var wasBounded [count + 1]bool
	m := newSearchModel()
	m.partitionCount = count
	m.onStatistics = func(request *fakeSearch) (*pb.PartitionStatistics, error) {
		reply, err := m.answerStatistics(request)
		reply.Statistics = &pb.Statistics{ChunkFrequencies: []uint64{1 << 20}} // A rare term gets no threshold.
		reply.HasNoMatch = len(hitsByPartition[request.PartitionId]) == 0 && request.After == nil
		return reply, err
	}
	m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
		id := request.PartitionId
		reply := &pb.SearchResponse{Range: getRangeAmong(id, count), GenerationId: 2}
		if request.minScore > 0 {
			boundedCount++
		} else if wasBounded[id] {
			repeatedCount++
		}
		wasBounded[id] = request.minScore > 0
		for i, hit := range hitsByPartition[id] {
			// A replica may return any of the hits below MinScore.
			isSkipped := hit.Score < request.minScore && i%3 != 2
			if after := request.After; !isSkipped && (after == nil || document.CompareHits(hit, &pb.Hit{Score: after.Score, Id: after.Id}) > 0) {
				reply.Hits = append(reply.Hits, hit)
			}
		}
		if reply.HasMore = len(reply.Hits) > int(request.Limit); reply.HasMore {
			reply.Hits = reply.Hits[:request.Limit]
		}
		return reply, nil
	}
	f := startFixture(t, &m.fakeNode)
	for trial := range 60 {
		var expected []*pb.Hit
		m.runLocked(func() {
			for id := 1; id <= count; id++ {
				hitsByPartition[id] = nil
				for i := range random.IntN(2) * random.IntN(9) {
					hitsByPartition[id] = append(hitsByPartition[id], &pb.Hit{Id: fmt.Sprint(i, "-", id), Score: float64(1 + random.IntN(4) + trial%2*id), Reference: &pb.TextReference{}})
				}
				slices.SortFunc(hitsByPartition[id], document.CompareHits)
				expected = append(expected, hitsByPartition[id]...)
			}
		})
		slices.SortFunc(expected, document.CompareHits)
		query := client.SearchRequest{Query: "q", User: "u", Limit: 1 + trial%12}
		for isLast := false; !isLast; {
			m.runLocked(func() { clear(wasBounded[:]) })
			page, err := f.client.Search(t.Context(), splitOrg, query)
			require.NoError(t, err)
			isLast = len(expected) <= query.Limit
			expectedPage := expected[:min(query.Limit, len(expected))]
			if !slices.EqualFunc(page.Hits, expectedPage, func(hit client.Hit, other *pb.Hit) bool { return hit.ID == other.Id }) || isLast != (page.NextCursor == "") {
				t.Fatalf("trial=%d: page = %+v, expected %v with isLast=%t", trial, page, expectedPage, isLast)
			}
			query.Cursor, expected = page.NextCursor, expected[len(expectedPage):]
		}
	}
	m.runLocked(func() {
		if repeatedCount == 0 || repeatedCount == boundedCount {
			t.Errorf("repeatedCount=%d, boundedCount=%d, expected both exact and missed thresholds", repeatedCount, boundedCount)
		}
	})
}
