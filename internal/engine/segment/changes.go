package segment

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The bytes of a mapping change only if the file is written, or if the kernel reads an evicted page from the
// disk again. Both are counted for the whole process, so a segment needs no further check while the count is
// the one from before its last verification.

// diskPrefetchCount counts the prefetches that have read from the disk. Their pages cause no major fault.
var diskPrefetchCount atomic.Uint64

// lastChangeCount is a recent result of countChanges.
var lastChangeCount atomic.Uint64

func getResourceUsage() (usage unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage
}

// countChanges returns a positive number that rises whenever a mapping may have changed.
func countChanges() uint64 {
	count := 1 + uint64(getResourceUsage().Majflt) + diskPrefetchCount.Load() + countWrites()
	if count > lastChangeCount.Load() {
		lastChangeCount.Store(count)
	}
	return count
}

// countDiskReads calls prefetch, and counts it as a change if it may have read from the disk.
func countDiskReads(prefetch func()) {
	blockCount := getResourceUsage().Inblock
	if prefetch(); getResourceUsage().Inblock != blockCount {
		diskPrefetchCount.Add(1)
	}
}
