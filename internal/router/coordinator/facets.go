package coordinator

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// scoreWithFacets is scoreParts for a query with facets. Every partition may list every value, so the answers of one
// node can exceed a message although their sum is small. Fewer partitions then count at a time.
func (s *Search) scoreWithFacets(parts []*part, principals *pb.Principals) (*pb.SearchResponse, error) {
	sums := make([]*attribute.Facet, len(s.query.Facets))
	for i, name := range s.query.Facets {
		sums[i] = attribute.NewFacet(name)
	}
	for remaining := parts; len(remaining) > 0; {
		batch := remaining[:min(s.facetBatchSize, len(remaining))]
		if err := s.requestScores(batch, principals, nil); apierror.HasCode(err, apierror.TooLarge) && len(batch) > 1 {
			s.facetBatchSize = len(batch) / 2
			continue
		} else if err != nil {
			return nil, err
		}
		for _, p := range batch {
			for i, sum := range sums {
				sum.AddCounts(p.answer.Facets[i])
			}
			p.answer.Facets = nil
		}
		remaining = remaining[len(batch):]
	}
	page := s.mergeAnswers(parts)
	for _, sum := range sums {
		encoded, err := sum.Encode()
		if err != nil {
			return nil, err
		}
		page.Facets = append(page.Facets, encoded)
	}
	return page, nil
}
