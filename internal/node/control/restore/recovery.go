package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// AdoptClosedScopes gives a new restore to each scope that a recovery has left closed without one. All partitions must have the recovery's configuration.
func (c *Coordinator) AdoptClosedScopes(ctx context.Context) error {
	current := c.Watcher.GetMap().Encoded
	replies, err := c.inspectScope(ctx, "")
	if err != nil {
		return err
	}
	var orphans []*pb.RestoreProgress
	for _, reply := range replies {
		orphans = append(orphans, reply.Orphans...)
	}
	_, err = c.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		if getLastEndRevision(next) != getLastEndRevision(current) {
			return nil // The restore that has ended may have opened a scope of replies. runAdoptions repeats the inspection.
		}
		for _, orphan := range orphans {
			adoptClosedScope(next, orphan, orphans)
		}
		return nil
	})
	return err
}

// runAdoptions calls AdoptClosedScopes whenever a restore has ended in a recovered cluster, since that restore may have overlapped a closed scope.
func (c *Coordinator) runAdoptions(ctx context.Context) {
	var handledRevision uint64
	for ctx.Err() == nil {
		current, mapChanged := c.Watcher.SubscribeToMap()
		if needsAdoption(current.Encoded, handledRevision) {
			if err := c.AdoptClosedScopes(ctx); err != nil {
				ctxtime.TrySleep(ctx, retryDelay)
				continue
			}
			handledRevision = getLastEndRevision(current.Encoded)
		}
		select {
		case <-mapChanged:
		case <-ctx.Done():
		}
	}
}

// needsAdoption reports whether m has finished its last recovery, and its last ended restore has another EndRevision than handledRevision.
func needsAdoption(m *pb.ClusterMap, handledRevision uint64) bool {
	return m.FinishedRecoveryNumber > 0 && m.FinishedRecoveryNumber >= m.Configuration.RecoveryNumber && getLastEndRevision(m) != handledRevision
}

func getLastEndRevision(m *pb.ClusterMap) uint64 {
	if len(m.EndedRestores) == 0 {
		return 0
	}
	return m.EndedRestores[len(m.EndedRestores)-1].EndRevision
}

// isAdopted reports whether running is from adoptClosedScope. No other has a backup or a failure without an upload.
// A field for that would be unknown to the partitions of cluster version 1.
func isAdopted(running *pb.Restore) bool {
	return running.UploadNumber == 0 && (running.BackupCount > 0 || running.Failure != "")
}

// adoptClosedScope repeats a cancellation, and allows the repetition of an activation unless one of orphans has only a part
// of a backup. It skips a scope that a running restore overlaps.
func adoptClosedScope(next *pb.ClusterMap, orphan *pb.RestoreProgress, orphans []*pb.RestoreProgress) {
	if checkScopeIsFree(next, orphan.Org) != nil {
		return
	}
	adopted := &pb.Restore{Id: fmt.Sprintf("recovered-%d-%d", next.Version, len(next.Configuration.Restores)), Org: orphan.Org, Phase: phaseIdle}
	isPartial := slices.ContainsFunc(orphans, func(other *pb.RestoreProgress) bool {
		return other.Org == orphan.Org && len(other.Streams) > 0 && !other.IsStaging
	})
	const remedy = "`genswitch restore cancel` empties the closed partitions"
	switch ended, _ := findRestore(next, orphan.RestoreId); { // It is nil if the map lacks the restore.
	case ended.GetPhase() == phaseCanceled:
		adopted.Phase = phaseCanceling
	case ended.GetPhase() != phaseActive:
		adopted.Failure = fmt.Sprintf("`recover` has lost restore %q: %s", orphan.RestoreId, remedy)
	case isPartial:
		adopted.Failure = fmt.Sprintf("`recover` has taken a partition back to an unfinished upload of restore %q, whose grants may lack their denials: %s", ended.Id, remedy)
	default:
		adopted.BackupCount, adopted.CommitTime = 1, ended.CommitTime
		adopted.Failure = fmt.Sprintf("`recover` has taken partitions back to before the activation of restore %q, so they may have an earlier backup, or none: "+
			"`genswitch restore activate` opens them as they are, and %s", ended.Id, remedy)
	}
	next.Configuration.Restores = append(next.Configuration.Restores, adopted)
}
