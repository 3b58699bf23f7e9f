package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// ScriptJob is a main job within a script.
type ScriptJob struct {
	Generation string `json:"generation"`
	// The guards cover the periods from FirstPeriod to LastPeriod. The first is the warm-up, if a step "serve" precedes the job.
	FirstPeriod int `json:"first_period"`
	LastPeriod  int `json:"last_period"`
	// Result has no figures of the machines, and its report has only that time.
	Result *Result `json:"result"`
}

func getPhasePrefix(generation string) string { return generation + " " }

// runJob keeps the figures of a job that fails or exceeds step.timeout.
func (r *scriptRun) runJob(ctx context.Context, step scriptStep) error {
	ctx, cancel := context.WithTimeout(ctx, step.timeout)
	defer cancel()
	coreCount, recorder := r.getTrafficCoreCount(), r.breakdown
	job := &ScriptJob{Generation: step.generation, FirstPeriod: len(recorder.periods),
		Result: &Result{Profile: r.result.Profile, Seed: r.result.Seed, HasTraffic: coreCount > 0, Load: r.result.Load}}
	job.Result.Profile.TrafficCoreCount, job.Result.Profile.ServeDuration = coreCount, step.duration
	if previous := recorder.periods[job.FirstPeriod-1]; strings.Contains(previous.Name, string(stepServe)+" ") && previous.TrafficCoreCount == coreCount {
		job.FirstPeriod--
	}
	run := &rebuildRun{environment: r.environment, result: job.Result, machines: recorder.machines}
	run.mayLackMachine = func() bool { return r.faultCount.Load() > 0 || recorder.machines.failingCount.Load() > 0 }
	periods := map[workload.Phase]*Period{}
	err := run.timeJob(ctx, workload.Job{
		Generation: step.generation, PhasePrefix: getPhasePrefix(step.generation), ServeDuration: step.duration,
		OnPhase: func(phase workload.Phase) {
			periods[phase] = recorder.beginPeriod(getPhasePrefix(step.generation)+string(phase), coreCount, phase == workload.PhaseBuild)
		},
	})
	name, end := step.generation+" build and cutover", r.workload.GetTime()
	if serve := periods[workload.PhaseServe]; serve != nil {
		end = serve.Start
	} else {
		name = step.generation + " build, UNFINISHED"
	}
	lateEnds := map[string]history.Time{}
	for address, instant := range run.lastUnhealthyTimes {
		lateEnds[address] = r.convertTime(instant)
	}
	recorder.addTransfer(name, "generation ", periods[workload.PhaseBuild].Start, end, lateEnds)
	if run.mayLackMachine() {
		job.Result.addNote("a machine may have been down, so unreachable replicas and routers were not waited for")
	}
	if err != nil {
		job.Result.NoRateReasons = append(job.Result.NoRateReasons, "the job failed")
	}
	job.LastPeriod = len(recorder.periods) - 1
	r.result.Jobs = append(r.result.Jobs, job)
	return err
}

// computeVerdict requires the figures of periods. A violation anywhere in report counts against the job.
func (j *ScriptJob) computeVerdict(report *history.Report, periods []*Period) {
	own := &history.Report{Rules: report.Rules, Figures: report.SummarizePeriod(periods[j.FirstPeriod].Start, periods[j.LastPeriod].End)}
	for _, period := range periods[j.FirstPeriod : j.LastPeriod+1] {
		name, isPhase := strings.CutPrefix(period.Name, getPhasePrefix(j.Generation))
		if !isPhase {
			name = warmUpPhase
		}
		own.Phases = append(own.Phases, history.PhaseFigures{Name: name, Figures: period.Figures})
	}
	j.Result.Report = own
	j.Result.computeVerdict()
}

func (j *ScriptJob) formatTables() string {
	r := j.Result
	text := fmt.Sprintf("\nThe job of %s, under the live load of %d of %d cores\nFrom create to cutover: %s; then %s until every replica was healthy, and %s until the p99 was within its limit\n",
		j.Generation, r.Profile.TrafficCoreCount, r.Profile.CoreCount, formatDuration(r.Job.CreateToCutover), formatDuration(r.Job.ReplicaWait), formatDuration(r.Job.LatencyWait))
	text += r.Job.formatRows()
	for _, note := range r.Notes {
		text += "Note\t" + note + "\n"
	}
	if r.Report == nil {
		return text
	}
	// A job without a step "serve" before it has no baseline.
	guards := slices.DeleteFunc(slices.Clone(r.Guards), func(guard Guard) bool { return guard.Limit == nil && guard.SampleCount == 0 })
	return text + "\n" + formatGuards(guards) + r.formatRebuildRate()
}
