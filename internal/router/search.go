package router

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

const (
	maxQueryBytes      = 16 << 10
	defaultSearchLimit = 10
)

type searchRequestJSON struct {
	api.SearchRequest
	Query            *string                   `json:"query"`
	Operator         *string                   `json:"operator"`
	Limit            *int64                    `json:"limit"`
	Snippets         *bool                     `json:"snippets"`
	Filter           jsontext.Value            `json:"filter"`
	Generation       *string                   `json:"generation"`
	Sort             *sortJSON                 `json:"sort"`
	FacetLimit       *int64                    `json:"facet_limit"`
	TotalLimit       *int64                    `json:"total_limit"`
	FacetSample      *int64                    `json:"facet_sample"`
	GroupBy          *string                   `json:"group_by"`
	RangeFacets      map[string]rangeFacetJSON `json:"range_facets"`
	MinMatchingWords *int64                    `json:"min_matching_words"`
}

type hitJSON struct {
	api.Hit
	Snippet    *string        `json:"snippet,omitzero"`
	Attributes jsontext.Value `json:"attributes,omitzero"`
}

type searchResponseJSON struct {
	api.SearchResponse
	Hits        []hitJSON                   `json:"hits"`
	RangeFacets map[string][]rangeCountJSON `json:"range_facets,omitzero"`
}

func (s *server) handleSearch(ctx context.Context, x *exchange) (response, error) {
	query, isGenerationNamed, err := s.parseSearch(x)
	if err != nil {
		return response{}, err
	}
	if balance.IsLongQuery(query.Query) {
		x.ticket.IgnoreOutcome() // Nodes delay and refuse these so that they can serve all others.
	}
	reply, profile, err := runTracedSearch(ctx, s, x, query)
	if err != nil {
		return response{}, err
	}
	s.sampler.sampleQuery(x, query, reply)
	if query.GenerationName != "" && query.GenerationName != reply.GenerationName {
		return response{}, newInvalidError("generation is %q, but the cursor continues in %q", query.GenerationName, reply.GenerationName)
	}
	if fault.IsInjected(fault.MixGenerations) {
		reply.Hits = s.searcher.SearchOtherGeneration(ctx, query, reply)
	}
	result, err := formatSearchReply(s, x, query, reply)
	if err != nil {
		return response{}, err
	}
	result.Profile = profile
	result.NextCursor, err = s.pager.FormatNextCursor(query, reply, isGenerationNamed)
	return response{body: result}, err
}

func formatSearchReply(s *server, x *exchange, query *pb.SearchRequest, reply *pb.SearchResponse) (_ *searchResponseJSON, err error) {
	if err := x.ticket.ReserveBytes(2 * int64(reply.SizeVT())); err != nil {
		return nil, err
	}
	s.metrics.recordSearch(reply.Stale)
	result := &searchResponseJSON{}
	if result.Hits, err = formatHits(query, reply.Hits); err != nil {
		return nil, err
	}
	result.Generation, result.Stale = reply.GenerationName, reply.Stale
	if query.After == nil {
		result.CorrectedQuery = parser.FormatCorrectedQuery(query, reply.Statistics.GetExpansion())
	}
	if query.CountTotal {
		result.setTotal(query, reply)
	}
	if result.RangeFacets, err = formatRangeFacets(query, reply.RangeCounts); err != nil {
		return nil, err
	}
	result.Facets, err = formatFacets(query, reply.Facets)
	return result, err
}

// parseSearch returns the request for an organization that has one partition, without its ID.
func (s *server) parseSearch(x *exchange) (query *pb.SearchRequest, isGenerationNamed bool, err error) {
	var body searchRequestJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return nil, false, err
	}
	x.returnsProfile = body.Profile
	if body.User, err = x.authorizeUser(body.User); err != nil {
		return nil, false, err
	}
	if query, err = buildSearch(x.org, &body); err == nil {
		query.AttributeScope = x.claims.Attributes
		isGenerationNamed, err = s.pager.ApplyCursor(x.request.Context(), query, body.Cursor)
	}
	if (body.Generation != nil || isGenerationNamed) && x.claims.User != "" {
		// Another generation's scheme can expose text, such as HTML comments, that the active one strips.
		err = apierror.New(apierror.Forbidden, "generation is set, or was set for an earlier page of cursor, but token %s is bound to a user", x.claims.Id)
	}
	if err != nil {
		return nil, false, err
	}
	return query, isGenerationNamed, cmp.Or(x.authorizeAttributes(query), authorizeProfile(x))
}

func buildSearch(org string, body *searchRequestJSON) (*pb.SearchRequest, error) {
	if body.Query == nil {
		return nil, newInvalidError("query is required")
	}
	if len(*body.Query) > maxQueryBytes {
		return nil, apierror.New(apierror.TooLarge, "query has %d bytes, the limit is %d (16 KiB)", len(*body.Query), maxQueryBytes)
	}
	isPlain, defaultOperator := body.Syntax == api.SyntaxPlain, api.OperatorAnd
	if isPlain {
		defaultOperator = api.OperatorOr
	} else if body.Syntax != "" && body.Syntax != api.SyntaxOperators {
		return nil, newInvalidError("syntax is %.40q, expected operators or plain", body.Syntax)
	} else if err := parser.ValidateQuery(*body.Query); err != nil {
		return nil, newInvalidError("%v", err)
	}
	operator, limit := *cmp.Or(body.Operator, &defaultOperator), *cmp.Or(body.Limit, new(int64(defaultSearchLimit)))
	if operator != "and" && operator != "or" {
		return nil, newInvalidError("operator is %.40q, expected and or or", operator)
	}
	now, err := attribute.GetFilterTime(&pb.SearchRequest{FilterTime: time.Now().UnixMilli(), TimeZone: body.TimeZone})
	if err != nil {
		return nil, err
	}
	filter, err := attribute.ParseFilter(body.Filter, now)
	if err := cmp.Or(validateUnprefixedID("user", body.User), validateLimit(limit), err); err != nil {
		return nil, err
	}
	query := &pb.SearchRequest{Org: org, Query: *body.Query, User: body.User, IsPlain: isPlain, MatchAny: operator == "or",
		Limit: uint32(limit), Snippets: body.Snippets == nil || *body.Snippets, GenerationName: getValue(body.Generation), TimeZone: body.TimeZone}
	if err := cmp.Or(body.setListOptions(query), setRangeFacets(query, body.RangeFacets, now), setTextOptions(query, &body.SearchRequest)); err != nil {
		return nil, err
	}
	if query.Sort, err = body.Sort.buildSort("sort"); err != nil {
		return nil, err
	}
	if filter != nil {
		query.Filter = body.Filter
	}
	if filter.IsRelative() || !isPlain && parser.HasRelativeTime(query.Query) {
		query.FilterTime = now.UnixMilli()
	}
	if body.Filter.Kind() == '{' && strings.TrimSpace(query.Query) == "" {
		query.Query, query.IsPlain = parser.MatchAllQuery, false
	}
	if body.Generation != nil {
		if err := identifier.Validate("generation", query.GenerationName); err != nil {
			return nil, err
		}
	}
	return query, nil
}

func formatHits(query *pb.SearchRequest, hits []*pb.Hit) (_ []hitJSON, err error) {
	formatted := make([]hitJSON, len(hits))
	for i := 0; i < len(hits) && err == nil; i++ {
		hit, text := hits[i], hits[i].Text
		formatted[i].Hit = api.Hit{ID: hit.Id, Version: hit.Version, Score: hit.Score, Title: text.GetTitle()}
		if query.Snippets {
			formatted[i].Snippet, formatted[i].Highlights = new(text.GetSnippet()), formatHighlights(text.GetHighlights())
			formatted[i].SnippetSection = text.GetSnippetSection()
		}
		if query.PassageCount > 0 {
			formatted[i].Passages = formatPassages(text.GetPassages())
		}
		if query.TitleHighlights {
			formatted[i].TitleHighlights = formatHighlights(text.GetTitleHighlights())
		}
		if len(query.Attributes) > 0 {
			formatted[i].Attributes, err = attribute.AppendJSON(nil, hit.Attributes)
		}
	}
	return formatted, err
}

func formatHighlights(offsets []uint32) [][2]int {
	highlights := make([][2]int, len(offsets)/2)
	for i := range highlights {
		highlights[i] = [2]int{int(offsets[2*i]), int(offsets[2*i+1])}
	}
	return highlights
}
