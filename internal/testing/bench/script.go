package bench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// ScriptResult is the outcome of RunScript. Its times are on the clock of the history.
type ScriptResult struct {
	StressResult
	Load  LoadFigures        `json:"load"`
	Steps []ScriptStepResult `json:"steps"`
	// Generations has one sample a second of each generation.
	Generations []GenerationSample `json:"generations"`
	Jobs        []*ScriptJob       `json:"jobs,omitempty"`
	Breakdown   Breakdown          `json:"breakdown"`
}

// ScriptStepResult is one executed line of a script.
type ScriptStepResult struct {
	Line  string       `json:"line"`
	Start history.Time `json:"start_ns"`
	End   history.Time `json:"end_ns"`
	Error string       `json:"error,omitempty"`
	// RecoveryDuration after Start, the query p99 of each second was within its limit until End.
	RecoveryDuration time.Duration `json:"recovery_ns"`
}

// GenerationSample is the state of a generation at one time, as the cluster reports it.
type GenerationSample struct {
	Time       history.Time `json:"time_ns"`
	Name       string       `json:"name"`
	State      string       `json:"state"`
	LagSeconds float64      `json:"lag_seconds"`
	BytesDone  uint64       `json:"bytes_done"`
	BytesTotal uint64       `json:"bytes_total"`
	DiskBytes  uint64       `json:"disk_bytes"`
}

// ScriptOptions are for runs that nobody attends.
type ScriptOptions struct {
	// TimeLimit, if not 0, ends the steps that long after the start, and limits the waits for the load's indexing and for the audit.
	TimeLimit time.Duration
	// ProfiledQueryShare of the queries return their profile.
	ProfiledQueryShare float64
	// ResultsDirectory, if set, gets the result, the machines' samples, the cluster's maps and CPU profiles.
	ResultsDirectory string
	// FollowsInput reads lines that are appended to the script, for as long as an operation is running.
	FollowsInput bool
}

const (
	limitedIndexTimeout = 30 * time.Second
	limitedAuditTimeout = 45 * time.Second
)

// scriptRun fills in a ScriptResult.
type scriptRun struct {
	*environment
	options ScriptOptions
	// mutex guards result.Steps.
	mutex  sync.Mutex
	result *ScriptResult
	// breakdown belongs to the running operation.
	breakdown *breakdownRecorder

	faults          sync.WaitGroup
	faultCount      atomic.Int64
	impairmentCount atomic.Int64
	operationCtx    context.Context
	endOperations   context.CancelFunc
	skipOperation   atomic.Pointer[context.CancelFunc]
	// lastOperation is closed when the last queued operation has returned.
	lastOperation chan struct{}

	trafficMutex     sync.Mutex
	trafficCoreCount int
	endTraffic       func()
}

// RunScript loads the corpus once, executes each line of script as it arrives, and checks the
// history. A step that is invalid or fails is reported and breaks a guard, but does not end the run,
// because a large load is expensive to repeat. If ctx ends after the load, it returns both an error and the result so far.
func RunScript(ctx context.Context, config Config, options ScriptOptions, script io.Reader) (*ScriptResult, error) {
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	result := &ScriptResult{StressResult: StressResult{Profile: config.Profile, Seed: config.Seed}}
	result.Profile.CoreCount = cmp.Or(len(cores.clusterCPUs), config.Profile.CoreCount)
	config.enablesMetrics, config.profiledQueryShare = true, options.ProfiledQueryShare
	if options.TimeLimit > 0 {
		config.indexTimeout = limitedIndexTimeout
	}
	err = runPinned(ctx, config, cores, func(ctx context.Context, e *environment) error {
		return (&scriptRun{environment: e, options: options, result: result, endTraffic: func() {}}).runSteps(ctx, script)
	})
	if result.Report == nil {
		return nil, err
	}
	return result, err
}

func (r *scriptRun) runSteps(ctx context.Context, script io.Reader) (err error) {
	if r.breakdown, err = r.startBreakdownRecorder(r.options.ResultsDirectory); err != nil {
		return err
	}
	stepCtx, cancel := context.WithDeadline(ctx, r.progress.startTime.Add(cmp.Or(r.options.TimeLimit, math.MaxInt64)))
	defer cancel()
	load := r.breakdown.beginPeriod(loadPhase, 0, true)
	var loadErr error
	r.result.Load, loadErr = r.loadWithRevocations(stepCtx, r.result.Profile.getLiveTraffic().PermissionChangesPerSecond)
	r.breakdown.endPeriod()
	r.breakdown.addTransfer(loadPhase, "texts", load.Start, load.Start+r.result.Load.Duration, nil)
	if loadErr == nil {
		r.followScript(stepCtx, script)
	}
	r.breakdown.endRecording(context.WithoutCancel(ctx))
	if loadErr == nil {
		r.recordAudit(ctx)
	}
	r.progress.printStep("The cluster is no longer needed")
	// A result without the verdict outlasts a failure of the check.
	err = errors.Join(r.breakdown.summarizeMachines(&r.result.Breakdown), r.breakdown.saveJSON(resultFileName, r.result))
	if loadErr != nil {
		return errors.Join(loadErr, err)
	}
	var checkErr error
	if r.result.Report, checkErr = r.checkRecordedAnswers(ctx); checkErr != nil {
		return errors.Join(checkErr, err)
	}
	r.result.computeVerdict()
	return errors.Join(err, r.breakdown.saveJSON(resultFileName, r.result))
}

// recordAudit adds a step only if the audit fails.
func (r *scriptRun) recordAudit(ctx context.Context) {
	if r.options.TimeLimit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limitedAuditTimeout)
		defer cancel()
	}
	if err := r.auditWrites(ctx); err != nil {
		r.recordStep(scriptStep{line: "audit"}, func() error { return err })
	}
}

func (r *ScriptResult) computeVerdict() {
	var failedCount int64
	for i, step := range r.Steps {
		r.Steps[i].RecoveryDuration = computeRecoveryDuration(step, r.Report.Seconds)
		if step.Error != "" {
			failedCount++
		}
	}
	r.addGuards(newShareGuard("failed_steps", "Steps that failed or were canceled", failedCount, int64(len(r.Steps)), 0, 0), newLoadGuard(r.Load))
	r.Breakdown.summarizeTraffic(r.Report)
	for _, job := range r.Jobs {
		job.computeVerdict(r.Report, r.Breakdown.Periods)
	}
}

// readLines closes its channel at the end of input. A read cannot be canceled, so it has a goroutine.
func readLines(ctx context.Context, input io.Reader) <-chan string {
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(input); ctx.Err() == nil && scanner.Scan(); {
			select {
			case lines <- scanner.Text():
			case <-ctx.Done():
			}
		}
	}()
	return lines
}

func (r *scriptRun) followScript(ctx context.Context, script io.Reader) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer callPeriodically(time.Second, func() { r.sampleGenerations(ctx) })()
	defer r.replaceTraffic(0)
	r.operationCtx, r.endOperations = context.WithCancel(ctx)
	r.lastOperation = make(chan struct{})
	close(r.lastOperation)
	for r.acceptLines(ctx, readLines(ctx, script)) && r.options.FollowsInput && r.isOperationPending(ctx) {
	}
	<-r.lastOperation
	r.faults.Wait()
}

// isOperationPending waits for up to one poll interval.
func (r *scriptRun) isOperationPending(ctx context.Context) bool {
	select {
	case <-r.lastOperation:
		return false
	default:
		return ctxtime.Sleep(ctx, pollInterval) == nil
	}
}

// acceptLines reports whether it has reached the end of lines.
func (r *scriptRun) acceptLines(ctx context.Context, lines <-chan string) bool {
	for {
		select {
		case line, hasLine := <-lines:
			if !hasLine || !r.acceptLine(ctx, line) {
				return !hasLine
			}
		case <-ctx.Done():
			return false
		}
	}
}

// acceptLine starts or queues the step in line, and reports whether more may follow.
func (r *scriptRun) acceptLine(ctx context.Context, line string) bool {
	step, err := parseScriptStep(line)
	if err == nil && ctxtime.Sleep(ctx, step.startTime-time.Since(r.progress.startTime)) != nil {
		return false
	}
	switch {
	case err != nil:
		r.recordStep(step, func() error { return err })
	case step.kind == "", step.kind == stepEnd:
	case step.kind == stepSkip:
		if cancel := r.skipOperation.Load(); cancel != nil {
			(*cancel)()
		}
	case step.kind == stepCancel:
		r.endOperations()
		r.operationCtx, r.endOperations = context.WithCancel(ctx)
	case step.kind == stepTraffic:
		r.recordStep(step, func() error {
			r.workload.MarkPhase(step.line)
			r.replaceTraffic(step.coreCount)
			return nil
		})
	case step.kind == stepImpair:
		r.faults.Go(func() { r.recordStep(step, func() error { return r.impairNode(ctx, step) }) })
	case step.kind == StepFault:
		r.faultCount.Add(1)
		r.faults.Go(func() {
			r.recordStep(step, func() error { return r.excuseFault(ctx, step.line, step.duration) })
		})
	default:
		previous, done, ctx := r.lastOperation, make(chan struct{}), r.operationCtx
		r.lastOperation = done
		go func() {
			defer close(done)
			<-previous
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			r.skipOperation.Store(&cancel)
			r.recordStep(step, func() error { return r.executeOperation(ctx, step) })
		}()
	}
	return err != nil || step.kind != stepEnd
}

func (r *scriptRun) recordStep(step scriptStep, execute func() error) {
	r.progress.printStep("Starting %q", step.line)
	result := ScriptStepResult{Line: step.line, Start: r.workload.GetTime()}
	if err := execute(); err != nil {
		result.Error = strings.ReplaceAll(err.Error(), "\n", ": ")
	}
	result.End = r.workload.GetTime()
	r.progress.printStep("Finished %q in %s %s", step.line, formatDuration(result.End-result.Start), result.Error)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Steps = append(r.result.Steps, result)
}

// replaceTraffic waits for the requests of the previous traffic before it starts the next.
func (r *scriptRun) replaceTraffic(coreCount int) {
	r.trafficMutex.Lock()
	defer r.trafficMutex.Unlock()
	if coreCount == r.trafficCoreCount {
		return
	}
	r.endTraffic()
	if r.trafficCoreCount, r.endTraffic = coreCount, func() {}; coreCount > 0 {
		r.endTraffic = r.startReportedTraffic(r.config.Profile.getTraffic(coreCount))
	}
}

func (r *scriptRun) getTrafficCoreCount() int {
	r.trafficMutex.Lock()
	defer r.trafficMutex.Unlock()
	return r.trafficCoreCount
}

func (r *scriptRun) executeOperation(ctx context.Context, step scriptStep) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if !r.options.FollowsInput {
		// Without a file, any time can pass until the next line.
		defer r.workload.MarkPhase("after " + step.line)
	}
	defer r.breakdown.endPeriod()
	if step.kind == stepJob {
		return r.runJob(ctx, step)
	}
	if step.kind == stepServe {
		r.replaceTraffic(max(1, int(math.Round(step.share*float64(cmp.Or(r.result.Profile.TrafficCoreCount, r.result.Profile.CoreCount))))))
	}
	r.workload.MarkPhase(step.line)
	r.breakdown.beginPeriod(step.line, r.getTrafficCoreCount(), step.kind == stepServe || step.kind == StepBuild)
	switch step.kind {
	case stepWait:
		return ctxtime.Sleep(ctx, step.duration)
	case stepServe:
		defer r.breakdown.saveCluster(ctx)
		return ctxtime.Sleep(ctx, step.duration)
	case stepSettle:
		return r.settleCluster(ctx, step.duration)
	case stepRecover:
		return r.waitForRecovery(ctx)
	case stepDrop:
		return r.dropGenerations(ctx, step.generation)
	default:
		return r.changeGeneration(ctx, step.kind, step.generation)
	}
}

// settleCluster succeeds after timeout too. It asks only the workers to be idle, since a node on a slow machine never looks so.
func (r *scriptRun) settleCluster(ctx context.Context, timeout time.Duration) error {
	cluster, isSettled, err := r.waitUntilSettled(ctx, 3*stableMapDuration, timeout, func() bool {
		rates, processCount := r.breakdown.machines.sumRecentRates()
		return rates[usageWorkers] <= idleCoresPerProcess*float64(processCount)
	})
	if err == nil {
		r.progress.printStep("The cluster has %d partitions and %d moves (settled: %t)", len(cluster.Partitions), cluster.MoveCount, isSettled)
	}
	return err
}

// dropGenerations drops the generation with a name, or all but the active one.
func (r *scriptRun) dropGenerations(ctx context.Context, name string) error {
	if name != "" {
		return r.workload.DropGeneration(ctx, name)
	}
	generations, err := r.client.ListGenerations(ctx)
	for _, generation := range generations {
		if generation.State != client.StateActive {
			err = errors.Join(err, r.workload.DropGeneration(ctx, generation.Name))
		}
	}
	return err
}

// changeGeneration builds the generation with a name, cuts over to it, or rolls back from it.
func (e *environment) changeGeneration(ctx context.Context, kind StepKind, name string) error {
	switch kind {
	case StepCutover:
		return e.workload.CutOver(ctx, name)
	case StepRollback:
		return e.workload.RollBack(ctx, name)
	default:
		return e.buildGeneration(ctx, name, e.showBuildProgress)
	}
}

// sampleGenerations leaves a gap in the samples if the request fails.
func (r *scriptRun) sampleGenerations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	generations, _ := r.singleAttemptClient.ListGenerations(ctx)
	for _, g := range generations {
		r.result.Generations = append(r.result.Generations,
			GenerationSample{r.workload.GetTime(), g.Name, g.State, g.LagSeconds, g.Progress.BytesDone, g.Progress.BytesTotal, g.DiskBytes})
	}
}

// WriteText writes the result as tables.
func (r *ScriptResult) WriteText(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Step\tFrom\tTo\tSlow until\tError\nload of %s\t\t%.1f s\t\t\n", formatMegabytes(r.Load.TextBytes), r.Load.Duration.Seconds())
	for _, step := range r.Steps {
		fmt.Fprintf(&text, "%s\t%.1f s\t%.1f s\t+%.1f s\t%s\n",
			step.Line, step.Start.Seconds(), step.End.Seconds(), step.RecoveryDuration.Seconds(), step.Error)
	}
	text.WriteString(r.Breakdown.formatTables(r.Profile.CoreCount))
	for _, job := range r.Jobs {
		text.WriteString(job.formatTables())
	}
	if r.Report == nil {
		return writeTables(w, "The answers have not been checked.\n\n"+text.String())
	}
	otherPhases := slices.DeleteFunc(slices.Clone(r.Report.Phases), func(phase history.PhaseFigures) bool {
		return slices.ContainsFunc(r.Breakdown.Periods, func(period *Period) bool { return period.Name == phase.Name })
	})
	return r.writeText(w, otherPhases, text.String())
}
