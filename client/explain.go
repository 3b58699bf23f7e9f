package client

import (
	"context"
	"net/http"
)

// Explain scores one document. It fails with CodeNotFound unless the user may read it.
func (c *Client) Explain(ctx context.Context, org, id string, query ExplainRequest) (*Explanation, error) {
	return callJSON[Explanation](ctx, c, http.MethodPost, formatOrgPath(org)+"/documents/"+escapeSegment(id)+"/explain", query)
}
