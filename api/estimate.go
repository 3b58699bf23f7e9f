package api

import "encoding/json"

// EstimateRequest asks what a build under Scheme would need.
type EstimateRequest struct {
	Scheme json.RawMessage `json:"scheme"`
	// Full is as in CreateGenerationRequest.
	Full bool `json:"full,omitzero"`
}

// Estimate predicts a build from a sample of each reachable node's documents.
type Estimate struct {
	// Seconds is that of the slowest node, and DiskBytes the sum over all replicas.
	Seconds   float64 `json:"seconds"`
	DiskBytes uint64  `json:"disk_bytes"`
	// Fits means that every node has the disk space.
	Fits  bool           `json:"fits"`
	Nodes []NodeEstimate `json:"nodes"`
}

// NodeEstimate is one node's part of an Estimate.
type NodeEstimate struct {
	Address   string `json:"address"`
	TextBytes uint64 `json:"text_bytes"`
	// Seconds assumes that the node has its cores to itself, and that the disk and the network keep up.
	Seconds            float64 `json:"seconds"`
	DiskBytes          uint64  `json:"disk_bytes"`
	AvailableDiskBytes uint64  `json:"available_disk_bytes"`
	// MemoryBytes is the budget of the worker processes that the build would run.
	MemoryBytes uint64 `json:"memory_bytes"`
}
