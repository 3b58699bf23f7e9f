package coordinator

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A group can have matches in every partition, so counting groups takes their hashes. The partitions
// share maxSampledGroups, but each may send minSampledGroups.
const maxSampledGroups, minSampledGroups = 200_000, 10_000

// countSums adds up the facets and the groups of the partitions of one search.
type countSums struct {
	query       *pb.SearchRequest
	facets      []*attribute.Facet
	rangeCounts []*pb.RangeCounts
	// groupHashes is complete up to maxGroupHash. It may repeat hashes, and have higher ones.
	groupHashes  []uint64
	maxGroupHash uint64
}

func newCountSums(query *pb.SearchRequest) *countSums {
	sums := &countSums{query: query, maxGroupHash: math.MaxUint64}
	for _, name := range query.Facets {
		sums.facets = append(sums.facets, attribute.NewFacet(name))
	}
	for range query.RangeFacets {
		sums.rangeCounts = append(sums.rangeCounts, &pb.RangeCounts{Counts: map[int64]uint64{}, Periods: map[int64]*pb.Period{}})
	}
	return sums
}

// takeCounts moves the facets and the groups of answer to c.
func (c *countSums) takeCounts(answer *pb.SearchResponse) error {
	for i, sum := range c.facets {
		sum.AddCounts(answer.Facets[i])
	}
	for i, sum := range c.rangeCounts {
		for key, count := range answer.RangeCounts[i].Counts {
			sum.Counts[key] += count
		}
		for start, period := range answer.RangeCounts[i].Periods {
			if other := sum.Periods[start]; other != nil && other.End != period.End {
				return attribute.NewZoneConflictError(c.query.RangeFacets[i], start)
			}
			sum.Periods[start] = period
		}
		if err := attribute.CheckPeriodCount(c.query.RangeFacets[i].Attribute, len(sum.Counts)); err != nil {
			return err
		}
	}
	if sample := answer.GroupSample; sample != nil {
		c.groupHashes, c.maxGroupHash = append(c.groupHashes, sample.Hashes...), min(c.maxGroupHash, sample.MaxHash)
	}
	answer.Facets, answer.RangeCounts, answer.GroupSample = nil, nil, nil
	return nil
}

// addToPage sets the facets of page, and adds the groups to its total.
func (c *countSums) addToPage(page *pb.SearchResponse) error {
	for _, sum := range c.facets {
		encoded, err := sum.Encode()
		if err != nil {
			return err
		}
		page.Facets = append(page.Facets, encoded)
	}
	hashes := slices.DeleteFunc(c.groupHashes, func(hash uint64) bool { return hash > c.maxGroupHash })
	slices.Sort(hashes)
	// Hashes are uniform, so those up to maxGroupHash are a sample of that share of the groups.
	page.Total += uint64(float64(len(slices.Compact(hashes))) * (math.MaxUint64 / float64(c.maxGroupHash)))
	page.RangeCounts, page.IsTotalEstimated = c.rangeCounts, c.maxGroupHash < math.MaxUint64
	return nil
}

// mergeAnswersAndCounts is mergeAnswers of all parts, with the counts that the query asks for.
func (s *Search) mergeAnswersAndCounts() (*pb.SearchResponse, error) {
	page := s.mergeAnswers(s.parts)
	if !s.query.CountTotal {
		return page, nil
	}
	sums := newCountSums(s.query)
	for _, p := range s.parts {
		if err := sums.takeCounts(p.answer); err != nil {
			return nil, err
		}
	}
	return page, sums.addToPage(page)
}

// scoreAndCount is scoreParts for a query with a total. Every partition may list every value of a facet, so the answers of one
// node can exceed a message although their sum is small. Fewer partitions then count at a time.
func (s *Search) scoreAndCount(parts []*part, principals *pb.Principals) (*pb.SearchResponse, error) {
	if s.query.GroupBy != "" {
		s.query = s.query.CloneVT()
		s.query.MaxSampledGroups = uint32(max(maxSampledGroups/len(s.parts), minSampledGroups))
	}
	sums := newCountSums(s.query)
	page, err := s.scoreInBatches(parts, principals, sums.takeCounts)
	if err != nil {
		return nil, err
	}
	return page, sums.addToPage(page)
}
