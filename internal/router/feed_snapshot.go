package router

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

// A snapshot of the feed is the state of its partitions at one instant, which is also its name. One
// replica of each partition keeps it. Routers store nothing, so any of them can serve the next page.
const (
	noSnapshot      = pb.SnapshotAction_SNAPSHOT_ACTION_NONE
	keepSnapshot    = pb.SnapshotAction_SNAPSHOT_ACTION_KEEP
	readSnapshot    = pb.SnapshotAction_SNAPSHOT_ACTION_READ
	releaseSnapshot = pb.SnapshotAction_SNAPSHOT_ACTION_RELEASE

	// A snapshot counts as lost after this many replies without it for each replica.
	snapshotLookupRounds = 2
	// A snapshot that is not released within this time expires later.
	snapshotReleaseTimeout = time.Second
)

// parseSnapshot requires that next is set.
func (p *feedPage) parseSnapshot(text string) (err error) {
	switch text {
	case "":
	case "new":
		p.snapshotAction = keepSnapshot
	default:
		p.snapshotAction = readSnapshot
		if p.snapshotInstant, err = strconv.ParseUint(text, 16, 64); err != nil || p.snapshotInstant < uint64(p.next.Timestamp) {
			return newInvalidError(`snapshot is %.40q, expected "new" or the snapshot of the page whose next is after`, text)
		}
	}
	return nil
}

// formatSnapshot returns "" unless the page has a snapshot.
func (p *feedPage) formatSnapshot() string {
	if p.snapshotAction != readSnapshot {
		return ""
	}
	return strconv.FormatUint(p.snapshotInstant, 16)
}

// openSnapshot has the partitions keep their states at one instant. If it finds none, the page reads their present states.
func (p *feedPage) openSnapshot(ctx context.Context, partitions []*clustermap.Partition) error {
	probe := *p
	probe.addSources(partitions)
	if err := probe.readSources(ctx, probe.sources); err != nil {
		return err
	}
	homes, _ := probe.findSplitSources()
	isOpen, err := probe.findInstant(ctx, homes, probe.hasPassedHorizon)
	if p.snapshotAction = noSnapshot; isOpen {
		p.snapshotAction, p.snapshotInstant = readSnapshot, probe.horizon
	}
	return err
}

// mergeSnapshot reports whether the page reaches the end of its snapshot, and releases it then.
// If a part of the snapshot is lost or unreachable, it resets the page to read the present state: next is valid in every later state.
func (p *feedPage) mergeSnapshot(ctx context.Context, partitions []*clustermap.Partition) (hasReachedEnd bool, err error) {
	emptyPage := *p
	p.addSources(partitions)
	sources := p.sources
	if hasReachedEnd, err = p.mergeSources(ctx); apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.Unavailable) {
		*p = emptyPage
		p.snapshotAction, err = noSnapshot, nil
	}
	if hasReachedEnd || p.snapshotAction == noSnapshot {
		ctx, cancel := context.WithTimeout(ctx, snapshotReleaseTimeout)
		defer cancel()
		_ = forEachSource(ctx, sources, func(ctx context.Context, source *feedSource) error {
			_, _ = p.readKeptChanges(ctx, source.partition, &pb.ReadChangesRequest{SnapshotAction: releaseSnapshot})
			return nil
		})
	}
	return hasReachedEnd, err
}

// readKeptChanges sends request to the replica that keeps the page's snapshot. The error is NotFound if no reachable one does.
func (p *feedPage) readKeptChanges(ctx context.Context, partition *clustermap.Partition, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	request.PartitionId, request.LastTimestamp, request.WaitsForLastTimestamp = uint32(partition.ID), p.snapshotInstant, true
	var runningCount, missCount atomic.Int64
	reply, err := dispatch.CallAnyReplica(ctx, p.server.dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ReadChangesResponse, error) {
		runningCount.Add(1)
		reply, err := client.ReadChanges(ctx, request)
		// A slow or overloaded replica may be the one that has the snapshot.
		isAnotherRunning := runningCount.Add(-1) > 0
		if apierror.HasCode(err, apierror.Overloaded) {
			missCount.Store(0)
		}
		if apierror.HasCode(err, apierror.NotFound) && (isAnotherRunning || missCount.Add(1) < int64(snapshotLookupRounds*len(partition.GetServingNodes()))) {
			return nil, apierror.New(apierror.ReplicaNotReady, "%v", err)
		}
		return reply, err
	})
	if err != nil {
		return nil, err
	}
	return reply, coordinator.CheckRange(partition, reply.Range)
}
