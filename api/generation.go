package api

import "encoding/json"

// The values of Generation.State.
const (
	StateBuilding   = "building"
	StateCatchingUp = "catching_up"
	StateReady      = "ready"
	StateActive     = "active"
)

// The headers that make a change of a generation, the route or a drain safe against repeated and late attempts.
const (
	// RequestIDHeader is any unique text that all attempts of one request share. Any request may have it. Every
	// response repeats it, or has one that the router assigned.
	RequestIDHeader = "Genswitch-Request-Id"
	// SequenceHeader is returned by GET /v1/route. A request that repeats it cannot undo a change made since.
	// It is required, except for a switch with if_epoch and a drop with if_epoch and if_id.
	SequenceHeader = "Genswitch-Sequence"
)

// Progress describes the build of a generation.
type Progress struct {
	DocumentsDone  uint64 `json:"documents_done"`
	DocumentsTotal uint64 `json:"documents_total"`
	BytesDone      uint64 `json:"bytes_done"`
	BytesTotal     uint64 `json:"bytes_total"`
	// BytesShared is the part of BytesTotal whose index an older generation has too.
	BytesShared uint64 `json:"bytes_shared,omitzero"`
	// ETASeconds is 0, and null in a response, while there is no rate to estimate from.
	ETASeconds float64 `json:"eta_seconds"`
}

// Generation is one index of all documents under one scheme.
type Generation struct {
	// ID is never reused, unlike Name.
	ID               uint64          `json:"id"`
	Name             string          `json:"name"`
	Scheme           json.RawMessage `json:"scheme"`
	State            string          `json:"state"`
	Paused           bool            `json:"paused"`
	SnapshotPosition string          `json:"snapshot_position"`
	LagSeconds       float64         `json:"lag_seconds"`
	Progress         Progress        `json:"progress"`
	// DiskBytes is summed over the reachable replicas.
	DiskBytes uint64 `json:"disk_bytes"`
	// LateReplicas are the reachable replicas that cannot answer from a ready or active generation yet.
	LateReplicas []LateReplicas `json:"late_replicas,omitempty"`
}

// LateReplicas names replicas of one node that are still building or auditing a generation.
type LateReplicas struct {
	Address    string   `json:"address"`
	Partitions []uint32 `json:"partitions"`
}

// CreateGenerationRequest names a new generation and its scheme.
type CreateGenerationRequest struct {
	Name   string          `json:"name"`
	Scheme json.RawMessage `json:"scheme"`
	Paused bool            `json:"paused,omitempty"`
	// Full indexes all text again. Otherwise an organization whose analyzer and chunker are unchanged keeps its index.
	Full bool `json:"full,omitzero"`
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
	// Previous is the generation that the last full cutover or rollback left, or empty, which is null in a response.
	Previous string `json:"previous"`
	Epoch    uint64 `json:"epoch"`
	// PendingPartitions have not committed the route yet. A cutover or a rollback is complete only
	// if it returns none.
	PendingPartitions []uint32 `json:"pending_partitions"`
	// RollbackTarget is where a rollback from Active leads. It is Previous, except after a rollout was undone.
	RollbackTarget string `json:"rollback_target,omitempty"`
	// RolledBack means that the last switch was a rollback from Previous.
	RolledBack bool `json:"rolled_back,omitzero"`
	// RollbackTargetRejected means that RollbackTarget was itself left by a rollback.
	RollbackTargetRejected bool `json:"rollback_target_rejected,omitzero"`
	// Rollout is nil if Active answers all organizations that are not pinned.
	Rollout *Rollout `json:"rollout,omitempty"`
	// Pins take precedence over Active and Rollout.
	Pins []Pin `json:"pins,omitempty"`
}

// Pin names the organizations that a rollback has returned to a generation. They stay on it until a cutover names them.
type Pin struct {
	Generation string   `json:"generation"`
	Orgs       []string `json:"orgs"`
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
	// IfID, unless it is 0, must equal the generation's ID.
	IfID uint64 `json:"if_id,omitzero"`
	// Percent and Orgs add organizations to a rollout. If both are nil, the cutover moves all.
	Percent *float64 `json:"percent,omitzero"`
	Orgs    []string `json:"orgs,omitzero"`
}

// RollbackRequest names the generation to switch away from.
type RollbackRequest struct {
	From string `json:"from"`
	// Orgs, unless nil, are the only organizations that switch. They become pinned.
	Orgs []string `json:"orgs,omitzero"`
	// IfEpoch, if set, must equal the route's epoch.
	IfEpoch *uint64 `json:"if_epoch,omitempty"`
}

// Token is one analyzed token. Start and End are byte offsets in the text.
type Token struct {
	Term     string `json:"term"`
	Start    int    `json:"start"`
	End      int    `json:"end"`
	Position int    `json:"position"`
	// Variants count in no length and no window.
	Variants []Variant `json:"variants,omitempty"`
}

// Variant is a further term at the position of a Token, such as a part of an identifier.
type Variant struct {
	Term  string `json:"term"`
	Start int    `json:"start"`
	End   int    `json:"end"`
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

// GenerationList holds all generations.
type GenerationList struct {
	Generations []Generation `json:"generations"`
}

// AnalyzeRequest is a text of at most 8 MiB and the scheme to apply to it.
type AnalyzeRequest struct {
	Scheme json.RawMessage `json:"scheme"`
	Text   string          `json:"text"`
	// ContentType is as in Document.
	ContentType string `json:"content_type,omitempty"`
	// Org selects one of the scheme's overrides.
	Org string `json:"org,omitempty"`
}
