package client

import (
	"context"
	"net/http"
)

// Node is one data node.
type Node struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Healthy bool   `json:"healthy"`
}

// Replica is one node's copy of a partition.
type Replica struct {
	Address string `json:"address"`
	// Healthy means that the replica is reachable and can answer.
	Healthy bool `json:"healthy"`
}

// Partition is one range of the key space.
type Partition struct {
	ID uint32 `json:"id"`
	// Leader is the address of the leader, or empty.
	Leader   string    `json:"leader"`
	Replicas []Replica `json:"replicas"`
}

// Cluster describes the nodes and partitions.
type Cluster struct {
	ControlLeader string      `json:"control_leader"`
	Nodes         []Node      `json:"nodes"`
	Partitions    []Partition `json:"partitions"`
}

// GetCluster returns the replicas, the leaders and their health.
func (c *Client) GetCluster(ctx context.Context) (*Cluster, error) {
	return callJSON[Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// CheckReady returns nil if a router can serve requests.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.sendWithRetries(ctx, request{method: http.MethodGet, path: "/readyz"}, nil)
}
