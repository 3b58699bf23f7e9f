package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxCandidateAttributeBytes is shared by the scoring answers of all partitions. Each has a whole page of candidates, so
// further attributes are fetched only for the merged page.
const maxCandidateAttributeBytes = document.MaxPageBytes / 2

// CompareHits defines the order of a page.
func CompareHits(left, right *pb.Hit) int {
	if len(left.SortKey) > 0 {
		return cmp.Or(bytes.Compare(left.SortKey, right.SortKey), strings.Compare(left.Id, right.Id))
	}
	if left.Score != right.Score {
		return cmp.Compare(right.Score, left.Score)
	}
	return strings.Compare(left.Id, right.Id)
}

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
		page.Total += p.answer.Total
	}
	slices.SortFunc(page.Hits, CompareHits)
	if len(page.Hits) > int(s.query.Limit) {
		page.Hits, page.HasMore = page.Hits[:s.query.Limit], true
	}
	return page
}

// listPageHits returns the part's share of page. An answer is in page order too, so that is a prefix.
func (p *part) listPageHits(page *pb.SearchResponse) []*pb.Hit {
	hits := p.answer.GetHits()
	for i, hit := range hits {
		if CompareHits(hit, page.Hits[len(page.Hits)-1]) > 0 {
			return hits[:i]
		}
	}
	return hits
}

// fetchTexts sets the texts of the page's hits. Unless user is empty, the same round resolves that user again.
func (s *Search) fetchTexts(page *pb.SearchResponse, user string) (*pb.Principals, error) {
	request := &pb.FetchTextsRequest{Search: s.query}
	var parts []*part
	for i, p := range s.parts {
		read := &pb.TextRead{PartitionId: uint32(p.ID)}
		if i == 0 {
			read.User = user
		}
		for _, hit := range p.listPageHits(page) {
			read.References = append(read.References, hit.Reference)
		}
		if len(read.References) > 0 || read.User != "" {
			parts, request.Partitions = append(parts, p), append(request.Partitions, read)
		}
	}
	if len(parts) == 0 {
		return nil, nil
	}
	answers, err := s.cluster.FetchTexts(request)
	if err != nil {
		return nil, err
	}
	pageBytes := 0
	for _, facet := range page.Facets {
		pageBytes += facet.SizeVT()
	}
	for i, p := range parts {
		if count, expected := len(answers[i].Texts), len(request.Partitions[i].References); count != expected {
			return nil, apierror.New(apierror.Unavailable, "partition %d returned %d texts, expected %d", p.ID, count, expected)
		}
		for j, text := range answers[i].Texts {
			if p.answer.Hits[j].Text = text; len(text.Attributes) > 0 {
				p.answer.Hits[j].Attributes, text.Attributes = text.Attributes, nil
			}
			pageBytes += len(text.Title) + len(p.answer.Hits[j].Attributes)
		}
	}
	if err := document.CheckPageBytes(int64(pageBytes)); err != nil || user == "" {
		return nil, err
	}
	return answers[0].Principals, parts[0].checkPrincipals(answers[0].Principals)
}

// removeSupersededHits removes the hits whose attributes were replaced before they were fetched, which makes page stale.
func removeSupersededHits(page *pb.SearchResponse) (hasRemoved bool) {
	hitCount := len(page.Hits)
	page.Hits = slices.DeleteFunc(page.Hits, func(hit *pb.Hit) bool { return hit.Text.GetIsSuperseded() })
	hasRemoved = len(page.Hits) < hitCount
	page.Stale = page.Stale || hasRemoved
	return hasRemoved
}
