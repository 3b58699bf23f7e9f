package generation

import (
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// A worker of a build takes about 1/workerReserveDivisor of its memory budget.
	workerReserveDivisor = 2
	// The first touches of a smaller index take under half a second.
	minPreparedIndexBytes = 256 << 20
	minFreeCoreShare      = 0.2
)

// maintainPageReserve prepares the memory of the next build, whose first touches would take a third of this process's CPU time
// in that build. It runs until Close. journal/build-cost.md has the measurements.
func (x *Indexer) maintainPageReserve() {
	reserve := &x.cache.Reserve
	defer reserve.Release(math.MaxInt64)
	for ctxtime.TrySleep(x.context, maintenanceInterval) {
		if x.isBusy() {
			continue
		}
		targetBytes := computeReserveTarget(x.countActiveBytes(), x.cache.GetResidentBytes(), pressure.GetWorkerShare())
		if reservedBytes := reserve.GetSize(); targetBytes > reservedBytes {
			// The reserve must evict no stored text from the page cache.
			targetBytes = min(targetBytes, reservedBytes+max(pressure.ReadUnusedBytes(), 0))
		}
		for start := time.Now(); time.Since(start) < preloadInterval && !x.isBusy(); {
			changeBytes := reserve.ResizeByOnePage(targetBytes)
			if changeBytes == 0 || !ctxtime.TrySleep(x.context, time.Duration(max(changeBytes, -changeBytes))*time.Second/memoryBytesPerSecond) {
				break
			}
		}
	}
}

// isBusy keeps the page reserve from taking the last idle cores of requests, and from competing with the build that it serves.
func (x *Indexer) isBusy() bool {
	return x.isScanning() || x.Pressure.GetState().FreeCoreCount < minFreeCoreShare*float64(pressure.GetCoreCount())
}

// GetPageReserveBytes returns the memory that is prepared for the next build.
func (x *Indexer) GetPageReserveBytes() int64 { return x.cache.Reserve.GetSize() }

func (x *Indexer) countActiveBytes() (activeBytes int64) {
	for _, ix := range x.getIndexes() {
		if ix.GetSettings().IsActive {
			activeBytes += ix.files.getTotalBytes()
		}
	}
	return activeBytes
}

// computeReserveTarget returns what a second generation of activeBytes and its workers would add to residentBytes of the index cache.
func computeReserveTarget(activeBytes, residentBytes, workerShareBytes int64) int64 {
	// After a split, activeBytes counts each hard link.
	if activeBytes = min(activeBytes, residentBytes); activeBytes < minPreparedIndexBytes {
		return 0
	}
	return max(2*activeBytes-residentBytes+min(activeBytes, workerShareBytes)/workerReserveDivisor, 0)
}
