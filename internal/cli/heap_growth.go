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
	// their frequency, within these percentages of the live heap. Under a low limit it gets 1/heapGrowthDivisor of that.
	heapGrowthDivisor      = 16
	heapGrowthBytesPerCore = 128 << 20
	minGCPercent           = 30
	defaultGCPercent       = 100
	// gcPercentStep makes changes rare, since each one stops the world.
	gcPercentStep     = 10
	gcPercentInterval = 2 * time.Second
)

// getNodeHeapBytes returns the size of a node's heap from which limitHeapGrowth slows its growth.
func getNodeHeapBytes() int64 {
	return 2 * int64(pressure.GetBudgetCoreCount()) * heapGrowthBytesPerCore
}

// limitHeapGrowth lowers the garbage collector's target as the live heap grows, until ctx ends. A large
// heap is mostly the catalog, which has few pointers and is cheap to mark, and doubling it would take
// that memory from the index cache. GOGC overrides it.
func limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	growthBytes := min(int64(pressure.GetCoreCount())*heapGrowthBytesPerCore, pressure.GetMemoryLimit()/heapGrowthDivisor)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; ctxtime.TrySleep(ctx, gcPercentInterval); {
		metrics.Read(liveHeap)
		if percent := computeGCPercent(liveHeap[0].Value.Uint64(), uint64(growthBytes)); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

func computeGCPercent(liveBytes, growthBytes uint64) int {
	percent := min(100*growthBytes/max(liveBytes, 1), defaultGCPercent)
	return max(int(percent)/gcPercentStep*gcPercentStep, minGCPercent)
}
