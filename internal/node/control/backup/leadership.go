package backup

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// runLeaderSelection repeats preferLeaderWithRepository until ctx ends. Only the controller reads manifests, so no other node can do that for it.
func (c *Coordinator) runLeaderSelection(ctx context.Context, url string) {
	for ctxtime.TrySleep(ctx, scheduleRetryDelay) {
		if err := c.preferLeaderWithRepository(ctx, url); err != nil && ctx.Err() == nil {
			c.Restores.Logger.Warn("cannot pass the control group to a node that reads the repository", "url", url, "error", err)
		}
	}
}

// preferLeaderWithRepository makes a voter that can open url the preferred leader of the control group, unless this node can.
func (c *Coordinator) preferLeaderWithRepository(ctx context.Context, url string) error {
	if _, err := c.Opener.OpenRepository(ctx, url); err == nil || repository.IsDamaged(err) {
		return nil
	}
	current, nodes := c.Restores.Watcher.GetMap(), c.newNodeCaller()
	index := slices.IndexFunc(current.Control.Replicas, func(node clustermap.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, outageTimeout)
		defer cancel()
		isDraining := slices.ContainsFunc(current.Encoded.Nodes, func(member *pb.NodeInfo) bool { return member.Id == uint64(node.ID) && member.IsDraining })
		return !isDraining && nodes.scanRepository(ctx, node, &pb.ChunkLocation{Url: url}) == nil
	})
	if index < 0 {
		return nil
	}
	_, err := c.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		ids := next.Control.NodeIds
		if index := slices.Index(ids, uint64(current.Control.Replicas[index].ID)); index > 0 {
			ids[0], ids[index], next.Control.Version = ids[index], ids[0], next.Version
		}
		return nil
	})
	return err
}
