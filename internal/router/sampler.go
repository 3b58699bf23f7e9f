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
	"github.com/genswitch/genswitch/internal/router/routing"
)

// erasureCheckTimeout covers an election, and keeps an unavailable partition from failing a listing.
const erasureCheckTimeout = 4 * time.Second

// sampler passes answered queries to comparisons, to the counts by generation and to the mirror.
type sampler struct {
	sample  *compare.Sample
	traffic *compare.Traffic
	routing *routing.Table
	mirror  *mirror
	eraser  *eraser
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

// sampleQuery counts the answered query of x, unless it names its generation, as a later page does. It also offers it to the sample
// and to the mirror, unless it is a sorted listing. No scheme changes that, so it would only raise the mean overlap.
func (s *sampler) sampleQuery(x *exchange, query *pb.SearchRequest, reply *pb.SearchResponse) {
	if query.GenerationId != 0 || query.GenerationName != "" {
		return
	}
	now := time.Now()
	s.traffic.RecordSearch(s.routing.GetMap().Configuration, reply, now.Sub(x.startTime))
	if query.Sort == nil || !parser.IsListing(query, reply.Statistics.GetExpansion()) {
		s.sample.OfferQuery(query, x.body, now)
		s.mirror.offerQuery(query, reply.GenerationId, now)
	}
}
