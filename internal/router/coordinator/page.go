package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxCandidateAttributeBytes is shared by the scoring answers of all partitions. Each has a whole page of candidates, so
// further attributes are fetched only for the merged page.
const maxCandidateAttributeBytes = document.MaxPageBytes / 2

// mergeAnswers returns the page of the answers of parts, with which it shares its hits.
func (s *Search) mergeAnswers(parts []*part) *pb.SearchResponse {
	page := &pb.SearchResponse{}
	for _, p := range parts {
		if p.answer == nil {
			continue
		}
		page.Hits = append(page.Hits, p.answer.Hits...)
		page.Stale = page.Stale || p.answer.Stale || p.answer.OmitsRecentWrites || p.answer.OmitsAwaitingDocuments
		page.HasMore = page.HasMore || p.answer.HasMore
		page.MinScore = max(page.MinScore, p.answer.MinScore)
		page.Total, page.IsSampled = page.Total+p.answer.Total, page.IsSampled || p.answer.IsSampled
	}
	slices.SortFunc(page.Hits, document.CompareHits)
	if s.query.GroupBy != "" {
		page.Hits = selectFirstOfGroups(page.Hits)
	}
	if len(page.Hits) > int(s.query.Limit) {
		page.Hits, page.HasMore = page.Hits[:s.query.Limit], true
	}
	return page
}

// selectFirstOfGroups removes each hit whose group has an earlier one.
func selectFirstOfGroups(hits []*pb.Hit) []*pb.Hit {
	hasHit := map[uint64]bool{}
	return slices.DeleteFunc(hits, func(hit *pb.Hit) bool {
		isRepeated := hasHit[hit.Group]
		hasHit[hit.Group] = hit.Group != 0
		return isRepeated
	})
}

// listPageHits returns the part's share of page. An answer is in page order too, so without groups that is a prefix.
func (p *part) listPageHits(page *pb.SearchResponse) []*pb.Hit {
	hits := p.answer.GetHits()
	for i, hit := range hits {
		if hit.Group != 0 {
			return slices.DeleteFunc(slices.Clone(hits), func(hit *pb.Hit) bool {
				_, isOnPage := slices.BinarySearchFunc(page.Hits, hit, document.CompareHits)
				return !isOnPage
			})
		} else if document.CompareHits(hit, page.Hits[len(page.Hits)-1]) > 0 {
			return hits[:i]
		}
	}
	return hits
}

// fetchTexts sets the texts that the page's hits lack. Unless user is empty, the same round resolves that user again.
func (s *Search) fetchTexts(page *pb.SearchResponse, user string) (*pb.Principals, error) {
	request := &pb.FetchTextsRequest{Search: s.query}
	var fetchedHits [][]*pb.Hit
	for i, p := range s.parts {
		read := &pb.TextRead{PartitionId: uint32(p.ID)}
		if i == 0 {
			read.User = user
		}
		var hits []*pb.Hit
		for _, hit := range p.listPageHits(page) {
			if hit.Text == nil {
				hits, read.References = append(hits, hit), append(read.References, hit.Reference)
			}
		}
		if len(hits) > 0 || read.User != "" {
			fetchedHits, request.Partitions = append(fetchedHits, hits), append(request.Partitions, read)
		}
	}
	if len(request.Partitions) == 0 {
		return nil, checkPageBytes(page)
	}
	answers, err := s.cluster.FetchTexts(request)
	if err != nil {
		return nil, err
	}
	for i, hits := range fetchedHits {
		if count := len(answers[i].Texts); count != len(hits) {
			return nil, apierror.New(apierror.Unavailable, "partition %d returned %d texts, expected %d", request.Partitions[i].PartitionId, count, len(hits))
		}
		for j, text := range answers[i].Texts {
			if hits[j].Text = text; len(text.Attributes) > 0 {
				hits[j].Attributes, text.Attributes = text.Attributes, nil
			}
		}
	}
	if err := checkPageBytes(page); err != nil || user == "" {
		return nil, err
	}
	return answers[0].Principals, s.parts[0].checkPrincipals(answers[0].Principals)
}

func checkPageBytes(page *pb.SearchResponse) error {
	pageBytes := 0
	for _, facet := range page.Facets {
		pageBytes += facet.SizeVT()
	}
	for _, hit := range page.Hits {
		pageBytes += len(hit.Text.GetTitle()) + len(hit.Attributes)
		for _, passage := range hit.Text.GetPassages() {
			pageBytes += len(passage.Text)
		}
	}
	return document.CheckPageBytes(int64(pageBytes))
}

// removeSupersededHits removes the hits whose attributes were replaced before they were fetched, which makes page stale.
func removeSupersededHits(page *pb.SearchResponse) (hasRemoved bool) {
	hitCount := len(page.Hits)
	page.Hits = slices.DeleteFunc(page.Hits, func(hit *pb.Hit) bool { return hit.Text.GetIsSuperseded() })
	hasRemoved = len(page.Hits) < hitCount
	page.Stale = page.Stale || hasRemoved
	return hasRemoved
}
