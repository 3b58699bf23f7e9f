package generation

import (
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

const (
	// maxInlineMergeBytes is the largest merge that a round runs itself, without queuing it.
	maxInlineMergeBytes = 256 << 10
	// A merge above maxNodeMergeBytes runs in a worker process, at low priority, and writes a file.
	maxNodeMergeBytes = 2 << 20
	// A merge above minIdleMergeBytes is never urgent: it combines segments that are large already.
	minIdleMergeBytes = 32 << 20
	// workerMergeTimeout is far above the time of the largest merge.
	workerMergeTimeout = 2 * time.Minute
)

// startMerges queues all merges that are due, or runs the small ones if mayRun is set.
func (o *orgIndex) startMerges(mayRun bool) {
	for {
		pinned := o.owner.files.pinFiles()
		o.mutex.Lock()
		merge := o.index.PlanMerge()
		o.mutex.Unlock()
		switch {
		case merge == nil:
			pinned.release()
			return
		case isIdleMerge(merge):
			pinned.release()
			o.queueIdleMerge(merge)
		case !mayRun || merge.GetInputBytes() > maxInlineMergeBytes:
			o.queueMerge(merge, pinned)
		case !o.runMerge(merge, pinned):
			return
		}
	}
}

// isIdleMerge selects the merges that run one at a time on a node, on the cycles that all other work leaves.
func isIdleMerge(merge *search.Merge) bool { return merge.GetInputBytes() > minIdleMergeBytes }

// queueMerge does not wait for the end of a pause, which would keep deleted files open until then.
func (o *orgIndex) queueMerge(merge *search.Merge, pinned *fileVersion) {
	ix := o.owner
	ix.running.Go(func() {
		err := ix.indexer.scheduler.runJob(ix.context, job{mergeClass, o.org.Name, int64(merge.GetInputBytes()), func() {
			start := time.Now()
			if o.runMerge(merge, pinned) && !ix.GetSettings().Paused {
				o.startMerges(true)
			}
			if merge.GetInputBytes() <= maxNodeMergeBytes {
				ix.indexer.Pressure.PauseAfterMerge(ix.context, time.Since(start))
			}
		}})
		if err != nil {
			pinned.release()
		}
	})
}

// queueIdleMerge may wait for minutes, so it pins no file. reserved only keeps its inputs from other merges until then.
func (o *orgIndex) queueIdleMerge(reserved *search.Merge) {
	o.owner.submitJob(job{idleMergeClass, o.org.Name, int64(reserved.GetInputBytes()), func() {
		pinned := o.owner.files.pinFiles()
		o.mutex.Lock()
		o.index.FinishMerge(reserved)
		merge := o.index.PlanMerge()
		o.mutex.Unlock()
		if merge == nil {
			pinned.release()
		} else if o.runMerge(merge, pinned) {
			o.startMerges(true)
		}
	}})
}

// startMergesForQueries covers an organization that is searched but not edited, and so has no rounds.
func (o *orgIndex) startMergesForQueries() {
	if published := o.published.Load(); published.isComplete && published.index.ClaimMergeCheck() {
		o.owner.submitJob(job{class: mergeClass, flow: o.org.Name, run: func() {
			o.startMerges(true)
			o.startDerivations(published.index)
		}})
	}
}

// runMerge releases pinned, which must be from before the merge was planned.
func (o *orgIndex) runMerge(merge *search.Merge, pinned *fileVersion) (succeeded bool) {
	defer pinned.release()
	ix := o.owner
	var file *storedFile
	var err error
	if merge.GetInputBytes() > maxNodeMergeBytes {
		view := o.org.GetView()
		merge.GetAudienceKey = func(ordinal search.Ordinal) uint32 { return view.GetAudienceKey(catalog.Ordinal(ordinal)) }
		err = ix.indexer.writeOutsideReserve(merge.GetInputBytes(), func() (err error) {
			file, err = o.mergeInWorker(merge)
			return err
		})
	} else {
		err = merge.Run()
	}
	if _, isCorrupt := errors.AsType[*segment.CorruptionError](err); err != nil && !isCorrupt {
		// The inputs stay reserved meanwhile, so that a full disk does not repeat the merge after every round.
		ctxtime.TrySleep(ix.context, persistRetryInterval)
	}
	o.mutex.Lock()
	o.index.FinishMerge(merge)
	o.publishLocked()
	o.mutex.Unlock()
	if err != nil && !errors.Is(err, diskspace.ErrReserved) {
		o.handleIndexError(err)
	} else if file != nil {
		ix.files.addFile(file)
		ix.needsSweep.Store(true)
	}
	return err == nil
}

// mergeInWorker runs merge, and returns the committed file that holds its output.
func (o *orgIndex) mergeInWorker(merge *search.Merge) (file *storedFile, err error) {
	ix := o.owner
	ctx, cancel := context.WithTimeout(ix.context, workerMergeTimeout)
	defer cancel()
	priority := builder.LowPriority
	if isIdleMerge(merge) {
		priority = builder.IdlePriority
	}
	err = merge.RunWith(func(inputs []segment.MergeInput) (_ *segment.Segment, numbers [][]uint32, err error) {
		file, err = ix.files.createFile(func(path string) error {
			return ix.runWorker(priority, func(worker *builder.Worker) (err error) {
				numbers, err = worker.MergeToFile(ctx, o.org.Name, inputs, path)
				return err
			})
		})
		if err != nil {
			return nil, nil, err
		}
		return file.entries[0].Segment, numbers, ix.files.commitFile(file, ix.getDiskClass())
	})
	return file, err
}
