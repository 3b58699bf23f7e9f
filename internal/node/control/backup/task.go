package backup

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	maxRunningTaskCount = 64
	// taskRetention is how long the result of a task can be read.
	taskRetention = 10 * time.Minute
	// taskWaitTimeout is how long a call waits for the end of its task.
	taskWaitTimeout = 500 * time.Millisecond
)

// task outlives the request that started it, but not the term. What a successor needs to resume it is in the repository.
type task struct {
	request  *pb.BackupTaskRequest
	progress *progress
	// done is closed once result is set.
	done   chan struct{}
	result *pb.BackupTask
	// endTime is zero while the task runs. The set's mutex guards it.
	endTime time.Time
}

type taskSet struct {
	running sync.WaitGroup
	// mutex guards the fields below, and orders each start before or after waitForAll.
	mutex        sync.Mutex
	byID         map[string]*task
	runningCount int
}

func (s *taskSet) findTask(id string) *task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byID, func(_ string, t *task) bool { return !t.endTime.IsZero() && time.Since(t.endTime) > taskRetention })
	return s.byID[id]
}

// startTask returns the existing task if one has the request's ID.
func (s *taskSet) startTask(ctx context.Context, request *pb.BackupTaskRequest, j *job) (*task, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.byID[request.Id]; existing != nil || ctx.Err() != nil {
		return existing, ctx.Err()
	} else if s.runningCount == maxRunningTaskCount {
		return nil, apierror.New(apierror.Overloaded, "%d backup tasks are running, which is the limit", maxRunningTaskCount)
	} else if s.byID == nil {
		s.byID = map[string]*task{}
	}
	started := &task{request: request, progress: j.progress, done: make(chan struct{}), result: &pb.BackupTask{IsDone: true}}
	s.byID[request.Id], s.runningCount = started, s.runningCount+1
	j.progress.step.Store(stepWaiting)
	s.running.Go(func() {
		if err := j.runTask(ctx, request, started.result); err != nil {
			started.result.FailureCode, started.result.Failure = string(apierror.Convert(err).Code), describeFailure(err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		started.endTime, s.runningCount = time.Now(), s.runningCount-1
		close(started.done)
	})
	return started, nil
}

// waitForAll requires that the context of startTask has ended.
func (s *taskSet) waitForAll() {
	s.findTask("") // It waits for a concurrent start.
	s.running.Wait()
}

// RunBackupTask implements the call of pb.ControlServer.
func (c *Coordinator) RunBackupTask(ctx context.Context, request *pb.BackupTaskRequest) (*pb.BackupTask, error) {
	t := c.tasks.findTask(request.Id)
	if t == nil && request.Action == pb.BackupAction_BACKUP_ACTION_UNSPECIFIED {
		return nil, apierror.New(apierror.NotFound, "the controller has no backup task %q: it may have changed, so repeat the PUT, which resumes the task", request.Id)
	} else if t == nil {
		j, err := c.openJob(ctx, request.Url, request.Action == pb.BackupAction_BACKUP_ACTION_CREATE)
		if err == nil {
			t, err = c.tasks.startTask(c.termContext, request, j)
		}
		if err != nil {
			return nil, err
		}
	}
	repetition := request.CloneVT()
	if repetition.CommandSequence = t.request.CommandSequence; request.Action != pb.BackupAction_BACKUP_ACTION_UNSPECIFIED && !repetition.EqualVT(t.request) {
		return nil, apierror.New(apierror.InvalidRequest, "backup task %q exists with another request: use a new ID", request.Id)
	}
	status := &pb.BackupTask{}
	select {
	case <-t.done:
		status = t.result.CloneVT()
	case <-time.After(taskWaitTimeout):
		status.Step = t.progress.step.Load().(string)
	case <-ctx.Done():
	}
	status.Request, status.LineCount, status.ByteCount = t.request, t.progress.lineCount.Load(), t.progress.byteCount.Load()
	// The end of the term is no failure of the task.
	return status, c.termContext.Err()
}

func (j *job) runTask(ctx context.Context, request *pb.BackupTaskRequest, result *pb.BackupTask) (err error) {
	switch request.Action {
	case pb.BackupAction_BACKUP_ACTION_CREATE:
		return j.createBackup(ctx, request.IsFull, result)
	case pb.BackupAction_BACKUP_ACTION_VERIFY:
		return j.verifyBackups(ctx, request.Sequence, result)
	case pb.BackupAction_BACKUP_ACTION_PRUNE:
		result.BackupCount, err = j.pruneByRequest(ctx, request)
		return err
	case pb.BackupAction_BACKUP_ACTION_ERASE:
		return j.eraseOrg(ctx, request.Org)
	}
	return apierror.New(apierror.InvalidRequest, "backup action %d is unknown", request.Action)
}

func (j *job) createBackup(ctx context.Context, isFull bool, result *pb.BackupTask) error {
	if err := j.checkNodes(ctx); err != nil {
		return err
	}
	// A schedule takes the bases that are due, and this backup need not wait for one.
	if j.isFull = isFull; isFull || findSchedule(j.Restores.Watcher.GetMap().Encoded, j.repository.URL) < 0 {
		if err := j.takeBase(ctx); err != nil {
			return err
		}
	}
	manifest, err := j.takeBackup(ctx)
	if err != nil {
		return err
	}
	result.Backup = summarizeManifest(manifest)
	if err := j.removeErasedLines(ctx); err != nil || j.omission == nil {
		return err
	}
	return apierror.New(apierror.RestoreConflict, "backup %d has only the other organizations: %s", manifest.Sequence, describeFailure(j.omission))
}
