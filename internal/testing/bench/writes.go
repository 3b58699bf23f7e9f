package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	editClientsPerCore = 32
	// editProbeShare keeps the cost of the probes small beside that of the edits.
	editProbeShare = 0.005
)

// WriteResult is the outcome of RunWrites. Each rate runs until both generations have indexed the writes.
type WriteResult struct {
	// BulkRate is in MB of titles and bodies a second.
	BulkRate float64 `json:"bulk_mb_per_second"`
	// BulkCPURate counts CPU time until the cluster is idle, so it includes merges.
	BulkCPURate float64 `json:"bulk_mb_per_cpu_second,omitempty"`
	// EditRate counts acknowledged puts and deletes.
	EditRate    float64 `json:"edits_per_second"`
	EditCPURate float64 `json:"edits_per_cpu_second,omitempty"`
	Bulk        Step    `json:"bulk"`
	Edits       Step    `json:"edits"`
	ClientCount int     `json:"edit_clients"`
	ServingResult
}

// RunWrites measures the bulk load and then single edits from clientCount closed-loop clients, with
// two current generations. A clientCount of 0 selects editClientsPerCore for each core.
func RunWrites(ctx context.Context, config Config, clientCount int) (*WriteResult, error) {
	result := new(WriteResult)
	return result, runServing(ctx, config, &result.ServingResult, func(ctx context.Context, run *servingRun) error {
		result.ClientCount = cmp.Or(clientCount, editClientsPerCore*run.coreCount)
		if err := run.addGeneration(ctx); err != nil {
			return err
		}
		if err := result.measureBulkLoad(ctx, run); err != nil {
			return err
		}
		return result.measureEdits(ctx, run)
	})
}

func (r *WriteResult) measureBulkLoad(ctx context.Context, run *servingRun) error {
	startCPU, start := run.monitor.readCPUUsage(), time.Now()
	loaded, err := run.loadCorpus(ctx)
	if err != nil {
		return err
	}
	if err := run.waitUntilBothIndexed(ctx); err != nil {
		return err
	}
	r.Bulk.Duration = time.Since(start)
	r.Bulk.CPU = run.monitor.readCPUUsage().subtract(startCPU)
	run.monitor.waitUntilIdle(ctx)
	r.BulkRate = getMegabyteRate(loaded.TextBytes, r.Bulk.Duration)
	r.BulkCPURate = getMegabyteRate(loaded.TextBytes, run.monitor.readCPUUsage().subtract(startCPU).getClusterTime())
	return nil
}

func (r *WriteResult) measureEdits(ctx context.Context, run *servingRun) (err error) {
	traffic := workload.Traffic{EditClientCount: r.ClientCount, ProbeShare: editProbeShare}
	if _, err := run.measureStep(ctx, "Warming up", traffic, r.Profile.WarmUpDuration); err != nil {
		return err
	}
	if r.Edits, err = run.measureStep(ctx, "Closed-loop edits", traffic, r.Profile.ServeDuration); err != nil {
		return err
	}
	r.EditRate, r.EditCPURate = r.Edits.getRate(r.Edits.Edits.Count), r.Edits.getCPURate(r.Edits.Edits.Count)
	return nil
}

// WriteText writes the result as tables. The rates come last.
func (r *WriteResult) WriteText(w io.Writer) error {
	latency := r.Edits.Edits
	return r.writeText(w, "Step\tDuration\t"+busyCoreHeadings+"\n"+
		fmt.Sprintf("Bulk load\t%s\t%s\n", formatDuration(r.Bulk.Duration), r.Bulk.formatBusyCores())+
		fmt.Sprintf("Edits\t%s\t%s\n", formatDuration(r.Edits.Duration), r.Edits.formatBusyCores())+
		fmt.Sprintf("\nBulk load: %.1f MB/s, %.1f MB per CPU-second\n", r.BulkRate, r.BulkCPURate)+
		fmt.Sprintf("Durable edits: %.0f a second, %.0f per CPU-second; %d clients, p50 %s, p99 %s, %.2f%% refused or failed\n",
			r.EditRate, r.EditCPURate, r.ClientCount, formatDuration(latency.P50), formatDuration(latency.P99), 100*r.Edits.GetDegradedShare()))
}
