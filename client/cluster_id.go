package client

import (
	"context"
	"net/http"
)

// GetClusterID returns the identifier that the cluster got when it was initialized. It needs no role.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	readiness, err := callJSON[struct {
		ClusterID string `json:"cluster_id"`
	}](ctx, c, http.MethodGet, "/readyz", nil)
	if err != nil {
		return "", err
	}
	return readiness.ClusterID, nil
}
