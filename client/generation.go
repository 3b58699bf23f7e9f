package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

func formatGenerationPath(name string) string { return "/v1/generations/" + escapeSegment(name) }

// CreateGeneration records the snapshot position and starts the build.
func (c *Client) CreateGeneration(ctx context.Context, generation CreateGenerationRequest) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodPost, "/v1/generations", generation)
}

// ListGenerations returns all generations.
func (c *Client) ListGenerations(ctx context.Context) ([]Generation, error) {
	response, err := callJSON[api.GenerationList](ctx, c, http.MethodGet, "/v1/generations", nil)
	if err != nil {
		return nil, err
	}
	return response.Generations, nil
}

// GetGeneration returns one generation.
func (c *Client) GetGeneration(ctx context.Context, name string) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodGet, formatGenerationPath(name), nil)
}

// PauseGeneration stops the indexing of a generation.
func (c *Client) PauseGeneration(ctx context.Context, name string) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodPost, formatGenerationPath(name)+"/pause", struct{}{})
}

// ResumeGeneration restarts the indexing of a generation.
func (c *Client) ResumeGeneration(ctx context.Context, name string) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodPost, formatGenerationPath(name)+"/resume", struct{}{})
}

// VerifyGeneration runs the gate without switching. A failed check is not an error.
func (c *Client) VerifyGeneration(ctx context.Context, name string) (*Verification, error) {
	return callJSON[Verification](ctx, c, http.MethodPost, formatGenerationPath(name)+"/verify", nil)
}

// CutOver runs the gate and makes a generation active. If a check fails, the *Error has CodeGateFailed and the checks.
// If the route changes during the call, it has CodeEpochConflict. See also Route.PendingPartitions.
func (c *Client) CutOver(ctx context.Context, name string, options CutoverRequest) (_ *Route, err error) {
	if options.IfEpoch, err = c.resolveEpoch(ctx, options.IfEpoch); err != nil {
		return nil, err
	}
	return callJSON[Route](ctx, c, http.MethodPost, formatGenerationPath(name)+"/cutover", options)
}

// RollBack switches to the generation that was active before rollback.From. See also
// Route.PendingPartitions.
func (c *Client) RollBack(ctx context.Context, rollback RollbackRequest) (_ *Route, err error) {
	var unknownOutcome error
	for ifEpoch := rollback.IfEpoch; ; {
		if rollback.IfEpoch, err = c.resolveEpoch(ctx, ifEpoch); err != nil {
			return nil, combineAttemptErrors(unknownOutcome, err)
		}
		route, err := callJSON[Route](ctx, c, http.MethodPost, "/v1/rollback", rollback)
		if retry, isRetry := errors.AsType[*refusedRetryError](err); isRetry {
			unknownOutcome, err = retry.unknownOutcome, retry.refusal
		}
		if ifEpoch != nil || !HasCode(err, CodeEpochConflict) {
			return route, combineAttemptErrors(unknownOutcome, err)
		}
	}
}

// resolveEpoch returns ifEpoch, or the route's epoch if that is nil. Every switch names one, so an attempt that a paused
// router delivers late cannot undo a later switch.
func (c *Client) resolveEpoch(ctx context.Context, ifEpoch *uint64) (*uint64, error) {
	if ifEpoch != nil {
		return ifEpoch, nil
	}
	route, err := c.GetRoute(ctx)
	if err != nil {
		return nil, err
	}
	return &route.Epoch, nil
}

// GetRoute reads the route linearizably.
func (c *Client) GetRoute(ctx context.Context) (*Route, error) {
	return callJSON[Route](ctx, c, http.MethodGet, "/v1/route", nil)
}

// DropGeneration cancels a build or retires a generation. The rollback target needs force. After a lost
// response the outcome is unknown, and a further call fails with CodeNotFound.
func (c *Client) DropGeneration(ctx context.Context, name string, force bool) error {
	path := formatGenerationPath(name)
	if force {
		path += "?force=true"
	}
	return c.sendWithRetries(ctx, request{method: http.MethodDelete, path: path}, nil)
}

// DropGenerationIfID is DropGeneration, but fails with CodeGenerationGone if name now belongs to a generation with another ID.
func (c *Client) DropGenerationIfID(ctx context.Context, name string, id uint64, force bool) error {
	path := fmt.Sprintf("%s?force=%t&if_id=%d", formatGenerationPath(name), force, id)
	return c.sendWithRetries(ctx, request{method: http.MethodDelete, path: path}, nil)
}

// Analyze returns the tokens and chunks of text under scheme.
func (c *Client) Analyze(ctx context.Context, scheme json.RawMessage, text string) (*Analysis, error) {
	return callJSON[Analysis](ctx, c, http.MethodPost, "/v1/analyze", api.AnalyzeRequest{Scheme: scheme, Text: text})
}
