package backup

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/upload"
)

// lineCountBits divides an index: the number of earlier chunks in its stream is above it. Below it, a line has its index in its chunk, and
// a record's CompleteIndex the number of lines that the earlier chunks have sent. Partitions store that, so it is all that a successor needs to resume.
const lineCountBits = 40

// runUpload resumes or starts the upload of plan, and commits it.
func (l *loader) runUpload(ctx context.Context, current *pb.Restore, plan *uploadPlan) (err error) {
	if !plan.upload.EqualVT(current.Upload) {
		if current, err = l.startUpload(ctx, current, plan); err != nil {
			return err
		}
	}
	received, err := l.measureUpload(ctx, current)
	if err != nil {
		return err
	}
	var sentCount atomic.Uint64
	streams, streamContext := errgroup.WithContext(ctx)
	for index := range plan.streams {
		streams.Go(func() error {
			lineCount, err := l.loadStream(streamContext, current, plan, uint32(index), received.CompleteIndexes[index])
			sentCount.Add(lineCount)
			return err
		})
	}
	if err := streams.Wait(); err != nil {
		return err
	}
	erasedOrgs, err := l.sendErasures(ctx, current, plan, received.CompleteIndexes[len(plan.streams)])
	if err == nil {
		received, err = l.measureUpload(ctx, current)
	}
	if err != nil {
		return err
	}
	// The partitions have more if an earlier attempt has sent the erasures, or lines that have since been removed from their chunk.
	if expectedCount := sentCount.Load() + uint64(len(erasedOrgs)); received.LineCount < expectedCount {
		l.Restores.Logger.Error("repeating an upload of which the partitions have lost lines", "restore", l.restoreID, "line_count", received.LineCount, "expected_count", expectedCount)
		_, err = l.startUpload(ctx, current, plan)
		return err
	}
	commit := &pb.RestoreCommit{UploadNumber: current.UploadNumber, LineCount: received.LineCount, Position: plan.position}
	err = retryTransientErrors(ctx, func() error {
		// The generations and the route change in the same map as the last complete backup, so no activation finds those of another.
		_, err := l.Restores.ChangeRestore(ctx, &pb.ChangeRestoreRequest{Id: l.restoreID, Change: &pb.ChangeRestoreRequest_Commit{Commit: commit}}, func(next *pb.ClusterMap) (err error) {
			if err = l.checkSource(next); err == nil && current.Org == "" && plan.manifest != nil {
				_, err = l.applyManifestRoute(next, plan.manifest, plan.position)
			}
			return err
		})
		return err
	})
	if err == nil {
		l.installedErasures = erasedOrgs
	}
	return err
}

func (l *loader) startUpload(ctx context.Context, current *pb.Restore, plan *uploadPlan) (*pb.Restore, error) {
	// A cluster without a backup builds the generations first, and then indexes each document only once.
	for current.LastBackup == nil {
		if isMirrored, err := l.mirrorGenerations(ctx, current, plan.manifest); err != nil {
			return nil, err
		} else if isMirrored {
			break
		} else if err := ctxtime.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
	start := &pb.RestoreUploadStart{UploadNumber: current.UploadNumber + 1, Upload: plan.upload}
	if err := l.changeRestore(ctx, &pb.ChangeRestoreRequest{Change: &pb.ChangeRestoreRequest_UploadStart{UploadStart: start}}); err != nil {
		return nil, err
	}
	started, err := l.waitForRestore(ctx)
	if err == nil && !started.Upload.EqualVT(plan.upload) {
		return nil, newAbandonedError(started)
	}
	return started, err
}

func newAbandonedError(current *pb.Restore) error {
	return apierror.New(apierror.RestoreConflict, "%s", cmp.Or(current.Failure, "another request has ended the upload"))
}

func (l *loader) measureUpload(ctx context.Context, current *pb.Restore) (received *pb.UploadProgress, err error) {
	err = retryTransientErrors(ctx, func() error {
		listed, err := l.Restores.ListRestores(ctx, l.restoreID)
		if received = listed.GetUploadProgress(); err == nil && (received == nil || listed.Restores[0].UploadNumber != current.UploadNumber) {
			return newAbandonedError(listed.Restores[0])
		}
		return err
	})
	return received, err
}

// loadStream continues at the chunk whose records have resumeIndex. It returns the number of lines that the whole stream has sent.
func (l *loader) loadStream(ctx context.Context, current *pb.Restore, plan *uploadPlan, streamIndex uint32, resumeIndex uint64) (lineCount uint64, _ error) {
	stream := plan.streams[streamIndex]
	targetKey := stream.keys.First
	if current.Org != "" {
		targetKey.OrgHash = keyspace.HashName(current.Org)
	}
	lineCount = resumeIndex % (1 << lineCountBits)
	for chunkIndex := resumeIndex >> lineCountBits; chunkIndex < uint64(len(stream.chunks)); chunkIndex++ {
		reply, err := callReplica(ctx, l.nodes, targetKey, pb.ChunksClient.LoadChunk, func(keyspace.PartitionID) *pb.LoadChunkRequest {
			return &pb.LoadChunkRequest{
				Location: stream.chunks[chunkIndex], Range: stream.keys.Encode(), SourceOrg: current.Source.Org, TargetOrg: current.Org,
				Record: &pb.RestoreRecord{RestoreId: l.restoreID, UploadNumber: current.UploadNumber, Stream: streamIndex, CompleteIndex: chunkIndex<<lineCountBits | lineCount},
				// All attempts give a line the same index, even if an erasure empties other lines between them.
				FirstLineIndex: new(chunkIndex << lineCountBits),
			}
		})
		if err != nil {
			return 0, err
		}
		lineCount += reply.LineCount
		l.recordProgress()
	}
	return lineCount, nil
}

// readErasuresInScope returns those organizations of the records from minSequence on, and of knownOrgs, that current restores.
// The result is sorted. With an error about damage, it has those of the other records.
func (j *job) readErasuresInScope(ctx context.Context, current *pb.Restore, minSequence uint64, knownOrgs ...string) ([]string, error) {
	orgs, err := j.repository.ReadErasedOrgs(ctx, minSequence)
	return slices.DeleteFunc(mergeNames(orgs, knownOrgs), func(org string) bool { return current.Org != "" && org != current.Source.Org }), err
}

func (l *loader) readPlannedErasures(ctx context.Context, current *pb.Restore, plan *uploadPlan) ([]string, error) {
	orgs, err := l.readErasuresInScope(ctx, current, plan.firstSequence, plan.erasedOrgs...)
	if plan.omitsLostErasures && repository.IsDamaged(err) {
		return orgs, nil
	}
	return orgs, err
}

// loadLaterErasures commits an upload without chunks, unless current has all erasures that were recorded after its last backup.
func (l *loader) loadLaterErasures(ctx context.Context, current *pb.Restore) (isCurrent bool, _ error) {
	if isRenamed(current) {
		return true, nil
	}
	plan := l.newPlan(current, current.LastBackup.Sequence, current.LastBackup.StartTime, current.Position, current.LastBackup.Sequence+1)
	// The request has warned of a damaged record.
	plan.omitsLostErasures = isOpeningLoadedBackup(current)
	orgs, err := l.readPlannedErasures(ctx, current, plan)
	if err != nil || len(mergeNames(l.installedErasures, orgs)) == len(l.installedErasures) {
		return err == nil, err
	}
	plan.setStreams(nil)
	return false, l.runUpload(ctx, current, plan)
}

// sendErasures must follow the last chunk: it then includes every organization of which a line was missing.
// The list can grow, so a longer one has higher indexes.
func (l *loader) sendErasures(ctx context.Context, current *pb.Restore, plan *uploadPlan, previousIndex uint64) (orgs []string, _ error) {
	recorded, err := l.readPlannedErasures(ctx, current, plan)
	if err != nil {
		return nil, err
	} else if isRenamed(current) && len(recorded) > 0 {
		return nil, apierror.New(apierror.OrgErased, "organization %q has been erased, so its copy %q takes no further backup", current.Source.Org, current.Org)
	}
	batch := upload.Batch{Record: &pb.RestoreRecord{RestoreId: l.restoreID, UploadNumber: current.UploadNumber, Stream: uint32(len(plan.streams)), CompleteIndex: previousIndex + 1<<lineCountBits}}
	for _, org := range recorded {
		batch.Lines = append(batch.Lines, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: cmp.Or(current.Org, org)})
	}
	batch.Record.CompleteIndex = uint64(len(batch.Lines)) << lineCountBits
	batch.FirstIndex = batch.Record.CompleteIndex
	return recorded, retryTransientErrors(ctx, func() error { return batch.InstallWithRetries(ctx, l.Restores.Dispatcher, l.Restores.Watcher) })
}
