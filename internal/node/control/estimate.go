package control

import (
	"cmp"
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// estimateTimeout allows for the samples of a saturated node.
const estimateTimeout = 45 * time.Second

// EstimateBuild asks every reachable node what it would need for a build, and changes nothing.
func (s *Service) EstimateBuild(ctx context.Context, request *pb.EstimateBuildRequest) (*pb.BuildEstimate, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.BuildEstimate, error) {
		statuses := c.surveyNodes(ctx)
		var nodes []clustermap.Node
		for _, node := range statuses.clusterMap.Nodes {
			if statuses.Nodes[node.ID] != nil {
				nodes = append(nodes, node)
			}
		}
		estimates, errs := make([]*pb.NodeEstimate, len(nodes)), make([]error, len(nodes))
		runInParallel(nodes, func(i int, node clustermap.Node) {
			estimate, err := transport.Call(ctx, c.Pool, node.GetTarget(), estimateTimeout, pb.NewSegmentsClient,
				func(ctx context.Context, client pb.SegmentsClient) (*pb.NodeEstimate, error) {
					return client.EstimateBuild(ctx, request)
				})
			if err != nil {
				errs[i] = apierror.New(apierror.Unavailable, "node %s cannot index its sample: %v", node.Address, err)
				return
			}
			estimate.Address, estimate.AvailableDiskBytes, estimates[i] = node.Address, statuses.Nodes[node.ID].DiskBuildBytes, estimate
		})
		return &pb.BuildEstimate{Nodes: estimates}, cmp.Or(ctx.Err(), cmp.Or(errs...))
	})
}
