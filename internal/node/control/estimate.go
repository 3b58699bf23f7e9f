package control

import (
	"cmp"
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/engine/sharing"
)

const (
	// estimateTimeout allows for the samples of a saturated node. diskSampleTimeout exceeds the time after which a node
	// answers without a sample, and leaves time for the rest of a creation.
	estimateTimeout   = 45 * time.Second
	diskSampleTimeout = 4 * time.Second
	// A node with space for maxIndexBytesPerTextByte and maxIndexBytesPerDocument needs no sample before a build.
	maxIndexBytesPerTextByte = 3
	maxIndexBytesPerDocument = 300
	// coordinationSeconds covers the start of a build, its last units and its gate.
	coordinationSeconds = 0.25
)

// EstimateBuild asks every reachable node what it would need for a build, and changes nothing.
func (s *Service) EstimateBuild(ctx context.Context, request *pb.EstimateBuildRequest) (*pb.BuildEstimate, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.BuildEstimate, error) {
		statuses := c.surveyNodes(ctx)
		if err := planEstimate(request, statuses.clusterMap.Configuration); err != nil {
			return nil, err
		}
		estimates, errs := c.sampleNodes(ctx, request, statuses, estimateTimeout, func(*pb.GetStatusResponse) bool { return true })
		if err := cmp.Or(ctx.Err(), cmp.Or(errs...)); err != nil {
			return nil, err
		}
		completeDurations(estimates)
		return &pb.BuildEstimate{Nodes: estimates}, nil
	})
}

// planEstimate sets request.Generation.
func planEstimate(request *pb.EstimateBuildRequest, configuration *pb.Configuration) error {
	request.Generation = &pb.Generation{Scheme: request.Scheme}
	return planGeneration(request.Generation, configuration, request.IsFull)
}

// sampleNodes returns an estimate for each reachable node that isSelected. One with an error has only the node's address, text and space.
func (c *controller) sampleNodes(ctx context.Context, request *pb.EstimateBuildRequest, statuses *survey, timeout time.Duration,
	isSelected func(*pb.GetStatusResponse) bool,
) ([]*pb.NodeEstimate, []error) {
	var nodes []clustermap.Node
	for _, node := range statuses.clusterMap.Nodes {
		if status := statuses.Nodes[node.ID]; status != nil && isSelected(status) {
			nodes = append(nodes, node)
		}
	}
	estimates, errs := make([]*pb.NodeEstimate, len(nodes)), make([]error, len(nodes))
	runInParallel(nodes, func(i int, node clustermap.Node) {
		estimate, err := transport.Call(ctx, c.Pool, node.GetTarget(), timeout, pb.NewSegmentsClient,
			func(ctx context.Context, client pb.SegmentsClient) (*pb.NodeEstimate, error) {
				return client.EstimateBuild(ctx, request)
			})
		if err != nil {
			textBytes, _ := sumReplicaSizes(statuses.Nodes[node.ID])
			estimate = &pb.NodeEstimate{TextBytes: textBytes}
			errs[i] = apierror.New(apierror.Unavailable, "node %s cannot index its sample: %v", node.Address, err)
		}
		estimate.Address, estimate.AvailableDiskBytes, estimates[i] = node.Address, statuses.Nodes[node.ID].DiskBuildBytes, estimate
	})
	return estimates, errs
}

func sumReplicaSizes(status *pb.GetStatusResponse) (textBytes, documentCount uint64) {
	for _, replica := range status.Replicas {
		textBytes, documentCount = textBytes+replica.TextBytes, documentCount+replica.DocumentCount
	}
	return textBytes, documentCount
}

// completeDurations adds what no node knows by itself, such as the other nodes that compete for its cores.
func completeDurations(estimates []*pb.NodeEstimate) {
	sharedSeconds := map[string]float64{}
	for _, estimate := range estimates {
		if estimate.IdleCores > 0 {
			sharedSeconds[estimate.CoreSet] += estimate.CpuSeconds / estimate.IdleCores
		}
	}
	for _, estimate := range estimates {
		estimate.Seconds = max(estimate.Seconds, sharedSeconds[estimate.CoreSet]) + coordinationSeconds
	}
}

// checkDiskSpace returns InsufficientDisk if a node lacks the space for a new generation. It leaves other refusals to the command.
func (c *controller) checkDiskSpace(ctx context.Context, creation *pb.CreateGenerationRequest, statuses *survey) error {
	configuration := statuses.clusterMap.Configuration
	request := &pb.EstimateBuildRequest{Scheme: creation.Scheme, IsFull: creation.IsFull, IsDiskOnly: true}
	if existing, _ := findGeneration(configuration, creation.Name); existing != nil || planEstimate(request, configuration) != nil {
		return nil //nolint:nilerr // The command plans again.
	}
	estimates, errs := c.sampleNodes(ctx, request, statuses, diskSampleTimeout, func(status *pb.GetStatusResponse) bool {
		textBytes, documentCount := sumReplicaSizes(status)
		return textBytes*maxIndexBytesPerTextByte+documentCount*maxIndexBytesPerDocument > status.DiskBuildBytes
	})
	for i, estimate := range estimates {
		// Without an answer, the text of the overrides' organizations is unknown.
		if errs[i] != nil && sharing.ListUses(request.Generation)[0].Id == request.Generation.Id {
			estimate.DiskBytes = sharing.AssumeIndexBytes(estimate.TextBytes)
		}
		// The planner removes the readers whose space a build needs.
		if estimate.DiskBytes > estimate.AvailableDiskBytes+statuses.sumReaderBytes(estimate.Address) {
			return apierror.New(apierror.InsufficientDisk, "node %s needs about %d bytes for the generation, but has %d available for builds",
				estimate.Address, estimate.DiskBytes, estimate.AvailableDiskBytes)
		}
	}
	return nil
}
