package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// Between two collections the heap may grow by heapGrowthBytesPerCore for each core, which bounds
	// their frequency, within these percentages of the live heap.
	heapGrowthBytesPerCore = 128 << 20
	minGCPercent           = 30
	defaultGCPercent       = 100
	// gcPercentStep makes changes rare, since each one stops the world.
	gcPercentStep     = 10
	gcPercentInterval = 2 * time.Second
)

// limitHeapGrowth lowers the garbage collector's target as the live heap grows, until ctx ends. A large
// heap is mostly the catalog, which has few pointers and is cheap to mark, and doubling it would take
// that memory from the page cache. GOGC overrides it.
func limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; ctxtime.TrySleep(ctx, gcPercentInterval); {
		metrics.Read(liveHeap)
		if percent := computeGCPercent(liveHeap[0].Value.Uint64(), pressure.GetBudgetCoreCount()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

func computeGCPercent(liveBytes uint64, coreCount int) int {
	percent := min(100*heapGrowthBytesPerCore*uint64(coreCount)/max(liveBytes, 1), defaultGCPercent)
	return max(int(percent)/gcPercentStep*gcPercentStep, minGCPercent)
}
