package client

import (
	"context"
	"net/http"
)

// Search runs a query in org.
func (c *Client) Search(ctx context.Context, org string, query SearchRequest) (*SearchResponse, error) {
	outgoing := request{method: http.MethodPost, path: formatOrgPath(org) + "/search", class: c.searchClasses.GetClass(query.Query), isSearch: true}
	return sendJSON[SearchResponse](ctx, c, outgoing, query)
}
