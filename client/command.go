package client

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// command identifies all attempts of one change of a generation, the route or a drain. The cluster applies it at most
// once, and not after a conflicting change that followed sequence.
type command struct {
	requestID string
	// sequence is empty if the router is to read it.
	sequence string
}

type sequenceKey struct{}

// PinSequence returns a context whose changes of generations, the route and drains count as issued now. They fail with
// CodeEpochConflict if they could undo a change that succeeds in the meantime.
func (c *Client) PinSequence(ctx context.Context) (context.Context, error) {
	_, sequence, err := c.readRoute(ctx)
	return context.WithValue(ctx, sequenceKey{}, sequence), err
}

func (c *Client) readRoute(ctx context.Context) (_ *Route, sequence string, _ error) {
	route, err := sendJSON[Route](ctx, c, request{method: http.MethodGet, path: "/v1/route", readHeader: func(header http.Header) {
		sequence = header.Get(api.SequenceHeader)
	}}, nil)
	return route, sequence, err
}

// newCommand reads the route if it needs the sequence, or if ifEpoch points to nil. It then stores the epoch there.
// A client without retries sends no request for the sequence alone.
func (c *Client) newCommand(ctx context.Context, ifEpoch **uint64) (command, error) {
	sequence, isPinned := ctx.Value(sequenceKey{}).(string)
	needsEpoch := ifEpoch != nil && *ifEpoch == nil
	if needsEpoch || !isPinned && c.maxAttempts > 1 {
		route, current, err := c.readRoute(ctx)
		if err != nil {
			return command{}, err
		}
		if needsEpoch {
			*ifEpoch = &route.Epoch
		}
		if !isPinned {
			sequence = current
		}
	}
	return command{rand.Text(), sequence}, nil
}

// sendCommand is sendJSON for a new command. ifEpoch is nil, or points into input.
func sendCommand[Output any](ctx context.Context, c *Client, outgoing request, input any, ifEpoch **uint64) (_ *Output, err error) {
	if outgoing.command, err = c.newCommand(ctx, ifEpoch); err != nil {
		return nil, err
	}
	return sendJSON[Output](ctx, c, outgoing, input)
}

func (c command) setHeaders(header http.Header) {
	if c.requestID != "" {
		header.Set(api.RequestIDHeader, c.requestID)
	}
	if c.sequence != "" {
		header.Set(api.SequenceHeader, c.sequence)
	}
}
