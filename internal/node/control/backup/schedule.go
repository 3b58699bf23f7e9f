package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

const (
	maxScheduleCount = 8
	// scheduleRetryDelay follows a failed attempt.
	scheduleRetryDelay = time.Second
	// maxMaintenanceInterval bounds the time between prunings while backups are taken.
	maxMaintenanceInterval = time.Minute
)

func findSchedule(current *pb.ClusterMap, url string) int {
	return slices.IndexFunc(current.BackupSchedules, func(schedule *pb.BackupSchedule) bool { return schedule.Url == url })
}

// listActiveSchedules returns none for a standby, whose schedules start with its promotion.
func listActiveSchedules(current *pb.ClusterMap) []*pb.BackupSchedule {
	if slices.ContainsFunc(current.Configuration.Restores, func(running *pb.Restore) bool { return running.Org == "" && !restore.IsFromRecovery(running) }) {
		return nil
	}
	return current.BackupSchedules
}

// ChangeBackupSchedules implements the call of pb.ControlServer.
func (c *Coordinator) ChangeBackupSchedules(ctx context.Context, request *pb.ChangeBackupSchedulesRequest) (*pb.BackupScheduleList, error) {
	if request.Schedule != nil {
		if err := c.setSchedule(ctx, request.Schedule, request.Identity); err != nil {
			return nil, err
		}
	}
	current, err := c.Restores.ReadMap(ctx)
	list := &pb.BackupScheduleList{}
	for _, schedule := range current.GetBackupSchedules() {
		state := c.getWriterState(schedule.Url)
		failures := state.listFailures(current, schedule.Url)
		list.Schedules = append(list.Schedules, &pb.BackupScheduleStatus{
			Schedule: schedule, LastBackup: state.lastBackup.Load(),
			Failure: cmp.Or(failures[stepBackup], failures[stepErase], failures[stepBase], failures[stepPrune], failures[stepVerify]),
		})
	}
	return list, err
}

func (c *Coordinator) setSchedule(ctx context.Context, schedule *pb.BackupSchedule, identity *pb.CommandIdentity) error {
	location, refusal := repository.ParseLocation(schedule.Url)
	if err := cmp.Or(refusal, requireSequence(identity)); err != nil {
		return err
	}
	if schedule.Url = location.String(); schedule.IntervalSeconds > 0 {
		var j *job
		if j, refusal = c.openJob(ctx, schedule.Url, true); refusal == nil {
			refusal = j.checkNodes(ctx)
		}
	}
	_, _, err := c.CommitCommand(ctx, identity, func(next *pb.ClusterMap, record *pb.CommandRecord) error {
		if record.BackupTarget = "the schedule of " + schedule.Url; refusal != nil {
			return refusal
		}
		if index := findSchedule(next, schedule.Url); index >= 0 && next.BackupSchedules[index].EqualVT(schedule) {
			return nil
		} else if index >= 0 {
			next.BackupSchedules = slices.Delete(next.BackupSchedules, index, index+1)
		}
		if schedule.IntervalSeconds > 0 {
			next.BackupSchedules = append(next.BackupSchedules, schedule)
		}
		if len(next.BackupSchedules) > maxScheduleCount {
			return apierror.New(apierror.InvalidRequest, "the limit is %d backup schedules: stop one first", maxScheduleCount)
		}
		return nil
	})
	if state, found := c.writers.Load(schedule.Url); found && err == nil && schedule.IntervalSeconds == 0 {
		state.(*writerState).clearFailures()
	}
	return err
}

// runSchedule takes the backups. Maintenance runs beside them, since a base can take hours.
func (c *Coordinator) runSchedule(ctx context.Context, schedule *pb.BackupSchedule) {
	interval, keep := time.Duration(schedule.IntervalSeconds)*time.Second, time.Duration(schedule.KeepSeconds)*time.Second
	maintenanceDue := make(chan struct{}, 1)
	defer startWorker(ctx, func(ctx context.Context) {
		for {
			select {
			case <-maintenanceDue:
				for c.maintainRepository(ctx, schedule) != nil && ctxtime.TrySleep(ctx, min(interval, maxMaintenanceInterval)) {
				}
			case <-ctx.Done():
				return
			}
		}
	})()
	for maintenanceTime := (time.Time{}); ctx.Err() == nil; {
		manifest, delay := c.takeDueBackup(ctx, schedule.Url, interval)
		isUrgent := manifest != nil && (len(manifest.ErasedOrgs) > 0 || needsBase(manifest))
		if hasBackup := c.getWriterState(schedule.Url).lastBackup.Load() != nil; isUrgent || hasBackup && time.Since(maintenanceTime) > min(cmp.Or(keep, maxMaintenanceInterval), maxMaintenanceInterval) {
			select {
			case maintenanceDue <- struct{}{}:
				maintenanceTime = time.Now()
			default:
			}
		}
		select {
		case <-time.After(delay):
		case <-c.getWriterState(schedule.Url).replaced:
		case <-ctx.Done():
		}
	}
}

// findLastClusterRestore returns the latest restore of the whole cluster that has ended, or nil.
func findLastClusterRestore(current *pb.ClusterMap) *pb.Restore {
	for _, ended := range slices.Backward(current.EndedRestores) {
		if ended.Org == "" {
			return ended
		}
	}
	return nil
}

// computeScheduleDelay returns the time until the backup after the one that started at lastTime is due. lastRestore may be nil.
func computeScheduleDelay(now, lastTime time.Time, interval time.Duration, lastRestore *pb.Restore) time.Duration {
	if lastTime.After(now) {
		// A backup from the future, by a wrong clock, postpones none.
		return 0
	}
	// Neither does one that precedes the cluster's data. CommitTime is rounded down.
	if restoreTime := time.Unix(lastRestore.GetCommitTime()+1, 0); lastRestore.GetPhase() == pb.RestorePhase_RESTORE_PHASE_ACTIVE && lastTime.Before(restoreTime) {
		interval = min(interval, restoreTime.Sub(lastTime))
	}
	return interval - now.Sub(lastTime)
}

// openScheduledJob creates no repository, as setSchedule has. A controller without the mount would create one in its local directory.
func (c *Coordinator) openScheduledJob(ctx context.Context, url string) (*job, error) {
	j, err := c.openJobOrPassLeadership(ctx, url)
	if apierror.HasCode(err, apierror.NotFound) {
		return nil, apierror.New(apierror.NotFound, "%s: mount it on the node that leads the control group, or repeat `genswitch backup schedule` if it has been deleted", describeFailure(err))
	} else if err != nil {
		return nil, err
	}
	return j, j.repository.CheckOwner(c.Pool.GetClusterID())
}

// takeDueBackup returns the new manifest or nil, and the time until the next call.
func (c *Coordinator) takeDueBackup(ctx context.Context, url string, interval time.Duration) (manifest *pb.BackupManifest, delay time.Duration) {
	state := c.getWriterState(url)
	lastRestore := findLastClusterRestore(c.Restores.Watcher.GetMap().Encoded)
	getDelay := func() time.Duration {
		return computeScheduleDelay(time.Now(), time.Unix(0, state.lastBackup.Load().GetStartTime()), interval, lastRestore)
	}
	j, err := c.openScheduledJob(ctx, url)
	if apierror.HasCode(err, apierror.StorageFailed) && strings.HasPrefix(url, "file:") {
		// A mount can hang on this node alone. The errors of a storage service would move the leadership at random.
		defer c.preferLeaderWithRepository(ctx, url, 2)
	}
	if err == nil && state.lastBackup.Load() == nil {
		_, err = j.readChainEnd(ctx)
	}
	if err == nil && state.lastBackup.Load() == nil && lastRestore.GetPhase() == pb.RestorePhase_RESTORE_PHASE_CANCELED {
		// A standby that is being started again is empty, and its backup would pass for the first of the promoted cluster.
		var hasRegisters bool
		if hasRegisters, err = c.Restores.HasRegisters(ctx); err == nil && !hasRegisters {
			c.recordOutcome(ctx, url, stepBackup, nil)
			return nil, scheduleRetryDelay
		}
	}
	if err == nil && getDelay() <= 0 {
		manifest, err = j.takeBackup(ctx)
	}
	if c.recordOutcome(ctx, url, stepBackup, err); err != nil {
		return nil, scheduleRetryDelay
	}
	return manifest, getDelay()
}

func (c *Coordinator) maintainRepository(ctx context.Context, schedule *pb.BackupSchedule) error {
	j, err := c.openScheduledJob(ctx, schedule.Url)
	if err != nil {
		return err
	}
	// The steps are independent, so each runs even if another has failed.
	if err = cmp.Or(j.removeErasedLines(ctx), j.takeBase(ctx)); schedule.KeepSeconds == 0 {
		return err
	}
	_, pruneErr := j.pruneBySchedule(ctx, schedule)
	return cmp.Or(err, pruneErr)
}
