package pressure

import (
	"bytes"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"time"
)

const (
	// A Yielder reads the clock at every callsPerClockRead-th call, and may sleep once in each sliceDuration.
	callsPerClockRead = 128
	sliceDuration     = 2 * time.Millisecond
	// From its start, it lets the runtime poll the network after each pollInterval. On a saturated node it
	// then runs for 1/pollWaitDivisor of the time that it has waited, up to sliceDuration.
	pollInterval    = 300 * time.Microsecond
	pollWaitDivisor = 4
	// A loop that ends within initialRunDuration never sleeps, as in a build of long documents.
	initialRunDuration = 10 * time.Millisecond
	// It sleeps for delayFactor times the slice's run queue delay, and at most maxYieldSleep, so the loop
	// ends on any machine.
	delayFactor   = 2
	maxYieldSleep = 10 * time.Millisecond
	minSleep      = time.Millisecond
)

// RunInBackground calls task, which computes for milliseconds at a time. Such tasks get a quarter of the cores, because
// the Go runtime polls the network only every 10 ms while all its processors are busy (journal/stalling-machines.md).
func (c *Controller) RunInBackground(task func()) {
	c.backgroundSlots <- struct{}{}
	defer func() { <-c.backgroundSlots }()
	task()
}

// Yielder makes a long loop in the node's process leave the cores to requests. The loop has the
// priority of requests, so when its thread waits for a core, theirs do too. It then sleeps in
// proportion to that wait, and for as long as goroutines wait.
// While any core is idle it never sleeps. The zero value is ready for use by
// one goroutine, which must hold no lock that a request needs. journal/wide-profile.md has the measurements.
type Yielder struct {
	// SleepFactor makes a loop that nothing waits for also sleep that many times as long as it runs, even on an idle machine.
	SleepFactor int

	callCount int
	pollTime  time.Time
	start     threadSample
}

// threadSample is the state of the calling thread at one time.
type threadSample struct {
	time   time.Time
	thread string
	// delay is the total time that the thread has been runnable without a core.
	delay time.Duration
}

// Yield must be called after each step of the loop, such as one document. A nil Yielder never sleeps.
func (y *Yielder) Yield() {
	if y == nil {
		return
	}
	if y.callCount++; y.callCount%callsPerClockRead == 0 {
		y.YieldAfterLongStep()
	}
}

// YieldAfterLongStep is Yield for steps of about a millisecond.
func (y *Yielder) YieldAfterLongStep() {
	if y.waitForPollIfDue(); time.Since(y.start.time) < sliceDuration {
		return
	}
	if y.start.time.IsZero() {
		y.start.time = time.Now().Add(initialRunDuration)
		return
	}
	end := sampleThread()
	if duration := computeSleep(y.start, end) + time.Duration(y.SleepFactor)*sliceDuration; duration > 0 || hasWaitingGoroutines() {
		// Requests arrive in bursts, so the length of their queue says little about how long it will last.
		time.Sleep(max(duration, minSleep))
		for time.Since(end.time) < maxYieldSleep && hasWaitingGoroutines() {
			time.Sleep(minSleep)
		}
		end = sampleThread()
	}
	y.start = end
}

// waitForPollIfDue matters because a build or a gate starts the loops of all partitions at once.
func (y *Yielder) waitForPollIfDue() {
	start := time.Now()
	if start.Before(y.pollTime) {
		return
	}
	if !y.pollTime.IsZero() {
		_ = yieldToPoller() // Without a pipe, the loop only sleeps.
	}
	y.pollTime = time.Now().Add(min(max(pollInterval, time.Since(start)/pollWaitDivisor), sliceDuration))
}

func computeSleep(start, end threadSample) time.Duration {
	if start.thread != end.thread {
		return 0
	}
	if duration := min(delayFactor*(end.delay-start.delay), maxYieldSleep); duration >= minSleep {
		return duration
	}
	return 0
}

// hasWaitingGoroutines covers the requests that wait for a core, in the kernel or in the Go scheduler.
func hasWaitingGoroutines() bool { return countActiveGoroutines() > GetCoreCount() }

func countActiveGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// sampleThread returns a delay of 0 where the kernel does not report it.
func sampleThread() threadSample {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, _ := os.Readlink("/proc/thread-self")
	sample := threadSample{time: time.Now(), thread: thread}
	// The fields are the running time and the delay in nanoseconds, and the number of time slices.
	content, _ := os.ReadFile("/proc/thread-self/schedstat")
	if fields := bytes.Fields(content); len(fields) > 1 {
		nanoseconds, _ := strconv.ParseInt(string(fields[1]), 10, 64)
		sample.delay = time.Duration(nanoseconds)
	}
	return sample
}
