package workload

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// ErrGateBypassed means that the cluster accepted a cutover to a paused generation.
var ErrGateBypassed = errors.New("the cluster accepted a cutover to a paused generation")

// Phase is one step of the main job.
type Phase string

// The phases of the main job, in order. The three of the rollout occur only with Job.Stages.
const (
	PhaseBuild           Phase = "build"
	PhaseCutover         Phase = "cutover"
	PhaseServe           Phase = "serve"
	PhaseRollback        Phase = "rollback"
	PhaseServePrevious   Phase = "serve_previous"
	PhaseRollout         Phase = "rollout"
	PhaseRolloutRollback Phase = "rollout_rollback"
	PhaseSecondRollout   Phase = "second_rollout"
	PhaseSecondCutover   Phase = "second_cutover"
	PhaseServeAgain      Phase = "serve_again"
)

// Job describes the main job.
type Job struct {
	// Generation names the new generation. The default is "g2".
	Generation string
	// SchemeJSON defaults to analysis.BenchmarkSchemeJSON.
	SchemeJSON string
	// SharesIndexes lets the generation use the indexes of others.
	SharesIndexes bool
	// ProbeGate creates the generation paused and requires that a cutover is refused before it
	// resumes it. That time counts toward the build, so benchmarks leave it off.
	ProbeGate bool
	// ServeDuration is the time to wait after each of the three switches.
	ServeDuration time.Duration
	// Stages, if any, are rolled out and rolled back before the second cutover, which then completes a
	// rollout of the first of them. ServeDuration is shared among the stages.
	Stages []history.Stage
	// PhasePrefix precedes the name of each phase in the history.
	PhasePrefix string
	// OnPhase, if set, is called at the start of each phase, before that phase's clock starts.
	OnPhase func(Phase)
	// OnProgress, if set, is called several times a second during the build.
	OnProgress func(client.Generation)
}

// JobTimings are the durations of the phases that completed, retries included.
type JobTimings struct {
	// SnapshotBytes is the size of the text at the snapshot, as the cluster reports it.
	SnapshotBytes int64
	// Build runs from the create request until the generation is ready, and Rebuild until the first
	// cutover is acknowledged.
	Build, Rebuild                   time.Duration
	Cutover, Rollback, SecondCutover time.Duration
}

// RunMainJob builds a generation, cuts over, rolls back and cuts over again. It retries transient
// failures and failed gates until ctx ends. The caller runs the traffic.
func (w *Workload) RunMainJob(ctx context.Context, job Job) (JobTimings, error) {
	job.Generation = cmp.Or(job.Generation, "g2")
	job.SchemeJSON = cmp.Or(job.SchemeJSON, analysis.BenchmarkSchemeJSON)
	var timings JobTimings
	var createTime time.Time
	build := func() (err error) {
		timings.SnapshotBytes, err = w.buildGeneration(ctx, job)
		return err
	}
	cutOver := func() error { return w.CutOver(ctx, job.Generation) }
	rollBack := func() error { return w.RollBack(ctx, job.Generation) }
	serve := func() error {
		// The checker compares this state with the cutover before it.
		if _, err := w.getGeneration(ctx, job.Generation, ""); err != nil {
			return err
		}
		return ctxtime.Sleep(ctx, job.ServeDuration)
	}
	type jobStep struct {
		phase    Phase
		run      func() error
		duration *time.Duration
	}
	steps := []jobStep{
		{PhaseBuild, build, &timings.Build},
		{PhaseCutover, cutOver, &timings.Cutover},
		{PhaseServe, serve, nil},
		{PhaseRollback, rollBack, &timings.Rollback},
		{PhaseServePrevious, serve, nil},
	}
	if len(job.Stages) > 0 {
		stageDuration := job.ServeDuration / time.Duration(len(job.Stages))
		steps = append(steps,
			jobStep{PhaseRollout, func() error { return w.rollOut(ctx, job.Generation, job.Stages, stageDuration) }, nil},
			jobStep{PhaseRolloutRollback, func() error {
				if err := rollBack(); err != nil {
					return err
				}
				return ctxtime.Sleep(ctx, stageDuration)
			}, nil},
			jobStep{PhaseSecondRollout, func() error { return w.rollOut(ctx, job.Generation, job.Stages[:1], stageDuration) }, nil})
	}
	for _, step := range append(steps, jobStep{PhaseSecondCutover, cutOver, &timings.SecondCutover}, jobStep{PhaseServeAgain, serve, nil}) {
		w.MarkPhase(job.PhasePrefix + string(step.phase))
		if job.OnPhase != nil {
			job.OnPhase(step.phase)
		}
		start := time.Now()
		if step.phase == PhaseBuild {
			createTime = start
		}
		if err := step.run(); err != nil {
			return timings, err
		}
		if step.duration != nil {
			*step.duration = time.Since(start)
		}
		if step.phase == PhaseCutover {
			timings.Rebuild = time.Since(createTime)
		}
	}
	return timings, nil
}

// rollOut cuts over each stage in turn, and serves for stageDuration after it. Before the last of three or more, it rolls back
// the organizations that the first has named, unless the cluster version is too low.
func (w *Workload) rollOut(ctx context.Context, name string, stages []history.Stage, stageDuration time.Duration) error {
	for index, stage := range stages {
		if index >= 2 && index == len(stages)-1 && len(stages[0].Orgs) > 0 {
			if err := w.RollBack(ctx, name, stages[0].Orgs...); err != nil && !client.HasCode(err, client.CodeUpgradeBlocked) {
				return err
			}
		}
		if err := w.cutOverStage(ctx, name, &stage); err != nil {
			return err
		}
		if err := ctxtime.Sleep(ctx, stageDuration); err != nil {
			return err
		}
	}
	return nil
}

// maxProgressAttempts limits the repeated reads of a ready generation that reports no text.
const maxProgressAttempts = 10

// buildGeneration returns the size of the snapshot once the generation is ready.
func (w *Workload) buildGeneration(ctx context.Context, job Job) (int64, error) {
	request := client.CreateGenerationRequest{Name: job.Generation, Scheme: []byte(job.SchemeJSON), Paused: job.ProbeGate, Full: !job.SharesIndexes}
	if err := w.SendCreateRequest(ctx, request); err != nil {
		return 0, err
	}
	if job.ProbeGate {
		if err := w.requireRefusedCutover(ctx, job.Generation); err != nil {
			return 0, err
		}
		if err := w.ResumeGeneration(ctx, job.Generation); err != nil {
			return 0, err
		}
	}
	generation, err := w.WaitUntilReady(ctx, job.Generation, job.OnProgress)
	// The progress counts only the nodes that have answered the controller's survey in time.
	for attempt := 0; err == nil && generation.Progress.BytesTotal == 0 && attempt < maxProgressAttempts; attempt++ {
		var current *client.Generation
		if current, err = w.getGeneration(ctx, job.Generation, generation.State); err == nil {
			generation = *current
		}
	}
	return int64(generation.Progress.BytesTotal), err
}

func (w *Workload) requireRefusedCutover(ctx context.Context, name string) error {
	err := w.retryUntilDone(ctx, "probe the gate of "+name, isSwitchIncomplete,
		func() error { return w.attemptSwitch(ctx, history.Admin{Op: history.AdminCutover, Generation: name}) })
	switch {
	case err == nil:
		return ErrGateBypassed
	case isGateRefusal(err):
		return nil
	default:
		return err
	}
}
