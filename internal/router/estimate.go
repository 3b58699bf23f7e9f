package router

import (
	"context"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func (s *server) handleEstimate(ctx context.Context, x *exchange) (response, error) {
	var body api.EstimateRequest
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	scheme, err := parseScheme(body.Scheme)
	if err != nil {
		return response{}, err
	}
	reply, err := callControl(ctx, s, pb.ControlClient.EstimateBuild, &pb.EstimateBuildRequest{Scheme: scheme.EncodeJSON(), IsFull: body.Full})
	estimate := &api.Estimate{Fits: true}
	for _, node := range reply.GetNodes() {
		estimate.Nodes = append(estimate.Nodes, api.NodeEstimate{
			Address: node.Address, TextBytes: node.TextBytes, Seconds: node.Seconds,
			DiskBytes: node.DiskBytes, AvailableDiskBytes: node.AvailableDiskBytes, MemoryBytes: node.MemoryBytes,
		})
		estimate.Seconds, estimate.DiskBytes = max(estimate.Seconds, node.Seconds), estimate.DiskBytes+node.DiskBytes
		estimate.Fits = estimate.Fits && node.DiskBytes <= node.AvailableDiskBytes
	}
	return response{body: estimate}, err
}
