package bench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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

// scriptRun fills in a ScriptResult.
type scriptRun struct {
	*environment
	// mutex guards result.Steps.
	mutex  sync.Mutex
	result *ScriptResult

	faults          sync.WaitGroup
	impairmentCount atomic.Int64
	endTraffic      func()
	operationCtx    context.Context
	endOperations   context.CancelFunc
	// lastOperation is closed when the last queued operation has returned.
	lastOperation chan struct{}
}

// RunScript loads the corpus once, executes each line of script as it arrives, and checks the
// history. A step that is invalid or fails is reported and breaks a guard, but does not end the run,
// because a large load is expensive to repeat.
func RunScript(ctx context.Context, config Config, script io.Reader) (*ScriptResult, error) {
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	result := &ScriptResult{StressResult: StressResult{Profile: config.Profile, Seed: config.Seed}}
	result.Profile.CoreCount = cmp.Or(len(cores.clusterCPUs), config.Profile.CoreCount)
	err = runPinned(ctx, config, cores, func(ctx context.Context, e *environment) (err error) {
		if result.Load, err = e.loadWithRevocations(ctx, result.Profile.getLiveTraffic().PermissionChangesPerSecond); err != nil {
			return err
		}
		(&scriptRun{environment: e, result: result, endTraffic: func() {}}).followScript(ctx, script)
		result.Report, err = e.checkHistory(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	var failedCount int64
	for i, step := range result.Steps {
		result.Steps[i].RecoveryDuration = computeRecoveryDuration(step, result.Report.Seconds)
		if step.Error != "" {
			failedCount++
		}
	}
	result.addGuards(newShareGuard("failed_steps", "Steps that failed or were canceled", failedCount, int64(len(result.Steps)), 0, 0))
	return result, nil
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
	defer func() { r.endTraffic() }()
	r.operationCtx, r.endOperations = context.WithCancel(ctx)
	r.lastOperation = make(chan struct{})
	close(r.lastOperation)
	lines := readLines(ctx, script)
	for isOpen := true; isOpen; {
		select {
		case line, hasLine := <-lines:
			isOpen = hasLine && r.acceptLine(ctx, line)
		case <-ctx.Done():
			isOpen = false
		}
	}
	<-r.lastOperation
	r.faults.Wait()
}

// acceptLine starts or queues the step in line, and reports whether more may follow.
func (r *scriptRun) acceptLine(ctx context.Context, line string) bool {
	step, err := parseScriptStep(line)
	switch {
	case err != nil:
		r.recordStep(step, func() error { return err })
	case step.kind == "", step.kind == stepEnd:
	case step.kind == stepCancel:
		r.endOperations()
		r.operationCtx, r.endOperations = context.WithCancel(ctx)
	case step.kind == stepTraffic:
		r.recordStep(step, func() error {
			r.replaceTraffic(step)
			return nil
		})
	case step.kind == stepImpair:
		r.faults.Go(func() { r.recordStep(step, func() error { return r.impairNode(ctx, step) }) })
	case step.kind == StepFault:
		r.faults.Go(func() {
			r.recordStep(step, func() error { return r.excuseFault(ctx, step.line, step.duration) })
		})
	default:
		previous, done, ctx := r.lastOperation, make(chan struct{}), r.operationCtx
		r.lastOperation = done
		go func() {
			defer close(done)
			<-previous
			r.recordStep(step, func() error { return r.executeOperation(ctx, step) })
		}()
	}
	return err != nil || step.kind != stepEnd
}

func (r *scriptRun) recordStep(step scriptStep, execute func() error) {
	r.progress.printStep("Starting %q", step.line)
	result := ScriptStepResult{Line: step.line, Start: r.workload.GetTime()}
	if err := execute(); err != nil {
		result.Error = err.Error()
	}
	result.End = r.workload.GetTime()
	r.progress.printStep("Finished %q in %s %s", step.line, formatDuration(result.End-result.Start), result.Error)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Steps = append(r.result.Steps, result)
}

// replaceTraffic waits for the requests of the previous traffic before it starts the next.
func (r *scriptRun) replaceTraffic(step scriptStep) {
	r.endTraffic()
	r.endTraffic = func() {}
	r.workload.MarkPhase(step.line)
	if step.coreCount > 0 {
		r.endTraffic = r.startReportedTraffic(r.config.Profile.getTraffic(step.coreCount))
	}
}

func (r *scriptRun) executeOperation(ctx context.Context, step scriptStep) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	r.workload.MarkPhase(step.line)
	defer r.workload.MarkPhase("after " + step.line)
	switch step.kind {
	case stepWait:
		return ctxtime.Sleep(ctx, step.duration)
	case stepRecover:
		return r.waitForRecovery(ctx)
	case stepDrop:
		return r.workload.DropGeneration(ctx, step.generation)
	default:
		return r.changeGeneration(ctx, step.kind, step.generation)
	}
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
	fmt.Fprintf(&text, "Step\tFrom\tTo\tSlow until\tError\nload of %s\t\t%.1f s\n", formatMegabytes(r.Load.TextBytes), r.Load.Duration.Seconds())
	for _, step := range r.Steps {
		fmt.Fprintf(&text, "%s\t%.1f s\t%.1f s\t+%.1f s\t%s\n",
			step.Line, step.Start.Seconds(), step.End.Seconds(), step.RecoveryDuration.Seconds(), step.Error)
	}
	return r.writeText(w, r.Report.Phases, text.String())
}
