package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// reportEstimate is rebuild --estimate.
func reportEstimate(ctx context.Context, call clientCall, scheme *analysis.Scheme, isFull bool) error {
	estimate, err := call.client.EstimateBuild(ctx, client.EstimateRequest{Scheme: scheme.EncodeJSON(), Full: isFull})
	if err != nil {
		return err
	}
	formatSize := func(byteCount uint64) string { return fmt.Sprintf("%.1f MB", float64(byteCount)/1e6) }
	rows := table{{"NODE", "TEXT", "TIME", "DISK", "AVAILABLE", "MEMORY"}}
	for _, node := range estimate.Nodes {
		rows = append(rows, []string{
			node.Address, formatSize(node.TextBytes), formatSeconds(node.Seconds),
			formatSize(node.DiskBytes), formatSize(node.AvailableDiskBytes), formatSize(node.MemoryBytes),
		})
	}
	rows = append(rows, nil, []string{fmt.Sprintf("The build needs about %s, and %s on all replicas.", formatSeconds(estimate.Seconds), formatSize(estimate.DiskBytes))})
	if err := call.printResult(estimate, rows); err != nil || estimate.Fits {
		return err
	}
	return &exitError{exitRefused, errors.New("a node has too little disk space for the build")}
}
