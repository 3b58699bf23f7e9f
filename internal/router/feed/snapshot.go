package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// A snapshot of the feed is a cut of which one replica of each partition keeps its part. Routers store
// nothing, so any of them can serve the next page.
const (
	noSnapshot      = pb.SnapshotAction_SNAPSHOT_ACTION_NONE
	keepSnapshot    = pb.SnapshotAction_SNAPSHOT_ACTION_KEEP
	confirmSnapshot = pb.SnapshotAction_SNAPSHOT_ACTION_CONFIRM
	readSnapshot    = pb.SnapshotAction_SNAPSHOT_ACTION_READ
	releaseSnapshot = pb.SnapshotAction_SNAPSHOT_ACTION_RELEASE

	// A snapshot counts as lost after this many replies without it for each replica.
	snapshotLookupRounds = 2
	// A snapshot that is not released within this time expires later.
	snapshotReleaseTimeout = time.Second
)

// snapshotCursor is the snapshot parameter.
type snapshotCursor struct {
	id uint64
	// closedTimestamp is at most the clock of every partition of the snapshot.
	closedTimestamp uint64
	// position is how far the snapshot has been read.
	position keyspace.Position
}

const snapshotCursorFormat = "%x-%x-%s"

func (c snapshotCursor) getClosedPosition() keyspace.Position {
	return keyspace.Position{Timestamp: keyspace.Timestamp(c.closedTimestamp), Partition: math.MaxUint32}
}

// getNext returns the position from which a reader can continue without the snapshot.
func (c snapshotCursor) getNext() keyspace.Position {
	if uint64(c.position.Timestamp) > c.closedTimestamp {
		return c.getClosedPosition()
	}
	return c.position
}

// parseSnapshot requires that next is set.
func (p *pageBuilder) parseSnapshot(text string) error {
	switch text {
	case "":
	case "new":
		p.snapshotAction = keepSnapshot
	default:
		var position string
		_, err := fmt.Sscanf(text, snapshotCursorFormat, &p.snapshot.id, &p.snapshot.closedTimestamp, &position)
		if err == nil {
			p.snapshot.position, err = keyspace.ParsePosition(position)
		}
		if p.snapshotAction = readSnapshot; err != nil || p.snapshot.getNext() != p.next {
			return apierror.New(apierror.InvalidRequest, `snapshot is %.80q, expected "new" or the snapshot of the page whose next is after`, text)
		}
	}
	return nil
}

// formatSnapshot returns "" unless the page has a snapshot.
func (p *pageBuilder) formatSnapshot() string {
	if p.snapshotAction != readSnapshot {
		return ""
	}
	return fmt.Sprintf(snapshotCursorFormat, p.snapshot.id, p.snapshot.closedTimestamp, p.snapshot.position)
}

// openSnapshot has the partitions keep a cut. If it finds none, the page reads their present states.
func (p *pageBuilder) openSnapshot(ctx context.Context, partitions []*clustermap.Partition) error {
	p.snapshotAction = noSnapshot
	probe := *p
	probe.addSources(partitions)
	if err := probe.closeSources(ctx); err != nil {
		return err
	}
	probe.snapshotAction, probe.snapshot = keepSnapshot, snapshotCursor{rand.Uint64(), probe.horizon, p.next}
	err := probe.readCut(ctx)
	if err == nil {
		err = forEachSource(ctx, probe.sources, func(ctx context.Context, source *partitionSource) error {
			_, err := p.reader.ReadPartition(ctx, source.partition, &pb.ReadChangesRequest{SnapshotId: probe.snapshot.id, SnapshotAction: confirmSnapshot, LastTimestamp: source.clock, Revocations: source.revocations})
			if apierror.HasCode(err, apierror.Unavailable) {
				return errNoCut // Only the replica that kept the snapshot may be unavailable.
			}
			return err
		})
	}
	if err == nil {
		p.snapshotAction, p.snapshot = readSnapshot, probe.snapshot
	} else if !errors.Is(err, errNoCut) && !apierror.HasCode(err, apierror.NotFound) {
		return err
	}
	return nil
}

// closeSources sets horizon to the latest clock, and closes every source up to it without reading changes.
func (p *pageBuilder) closeSources(ctx context.Context) error {
	err := forEachSource(ctx, p.sources, func(ctx context.Context, source *partitionSource) error {
		source.limit = 0
		return p.readSource(ctx, source, false)
	})
	if err != nil {
		return err
	}
	for _, source := range p.sources {
		source.scanned, p.horizon = source.clock, max(p.horizon, source.clock, uint64(p.delivered.Change.Timestamp))
	}
	return p.closeUpTo(ctx, p.horizon)
}

// mergeSnapshot reports whether the page reaches the end of its snapshot, and releases it then.
// If a part of the snapshot is lost or unreachable, it resets the page to read the present state: next is valid in every later state.
func (p *pageBuilder) mergeSnapshot(ctx context.Context, partitions []*clustermap.Partition) (hasReachedEnd bool, err error) {
	emptyPage := *p
	p.next, p.tailStart = p.snapshot.position, new(p.snapshot.getClosedPosition())
	p.addSources(partitions)
	sources := p.sources
	hasReachedEnd, err = p.mergeSources(ctx)
	p.snapshot.position = p.next
	p.next, p.horizon = p.snapshot.getNext(), p.snapshot.closedTimestamp
	if apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.Unavailable) {
		*p = emptyPage
		p.snapshotAction, err = noSnapshot, nil
	}
	if hasReachedEnd || p.snapshotAction == noSnapshot {
		ctx, cancel := context.WithTimeout(ctx, snapshotReleaseTimeout)
		defer cancel()
		_ = forEachSource(ctx, sources, func(ctx context.Context, source *partitionSource) error {
			_, _ = p.reader.ReadPartition(ctx, source.partition, &pb.ReadChangesRequest{SnapshotId: p.snapshot.id, SnapshotAction: releaseSnapshot})
			return nil
		})
	}
	return hasReachedEnd, err
}
