package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/cut"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	// maxConcurrentCalls bounds the sections that a job copies at a time, and the chunks of one manifest that it scans.
	maxConcurrentCalls = 512
	// Checkpoints are at least minCheckpointInterval apart, and checkpointIntervalFactor times as long as one takes.
	minCheckpointInterval    = time.Second
	checkpointIntervalFactor = 20
)

// partitionLogs is the controller's cut.Cluster.
type partitionLogs struct {
	*dispatch.Dispatcher
	watcher *clustermap.Watcher
}

func (p partitionLogs) FollowSplits(ctx context.Context, _ keyspace.Range, attempt func(*clustermap.Map) error) (err error) {
	for current := p.watcher.GetMap(); err == nil; current, err = p.watcher.WaitForMap(ctx, current.Version) {
		if err := attempt(current); !apierror.HasCode(err, apierror.WrongRange) {
			return err
		}
	}
	return err
}

// cutCopy is the backup.CutSource that fills one manifest.
type cutCopy struct {
	*job
	cuts cut.Coordinator

	mutex sync.Mutex
	// mutex guards the chunks and erasures of manifest, and cursors.
	manifest *pb.BackupManifest
	// cursors has, by its first key, how far the chunks of each part reach.
	cursors map[keyspace.Key]*pb.CutCursor
}

func (j *job) newCutCopy(manifest *pb.BackupManifest) *cutCopy {
	logs := partitionLogs{j.Restores.Dispatcher, j.Restores.Watcher}
	return &cutCopy{job: j, cuts: cut.Coordinator{Cluster: logs, OmittedOrgs: manifest.OmittedOrgs}, manifest: manifest, cursors: map[keyspace.Key]*pb.CutCursor{}}
}

func (c *cutCopy) beginCut(ctx context.Context, org string, parentCutID uint64) (parts cut.Section, err error) {
	err = retryTransientErrors(ctx, func() (err error) {
		parts, err = c.cuts.BeginCut(ctx, org, parentCutID)
		return err
	})
	return parts, err
}

func (c *cutCopy) newCopier(parts cut.Section, markTime time.Time) *backup.CutCopier[*pb.CutCursor] {
	copier := &backup.CutCopier[*pb.CutCursor]{Source: c, Concurrency: maxConcurrentCalls, CatchUpTimeout: backup.DefaultCatchUpTimeout, MarkTime: markTime}
	for section := range parts.IterateIndependentSections {
		copier.Sections = append(copier.Sections, section)
	}
	clear(c.cursors)
	c.setCursors(parts...)
	return copier
}

// setCursors requires mutex while a copier runs.
func (c *cutCopy) setCursors(cursors ...*pb.CutCursor) {
	for _, cursor := range cursors {
		c.cursors[keyspace.DecodeKey(cursor.Range.First)] = cursor
	}
}

// AdvanceSection stays in the draft's cut until the manifest has its own.
func (c *cutCopy) AdvanceSection(ctx context.Context, section []*pb.CutCursor, isFinal bool) (next []*pb.CutCursor, err error) {
	err = retryTransientErrors(ctx, func() (err error) {
		next, err = c.cuts.AdvanceSection(ctx, section, cmp.Or(c.manifest.CutId, section[0].CutId), isFinal)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setCursors(next...)
	return next, nil
}

func (c *cutCopy) SealSection(ctx context.Context, section []*pb.CutCursor) error {
	return retryTransientErrors(ctx, func() error { return c.cuts.SealSection(ctx, section) })
}

func (c *cutCopy) CopyPage(ctx context.Context, cursor *pb.CutCursor) (next *pb.CutCursor, isDone, isExpired bool, err error) {
	if cut.IsAtEnd(cursor) {
		return cursor, true, false, nil
	}
	reply, err := callReplica(ctx, c.nodes, keyspace.DecodeKey(cursor.Range.First), pb.ChunksClient.WriteChunk, func(id keyspace.PartitionID) *pb.WriteChunkRequest {
		return &pb.WriteChunkRequest{Location: c.repository.LocateChunk(c.manifest, nil), PartitionId: uint32(id), Cursor: cursor, OmittedOrgs: c.manifest.OmittedOrgs}
	})
	if err != nil {
		return nil, false, false, err
	}
	next = cursor.CloneVT()
	next.ReadTimestamp = reply.ReadTimestamp
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setCursors(next)
	if c.manifest.ErasedOrgs = mergeNames(c.manifest.ErasedOrgs, reply.ErasedOrgs); reply.Chunk != nil {
		c.manifest.Chunks = append(c.manifest.Chunks, reply.Chunk)
		c.progress.addChunk(reply.Chunk)
	}
	return next, cut.IsAtEnd(next), reply.IsExpired, nil
}

// mergeNames returns the distinct names of sorted and added, in order.
func mergeNames(sorted, added []string) []string {
	if len(added) == 0 {
		return sorted
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sorted, added))))
}

// copyDrafts writes checkpoints while it runs. A failed one costs only progress.
func (c *cutCopy) copyDrafts(ctx context.Context, copier *backup.CutCopier[*pb.CutCursor]) error {
	writeCheckpoint := func(ctx context.Context) (nextDelay time.Duration) {
		startTime := time.Now()
		c.mutex.Lock()
		checkpoint := c.manifest.CloneVT()
		for _, key := range slices.SortedFunc(maps.Keys(c.cursors), keyspace.Key.Compare) {
			checkpoint.DraftCursors = append(checkpoint.DraftCursors, c.cursors[key])
		}
		c.mutex.Unlock()
		if err := c.repository.WriteCheckpoint(ctx, checkpoint); err != nil && ctx.Err() == nil {
			c.Restores.Logger.Warn("cannot write the checkpoint of a backup", "error", err)
		}
		return max(minCheckpointInterval, checkpointIntervalFactor*time.Since(startTime))
	}
	defer writeCheckpoint(ctx)
	defer startWorker(ctx, func(ctx context.Context) {
		for delay := minCheckpointInterval; ctxtime.TrySleep(ctx, delay); {
			delay = writeCheckpoint(ctx)
		}
	})()
	return copier.CopyDrafts(ctx)
}
