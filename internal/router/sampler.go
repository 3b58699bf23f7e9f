package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/router/compare"
)

// erasureCheckTimeout covers an election, and keeps an unavailable partition from failing a listing.
const erasureCheckTimeout = 4 * time.Second

// sampler passes answered queries to comparisons and to the mirror.
type sampler struct {
	sample *compare.Sample
	mirror *mirror
	eraser *eraser
}

// listRecentQueries returns the sampled queries of the organizations that are confirmed not to be
// erased. Any router may have received an erasure, so their home partitions are asked.
func (s *sampler) listRecentQueries(ctx context.Context) []api.ComparedQuery {
	ctx, cancel := context.WithTimeout(ctx, erasureCheckTimeout)
	defer cancel()
	queries := s.sample.ListQueries(time.Now())
	isListed := map[string]*bool{}
	var calls sync.WaitGroup
	for _, query := range queries {
		if isListed[query.Org] != nil {
			continue
		}
		result := new(bool)
		isListed[query.Org] = result
		calls.Go(func() {
			isErased, err := s.eraser.fetchErasure(ctx, query.Org)
			if *result = err == nil && !isErased; isErased {
				s.sample.RemoveOrg(query.Org)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(queries, func(query api.ComparedQuery) bool { return !*isListed[query.Org] })
}

// sampleQuery offers an answered query to the sample and to the mirror, unless it names its generation
// or is a sorted listing. No scheme changes that, so it would only raise the mean overlap.
func (s *sampler) sampleQuery(query *pb.SearchRequest, reply *pb.SearchResponse) {
	if query.GenerationId != 0 || query.GenerationName != "" || query.Sort != nil && parser.IsListing(query, reply.Statistics.GetExpansion()) {
		return
	}
	sampled, now := api.ComparedQuery{Org: query.Org, User: query.User, Query: query.Query, Filter: query.Filter, Sort: formatSort(query.Sort)}, time.Now()
	if query.IsPlain {
		sampled.Syntax, sampled.Operator = api.SyntaxPlain, api.OperatorAnd
	}
	if query.CorrectsTypos {
		sampled.Typos = api.TyposAuto
	}
	if query.MatchAny {
		sampled.Operator, sampled.MinMatchingWords = "or", int(query.MinMatchingWords)
	}
	s.sample.OfferQuery(sampled, now)
	s.mirror.offerQuery(query, reply.GenerationId, now)
}
