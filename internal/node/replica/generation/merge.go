package generation

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

const (
	// maxInlineMergeBytes is the largest merge that a round runs itself, without queuing it.
	maxInlineMergeBytes = 256 << 10
	// A merge above maxNodeMergeBytes runs in a worker process, at low priority, and writes a file.
	maxNodeMergeBytes = 2 << 20
	// A worker is not reused after a merge above maxReusedWorkerMergeBytes, since it keeps its buffers.
	maxReusedWorkerMergeBytes = 24 << 20
	// workerMergeTimeout is far above the time of the largest merge.
	workerMergeTimeout = 2 * time.Minute
)

// startMerges runs or queues all merges that are due.
func (t *tracker) startMerges() {
	for {
		t.mutex.Lock()
		merge := t.index.PlanMerge()
		t.mutex.Unlock()
		switch {
		case merge == nil:
			return
		case merge.GetInputBytes() > maxInlineMergeBytes:
			t.generation.submitJob(job{mergeJob, func() {
				if t.runMerge(merge) {
					t.startMerges()
				}
			}})
		case !t.runMerge(merge):
			return
		}
	}
}

// startMergesForQueries covers an organization that is searched but not edited, and so has no rounds.
func (t *tracker) startMergesForQueries() {
	if published := t.published.Load(); published.isComplete && published.index.ClaimMergeCheck() {
		t.generation.submitJob(job{mergeJob, t.startMerges})
	}
}

func (t *tracker) runMerge(merge *search.Merge) (succeeded bool) {
	g := t.generation
	var file *segment.File
	var entries []segment.Entry
	var err error
	if merge.GetInputBytes() > maxNodeMergeBytes {
		if file, entries, err = t.mergeInWorker(merge); err != nil && g.context.Err() == nil {
			g.indexer.Logger.Warn("a build worker failed, and its merge runs in the node", "directory", g.directory, "error", err)
		}
	}
	if file == nil && g.context.Err() == nil {
		err = merge.Run()
	}
	t.mutex.Lock()
	t.index.FinishMerge(merge)
	t.publishLocked()
	t.mutex.Unlock()
	switch {
	case err != nil || g.context.Err() != nil:
		t.handleIndexError(err)
		return false
	case file != nil:
		g.registerFile(file, entries)
	default:
		g.addUnpersistedBytes(merge.GetInputBytes())
	}
	return true
}

// mergeInWorker runs merge, and returns the durable file that holds its output.
func (t *tracker) mergeInWorker(merge *search.Merge) (file *segment.File, entries []segment.Entry, err error) {
	g := t.generation
	pending, err := g.newPendingFile()
	if err != nil {
		return nil, nil, err
	}
	err = merge.RunWith(func(inputs []segment.MergeInput) (_ *segment.Segment, numbers [][]uint32, err error) {
		err = g.runWorker(workerMergeTimeout, merge.GetInputBytes() <= maxReusedWorkerMergeBytes, func(ctx context.Context, worker *builder.Worker) (err error) {
			numbers, err = worker.MergeToFile(ctx, t.org.Name, inputs, pending.temporaryPath)
			return err
		})
		if err == nil {
			err = pending.syncData()
		}
		if err == nil {
			file, entries, err = pending.commitAndOpen()
		}
		if err != nil {
			return nil, nil, err
		}
		return entries[0].Segment, numbers, nil
	})
	if err != nil {
		pending.discard()
		return nil, nil, err
	}
	return file, entries, nil
}
