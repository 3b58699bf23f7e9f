package restore

import (
	"context"
	"fmt"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// AdoptClosedScopes gives a new restore to each scope that a recovery has left closed without one. All partitions must have the recovery's configuration.
func (c *Coordinator) AdoptClosedScopes(ctx context.Context) error {
	current := c.Watcher.GetMap().Encoded
	if version.GetVersion(current.Configuration) < version.Version2 {
		return nil
	}
	replies, err := c.inspectScope(ctx, "")
	if err != nil {
		return err
	}
	_, err = c.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		if getLastEndRevision(next) != getLastEndRevision(current) {
			return nil // The restore that has ended may have opened a scope of replies. runAdoptions repeats the inspection.
		}
		for _, reply := range replies {
			for _, orphan := range reply.Orphans {
				adoptClosedScope(next, orphan)
			}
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

// adoptClosedScope repeats a cancellation. After any other end, the operator decides. It skips a scope that a running restore overlaps.
func adoptClosedScope(next *pb.ClusterMap, orphan *pb.RestoreProgress) {
	if checkScopeIsFree(next, orphan.Org) != nil {
		return
	}
	adopted := &pb.Restore{Id: fmt.Sprintf("recovered-%d-%d", next.Version, len(next.Configuration.Restores)), Org: orphan.Org, Phase: phaseIdle, IsRecovered: true}
	const remedy = "`genswitch restore cancel` empties the closed partitions"
	switch ended, _ := findRestore(next, orphan.RestoreId); ended.GetPhase() { // It is nil if the map lacks the restore.
	case phaseCanceled:
		adopted.Phase = phaseCanceling
	case phaseActive:
		adopted.BackupCount, adopted.CommitTime = 1, ended.CommitTime
		adopted.Failure = fmt.Sprintf("`recover` has taken partitions back to before the activation of restore %q, so they may have only a part of a backup: "+
			"`genswitch restore activate` opens them as they are, and %s", ended.Id, remedy)
	default:
		adopted.Failure = fmt.Sprintf("`recover` has lost restore %q: %s", orphan.RestoreId, remedy)
	}
	next.Configuration.Restores = append(next.Configuration.Restores, adopted)
}
