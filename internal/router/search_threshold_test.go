package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/client"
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
	m.onSearch = func(request *pb.SearchRequest) (*pb.SearchResponse, error) {
		id := request.PartitionId
		reply := &pb.SearchResponse{Range: getRangeAmong(id, count), GenerationId: 2, Principals: m.getPrincipals()}
		if request.StatisticsOnly {
			reply.HasNoMatch = len(hitsByPartition[id]) == 0
			return reply, nil
		}
		if request.MinScore > 0 {
			boundedCount++
		} else if wasBounded[id] {
			repeatedCount++
		}
		wasBounded[id] = request.MinScore > 0
		for i, hit := range hitsByPartition[id] {
			// A replica may return any of the hits below MinScore.
			isSkipped := hit.Score < request.MinScore && i%3 != 2
			if after := request.After; !isSkipped && (after == nil || compareHits(hit, &pb.Hit{Score: after.Score, Id: after.Id}) > 0) {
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
					hitsByPartition[id] = append(hitsByPartition[id], &pb.Hit{Id: fmt.Sprint(i, "-", id), Score: float64(1 + random.IntN(4) + trial%2*id), Text: &pb.TextReference{}})
				}
				slices.SortFunc(hitsByPartition[id], compareHits)
				expected = append(expected, hitsByPartition[id]...)
			}
		})
		slices.SortFunc(expected, compareHits)
		query := client.SearchRequest{Query: "q", User: "u", Limit: 1 + trial%12}
		for isLast := false; !isLast; {
			m.runLocked(func() { clear(wasBounded[:]) })
			page, err := f.client.Search(t.Context(), splitOrg, query)
			requireNoError(t, err)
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

func TestFindThresholdRank(t *testing.T) {
	for _, c := range []struct {
		limit        int
		sampleShare  float64
		expectedRank int
	}{{10, 1.0 / 49, 2}, {10, 1.0 / 8, 5}, {1, 0.25, 2}, {1, 0.01, 1}, {1000, 0.9, 920}} {
		if rank := findThresholdRank(c.limit, c.sampleShare); rank != c.expectedRank {
			t.Errorf("%+v: rank is %d", c, rank)
		}
	}
}
