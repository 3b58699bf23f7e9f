// Package paging detects that a node's searches read their mapped segments from the disk, which the
// node then compensates for. journal/cold-reads.md has the measurements.
package paging

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ConcurrencyFactor multiplies GOMAXPROCS and the number of concurrent searches of a paging node.
	// A goroutine that waits for a page fault holds its scheduler thread, unlike one in a system call.
	ConcurrencyFactor = 4

	sampleInterval = 100 * time.Millisecond
	// A node is paging from a sample with startFaultCount major faults, until none has had
	// holdFaultCount for holdDuration. The thresholds differ because the remedies remove most faults.
	startFaultCount = 20
	holdFaultCount  = 4
	holdDuration    = 30 * time.Second
)

// getBaseThreadCount returns GOMAXPROCS as it was before any Monitor changed it.
var getBaseThreadCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// Monitor samples the major page faults of this process. The zero value reports no paging.
type Monitor struct {
	isPaging atomic.Bool
}

// IsPaging reports whether the process has recently had many major faults.
func (m *Monitor) IsPaging() bool { return m.isPaging.Load() }

// Run samples until stop is closed, and raises GOMAXPROCS while the process is paging.
func (m *Monitor) Run(stop <-chan struct{}) { m.runSampler(stop, readMajorFaultCount, setThreadCount) }

func (m *Monitor) runSampler(stop <-chan struct{}, readFaultCount func() int64, onChange func(isPaging bool)) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var holdUntil time.Time
	for previousCount := readFaultCount(); ; {
		select {
		case <-stop:
			return
		case now := <-ticker.C:
			faultCount := readFaultCount()
			if count := faultCount - previousCount; count >= startFaultCount || count >= holdFaultCount && m.IsPaging() {
				holdUntil = now.Add(holdDuration)
			}
			previousCount = faultCount
			if isPaging := now.Before(holdUntil); m.isPaging.Swap(isPaging) != isPaging {
				onChange(isPaging)
			}
		}
	}
}

func readMajorFaultCount() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return int64(usage.Majflt)                   //nolint:unconvert // The field has 32 bits on some systems.
}

func setThreadCount(isPaging bool) {
	threadCount := getBaseThreadCount()
	if isPaging {
		threadCount *= ConcurrencyFactor
	}
	runtime.GOMAXPROCS(threadCount)
}
