package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxHitLimitMissChance is the share of the searches that start again because a partition has reached its limit within the page.
const maxHitLimitMissChance = 0.0005

// limitHitCounts asks each partition only for the hits that it probably has on the page, which raises its threshold without a round.
// Documents are placed by a hash, so that number is binomial. reads is parallel to s.parts.
func (s *Search) limitHitCounts(reads []*pb.PartitionRead) {
	// The hits of two partitions can be in one group, so a page of groups takes more of them.
	for i := 0; i < len(reads) && s.query.GroupBy == ""; i++ {
		keyShare := s.parts[i].Range.MeasureKeyShare(keyspace.HashName(s.query.Org))
		if rank := document.FindUnlikelyRank(int(s.query.Limit), keyShare, maxHitLimitMissChance*keyShare); rank <= int(s.query.Limit) {
			s.parts[i].maxHitCount, reads[i].MaxHitCount = rank, uint32(rank)
		}
	}
}

// mayLackHits reports whether the matches that a partition has omitted for its limit or its threshold could change the hits or HasMore of page.
func (s *Search) mayLackHits(page *pb.SearchResponse) bool {
	return !reachesThreshold(page) || slices.ContainsFunc(s.parts, func(p *part) bool {
		hits := p.answer.Hits
		return p.maxHitCount != 0 && len(hits) >= p.maxHitCount &&
			(!page.HasMore || document.CompareHits(hits[len(hits)-1], page.Hits[len(page.Hits)-1]) < 0)
	})
}
