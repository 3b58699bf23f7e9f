package generation

import "github.com/genswitch/genswitch/internal/base/fault"

// submitJob queues a job that waits while the generation is blocked, and is discarded by Close.
func (ix *Index) submitJob(submitted job) {
	guarded := submitted
	guarded.class, guarded.flow = ix.selectQueue(submitted)
	guarded.run = func() {
		if ix.admitJob(submitted) {
			defer ix.running.Done()
			submitted.run()
		}
	}
	ix.indexer.scheduler.submitJob(guarded)
}

// selectQueue keeps the backlog of one generation from delaying the rounds of another.
func (ix *Index) selectQueue(submitted job) (class jobClass, flow string) {
	settings := ix.GetSettings()
	// The flow of a round or a task is its organization, except after a split and for an overtaking task.
	isReady := settings.IsReadyFor(submitted.flow) || settings.Ready && submitted.flow == ix.files.directory
	switch {
	case !isReady && submitted.class == roundClass:
		return catchUpRoundClass, settings.Name
	case !isReady && (submitted.class == taskClass || submitted.class == loadTaskClass):
		return catchUpTaskClass, settings.Name
	case !settings.Ready && submitted.class == persistClass:
		return catchUpPersistClass, settings.Name
	default:
		return submitted.class, settings.Name + "/" + submitted.flow
	}
}

// admitJob reports whether a job may run now. Otherwise it parks the job, or discards it after Close.
func (ix *Index) admitJob(admitted job) bool {
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	if ix.isClosed {
		return false
	}
	if ix.isBlocked(admitted.class) {
		ix.parked[admitted.class] = append(ix.parked[admitted.class], admitted)
		return false
	}
	ix.running.Add(1)
	return true
}

func (ix *Index) isBlocked(class jobClass) bool {
	settings, x := ix.GetSettings(), ix.indexer
	switch {
	case class == persistClass:
		return false
	case settings.Paused || ix.isStalledByFault(class):
		return true
	case (class == idleMergeClass || class == derivationClass) && x.isScanning():
		// It would slow down the build, for a generation that will probably be replaced.
		return true
	case (x.isDiskFull.Load() || x.isMemoryExhausted.Load()) && (!settings.Ready || class == claimClass && ix.bulk.isBuild.Load()):
		return true
	case class == roundClass && settings.Ready:
		// Blocking these makes every edited organization stale, so it is the last resort.
		return x.isHeapAbove(heapFactorForRounds)
	default:
		return x.isHeapAbove(heapFactorForTasks) && (class == taskClass || class == loadTaskClass || class == backgroundClass || class == roundClass)
	}
}

// isScanning includes the units that this node builds for others.
func (x *Indexer) isScanning() bool {
	return x.units.ActiveUnitCount.Load() > 0 || x.units.BuildCount.Load() > 0 || x.GetUnsyncedBytes() > 0
}

// getRewriteBytes returns what one pass may copy out of files with dead segments. A build that has space needs the disk more.
func (x *Indexer) getRewriteBytes() int {
	if x.isScanning() && !x.isDiskFull.Load() {
		return 0
	}
	return maxRewriteBytes
}

func (ix *Index) isStalledByFault(class jobClass) bool {
	if ix.GetSettings().IsActive {
		return class == roundClass && fault.IsInjected(fault.StallActiveReplay)
	}
	isScan := class == backgroundClass || class == claimClass
	stallsScan := fault.IsInjected(fault.StallScan) || fault.IsInjected(fault.StallOddPartitionScans) && ix.partition%2 == 1
	return isScan && stallsScan || class == roundClass && fault.IsInjected(fault.StallReplay)
}

// resumeJobs submits the parked jobs that are no longer blocked.
func (ix *Index) resumeJobs() {
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	for class := range jobClassCount {
		if len(ix.parked[class]) > 0 && !ix.isBlocked(class) {
			for _, resumed := range ix.parked[class] {
				ix.submitJob(resumed)
			}
			ix.parked[class] = nil
		}
	}
}
