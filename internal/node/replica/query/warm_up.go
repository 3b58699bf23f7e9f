package query

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
)

// Searches make an index faster: they load its blocks and derive its chunk lists. So a sample of them is repeated on the generations
// that do not answer, from the first segment of a build on, and a switch finds those warm. journal/warm-generations.md has the measurements.
const (
	// One search is repeated for each warmUpInterval that searches have run, so the expensive ones are chosen most often.
	warmUpInterval = 400 * time.Millisecond
	// The node then rests warmUpRestFactor times as long as that took. A repetition ends after maxHedgeTime.
	warmUpRestFactor = 4
	// maxWarmUpQueryBytes bounds the memory of a repetition, which no limiter covers.
	maxWarmUpQueryBytes = 2 << 10
)

// warmUpSampler chooses the searches to repeat, one at a time.
type warmUpSampler struct {
	// runTime is that of all searches, in nanoseconds.
	runTime atomic.Int64
	// resumeTime is in Unix nanoseconds, and is math.MaxInt64 during a repetition.
	resumeTime atomic.Int64
}

// claimSample counts a search, and reports whether to repeat it. If so, endSample must follow.
func (s *warmUpSampler) claimSample(runTime time.Duration) bool {
	if s.runTime.Add(int64(runTime))%int64(warmUpInterval) >= int64(runTime) {
		return false
	}
	resumeTime := s.resumeTime.Load()
	return time.Now().UnixNano() >= resumeTime && s.resumeTime.CompareAndSwap(resumeTime, math.MaxInt64)
}

func (s *warmUpSampler) endSample(duration time.Duration) {
	s.resumeTime.Store(time.Now().Add(warmUpRestFactor * duration).UnixNano())
}

// startWarmUps follows a successful call. It uses only an idle slot.
func (c *call) startWarmUps() {
	for i := range c.views {
		v := &c.views[i]
		if v.generation == nil || len(v.Generations) < 2 || len(c.request.Query) > maxWarmUpQueryBytes || !c.warmUps.claimSample(time.Duration(c.timings[i].Run)) {
			continue
		}
		request := &pb.SearchRequest{
			Org: c.request.Org, Query: c.request.Query, IsPlain: c.request.IsPlain, MatchAny: c.request.MatchAny,
			MinMatchingWords: c.request.MinMatchingWords, QueryVersion: c.request.QueryVersion, Limit: c.request.Limit,
		}
		go c.warmUpGenerations(v.Generations, v.generation, v.Documents.GetOrg(request.Org), request)
	}
}

func (s *Server) warmUpGenerations(generations composite.Generations, answering *composite.Generation, org *catalog.Org, request *pb.SearchRequest) {
	start := time.Now()
	defer func() { s.warmUps.endSample(time.Since(start)) }()
	slot := s.scheduler.tryAcquireSlot(request.Org)
	if slot == nil {
		return
	}
	defer slot.release()
	ctx, cancel := context.WithTimeout(context.Background(), maxHedgeTime)
	defer cancel()
	for _, g := range generations {
		if org != nil && ctx.Err() == nil && !g.GetSettings().Paused && g.GetIndex(org.Name) != answering.GetIndex(org.Name) {
			// A real search meets and reports the same failure.
			_ = repeatSearch(ctx, slot, g, org, request)
		}
	}
}

// repeatSearch ranks all documents that g has indexed so far, and discards the hits.
func repeatSearch(ctx context.Context, slot *ticket, g *composite.Generation, org *catalog.Org, request *pb.SearchRequest) (err error) {
	defer transport.RecoverPanic(pb.Query_ServiceDesc.ServiceName, &err)
	pinned := g.GetIndex(org.Name).PinIndex(org)
	defer pinned.Release()
	lookup := pinned.Index.NewLookup(parser.ParseRequest(g.GetScheme(org.Name), request, parser.Environment{}).Plan)
	lookup.Checkpoint = func() error {
		if ctx.Err() == nil && slot.isSliceOver() {
			return slot.yieldSlot(ctx)
		}
		return ctx.Err()
	}
	statistics, err := lookup.CollectStatistics()
	if err == nil {
		_, err = lookup.Search(ctx, search.Options{Statistics: statistics, Limit: int(request.Limit) + 1})
	}
	return err
}
