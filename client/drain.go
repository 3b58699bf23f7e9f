package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/genswitch/genswitch/api"
)

const drainPollInterval = 250 * time.Millisecond

// ErrDrainCanceled means that the drain which DrainNode waited for was canceled.
var ErrDrainCanceled = errors.New("the drain was canceled by another request")

// ErrDrainPending means that DrainNode has started a drain, which continues, and could not wait for its end.
var ErrDrainPending = errors.New("the drain has started and continues, but its progress is unknown")

func formatDrainPath(node string) string { return "/v1/nodes/" + url.PathEscape(node) + "/drain" }

// StartDrain starts to move all replicas off the node with an address or ID, which is then retired.
// Repeating the call reports the progress.
func (c *Client) StartDrain(ctx context.Context, node string) (*Drain, error) {
	return sendCommand[Drain](ctx, c, request{method: http.MethodPost, path: formatDrainPath(node)}, nil, nil)
}

// CancelDrain makes a draining node take replicas again.
func (c *Client) CancelDrain(ctx context.Context, node string) (*Drain, error) {
	return sendCommand[Drain](ctx, c, request{method: http.MethodDelete, path: formatDrainPath(node)}, nil, nil)
}

// DrainNode starts a drain and waits until the node is retired. It returns ErrDrainCanceled after a concurrent CancelDrain.
// onProgress, if not nil, receives each earlier state. The drain continues if ctx ends first, or after ErrDrainPending.
func (c *Client) DrainNode(ctx context.Context, node string, onProgress func(Drain)) (*Drain, error) {
	// All polls are attempts of one command, so none starts the drain again.
	start, err := c.newCommand(ctx, nil)
	if err != nil {
		return nil, err
	}
	// The cluster can forget the command during a long drain, and then refuses its first sequence.
	advanceSequence := func(header http.Header) { start.sequence = header.Get(api.SequenceHeader) }
	var previous *Drain
	for {
		drain, err := sendJSON[Drain](ctx, c, request{method: http.MethodPost, path: formatDrainPath(node), command: start, readHeader: advanceSequence}, nil)
		if previous != nil && HasCode(err, CodeEpochConflict) {
			// A recovery has expired the sequence, and a new one could start a canceled drain again.
			drain, err = c.readDrainState(ctx, *previous)
		}
		if previous != nil && err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDrainPending, err)
		}
		if err != nil || drain.State == NodeRetired {
			return drain, err
		}
		if drain.State == NodeActive {
			return nil, ErrDrainCanceled
		}
		// Another node can take over the address.
		node, previous = drain.ID, drain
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

func (c *Client) readDrainState(ctx context.Context, drain Drain) (*Drain, error) {
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	drain.State, drain.ReplicaCount = NodeRetired, 0
	for _, node := range cluster.Nodes {
		if node.ID == drain.ID {
			if drain.State, drain.ReplicaCount = NodeActive, node.ReplicaCount; node.Draining {
				drain.State = NodeDraining
			}
		}
	}
	return &drain, nil
}
