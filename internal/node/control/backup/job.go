package backup

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

// The steps of jobs, as progress and metrics name them.
const (
	stepWaiting = "waiting"
	stepBase    = "base"
	stepBackup  = "backup"
	stepErase   = "erase"
	stepPrune   = "prune"
	stepVerify  = "verify"
)

// maxConcurrentManifests bounds the manifests that one job reads or scans at a time.
const maxConcurrentManifests = 16

// progress is safe for concurrent use.
type progress struct {
	step                 atomic.Value
	lineCount, byteCount atomic.Uint64
}

func (p *progress) addChunk(chunk *pb.ChunkInfo) {
	p.lineCount.Add(chunk.LineCount)
	p.byteCount.Add(chunk.ByteCount)
}

// writerState is what a term knows of one repository.
type writerState struct {
	// backupSlot admits one backup at a time. maintenanceSlot admits one base, erasure or pruning, beside that backup.
	backupSlot, maintenanceSlot *semaphore.Weighted
	// lastBackup belongs to the repository with repositoryID. Another can replace that at the same URL.
	lastBackup   atomic.Pointer[pb.BackupSummary]
	repositoryID atomic.Uint64
	// replaced tells the schedule of such a replacement.
	replaced chan struct{}

	mutex sync.Mutex
	// failureByStep has the outcome of the last run of each step, which is "" after a success. mutex guards it.
	failureByStep map[string]string
}

func (c *Coordinator) getWriterState(url string) *writerState {
	state, _ := c.writers.LoadOrStore(url, &writerState{backupSlot: semaphore.NewWeighted(1), maintenanceSlot: semaphore.NewWeighted(1), failureByStep: map[string]string{},
		replaced: make(chan struct{}, 1)})
	return state.(*writerState)
}

// setFailure reports whether the outcome of step has changed.
func (w *writerState) setFailure(step, failure string) (isChanged bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isChanged, w.failureByStep[step] = w.failureByStep[step] != failure, failure
	return isChanged
}

func (w *writerState) clearFailures() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.failureByStep)
}

func (w *writerState) getFailures() map[string]string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.failureByStep)
}

// listFailures is getFailures for the repository at url. Its schedule also counts as failing while it lacks a scope that a recovery has closed.
func (w *writerState) listFailures(current *pb.ClusterMap, url string) map[string]string {
	failures := w.getFailures()
	if err := restore.CheckRecoveredScopes(current); err != nil && findSchedule(current, url) >= 0 {
		failures[stepBackup] = joinWarnings(describeFailure(err), failures[stepBackup])
	}
	return failures
}

func describeFailure(err error) string {
	if err == nil {
		return ""
	}
	return apierror.Convert(err).Detail
}

func (c *Coordinator) recordOutcome(ctx context.Context, url, step string, err error) {
	if ctx.Err() == nil && c.getWriterState(url).setFailure(step, describeFailure(err)) && err != nil {
		c.Restores.Logger.Error("a step of a backup has failed", "url", url, "step", step, "error", err)
	}
}

// job is one use of a repository.
type job struct {
	*Coordinator
	repository *repository.Repository
	progress   *progress
	nodes      *nodeCaller
	// isFull makes the job take a base, and verify what earlier jobs have stored before it builds on that.
	isFull bool
	// omission is the result of restore.CheckRecoveredScopes for the last manifest that the job has filled.
	omission error
}

// openJob needs only read access. With createsRepository, the repository must be new or this cluster's.
func (c *Coordinator) openJob(ctx context.Context, url string, createsRepository bool) (_ *job, err error) {
	opened := &job{Coordinator: c, progress: &progress{}, nodes: c.newNodeCaller()}
	if createsRepository {
		opened.repository, err = c.Opener.CreateRepository(ctx, url, c.Pool.GetClusterID())
	} else {
		opened.repository, err = c.Opener.OpenRepository(ctx, url)
	}
	if err == nil && opened.repository.CheckOwner(c.Pool.GetClusterID()) == nil {
		if state, id := c.getWriterState(opened.repository.URL), opened.repository.Descriptor.RepositoryId; state.repositoryID.Swap(id) != id {
			state.lastBackup.Store(nil)
			select {
			case state.replaced <- struct{}{}:
			default:
			}
		}
	}
	return opened, err
}

// runStep waits for the slot of step, and records the outcome of run.
func (j *job) runStep(ctx context.Context, step string, run func() error) error {
	state := j.getWriterState(j.repository.URL)
	slot := state.maintenanceSlot
	if step == stepBackup {
		slot = state.backupSlot
	}
	j.progress.step.Store(stepWaiting)
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	j.progress.step.Store(step)
	err := run()
	j.recordOutcome(ctx, j.repository.URL, step, err)
	return err
}
