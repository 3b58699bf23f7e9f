package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// Every write is followed by probes.
	faultProbeShare = 1
	// faultRecoveryTimeout bounds the run after the last time in its schedule.
	faultRecoveryTimeout = 3 * time.Minute
	healthTimeout        = 3 * time.Second
	healthSampleInterval = 250 * time.Millisecond
)

// StepResult is a step and when it ran, counted from the start of the run.
type StepResult struct {
	ScheduleStep
	ActualStart time.Duration `json:"actual_start_ns"`
	ActualEnd   time.Duration `json:"actual_end_ns"`
}

// Outage is a period in which the cluster's status was unhealthy or could not be read.
type Outage struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// FaultResult is the outcome of RunFaults.
type FaultResult struct {
	StressResult
	Steps []StepResult `json:"steps"`
	// Outages show that the faults took effect, and when.
	Outages []Outage `json:"outages"`
}

// RunFaults checks an existing cluster under live traffic while another program injects faults at
// the times of schedule. Only inside those periods does the checker excuse stale answers. At the
// end, every replica must be healthy and every generation must pass the gate.
func RunFaults(ctx context.Context, config Config, schedule []ScheduleStep) (*FaultResult, error) {
	result := &FaultResult{Steps: make([]StepResult, len(schedule))}
	for i, step := range schedule {
		result.Steps[i].ScheduleStep = step
	}
	if err := result.runUnderTraffic(ctx, config, faultProbeShare, result.followSchedule); err != nil {
		return nil, err
	}
	result.addGuards(newServiceGuards("recovered", "After the faults", findPhase(result.Report, "recovered"))...)
	return result, nil
}

func (r *FaultResult) followSchedule(ctx context.Context, e *environment) error {
	start := e.progress.startTime
	if elapsed := time.Since(start); elapsed > r.Steps[0].Start {
		return fmt.Errorf("the load and the warm-up took %s, but the first step is due at %s", formatDuration(elapsed), r.Steps[0].Start)
	}
	var lastTime time.Duration
	for _, step := range r.Steps {
		lastTime = max(lastTime, step.Start, step.End)
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(lastTime+faultRecoveryTimeout))
	defer cancel()
	defer callPeriodically(healthSampleInterval, r.newHealthSampler(ctx, e))()

	// Faults keep their times. An operation also waits for the previous one.
	steps, stepCtx := errgroup.WithContext(ctx)
	runStep := func(step *StepResult) error {
		if err := ctxtime.Sleep(stepCtx, time.Until(start.Add(step.Start))); err != nil {
			return err
		}
		e.progress.printStep("Starting %s %s", step.Kind, step.Description)
		step.ActualStart = time.Since(start)
		err := e.executeStep(stepCtx, step.ScheduleStep)
		step.ActualEnd = time.Since(start)
		return err
	}
	var operations []*StepResult
	for i := range r.Steps {
		if step := &r.Steps[i]; step.Kind == StepFault {
			steps.Go(func() error { return runStep(step) })
		} else {
			operations = append(operations, step)
		}
	}
	steps.Go(func() (err error) {
		for i := 0; i < len(operations) && err == nil; i++ {
			err = runStep(operations[i])
		}
		return err
	})
	if err := steps.Wait(); err != nil {
		return err
	}
	if err := e.waitForRecovery(ctx); err != nil {
		return err
	}
	e.workload.MarkPhase("recovered")
	return ctxtime.Sleep(ctx, e.config.Profile.ServeDuration)
}

func (e *environment) executeStep(ctx context.Context, step ScheduleStep) error {
	if step.Kind == StepFault {
		return e.excuseFault(ctx, step.Description, step.End-step.Start)
	}
	return e.changeGeneration(ctx, step.Kind, newGeneration)
}

// excuseFault waits for duration, in which the checker excuses slow and stale answers.
func (e *environment) excuseFault(ctx context.Context, description string, duration time.Duration) error {
	e.workload.MarkPhase(description)
	defer e.workload.MarkPhase("after " + description)
	defer e.workload.BeginFault(description)()
	return ctxtime.Sleep(ctx, duration)
}

// newHealthSampler returns a function that adds one observation to r.Outages.
func (r *FaultResult) newHealthSampler(ctx context.Context, e *environment) func() {
	wasHealthy := true
	return func() {
		requestTime := time.Since(e.progress.startTime)
		isHealthy := e.checkHealth(ctx) == nil
		if wasHealthy && !isHealthy {
			r.Outages = append(r.Outages, Outage{Start: requestTime})
		}
		if !isHealthy {
			r.Outages[len(r.Outages)-1].End = time.Since(e.progress.startTime)
		}
		wasHealthy = isHealthy
	}
}

func (e *environment) checkHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	status, err := e.singleAttemptClient.GetCluster(ctx)
	if err == nil && !status.Healthy {
		err = fmt.Errorf("the cluster is unhealthy: %+v", status.Nodes)
	}
	return err
}

// waitForRecovery returns once every replica is healthy and every generation passes the gate.
func (e *environment) waitForRecovery(ctx context.Context) error {
	e.progress.printStep("Waiting until every replica is healthy and passes the gate")
	for {
		err := e.checkHealth(ctx)
		if err == nil {
			var isFinal bool
			if isFinal, err = e.verifyGenerations(ctx); err == nil || isFinal {
				return err
			}
		}
		if ctxErr := ctxtime.Sleep(ctx, time.Second); ctxErr != nil {
			return fmt.Errorf("wait for the recovery: %w", errors.Join(ctxErr, err))
		}
	}
}

// verifyGenerations calls a mismatch final: no fault excuses it, and a second attempt would find it repaired.
func (e *environment) verifyGenerations(ctx context.Context) (isFinal bool, err error) {
	generations, err := e.client.ListGenerations(ctx)
	if err != nil {
		return false, err
	}
	for _, generation := range generations {
		verdict, err := e.client.VerifyGeneration(ctx, generation.Name)
		if err != nil {
			return false, err
		}
		if !verdict.Passed {
			return !slices.ContainsFunc(verdict.Checks, client.Check.IsBehind), fmt.Errorf("%s failed the gate: %+v", generation.Name, verdict.Checks)
		}
	}
	return false, nil
}

// WriteText writes the result as tables.
func (r *FaultResult) WriteText(w io.Writer) error {
	text := "Step\tFrom\tTo\n"
	for _, step := range r.Steps {
		text += fmt.Sprintf("%s %s\t%.1f s\t%.1f s\n", step.Kind, step.Description, step.ActualStart.Seconds(), step.ActualEnd.Seconds())
	}
	for _, outage := range r.Outages {
		text += fmt.Sprintf("Observed: status unhealthy\t%.1f s\t%.1f s\n", outage.Start.Seconds(), outage.End.Seconds())
	}
	return r.writeText(w, r.Report.Phases, text)
}
