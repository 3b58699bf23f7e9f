package router

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/searcher"
)

// mirroredPerSecond bounds the queries that a router repeats on standby generations.
const mirroredPerSecond = 2

// mirror repeats a few queries, one at a time, on the ready generations that did not answer them.
// That keeps their pages in memory and their segments verified, for a cutover or a rollback.
type mirror struct {
	searcher *searcher.Searcher
	logger   *slog.Logger
	limiter  *rate.Limiter
	queries  chan mirroredQuery
}

type mirroredQuery struct {
	request     *pb.SearchRequest
	answeringID uint64
}

func newMirror(searcher *searcher.Searcher, logger *slog.Logger) *mirror {
	return &mirror{searcher: searcher, logger: logger, limiter: rate.NewLimiter(mirroredPerSecond, 1), queries: make(chan mirroredQuery)}
}

// offerQuery never blocks: it drops the query while an earlier one is running.
func (m *mirror) offerQuery(request *pb.SearchRequest, answeringID uint64, now time.Time) {
	if m.limiter.AllowN(now, 1) {
		select {
		case m.queries <- mirroredQuery{request.CloneVT(), answeringID}:
		default:
		}
	}
}

// repeatQueries returns when ctx ends. Standby generations take turns.
func (m *mirror) repeatQueries(ctx context.Context) {
	for turn := 0; ; turn++ {
		var query mirroredQuery
		select {
		case <-ctx.Done():
			return
		case query = <-m.queries:
		}
		var standbyNames []string
		for _, generation := range m.searcher.Routing.GetMap().Configuration.GetGenerations() {
			if generation.Ready && generation.Id != query.answeringID {
				standbyNames = append(standbyNames, generation.Name)
			}
		}
		if len(standbyNames) == 0 {
			continue
		}
		request := query.request
		// Texts are shared by all generations, so they need no warming.
		request.GenerationName, request.Snippets = standbyNames[turn%len(standbyNames)], false
		request.Limit = min(request.Limit, defaultSearchLimit)
		searchContext, cancel := context.WithTimeout(ctx, requestTimeout)
		if _, err := m.searcher.RunSearch(searchContext, request); err != nil {
			m.logger.Debug("mirrored query failed", "generation", request.GenerationName, "error", err)
		}
		cancel()
	}
}
