package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

func formatGenerationPath(name string) string { return "/v1/generations/" + escapeSegment(name) }

// CreateGeneration records the snapshot position and starts the build.
func (c *Client) CreateGeneration(ctx context.Context, generation CreateGenerationRequest) (*Generation, error) {
	return sendCommand[Generation](ctx, c, request{method: http.MethodPost, path: "/v1/generations"}, generation, nil)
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
	return sendCommand[Generation](ctx, c, request{method: http.MethodPost, path: formatGenerationPath(name) + "/pause"}, struct{}{}, nil)
}

// ResumeGeneration restarts the indexing of a generation.
func (c *Client) ResumeGeneration(ctx context.Context, name string) (*Generation, error) {
	return sendCommand[Generation](ctx, c, request{method: http.MethodPost, path: formatGenerationPath(name) + "/resume"}, struct{}{}, nil)
}

// EstimateBuild predicts the time, disk space and memory of a build, and changes nothing.
func (c *Client) EstimateBuild(ctx context.Context, request EstimateRequest) (*Estimate, error) {
	return callJSON[Estimate](ctx, c, http.MethodPost, "/v1/estimate", request)
}

// VerifyGeneration runs the gate without switching. A failed check is not an error.
func (c *Client) VerifyGeneration(ctx context.Context, name string) (*Verification, error) {
	return sendJSON[Verification](ctx, c, request{method: http.MethodPost, path: formatGenerationPath(name) + "/verify", awaitsGate: true}, nil)
}

// CutOver runs the gate and makes a generation active. If a check fails, the *Error has CodeGateFailed and the checks.
// If the route changes during the call, it has CodeEpochConflict. See also Route.PendingPartitions.
func (c *Client) CutOver(ctx context.Context, name string, options CutoverRequest) (*Route, error) {
	outgoing := request{method: http.MethodPost, path: formatGenerationPath(name) + "/cutover", awaitsGate: true}
	return sendCommand[Route](ctx, c, outgoing, &options, &options.IfEpoch)
}

// RollBack switches to the generation that was active before rollback.From. It fails with CodeEpochConflict if it could
// undo a rollback that succeeds during the call. See also Route.PendingPartitions.
func (c *Client) RollBack(ctx context.Context, rollback RollbackRequest) (*Route, error) {
	outgoing := request{method: http.MethodPost, path: "/v1/rollback"}
	isConditional := rollback.IfEpoch != nil || ctx.Value(sequenceKey{}) != nil
	for refusedEpoch := uint64(0); ; refusedEpoch, rollback.IfEpoch = *rollback.IfEpoch, nil {
		var err error
		if outgoing.command, err = c.newCommand(ctx, &rollback.IfEpoch); err != nil {
			return nil, err
		}
		route, err := sendJSON[Route](ctx, c, outgoing, &rollback)
		// An error has this code only if no attempt can have been applied.
		if isConditional || *rollback.IfEpoch == refusedEpoch || !HasCode(err, CodeEpochConflict) {
			return route, err
		}
		// The request with the next epoch counts as issued with the first.
		ctx = context.WithValue(ctx, sequenceKey{}, outgoing.command.sequence)
	}
}

// GetRoute reads the route linearizably.
func (c *Client) GetRoute(ctx context.Context) (*Route, error) {
	return callJSON[Route](ctx, c, http.MethodGet, "/v1/route", nil)
}

// DropGeneration cancels a build or retires a generation. The rollback target needs force. Once the
// generation is gone, a further call fails with CodeNotFound.
func (c *Client) DropGeneration(ctx context.Context, name string, force bool) error {
	return c.sendDrop(ctx, fmt.Sprintf("%s?force=%t", formatGenerationPath(name), force))
}

// DropGenerationIfID is DropGeneration, but fails with CodeGenerationGone if name now belongs to a generation with another ID.
func (c *Client) DropGenerationIfID(ctx context.Context, name string, id uint64, force bool) error {
	return c.sendDrop(ctx, fmt.Sprintf("%s?force=%t&if_id=%d", formatGenerationPath(name), force, id))
}

func (c *Client) sendDrop(ctx context.Context, path string) error {
	drop, err := c.newCommand(ctx, nil)
	if err != nil {
		return err
	}
	return c.sendWithRetries(ctx, request{method: http.MethodDelete, path: path, command: drop}, nil)
}

// Analyze returns the tokens and chunks of text under scheme.
func (c *Client) Analyze(ctx context.Context, scheme json.RawMessage, text string) (*Analysis, error) {
	return callJSON[Analysis](ctx, c, http.MethodPost, "/v1/analyze", api.AnalyzeRequest{Scheme: scheme, Text: text})
}
