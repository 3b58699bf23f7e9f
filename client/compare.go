package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/api"
)

// CompareGenerations runs queries on two generations.
func (c *Client) CompareGenerations(ctx context.Context, comparison CompareRequest) (*Comparison, error) {
	return callJSON[Comparison](ctx, c, http.MethodPost, "/v1/compare", comparison)
}

// ListRecentQueries returns the samples of all routers, interleaved with the newest first. It fails
// only if no router answers.
func (c *Client) ListRecentQueries(ctx context.Context) ([]ComparedQuery, error) {
	samples, err := getFromAllRouters[api.RecentQueries](ctx, c, "/v1/queries/recent")
	var queries []ComparedQuery
	for index, previousCount := 0, -1; len(queries) > previousCount; index++ {
		previousCount = len(queries)
		for _, sample := range samples {
			if index < len(sample.Queries) {
				queries = append(queries, sample.Queries[index])
			}
		}
	}
	return queries, err
}

// GetQuerySummary adds the counts of the routers that know the latest route. Each latency is the highest among them.
// It fails only if no router answers.
func (c *Client) GetQuerySummary(ctx context.Context) (*QuerySummary, error) {
	summaries, err := getFromAllRouters[QuerySummary](ctx, c, "/v1/queries/summary")
	if err != nil {
		return nil, err
	}
	slices.SortFunc(summaries, func(a, b QuerySummary) int { return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), a.Since.Compare(b.Since)) })
	total := summaries[0]
	for _, summary := range summaries[1:] {
		if summary.Epoch != total.Epoch {
			break
		}
		for _, added := range summary.Generations {
			index, isListed := slices.BinarySearchFunc(total.Generations, added.Generation, func(row GenerationTraffic, name string) int { return cmp.Compare(row.Generation, name) })
			if !isListed {
				total.Generations = slices.Insert(total.Generations, index, added)
				continue
			}
			row := &total.Generations[index]
			row.SearchCount, row.StaleCount, row.EmptyCount = row.SearchCount+added.SearchCount, row.StaleCount+added.StaleCount, row.EmptyCount+added.EmptyCount
			row.P50Milliseconds, row.P99Milliseconds = max(row.P50Milliseconds, added.P50Milliseconds), max(row.P99Milliseconds, added.P99Milliseconds)
		}
	}
	return &total, nil
}

// getFromAllRouters returns the bodies of the routers that answer, and an error if there is none.
func getFromAllRouters[Body any](ctx context.Context, c *Client, path string) (answered []Body, _ error) {
	bodies, errs := make([]Body, len(c.routers)), make([]error, len(c.routers))
	var calls sync.WaitGroup
	for i, target := range c.routers {
		calls.Go(func() {
			errs[i] = c.routers.sendWhileReady(ctx, target, request{method: http.MethodGet, path: path}, &bodies[i])
		})
	}
	calls.Wait()
	for i, body := range bodies {
		if errs[i] == nil {
			answered = append(answered, body)
		}
	}
	if len(answered) == 0 {
		return nil, errors.Join(errors.New("no router has answered"), errors.Join(errs...))
	}
	return answered, nil
}
