package generation

import "github.com/genswitch/genswitch/internal/base/fault"

// submitJob queues a job that waits while the generation is blocked, and is discarded by Close.
func (g *Generation) submitJob(submitted job) {
	guarded := submitted
	guarded.class, guarded.flow = g.selectQueue(submitted)
	guarded.run = func() {
		if g.admitJob(submitted) {
			defer g.running.Done()
			submitted.run()
		}
	}
	g.indexer.scheduler.submitJob(guarded)
}

// selectQueue keeps the backlog of one generation from delaying the rounds of another.
func (g *Generation) selectQueue(submitted job) (class jobClass, flow string) {
	switch settings := g.GetSettings(); {
	case !settings.Ready && submitted.class == roundClass:
		return catchUpRoundClass, settings.Name
	case !settings.Ready && submitted.class == taskClass:
		return catchUpTaskClass, settings.Name
	case !settings.Ready && submitted.class == persistClass:
		return catchUpPersistClass, settings.Name
	default:
		return submitted.class, settings.Name + "/" + submitted.flow
	}
}

// admitJob reports whether a job may run now. Otherwise it parks the job, or discards it after Close.
func (g *Generation) admitJob(admitted job) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return false
	}
	if g.isBlocked(admitted.class) {
		g.parked[admitted.class] = append(g.parked[admitted.class], admitted)
		return false
	}
	g.running.Add(1)
	return true
}

func (g *Generation) isBlocked(class jobClass) bool {
	settings, x := g.GetSettings(), g.indexer
	switch {
	case class == persistClass:
		return false
	case settings.Paused || g.isStalledByFault(class):
		return true
	case class == idleMergeClass && x.isScanning():
		// It would slow down the build, for a generation that will probably be replaced.
		return true
	case (x.isDiskFull.Load() || x.isMemoryExhausted.Load()) && (!settings.Ready || class == claimClass && g.bulk.isBuild.Load()):
		return true
	case class == roundClass && settings.Ready:
		// Blocking these makes every edited organization stale, so it is the last resort.
		return x.isHeapAbove(heapFactorForRounds)
	default:
		return x.isHeapAbove(heapFactorForTasks) && (class == taskClass || class == backgroundClass || class == roundClass)
	}
}

func (x *Indexer) isScanning() bool { return x.activeUnitCount.Load() > 0 || x.GetUnsyncedBytes() > 0 }

// getRewriteBytes returns what one pass may copy out of files with dead segments. A build that has space needs the disk more.
func (x *Indexer) getRewriteBytes() int {
	if x.isScanning() && !x.isDiskFull.Load() {
		return 0
	}
	return maxRewriteBytes
}

func (g *Generation) isStalledByFault(class jobClass) bool {
	if g.GetSettings().IsActive {
		return class == roundClass && fault.IsInjected(fault.StallActiveReplay)
	}
	isScan := class == backgroundClass || class == claimClass
	stallsScan := fault.IsInjected(fault.StallScan) || fault.IsInjected(fault.StallOddPartitionScans) && g.partition%2 == 1
	return isScan && stallsScan || class == roundClass && fault.IsInjected(fault.StallReplay)
}

// resumeJobs submits the parked jobs that are no longer blocked.
func (g *Generation) resumeJobs() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for class := range jobClassCount {
		if len(g.parked[class]) > 0 && !g.isBlocked(class) {
			for _, resumed := range g.parked[class] {
				g.submitJob(resumed)
			}
			g.parked[class] = nil
		}
	}
}
