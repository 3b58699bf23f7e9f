package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// The values of Generation.State.
const (
	StateBuilding   = "building"
	StateCatchingUp = "catching_up"
	StateReady      = "ready"
	StateActive     = "active"
)

// Progress describes the build of a generation.
type Progress struct {
	DocumentsDone  uint64 `json:"documents_done"`
	DocumentsTotal uint64 `json:"documents_total"`
	BytesDone      uint64 `json:"bytes_done"`
	BytesTotal     uint64 `json:"bytes_total"`
	// ETASeconds is 0 while there is no rate to estimate from.
	ETASeconds float64 `json:"eta_seconds"`
}

// Generation is one index of all documents under one scheme.
type Generation struct {
	Name             string          `json:"name"`
	Scheme           json.RawMessage `json:"scheme"`
	State            string          `json:"state"`
	Paused           bool            `json:"paused"`
	SnapshotPosition string          `json:"snapshot_position"`
	LagSeconds       float64         `json:"lag_seconds"`
	Progress         Progress        `json:"progress"`
	// DiskBytes is summed over the reachable replicas.
	DiskBytes uint64 `json:"disk_bytes"`
}

// CreateGenerationRequest names a new generation and its scheme.
type CreateGenerationRequest struct {
	Name   string          `json:"name"`
	Scheme json.RawMessage `json:"scheme"`
	Paused bool            `json:"paused,omitempty"`
}

// Check is one check of the gate: "built", "lag", "documents" or "permissions".
type Check struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
	// Measured is nil if the check could not measure it.
	Measured  *float64 `json:"measured"`
	Threshold float64  `json:"threshold"`
	// Unit is "seconds" or "failures".
	Unit string `json:"unit"`
}

// IsBehind reports whether the check failed only because a replica is still building or lagging.
func (c Check) IsBehind() bool { return !c.Passed && (c.Name == "built" || c.Name == "lag") }

// Verification is the verdict of the gate.
type Verification struct {
	Passed bool    `json:"passed"`
	Checks []Check `json:"checks"`
}

// Route names the generation that answers queries.
type Route struct {
	Active string `json:"active"`
	// Previous is the generation that the last full cutover or rollback left, or empty.
	Previous string `json:"previous"`
	Epoch    uint64 `json:"epoch"`
	// PendingPartitions have not committed the route yet. A cutover or a rollback is complete only
	// if it returns none.
	PendingPartitions []uint32 `json:"pending_partitions"`
	// RollbackTarget is where a rollback from Active leads. It is Previous, except after a rollout was undone.
	RollbackTarget string `json:"rollback_target,omitempty"`
	// Rollout is nil if Active answers all organizations.
	Rollout *Rollout `json:"rollout,omitempty"`
}

// Rollout names the organizations that another generation than the active one answers.
type Rollout struct {
	Generation string   `json:"generation"`
	Percent    float64  `json:"percent"`
	Orgs       []string `json:"orgs"`
}

// CutoverRequest holds the options of a cutover.
type CutoverRequest struct {
	// IfEpoch, if set, must equal the route's epoch.
	IfEpoch *uint64 `json:"if_epoch,omitempty"`
	// Percent and Orgs add organizations to a rollout. If both are nil, the cutover moves all.
	Percent *float64 `json:"percent,omitzero"`
	Orgs    []string `json:"orgs,omitzero"`
}

// RollbackRequest names the generation to switch away from.
type RollbackRequest struct {
	From string `json:"from"`
	// IfEpoch, if set, must equal the route's epoch.
	IfEpoch *uint64 `json:"if_epoch,omitempty"`
}

// Token is one analyzed token. Start and End are byte offsets in the text.
type Token struct {
	Term     string `json:"term"`
	Start    int    `json:"start"`
	End      int    `json:"end"`
	Position int    `json:"position"`
}

// Chunk is a range of tokens, with an exclusive end.
type Chunk struct {
	StartToken int `json:"start_token"`
	EndToken   int `json:"end_token"`
}

// Analysis is the result of a scheme on a text.
type Analysis struct {
	Tokens []Token `json:"tokens"`
	Chunks []Chunk `json:"chunks"`
}

func formatGenerationPath(name string) string { return "/v1/generations/" + escapeSegment(name) }

// CreateGeneration records the snapshot position and starts the build.
func (c *Client) CreateGeneration(ctx context.Context, generation CreateGenerationRequest) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodPost, "/v1/generations", generation)
}

// ListGenerations returns all generations.
func (c *Client) ListGenerations(ctx context.Context) ([]Generation, error) {
	response, err := callJSON[struct{ Generations []Generation }](ctx, c, http.MethodGet, "/v1/generations", nil)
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
	return callJSON[Generation](ctx, c, http.MethodPost, formatGenerationPath(name)+"/pause", nil)
}

// ResumeGeneration restarts the indexing of a generation.
func (c *Client) ResumeGeneration(ctx context.Context, name string) (*Generation, error) {
	return callJSON[Generation](ctx, c, http.MethodPost, formatGenerationPath(name)+"/resume", nil)
}

// VerifyGeneration runs the gate without switching. A failed check is not an error.
func (c *Client) VerifyGeneration(ctx context.Context, name string) (*Verification, error) {
	return callJSON[Verification](ctx, c, http.MethodPost, formatGenerationPath(name)+"/verify", nil)
}

// CutOver runs the gate and makes a generation active. If a check fails, the *Error has
// CodeGateFailed and the checks. See also Route.PendingPartitions.
func (c *Client) CutOver(ctx context.Context, name string, options CutoverRequest) (*Route, error) {
	return callJSON[Route](ctx, c, http.MethodPost, formatGenerationPath(name)+"/cutover", options)
}

// RollBack switches to the generation that was active before rollback.From. See also
// Route.PendingPartitions.
func (c *Client) RollBack(ctx context.Context, rollback RollbackRequest) (*Route, error) {
	return callJSON[Route](ctx, c, http.MethodPost, "/v1/rollback", rollback)
}

// GetRoute reads the route linearizably.
func (c *Client) GetRoute(ctx context.Context) (*Route, error) {
	return callJSON[Route](ctx, c, http.MethodGet, "/v1/route", nil)
}

// DropGeneration cancels a build or retires a generation. The rollback target needs force. A retry
// after a lost response fails with CodeNotFound.
func (c *Client) DropGeneration(ctx context.Context, name string, force bool) error {
	path := formatGenerationPath(name)
	if force {
		path += "?force=true"
	}
	return c.sendWithRetries(ctx, request{method: http.MethodDelete, path: path}, nil)
}

// Analyze returns the tokens and chunks of text under scheme.
func (c *Client) Analyze(ctx context.Context, scheme json.RawMessage, text string) (*Analysis, error) {
	return callJSON[Analysis](ctx, c, http.MethodPost, "/v1/analyze", map[string]any{"scheme": scheme, "text": text})
}
