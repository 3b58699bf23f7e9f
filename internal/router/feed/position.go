package feed

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxClockSkew is less than a recovery or a restore takes.
const maxClockSkew = 2 * time.Second

// checkRecoveryNumbers refuses a page that has read a later history than that of current, whose history_id it would get.
func (p *pageBuilder) checkRecoveryNumbers(ctx context.Context, current *clustermap.Map) error {
	index := slices.IndexFunc(p.sources, func(source *partitionSource) bool {
		return source.recoveryNumber > current.Configuration.GetRecoveryNumber()
	})
	if index < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, PageTimeout)
	defer cancel()
	_, _ = p.reader.Watcher.FetchNewerMap(ctx, current) // Only the client's retry uses the map.
	source := p.sources[index]
	return apierror.New(apierror.Unavailable, "partition %d is from recovery %d, whose cluster map the router had not received", source.partition.ID, source.recoveryNumber)
}

func isInFuture(position keyspace.Position) bool {
	return uint64(position.Timestamp) > uint64(fault.GetWallTime().Add(maxClockSkew).UnixNano())
}

// formatResumePosition binds a position from a clock that was ahead to its history, because the
// changes of a later history could precede it.
func formatResumePosition(position keyspace.FeedPosition, historyID string) string {
	if isInFuture(position.Complete) {
		return position.String() + "." + historyID
	}
	return position.String()
}

// checkPosition refuses a position that neither the time nor any partition has reached: its reader would miss new changes.
func (r *Reader) checkPosition(ctx context.Context, current *clustermap.Map, selected []*clustermap.Partition, after keyspace.Position) error {
	if !isInFuture(after) {
		return nil
	}
	// The probe reads only a clock, so another organization's restore must not refuse it.
	var closedOrgs []string
	for _, running := range current.Configuration.GetRestores() {
		closedOrgs = append(closedOrgs, running.Org)
	}
	for _, partitions := range [][]*clustermap.Partition{selected[:1], current.FindPartitions(keyspace.FullRange)} {
		for _, partition := range partitions {
			if reply, err := r.ReadPartition(ctx, partition, &pb.ReadChangesRequest{OmittedOrgs: closedOrgs}); err != nil || reply.Clock >= uint64(after.Timestamp) {
				return err
			}
		}
	}
	return apierror.New(apierror.InvalidRequest, "after is %s, which is beyond the end of the feed: it is mistyped, from another cluster or from before a recovery", after)
}
