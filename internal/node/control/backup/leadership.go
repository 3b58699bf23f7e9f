package backup

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// runLeaderSelection repeats preferLeaderWithRepository until ctx ends. Only the controller reads manifests, so no other node can do that for it.
func (c *Coordinator) runLeaderSelection(ctx context.Context, url string) {
	for ctxtime.TrySleep(ctx, scheduleRetryDelay) {
		c.preferLeaderWithRepository(ctx, url, 1)
	}
}

// listUsedURLs returns the repositories of the schedules and the running restores of current.
func listUsedURLs(current *pb.ClusterMap) (urls []string) {
	for _, schedule := range listActiveSchedules(current) {
		urls = append(urls, schedule.Url)
	}
	for _, running := range current.Configuration.Restores {
		if running.Source != nil && !slices.Contains(urls, running.Source.Url) {
			urls = append(urls, running.Source.Url)
		}
	}
	return urls
}

// openJobOrPassLeadership is openJob for an existing repository. If only other voters have its mount or its backup root, the error is Unavailable,
// and one of them becomes the leader. Two must have it, since one could have another repository in its local directory.
func (c *Coordinator) openJobOrPassLeadership(ctx context.Context, url string) (*job, error) {
	j, err := c.openJob(ctx, url, false)
	if (apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.Forbidden)) && c.preferLeaderWithRepository(ctx, url, 2) {
		return j, apierror.New(apierror.Unavailable, "the node that leads the control group cannot open the repository, so another takes over: %s", describeFailure(err))
	}
	return j, err
}

// preferLeaderWithRepository makes a voter that can open url the preferred leader of the control group, unless this node can, or fewer than minReaderCount
// voters can. That voter also opens every other used repository that this node does, so the leadership does not alternate.
func (c *Coordinator) preferLeaderWithRepository(ctx context.Context, url string, minReaderCount int) (hasSuccessor bool) {
	canOpen := func(url string) bool {
		ctx, cancel := context.WithTimeout(ctx, outageTimeout)
		defer cancel()
		_, err := c.Opener.OpenRepository(ctx, url)
		return err == nil || repository.IsDamaged(err)
	}
	if canOpen(url) {
		return false
	}
	current, nodes := c.Restores.Watcher.GetMap(), c.newNodeCaller()
	failsToOpen := func(node clustermap.Node, url string) bool {
		ctx, cancel := context.WithTimeout(ctx, outageTimeout)
		defer cancel()
		return nodes.scanRepository(ctx, node, &pb.ChunkLocation{Url: url}) != nil
	}
	readers := slices.DeleteFunc(slices.Clone(current.Control.Replicas), func(node clustermap.Node) bool { return failsToOpen(node, url) })
	if len(readers) < minReaderCount {
		return false
	}
	index := slices.IndexFunc(readers, func(node clustermap.Node) bool {
		isDraining := slices.ContainsFunc(current.Encoded.Nodes, func(member *pb.NodeInfo) bool { return member.Id == uint64(node.ID) && member.IsDraining })
		return !isDraining && !slices.ContainsFunc(listUsedURLs(current.Encoded), func(other string) bool { return other != url && failsToOpen(node, other) && canOpen(other) })
	})
	if index < 0 {
		return false
	}
	_, err := c.Restores.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		ids := next.Control.NodeIds
		if index := slices.Index(ids, uint64(readers[index].ID)); index > 0 {
			ids[0], ids[index], next.Control.Version = ids[index], ids[0], next.Version
		}
		return nil
	})
	if ctx.Err() == nil {
		c.Restores.Logger.Warn("passing the control group to a node that reads the repository", "url", url, "address", readers[index].Address, "error", err)
	}
	return err == nil
}
