package router

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// A router's goroutines run for microseconds. While a processor is idle, the Go scheduler wakes a thread for each,
// which costs more than their work. So a router has only the processors that its load needs (journal/router-cpu.md).
const (
	processorSampleInterval = 100 * time.Millisecond
	// The count doubles after one sample above either of these, for each processor.
	maxProcessorUtilization = 0.85
	maxRunnableGoroutines   = 16
	// After processorWindowSamples others, it falls to what their mean needs at targetProcessorUtilization.
	processorWindowSamples     = 10
	targetProcessorUtilization = 0.7
	// With several processors, the same requests take multiprocessorOverhead times the CPU time that they take with one.
	multiprocessorOverhead = 1.5
	// largeRequestBytes of text take one processor for about 10 ms.
	largeRequestBytes = 1 << 20
)

// processorScaler chooses GOMAXPROCS.
type processorScaler struct {
	sampleCount int
	busyCoreSum float64
}

func (s *processorScaler) computeCount(currentCount int, busyCores float64, runnableCount int) int {
	if busyCores > maxProcessorUtilization*float64(currentCount) || runnableCount > maxRunnableGoroutines*currentCount {
		*s = processorScaler{}
		return 2 * currentCount
	}
	s.sampleCount++
	s.busyCoreSum += busyCores
	if s.sampleCount < processorWindowSamples {
		return currentCount
	}
	neededCount := s.busyCoreSum / processorWindowSamples / targetProcessorUtilization
	if *s = (processorScaler{}); neededCount <= multiprocessorOverhead {
		return 1
	}
	return min(int(math.Ceil(neededCount)), currentCount)
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// scaleProcessors keeps GOMAXPROCS between 1 and its usual value until ctx ends. A signal on largeRequests
// restores the usual value at once.
func scaleProcessors(ctx context.Context, largeRequests <-chan struct{}) {
	var scaler processorScaler
	maxCount := runtime.GOMAXPROCS(0)
	restoreMaxCount := func() {
		if os.Getenv("GOMAXPROCS") == "" {
			// This also follows a changed cgroup limit.
			runtime.SetDefaultGOMAXPROCS()
			maxCount = runtime.GOMAXPROCS(0)
		} else {
			runtime.GOMAXPROCS(maxCount)
		}
	}
	defer restoreMaxCount()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		startTime, startCPUTime := time.Now(), readProcessCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-largeRequests:
			scaler = processorScaler{}
			if runtime.GOMAXPROCS(0) < maxCount {
				restoreMaxCount()
			}
			continue
		case <-time.After(processorSampleInterval):
		}
		metrics.Read(runnable)
		busyCores, currentCount := float64(readProcessCPUTime()-startCPUTime)/float64(time.Since(startTime)), runtime.GOMAXPROCS(0)
		switch count := min(scaler.computeCount(currentCount, busyCores, int(runnable[0].Value.Uint64())), max(maxCount, currentCount)); count {
		case currentCount:
		case maxCount:
			restoreMaxCount()
		default:
			runtime.GOMAXPROCS(count)
		}
	}
}

// announceLargeRequest keeps small requests from waiting for the only processor while a large one computes.
func (s *server) announceLargeRequest() {
	select {
	case s.largeRequests <- struct{}{}:
	default:
	}
}
