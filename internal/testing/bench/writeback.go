package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	writebackPollInterval = 500 * time.Millisecond
	unsyncedBytesMetric   = "genswitch_node_unsynced_index_bytes"
)

// Writeback is the disk work that a build has left for after the cutover.
type Writeback struct {
	Bytes    int64         `json:"bytes"`
	Duration time.Duration `json:"duration_ns"`
	// RemainingBytes were still unsynced when the job ended.
	RemainingBytes int64 `json:"remaining_bytes,omitempty"`
}

// measureWriteback must be called at the cutover. It returns nil for an external cluster without monitors. For one
// with them, it ends with jobCtx, since a machine that is down keeps its last figure.
func (r *rebuildRun) measureWriteback(ctx, jobCtx context.Context) (writeback *Writeback, err error) {
	if r.cluster == nil && len(r.config.MonitorAddresses) == 0 {
		return nil, nil
	}
	writeback = &Writeback{}
	for start := time.Now(); err == nil; writeback.Duration = time.Since(start) {
		var byteCount int64
		if byteCount, err = r.sumUnsyncedBytes(ctx); byteCount == 0 {
			break
		}
		if writeback.Bytes = max(writeback.Bytes, byteCount); r.cluster == nil && jobCtx.Err() != nil {
			writeback.RemainingBytes = byteCount
			break
		}
		err = ctxtime.Sleep(ctx, writebackPollInterval)
	}
	return writeback, err
}

func (r *rebuildRun) sumUnsyncedBytes(ctx context.Context) (sum int64, _ error) {
	if r.cluster == nil {
		return int64(r.machines.sumMetric(unsyncedBytesMetric)), nil
	}
	for _, node := range r.cluster.Nodes {
		if node.Address == r.killedAddress {
			continue
		}
		metrics, err := fetchMetrics(ctx, node.MetricsAddress)
		if err != nil {
			return 0, fmt.Errorf("read the unsynced bytes of %s: %w", node.Name, err)
		}
		// A release without the metric syncs each file before it uses it.
		sum += int64(metrics[unsyncedBytesMetric])
	}
	return sum, nil
}

func (w *Writeback) formatRow() string {
	if w == nil {
		return "Deferred\tnot measured: see the nodes' genswitch_node_unsynced_index_bytes\n"
	}
	if w.RemainingBytes > 0 {
		return fmt.Sprintf("Deferred\t%s of index files were unsynced at the cutover, and %s still %s later\n", formatMegabytes(w.Bytes), formatMegabytes(w.RemainingBytes), formatDuration(w.Duration))
	}
	return fmt.Sprintf("Deferred\t%s of index files were synced in the %s after the cutover\n", formatMegabytes(w.Bytes), formatDuration(w.Duration))
}
