package generation

import (
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// A worker of a build takes about 1/workerReserveDivisor of its memory budget.
const workerReserveDivisor = 2

// maintainPageReserve prepares the memory of the next build, whose first touches would take a third of this process's CPU time
// in that build. It runs until Close. journal/build-cost.md has the measurements.
func (x *Indexer) maintainPageReserve() {
	reserve := &x.cache.Reserve
	defer reserve.Release(math.MaxInt64)
	for ctxtime.TrySleep(x.context, maintenanceInterval) {
		if x.isScanning() {
			continue
		}
		targetBytes := x.computeReserveTarget(pressure.ReadUnusedBytes())
		for start := time.Now(); time.Since(start) < preloadInterval && !x.isScanning(); {
			changeBytes := reserve.ResizeByOnePage(targetBytes)
			if changeBytes == 0 || !ctxtime.TrySleep(x.context, time.Duration(max(changeBytes, -changeBytes))*time.Second/memoryBytesPerSecond) {
				break
			}
		}
	}
}

// GetPageReserveBytes returns the memory that is prepared for the next build.
func (x *Indexer) GetPageReserveBytes() int64 { return x.cache.Reserve.GetSize() }

// computeReserveTarget returns what a second generation of the active one's size and its workers would add to the index cache.
// The reserve grows by unusedBytes at most, so it evicts no stored text from the page cache.
func (x *Indexer) computeReserveTarget(unusedBytes int64) int64 {
	var activeBytes int64
	for _, ix := range x.getIndexes() {
		if ix.GetSettings().IsActive {
			activeBytes += ix.files.getTotalBytes()
		}
	}
	missingBytes := min(activeBytes, 2*activeBytes-x.cache.GetResidentBytes()) + min(activeBytes, pressure.GetWorkerShare())/workerReserveDivisor
	return min(missingBytes, x.cache.Reserve.GetSize()+max(unusedBytes, 0))
}
