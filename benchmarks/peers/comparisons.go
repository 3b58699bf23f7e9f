package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/genswitch/genswitch/benchmarks/peers/opensearch"
	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/history"
)

type measureFunc func(context.Context, bench.Config) (figures string, report *history.Report, err error)

// clusterComparison is a measurement of package bench, with the sizes and the peer's settings that
// its flags default to.
type clusterComparison struct {
	name, summary string
	profile       bench.Profile
	index         opensearch.IndexConfig
	measure       measureFunc
	// rehearsals warm the peer's JVMs. Their figures are discarded.
	rehearsals []measureFunc
	// peerProcessorCount is the number of CPUs for which each of the peer's nodes sizes its thread pools.
	peerProcessorCount int
}

func listClusterComparisons() []*clusterComparison {
	small := bench.Profile{Name: "peers", DocumentCount: 50_000, OrgCount: 200, NodeCount: 3, RouterCount: 2, CoreCount: 12,
		LargestOrgPartitionCount: 2, WarmUpDuration: 3 * time.Second, ServeDuration: 4 * time.Second}
	queries, writes := small, small
	queries.DocumentCount, queries.WarmUpDuration = 30_000, 100*time.Second
	writes.DocumentCount, writes.WarmUpDuration, writes.ServeDuration = 30_000, 100*time.Second, 8*time.Second
	job := bench.Profile{Name: "peers", DocumentCount: 100_000, OrgCount: 200, NodeCount: 6, RouterCount: 2, CoreCount: 24,
		LargestOrgPartitionCount: 4, WarmUpDuration: 5 * time.Second, ServeDuration: 2 * time.Second}
	return []*clusterComparison{
		{name: "reindex", summary: "MB per CPU-second of a rebuild without traffic", measure: measureReindex, profile: small,
			index: opensearch.IndexConfig{ShardCount: 3, CopyCount: 1, SliceCount: 3}, rehearsals: []measureFunc{measureReindex}},
		{name: "job", summary: "Seconds from the start of a rebuild to the switch, under the live load", measure: measureJob, profile: job,
			index:      opensearch.IndexConfig{ShardCount: 6, CopyCount: 3, SliceCount: 24, IsSorted: true, HasTermVectors: true, UsesSegmentReplication: true},
			rehearsals: []measureFunc{measureWrites, measureQueries}},
		{name: "queries", summary: "Highest query rate at a p99 of 150 ms, with live edits", measure: measureQueries, profile: queries,
			index: opensearch.IndexConfig{ShardCount: 3, CopyCount: 3, SliceCount: 12, IsSorted: true, HasTermVectors: true,
				UsesSegmentReplication: true, MergesAfterReindex: true},
			rehearsals: []measureFunc{measureQueries}, peerProcessorCount: 4},
		{name: "writes", summary: "Bulk MB/s and durable single edits a second, with two indexes", measure: measureWrites, profile: writes,
			index:      opensearch.IndexConfig{ShardCount: 3, CopyCount: 3, SliceCount: 1, ExtraSettings: map[string]string{"merge_on_flush.enabled": "false"}},
			rehearsals: []measureFunc{measureWrites}, peerProcessorCount: 6},
	}
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f", duration.Seconds()*1000)
}

func getBusyCoreCount(cpuTime, duration time.Duration) float64 {
	return cpuTime.Seconds() / duration.Seconds()
}

func formatBusyCores(step bench.Step) string {
	return fmt.Sprintf("cluster_busy_cores=%.1f generator_busy_cores=%.1f",
		getBusyCoreCount(step.CPU.Nodes+step.CPU.Routers, step.Duration), getBusyCoreCount(step.CPU.LoadGenerator, step.Duration))
}

func measureReindex(ctx context.Context, config bench.Config) (string, *history.Report, error) {
	config.NoTraffic = true
	r, err := bench.RunRebuild(ctx, config)
	if err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("mb_per_cpu_second=%.1f copies=%d mb=%.0f seconds=%.2f",
		r.CPURate, r.ReplicaCount, float64(r.Job.SnapshotBytes)/bytesPerMegabyte, r.Job.CreateToCutover.Seconds()), r.Report, nil
}

func measureJob(ctx context.Context, config bench.Config) (string, *history.Report, error) {
	r, err := bench.RunRebuild(ctx, config)
	if err != nil {
		return "", nil, err
	}
	// The first phase with traffic is the warm-up.
	var warmUp history.Figures
	for _, phase := range r.Report.Phases {
		if warmUp.RequestCount == 0 {
			warmUp = phase.Figures
		}
	}
	all, cpu := r.Report.Figures, r.Resources.RebuildCPU
	return fmt.Sprintf("seconds_to_switch=%.2f mb=%.0f p99_before_ms=%s worst_p99_ms=%s degraded_percent=%.3f rollback_ms=%s cluster_busy_cores=%.1f",
		r.Job.CreateToCutover.Seconds(), float64(r.Job.SnapshotBytes)/bytesPerMegabyte, formatMilliseconds(warmUp.Queries.P99),
		formatMilliseconds(all.WorstWindowP99), 100*all.GetDegradedShare(), formatMilliseconds(r.Job.Rollback),
		getBusyCoreCount(cpu.Nodes+cpu.Routers, r.Job.CreateToCutover)), r.Report, nil
}

func measureQueries(ctx context.Context, config bench.Config) (string, *history.Report, error) {
	r, err := bench.RunQueries(ctx, config, bench.QueryOptions{})
	if err != nil {
		return "", nil, err
	}
	var steps []string
	for _, step := range r.Steps {
		steps = append(steps, fmt.Sprintf("%.0f:%dms:%.1f%%", step.OfferedRate, step.Queries.P99.Milliseconds(), 100*step.GetDegradedShare()))
	}
	return fmt.Sprintf("queries_per_second=%.0f closed_loop=%.0f per_cpu_second=%.0f mean_hits=%.2f %s steps=%s",
		r.HighestRate, r.SaturatedRate, r.CPURate, r.MeanHitCount, formatBusyCores(r.Saturation), strings.Join(steps, ",")), r.Report, nil
}

func measureWrites(ctx context.Context, config bench.Config) (string, *history.Report, error) {
	r, err := bench.RunWrites(ctx, config, 0)
	if err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("edits_per_second=%.0f edit_p99_ms=%s degraded_percent=%.2f %s bulk_mb_per_second=%.1f bulk_mb_per_cpu_second=%.2f",
		r.EditRate, formatMilliseconds(r.Edits.Edits.P99), 100*r.Edits.GetDegradedShare(), formatBusyCores(r.Edits), r.BulkRate, r.BulkCPURate), r.Report, nil
}
