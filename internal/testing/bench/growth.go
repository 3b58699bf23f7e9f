package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	growthPhase = "growth"
	servePhase  = "serve"
)

// GrowthResult is the outcome of RunGrowth.
type GrowthResult struct {
	Profile             Profile     `json:"profile"`
	Seed                uint64      `json:"seed"`
	Load                LoadFigures `json:"load"`
	LoadCPU             CPUUsage    `json:"load_cpu"`
	FinalPartitionCount int         `json:"final_partitions"`
	// Report has the phases "growth" and "serve".
	Report *history.Report `json:"report"`
}

// GetReport returns the verdict on the run's history.
func (r *GrowthResult) GetReport() *history.Report { return r.Report }

// RunGrowth loads a new cluster under traffic's queries, which lets its partitions split by
// themselves. It then serves all of traffic, and checks every answer.
func RunGrowth(ctx context.Context, config Config, traffic workload.Traffic) (*GrowthResult, error) {
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	config.LoadQueriesPerSecond = traffic.QueriesPerSecond
	result := &GrowthResult{Profile: config.Profile, Seed: config.Seed}
	err = runPinned(ctx, config, cores, func(ctx context.Context, e *environment) error {
		return result.measureGrowth(ctx, e, traffic)
	})
	return result, err
}

func (r *GrowthResult) measureGrowth(ctx context.Context, e *environment, traffic workload.Traffic) error {
	cluster, err := e.client.GetCluster(ctx)
	if err != nil {
		return fmt.Errorf("describe the cluster: %w", err)
	}
	r.Profile.NodeCount, r.Profile.PartitionCount = len(cluster.Nodes), len(cluster.Partitions)
	monitor := e.startResourceMonitor()
	defer monitor.stop()
	startCPU := monitor.readCPUUsage()
	e.workload.MarkPhase(growthPhase)
	if r.Load, err = e.loadWithRevocations(ctx, traffic.PermissionChangesPerSecond); err != nil {
		return err
	}
	r.LoadCPU = monitor.readCPUUsage().subtract(startCPU)

	stopTraffic := e.startTraffic(ctx, traffic)
	e.workload.MarkPhase(servePhase)
	err = ctxtime.Sleep(ctx, r.Profile.ServeDuration)
	if stopTraffic(); err != nil {
		return err
	}
	if cluster, err = e.client.GetCluster(ctx); err != nil {
		return fmt.Errorf("describe the cluster: %w", err)
	}
	r.FinalPartitionCount = len(cluster.Partitions)
	r.Report, err = e.checkHistory(ctx)
	return err
}

// WriteText writes the result for a terminal.
func (r *GrowthResult) WriteText(w io.Writer) error {
	var text strings.Builder
	formatLatency := func(latency history.Latency) string {
		return fmt.Sprintf("%d, p50 %s, p99 %s, max %s", latency.Count, formatDuration(latency.P50), formatDuration(latency.P99), formatDuration(latency.Max))
	}
	p := r.Profile
	fmt.Fprintf(&text, "\n%d documents of %d organizations on %d nodes and %d cores, seed %d\n", p.DocumentCount, p.OrgCount, p.NodeCount, p.CoreCount, r.Seed)
	fmt.Fprintf(&text, "Partitions: %d at the start, %d at the end\n", p.PartitionCount, r.FinalPartitionCount)
	fmt.Fprintf(&text, "Load: %s in %s, %.0f documents/s, %.1f MB/s\n", formatMegabytes(r.Load.TextBytes), r.Load.Duration.Round(100*time.Millisecond),
		float64(p.DocumentCount)/r.Load.Duration.Seconds(), r.Load.MegabytesPerSecond)
	if used := r.LoadCPU.getClusterTime(); used > 0 {
		fmt.Fprintf(&text, "CPU of the cluster during the load: %.0f s\n", used.Seconds())
	}
	fmt.Fprintf(&text, "Revocations during the load: %s; %d failed\n", formatLatency(r.Load.Revocations.Latency), r.Load.Revocations.FailedCount)
	for _, phase := range r.Report.Phases {
		if phase.Name == growthPhase || phase.Name == servePhase {
			fmt.Fprintf(&text, "Phase %s: queries %s; edits %s; %d stale, %d refused, %d failed\n", phase.Name,
				formatLatency(phase.Queries), formatLatency(phase.Edits), phase.StaleCount, phase.RefusedCount, phase.FailedCount)
		}
	}
	if _, err := io.WriteString(w, text.String()+"\n"); err != nil {
		return err
	}
	return r.Report.WriteText(w)
}
