package router

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/compare"
)

const (
	maxCompareBodyBytes = api.MaxCompareRequestBytes
	// compareParallelism bounds the load that a comparison adds to live traffic.
	compareParallelism = 4
	// compareTimeout keeps the response within the timeouts of clients and proxies. Later queries are skipped.
	compareTimeout = 40 * time.Second
)

func (s *server) handleListRecentQueries(ctx context.Context, _ *exchange) (response, error) {
	return response{body: &api.RecentQueries{Queries: s.sampler.listRecentQueries(ctx)}}, nil
}

func (s *server) handleGetQuerySummary(ctx context.Context, _ *exchange) (response, error) {
	current, err := s.routing.WaitForMap(ctx)
	if err != nil {
		return response{}, err
	}
	return response{body: s.sampler.traffic.BuildSummary(current.Configuration)}, nil
}

type compareRequestJSON struct {
	api.CompareRequest
	Queries comparedQueryList `json:"queries"`
}

type comparedQueryList []api.ComparedQuery

// UnmarshalJSONFrom stops at the limit, so that a large body cannot become a far larger slice.
func (l *comparedQueryList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	} else if token.Kind() != '[' {
		return newInvalidError("queries must be an array")
	}
	for *l = (comparedQueryList{}); decoder.PeekKind() != ']'; {
		if len(*l) == api.MaxComparedQueries {
			return newInvalidError("queries exceeds the limit of %d elements", api.MaxComparedQueries)
		}
		*l = append(*l, api.ComparedQuery{})
		if err := json.UnmarshalDecode(decoder, &(*l)[len(*l)-1]); err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}

func (s *server) handleCompare(ctx context.Context, x *exchange) (response, error) {
	var body compareRequestJSON
	if err := decodeUnlimitedJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if err := cmp.Or(identifier.Validate("baseline", body.Baseline), identifier.Validate("candidate", body.Candidate)); err != nil {
		return response{}, err
	}
	if body.Queries == nil {
		body.Queries = s.sampler.listRecentQueries(ctx)
	}
	requests, err := parseComparedQueries(body.Queries)
	if err != nil {
		return response{}, err
	}
	results := make([]compare.Result, len(requests))
	searches, searchContext := errgroup.WithContext(ctx)
	searches.SetLimit(compareParallelism)
	start := time.Now()
	for i := range requests {
		result := &results[i]
		result.Query, result.IsSkipped = body.Queries[i], true
		if searchContext.Err() != nil || time.Since(start) > compareTimeout {
			continue
		}
		names, answers := [2]string{body.Baseline, body.Candidate}, [2]*compare.Answer{&result.Baseline, &result.Candidate}
		searches.Go(func() error {
			// The first search warms caches that both share, so the order alternates.
			for _, side := range [2]int{i % 2, 1 - i%2} {
				isUsable, err := s.collectAnswer(searchContext, requests[i], names[side], answers[side])
				if result.IsSkipped = !isUsable; result.IsSkipped {
					return err
				}
			}
			return nil
		})
	}
	if err := cmp.Or(searches.Wait(), ctx.Err()); err != nil {
		return response{}, err
	}
	return response{body: compare.BuildReport(body.Baseline, body.Candidate, results)}, nil
}

func parseComparedQueries(queries []api.ComparedQuery) ([]*pb.SearchRequest, error) {
	if len(queries) == 0 {
		return nil, newInvalidError("queries is required: there is no recent query to compare")
	}
	requests := make([]*pb.SearchRequest, len(queries))
	for i, query := range queries {
		request, err := buildComparedSearch(query)
		if err := cmp.Or(identifier.Validate("org", query.Org), err); err != nil {
			converted := apierror.Convert(err)
			return nil, apierror.New(converted.Code, "queries[%d]: %s", i, converted.Detail)
		}
		request.Limit = max(request.Limit, compare.HitCount)
		requests[i] = request
	}
	return requests, nil
}

// buildComparedSearch decodes query as the body of a search, so that both accept the same values.
func buildComparedSearch(query api.ComparedQuery) (*pb.SearchRequest, error) {
	query.Judgments = nil
	encoded, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	var body struct {
		searchRequestJSON
		Org string `json:"org"`
	}
	if err := decodeJSON(encoded, &body); err != nil {
		return nil, err
	}
	return buildSearch(body.Org, &body.searchRequestJSON)
}

var skippedCodes = []apierror.Code{apierror.Overloaded, apierror.TooLarge, apierror.InvalidRequest, apierror.Restoring}

// collectAnswer fills answer. It returns false without an error if the answer was stale, or refused for a reason that
// concerns only its query or its organization. A query can become invalid after it was sampled, when a document gets a new attribute.
func (s *server) collectAnswer(ctx context.Context, template *pb.SearchRequest, generationName string, answer *compare.Answer) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := template.CloneVT()
	request.GenerationName = generationName
	start := time.Now()
	reply, err := s.searcher.RunSearch(ctx, request)
	if slices.ContainsFunc(skippedCodes, func(code apierror.Code) bool { return apierror.HasCode(err, code) }) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	answer.Latency = time.Since(start)
	for _, hit := range reply.Hits[:min(len(reply.Hits), compare.HitCount)] {
		answer.IDs, answer.Groups = append(answer.IDs, hit.Id), append(answer.Groups, hit.Group)
	}
	return !reply.Stale, nil
}
