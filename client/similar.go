package client

import (
	"context"
	"net/http"
)

// FindSimilar returns the documents that best match the start of document id. It fails with CodeNotFound unless the user may read that.
func (c *Client) FindSimilar(ctx context.Context, org, id string, options SimilarRequest) (*SearchResponse, error) {
	return callJSON[SearchResponse](ctx, c, http.MethodPost, formatOrgPath(org)+"/documents/"+escapeSegment(id)+"/similar", options)
}
