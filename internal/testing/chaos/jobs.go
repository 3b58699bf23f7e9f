package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// formatGenerationName names the generation that is active after jobCount main jobs.
func formatGenerationName(jobCount int) string { return fmt.Sprint("g", jobCount+1) }

// planJobs gives the steps of each phase to one of the jobs, so that their number does not change the number of faults.
func (r *run) planJobs(ctx context.Context) []workload.Job {
	random, jobs := rand.New(rand.NewPCG(r.schedule.Seed, 1)), make([]workload.Job, 1+r.schedule.SharingJobCount)
	jobIndexByPhase := map[workload.Phase]int{}
	for _, phase := range slices.Sorted(maps.Keys(r.schedule.Phases)) {
		jobIndexByPhase[phase] = r.schedule.SharingJobCount - random.IntN(max(r.schedule.SharingJobCount, 1))
	}
	for index := range jobs {
		job := &jobs[index]
		*job = workload.Job{Generation: formatGenerationName(index + 1), ProbeGate: true, ServeDuration: r.schedule.ServeDuration, Stages: r.stages}
		if index > 0 {
			job.SharesIndexes, job.SchemeJSON, job.ProbeGate = true, r.drawScheme(random), random.IntN(2) == 0
		}
		dropWindow := drawElement(random, phaseWindows)
		dropDelay := drawLogUniform(random, time.Millisecond, dropWindow.duration)
		job.OnPhase = func(phase workload.Phase) {
			if jobIndexByPhase[phase] == index {
				r.startPhase(ctx, phase)
			}
			if index > 0 && phase == dropWindow.phase {
				r.steps.Go(func() { r.retireGeneration(ctx, formatGenerationName(index-1), dropDelay) })
			}
		}
	}
	return jobs
}

// drawScheme chooses between two analyses, so that most organizations keep the index of one of the two previous generations.
func (r *run) drawScheme(random *rand.Rand) string {
	drawSections := func() string {
		sections, _, _ := strings.Cut(drawElement(random, []string{analysis.InitialSchemeJSON, analysis.BenchmarkSchemeJSON})[1:], `"scorer"`)
		scorer := drawElement(random, []string{`"tfidf"`, `"bm25"`, `"bm25","k1":3,"b":0.2`})
		return fmt.Sprintf(`%s"scorer":{"type":%s,"title_boost":%d}`, sections, scorer, 1+random.IntN(3))
	}
	var overrides []string
	for _, org := range r.workload.GetSource().GetOrgs() {
		if random.IntN(2) == 0 {
			overrides = append(overrides, fmt.Sprintf(`{"orgs":[%q],%s}`, org.Name, drawSections()))
		}
	}
	return fmt.Sprintf(`{%s,"overrides":[%s]}`, drawSections(), strings.Join(overrides, ","))
}

// maxConflictRetries is the number of switches in a job with a rollout, each of which can overtake one request.
const maxConflictRetries = 8

// retireGeneration pauses a generation, unless it is still the rollback target, and drops it. Each follows delay, and excuses nothing.
func (r *run) retireGeneration(ctx context.Context, name string, delay time.Duration) {
	runChange := func(change func(context.Context, string) error) error {
		ctxtime.TrySleep(ctx, delay)
		err := change(ctx, name)
		for retryCount := 0; retryCount < maxConflictRetries && client.HasCode(err, client.CodeEpochConflict); retryCount++ {
			err = change(ctx, name)
		}
		return err
	}
	err := runChange(r.workload.PauseGeneration)
	if err == nil || client.HasCode(err, client.CodeGenerationInUse) {
		err = runChange(r.workload.DropGeneration)
	}
	if err != nil && ctx.Err() == nil {
		r.abort(err)
	}
}
