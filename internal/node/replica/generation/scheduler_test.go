package generation

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// submitTimedJob queues a task that takes a second for each MiB, and calls onStart with the cost of the running ones.
func submitTimedJob(s *scheduler, flow string, cost int64, done *sync.WaitGroup, onStart func(runningCost int64)) {
	done.Add(1)
	s.submitJob(job{taskClass, flow, cost, func() {
		defer done.Done()
		s.mutex.Lock()
		onStart(s.queues[taskClass].runningCost)
		s.mutex.Unlock()
		time.Sleep(time.Duration(cost) * time.Second >> 20)
	}})
}

func TestLargeDocumentsOfManyOrganizationsAreBoundedAndDoNotDelayASmallTask(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const coreCount = 6
		s := startScheduler(coreCount, func() int { return coreCount }, func() int { return coreCount })
		defer s.close()
		var done sync.WaitGroup
		var maxCost int64
		for i := range 48 {
			submitTimedJob(s, fmt.Sprint("large", i%24), 8<<20, &done, func(cost int64) { maxCost = max(maxCost, cost) })
		}
		time.Sleep(time.Second)
		start, delay := time.Now(), time.Duration(0)
		submitTimedJob(s, "small", 64<<10, &done, func(int64) { delay = time.Since(start) })
		if done.Wait(); delay != 0 || maxCost != coreCount*taskBytesPerCore {
			t.Errorf("delay = %s, maxCost = %d, expected 0 and %d", delay, maxCost, coreCount*taskBytesPerCore)
		}
	})
}

func TestOrganizationsGetEqualSharesWhateverTheirTaskSizes(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := startScheduler(4, func() int { return 1 }, func() int { return 1 })
		defer s.close()
		var done sync.WaitGroup
		var lead, maxLead int64
		for sign, cost := range map[int64]int64{1: 4 << 20, -1: 256 << 10} {
			for range (64 << 20) / cost {
				submitTimedJob(s, fmt.Sprint(sign), cost, &done, func(int64) {
					lead += sign * cost
					maxLead = max(maxLead, lead, -lead)
				})
			}
		}
		if done.Wait(); maxLead > 8<<20 {
			t.Errorf("one organization was %d bytes ahead, expected at most two large tasks", maxLead)
		}
	})
}

func TestQueuedLargeTasksRefuseOnlyLargeTexts(t *testing.T) {
	f := newFixture(t)
	f.reopenGeneration(true)
	f.occupyClasses(taskClass)
	const largeBytes = 2 * taskBytesPerCore
	if !f.indexer.HasCapacityForText(largeBytes) {
		t.Error("a large text is refused while no task is queued")
	}
	for i := range f.indexer.scheduler.queues[taskClass].maxRunningCount {
		f.indexer.scheduler.submitJob(job{taskClass, fmt.Sprint(i), largeBytes, func() {}})
	}
	if large, small := f.indexer.HasCapacityForText(largeBytes), f.indexer.HasCapacityForText(largeBytes/8); large || !small {
		t.Errorf("HasCapacityForText is %t for a large text and %t for a small one, expected false and true", large, small)
	}
}

func TestScansGetWorkersInProportionToTheirText(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const coreCount = 16
		s := startScheduler(coreCount, func() int { return coreCount }, func() int { return coreCount })
		defer s.close()
		released := make(chan struct{})
		defer close(released)
		for range 4 * coreCount {
			s.submitJob(job{class: unitClass, run: func() { <-released }})
		}
		checkRunningCount := func(state string, expected int) {
			synctest.Wait()
			if actual := s.queues[unitClass].runningCount; actual != expected {
				t.Errorf("%s: runningCount = %d, expected %d", state, actual, expected)
			}
		}
		finishJobs := func() {
			for range coreCount {
				released <- struct{}{}
			}
		}
		s.getCoreShare = func() int { return 1 }
		s.registerScan(scanBytesPerWorker / 2)
		checkRunningCount("one small scan", 1)
		s.registerScan(2 * scanBytesPerWorker)
		checkRunningCount("two scans", 3)
		s.registerScan(100 * scanBytesPerWorker)
		checkRunningCount("with a large scan", coreCount)
		s.unregisterScan()
		s.unregisterScan()
		finishJobs()
		checkRunningCount("one scan remaining", coreCount)
		s.unregisterScan()
		s.registerScan(scanBytesPerWorker)
		finishJobs()
		checkRunningCount("a later build", 2)
		s.unregisterScan()
		s.getCoreShare = func() int { return 4 }
		s.registerScan(scanBytesPerWorker)
		checkRunningCount("the same build with four idle cores", 4)
	})
}
