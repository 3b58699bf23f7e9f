package client

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// GetCluster returns the replicas, the leaders and their health.
func (c *Client) GetCluster(ctx context.Context) (*Cluster, error) {
	return callJSON[Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// SplitOrg splits partitions online until org spans at least partitionCount.
func (c *Client) SplitOrg(ctx context.Context, org string, partitionCount int) (*OrgPartitions, error) {
	return sendJSON[OrgPartitions](ctx, c, request{method: http.MethodPost, path: formatOrgPath(org) + "/split", awaitsGate: true}, api.SplitRequest{Partitions: partitionCount})
}

// CheckReady returns nil if a router can serve requests.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.sendWithRetries(ctx, request{method: http.MethodGet, path: "/readyz"}, nil)
}
