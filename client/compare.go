package client

import (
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
	samples, errs := make([]api.RecentQueries, len(c.routers)), make([]error, len(c.routers))
	var calls sync.WaitGroup
	for i, target := range c.routers {
		calls.Go(func() {
			errs[i] = c.routers.sendWhileReady(ctx, target, request{method: http.MethodGet, path: "/v1/queries/recent"}, &samples[i])
		})
	}
	calls.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	var queries []ComparedQuery
	for index, previousCount := 0, -1; len(queries) > previousCount; index++ {
		previousCount = len(queries)
		for _, sample := range samples {
			if index < len(sample.Queries) {
				queries = append(queries, sample.Queries[index])
			}
		}
	}
	return queries, nil
}
