package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// SchemeChange is one rebuild of RunSharing, from the creation of its generation to the cutover.
type SchemeChange struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	// CPUTime is that of a local cluster, less what the live traffic took just before.
	CPUTime time.Duration `json:"cpu_ns"`
	// TextBytes and DiskBytes are those of the indexes that are not shared.
	TextBytes uint64 `json:"text_bytes"`
	DiskBytes uint64 `json:"disk_bytes"`
}

// SharingResult is the outcome of RunSharing.
type SharingResult struct {
	StressResult
	Changes []SchemeChange `json:"changes"`
}

// RunSharing rebuilds in full, then changes only the scorer, and then the analyzer for 1% of the documents, all under live traffic.
func RunSharing(ctx context.Context, config Config) (*SharingResult, error) {
	result := &SharingResult{}
	if err := result.runPreparedUnderTraffic(ctx, config, liveProbeShare, waitForLoadMerges, result.measureChanges); err != nil {
		return nil, err
	}
	result.addServiceGuards()
	return result, nil
}

// waitForLoadMerges keeps the merges that follow the load out of the CPU baseline of the first rebuild.
func waitForLoadMerges(ctx context.Context, e *environment) error {
	e.progress.printStep("Waiting for merges")
	monitor := e.startResourceMonitor()
	defer monitor.stop()
	if !monitor.waitUntilIdle(ctx) && ctx.Err() == nil {
		e.progress.printStep("The cluster is still busy %s after the load, so the CPU times will be too low", idleTimeout)
	}
	return ctx.Err()
}

// addServiceGuards judges the serving after the cutovers, and the whole run. A rebuild may be too short to have a request of its own.
func (r *SharingResult) addServiceGuards() {
	phase := string(workload.PhaseServe)
	r.addGuards(newServiceGuards(phase, phase, findPhase(r.Report, phase))...)
	r.addGuards(newServiceGuards("all_phases", "all phases", r.Report.Figures)...)
}

func (r *SharingResult) measureChanges(ctx context.Context, e *environment) error {
	full, err := analysis.ParseScheme([]byte(analysis.BenchmarkSchemeJSON))
	if err != nil {
		return err
	}
	rescored := *full
	rescored.Scorer.TitleBoost++
	german, overridden := rescored, rescored
	german.Analyzer.Filters = []string{"split_identifiers", "lowercase", "fold_accents", "stem_german"}
	overridden.Overrides = []analysis.Override{{Orgs: selectOnePercent(e.workload.GetSource()), Scheme: &german}}
	monitor := e.startResourceMonitor()
	defer monitor.stop()
	ctxtime.TrySleep(ctx, e.config.Profile.WarmUpDuration)
	previousName := initialGeneration
	r.Changes = []SchemeChange{{Name: "full"}, {Name: "scorer"}, {Name: "override"}}
	for i, scheme := range []*analysis.Scheme{full, &rescored, &overridden} {
		if err := r.Changes[i].measureRebuild(ctx, e, monitor, scheme); err != nil {
			return err
		}
		e.workload.MarkPhase(string(workload.PhaseServe))
		if err := e.workload.DropGeneration(ctx, previousName); err != nil {
			return err
		}
		previousName = r.Changes[i].Name
		ctxtime.TrySleep(ctx, e.config.Profile.ServeDuration)
	}
	return ctx.Err()
}

// selectOnePercent returns sorted organizations with about 1% of the documents, and at least the smallest one.
func selectOnePercent(source corpus.Source) (names []string) {
	orgs := slices.SortedFunc(slices.Values(source.GetOrgs()), func(a, b corpus.Org) int { return b.DocumentCount - a.DocumentCount })
	remainingCount := source.GetDocumentCount() / 100
	for i, org := range orgs {
		if org.DocumentCount <= remainingCount || len(names) == 0 && i == len(orgs)-1 {
			names, remainingCount = append(names, org.Name), remainingCount-org.DocumentCount
		}
	}
	slices.Sort(names)
	return names
}

func (c *SchemeChange) measureRebuild(ctx context.Context, e *environment, monitor *resourceMonitor, scheme *analysis.Scheme) error {
	baselineStart, baselineCPU := time.Now(), monitor.readCPUUsage()
	ctxtime.TrySleep(ctx, e.config.Profile.ServeDuration)
	e.progress.printStep("Building the generation %q", c.Name)
	e.workload.MarkPhase(c.Name)
	start, startCPU := time.Now(), monitor.readCPUUsage()
	if err := e.workload.SendCreateRequest(ctx, client.CreateGenerationRequest{Name: c.Name, Scheme: scheme.EncodeJSON()}); err != nil {
		return err
	}
	if _, err := e.workload.WaitUntilReady(ctx, c.Name, e.showBuildProgress); err != nil {
		return err
	}
	if err := e.workload.CutOver(ctx, c.Name); err != nil {
		return err
	}
	c.Duration = time.Since(start)
	servingCores := startCPU.subtract(baselineCPU).getClusterTime().Seconds() / start.Sub(baselineStart).Seconds()
	c.CPUTime = max(0, monitor.readCPUUsage().subtract(startCPU).getClusterTime()-time.Duration(servingCores*float64(c.Duration)))
	generation, err := e.client.GetGeneration(ctx, c.Name)
	if err == nil {
		c.TextBytes, c.DiskBytes = generation.Progress.BytesTotal-generation.Progress.BytesShared, generation.DiskBytes
	}
	return err
}

// WriteText writes the result as tables.
func (r *SharingResult) WriteText(w io.Writer) error {
	details := "Change\tCreate to cutover\tCPU time\tIndexed text\tNew files\n"
	for _, c := range r.Changes {
		details += fmt.Sprintf("%s\t%s\t%s\t%s\t%s\n", c.Name, formatDuration(c.Duration), formatDuration(c.CPUTime), formatMegabytes(c.TextBytes), formatMegabytes(c.DiskBytes))
	}
	return r.writeText(w, r.Report.Phases, details)
}
