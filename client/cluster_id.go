package client

import (
	"context"
	"net/http"
)

// GetClusterID returns the identifier that the cluster got when it was initialized. It needs no role.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	return c.getReadinessField(ctx, "cluster_id")
}

// GetHistoryID is like GetClusterID, but the result changes with each recovery, which can undo acknowledged writes.
func (c *Client) GetHistoryID(ctx context.Context) (string, error) {
	return c.getReadinessField(ctx, "history_id")
}

func (c *Client) getReadinessField(ctx context.Context, name string) (string, error) {
	readiness, err := callJSON[map[string]any](ctx, c, http.MethodGet, "/readyz", nil)
	if err != nil {
		return "", err
	}
	value, _ := (*readiness)[name].(string)
	return value, nil
}
