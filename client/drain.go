package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

const drainPollInterval = 250 * time.Millisecond

func formatDrainPath(node string) string { return "/v1/nodes/" + url.PathEscape(node) + "/drain" }

// StartDrain starts to move all replicas off the node with an address or ID, which is then retired.
// Repeating the call reports the progress.
func (c *Client) StartDrain(ctx context.Context, node string) (*Drain, error) {
	return callJSON[Drain](ctx, c, http.MethodPost, formatDrainPath(node), nil)
}

// CancelDrain makes a draining node take replicas again.
func (c *Client) CancelDrain(ctx context.Context, node string) (*Drain, error) {
	return callJSON[Drain](ctx, c, http.MethodDelete, formatDrainPath(node), nil)
}

// DrainNode repeats StartDrain until the node is retired, so a concurrent CancelDrain does not last.
// onProgress, if not nil, receives each earlier state. The drain continues if ctx ends first.
func (c *Client) DrainNode(ctx context.Context, node string, onProgress func(Drain)) (*Drain, error) {
	for {
		drain, err := c.StartDrain(ctx, node)
		if err != nil || drain.State == NodeRetired {
			return drain, err
		}
		// Another node can take over the address.
		node = drain.ID
		if onProgress != nil {
			onProgress(*drain)
		}
		select {
		case <-time.After(drainPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
