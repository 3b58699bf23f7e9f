package pressure

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// PagingConcurrencyFactor multiplies GOMAXPROCS and the number of concurrent searches of a paging node. A goroutine that
	// waits for a page fault holds its scheduler thread, unlike one in a system call. See journal/cold-reads.md.
	PagingConcurrencyFactor = 4
	// A node is paging from an interval with startFaultCount major faults, until none has had holdFaultCount for
	// pagingHoldDuration. The thresholds differ because the remedies remove most faults.
	startFaultCount    = 20
	holdFaultCount     = 4
	pagingHoldDuration = 30 * time.Second

	// An interval without throttling raises the worker limit by workerGrowthStep.
	workerGrowthStep = 1.0 / 30
)

// systemCounters are totals since the start of the process or of its cgroups.
type systemCounters struct{ majorFaultCount, throttleCount int64 }

func newSystemReader() func() systemCounters {
	paths := findCgroupFiles("/", "cpu", "cpu.stat")
	return func() systemCounters {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)                     // It fails only for invalid arguments.
		counters := systemCounters{majorFaultCount: int64(usage.Majflt)} //nolint:unconvert // The field has 32 bits on some systems.
		for _, path := range paths {
			statistics, _ := os.ReadFile(path)
			_, rest, _ := bytes.Cut(statistics, []byte("nr_throttled "))
			value, _, _ := bytes.Cut(rest, []byte("\n"))
			count, _ := strconv.ParseInt(string(value), 10, 64)
			counters.throttleCount += count
		}
		return counters
	}
}

// adjustWorkerLimit matters only under a CPU quota, against which SCHED_IDLE does nothing: workers that run at once
// exhaust a period's quota early, and the kernel then stops the requests too.
func (c *Controller) adjustWorkerLimit(isThrottled bool) int {
	if isThrottled {
		c.workerLimit = max(c.workerLimit*decreaseFactor, 1)
	} else {
		c.workerLimit = min(c.workerLimit+workerGrowthStep, float64(c.coreCount))
	}
	return int(c.workerLimit)
}

func (c *Controller) detectPaging(faultCount int64) bool {
	now := time.Now()
	if faultCount >= startFaultCount || faultCount >= holdFaultCount && now.Before(c.pagingUntil) {
		c.pagingUntil = now.Add(pagingHoldDuration)
	}
	return now.Before(c.pagingUntil)
}

func setThreadCount(isPaging bool) {
	switch {
	case isPaging:
		runtime.GOMAXPROCS(GetCoreCount() * PagingConcurrencyFactor)
	case os.Getenv("GOMAXPROCS") != "":
		runtime.GOMAXPROCS(GetCoreCount())
	default:
		// The runtime follows the cgroup's limit again.
		runtime.SetDefaultGOMAXPROCS()
	}
}
