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
	sequence  string
}

type sequenceKey struct{}

// PendingCutover is a cutover that counts as issued, but waits for its generation. It is not safe for concurrent use.
type PendingCutover struct {
	client         *Client
	name, sequence string
}

// PrepareCutover returns a cutover to the named generation that undoes no rollback or other switch that succeeds from now on.
func (c *Client) PrepareCutover(ctx context.Context, name string) (*PendingCutover, error) {
	_, sequence, err := c.readRoute(ctx)
	if err != nil {
		return nil, err
	}
	return &PendingCutover{c, name, sequence}, nil
}

// SetGeneration replaces the name, for a caller that chooses the generation after PrepareCutover. It must precede the other methods.
func (p *PendingCutover) SetGeneration(name string) { p.name = name }

// GetGeneration fails with CodeEpochConflict once the cutover is canceled. For 5 s after each call, a rollback from
// the generation succeeds in that even if the generation answers no organization.
func (p *PendingCutover) GetGeneration(ctx context.Context) (*Generation, error) {
	var sequence string
	generation, err := sendJSON[Generation](ctx, p.client, request{
		method: http.MethodGet, path: formatGenerationPath(p.name) + "?cutover_sequence=" + p.sequence,
		readHeader: func(header http.Header) { sequence = header.Get(api.SequenceHeader) },
	}, nil)
	if err == nil {
		p.sequence = sequence
	}
	return generation, err
}

// CutOver is Client.CutOver. It may be repeated after a failed gate.
func (p *PendingCutover) CutOver(ctx context.Context, options CutoverRequest) (*Route, error) {
	return p.client.CutOver(context.WithValue(ctx, sequenceKey{}, p.sequence), p.name, options)
}

func (c *Client) readRoute(ctx context.Context) (_ *Route, sequence string, _ error) {
	route, err := sendJSON[Route](ctx, c, request{method: http.MethodGet, path: "/v1/route", readHeader: func(header http.Header) {
		sequence = header.Get(api.SequenceHeader)
	}}, nil)
	return route, sequence, err
}

// newCommand reads the route if it needs the sequence, or if ifEpoch points to nil. It then stores the epoch there.
func (c *Client) newCommand(ctx context.Context, ifEpoch **uint64) (command, error) {
	sequence, isPinned := ctx.Value(sequenceKey{}).(string)
	needsEpoch := ifEpoch != nil && *ifEpoch == nil
	if needsEpoch || !isPinned {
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
