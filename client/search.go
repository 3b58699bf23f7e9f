package client

import (
	"context"
	"net/http"
)

// Search runs a query in org.
func (c *Client) Search(ctx context.Context, org string, query SearchRequest) (*SearchResponse, error) {
	return callJSON[SearchResponse](ctx, c, http.MethodPost, formatOrgPath(org)+"/search", query)
}
