package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// ServingResult is what the results of RunQueries and RunWrites have in common.
type ServingResult struct {
	// Profile has the core count that the cluster really got.
	Profile Profile         `json:"profile"`
	Seed    uint64          `json:"seed"`
	Corpus  string          `json:"corpus"`
	Report  *history.Report `json:"report"`
}

// GetReport returns the verdict on each promise.
func (r *ServingResult) GetReport() *history.Report { return r.Report }

// writeText writes the verdict on each promise, the setup and then tables, whose cells end in tabs.
func (r *ServingResult) writeText(w io.Writer, tables string) error {
	if err := r.Report.WriteText(w); err != nil {
		return err
	}
	p := r.Profile
	return writeTables(w, fmt.Sprintf("\nProfile %s: %d documents, corpus %s, seed %d; %d nodes, %d routers, %d cores\n\n%s",
		p.Name, p.DocumentCount, r.Corpus, r.Seed, p.NodeCount, p.RouterCount, p.CoreCount, tables))
}

// Step is one period of constant traffic.
type Step struct {
	workload.Measurement
	CPU CPUUsage `json:"cpu"`
}

// getRate returns count per second of the step.
func (s Step) getRate(count int) float64 { return float64(count) / s.Duration.Seconds() }

// getCPURate returns count per CPU-second of the cluster, or 0 if that was not measured.
func (s Step) getCPURate(count int) float64 {
	if s.CPU.getClusterTime() == 0 {
		return 0
	}
	return float64(count) / s.CPU.getClusterTime().Seconds()
}

const busyCoreHeadings = "Busy cores: nodes\trouters\tload generator"

func (s Step) formatBusyCores() string {
	seconds := s.Duration.Seconds()
	return fmt.Sprintf("%.1f\t%.1f\t%.1f", s.CPU.Nodes.Seconds()/seconds, s.CPU.Routers.Seconds()/seconds, s.CPU.LoadGenerator.Seconds()/seconds)
}

// servingRun is a started cluster that is driven to saturation.
type servingRun struct {
	*environment
	monitor   *resourceMonitor
	coreCount int
}

// runServing calls measure with a started cluster, checks the history unless measure has, and fills
// in result. Like RunRebuild, it permanently restricts the calling process to the load generator's cores.
func runServing(ctx context.Context, config Config, result *ServingResult, measure func(context.Context, *servingRun) error) error {
	cores, err := config.planCores()
	if err != nil {
		return err
	}
	*result = ServingResult{Profile: config.Profile, Seed: config.Seed, Corpus: cmp.Or(config.CorpusPath, "synthetic")}
	result.Profile.CoreCount = cmp.Or(len(cores.clusterCPUs), config.Profile.CoreCount)
	return runPinned(ctx, config, cores, func(ctx context.Context, e *environment) error {
		result.Profile.DocumentCount = e.workload.GetSource().GetDocumentCount()
		run := &servingRun{environment: e, monitor: e.startResourceMonitor(), coreCount: result.Profile.CoreCount}
		defer run.monitor.stop()
		if err := measure(ctx, run); err != nil {
			return err
		}
		if run.monitor != nil && run.monitor.err != nil {
			return fmt.Errorf("measure CPU time: %w", run.monitor.err)
		}
		if result.Report == nil {
			result.Report, err = e.checkHistory(ctx)
		}
		return err
	})
}

// addGeneration builds the second generation and cuts over. The first stays current.
func (r *servingRun) addGeneration(ctx context.Context) error {
	r.progress.printStep("Building %s and cutting over to it", newGeneration)
	if err := r.buildGeneration(ctx, newGeneration, nil); err != nil {
		return err
	}
	return r.workload.CutOver(ctx, newGeneration)
}

func (r *servingRun) waitUntilBothIndexed(ctx context.Context) error {
	return cmp.Or(r.waitUntilIndexed(ctx, initialGeneration), r.waitUntilIndexed(ctx, newGeneration))
}

// measureStep runs traffic that may overload the cluster, which excuses stale answers but no wrong
// one. A step with edit clients lasts until both generations have indexed its writes.
func (r *servingRun) measureStep(ctx context.Context, name string, traffic workload.Traffic, duration time.Duration) (step Step, err error) {
	r.progress.printStep("%s, for %s", name, duration)
	r.workload.MarkPhase(name)
	defer r.workload.BeginFault("overload")()
	startCPU, start := r.monitor.readCPUUsage(), time.Now()
	if step.Measurement, err = r.workload.MeasureTraffic(ctx, traffic, duration); err != nil {
		return step, err
	}
	if traffic.EditClientCount > 0 {
		err = r.waitUntilBothIndexed(ctx)
	}
	step.Duration = time.Since(start)
	step.CPU = r.monitor.readCPUUsage().subtract(startCPU)
	return step, err
}
