package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxBatchKeyBytes bounds the sort keys of the partitions that are scored at a time. Each returns a whole page of them.
const maxBatchKeyBytes = 16 << 20

// scoreInBatches is scoreParts without a threshold, for answers that together can exceed a message or the memory. It passes each
// answer to takeAnswer, and keeps only the hits that can be on the page.
func (s *Search) scoreInBatches(parts []*part, principals *pb.Principals, takeAnswer func(*pb.SearchResponse) error) (*pb.SearchResponse, error) {
	// The keys of the first batch may have any size. They are a sample of the others.
	keyBytes := int(s.query.Limit) * attribute.GetMaxSortKeyBytes(s.query.Sort)
	page := &pb.SearchResponse{}
	for scoredCount := 0; scoredCount < len(parts); {
		batch := parts[scoredCount:min(scoredCount+min(s.batchSize, max(maxBatchKeyBytes/(keyBytes+1), 1)), len(parts))]
		if err := s.requestScores(batch, principals, nil); apierror.HasCode(err, apierror.TooLarge) && len(batch) > 1 {
			s.batchSize = len(batch) / 2
			continue
		} else if err != nil {
			return nil, err
		}
		if scoredCount == 0 {
			keyBytes = 0
		}
		for _, p := range batch {
			if err := takeAnswer(p.answer); err != nil {
				return nil, err
			}
			keyBytes = max(keyBytes, document.MeasureSortKeys(p.answer.Hits))
		}
		scoredCount += len(batch)
		if page = s.mergeAnswers(parts[:scoredCount]); page.HasMore && len(page.Hits) > 0 && scoredCount < len(parts) {
			for _, p := range parts[:scoredCount] {
				p.answer.Hits, p.answer.HasMore = slices.Clone(p.listPageHits(page)), true
			}
		}
	}
	return page, nil
}
