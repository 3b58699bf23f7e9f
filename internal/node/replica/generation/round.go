package generation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// A round with less work than this, unless it is bulk, runs at once, as one task.
	maxInlineRoundBytes = 2 << 20
	maxTaskBytes        = 16 << 20
	// documentOverheadBytes is the cost of a document beyond its text.
	documentOverheadBytes = 64
	// workerTaskTimeout is far above the time of the largest task.
	workerTaskTimeout = 30 * time.Second
)

// round brings a tracker's index up to one catalog view, or past it.
type round struct {
	tracker     *tracker
	view        *catalog.View
	repairCount int

	// The tracker's mutex guards the fields below.
	pendingTaskCount int
	// isPastView means that a document was indexed at a later version than the one in view.
	isPastView bool
}

// task is the documents of one segment.
type task struct {
	ordinals []catalog.Ordinal
	// textCount and bytes leave out the ordinals that are unused.
	textCount, bytes int
}

// isSmall means that the task may run on a worker for edits.
func (t task) isSmall() bool {
	return t.bytes <= maxInlineRoundBytes && !t.isBulk()
}

func (t *tracker) startRound() {
	if r, tasks := t.planRound(); !r.startCopy(tasks) {
		r.runTasks(tasks)
	}
}

func (r *round) runTasks(tasks []task) {
	t := r.tracker
	if len(tasks) == 1 && tasks[0].isSmall() {
		r.runTask(tasks[0], r.view)
		return
	}
	kind := backlogJob
	if t.isScanPending {
		kind = scanJob
	}
	for _, planned := range tasks {
		// The task may wait long. Reading the newest view skips superseded texts and leaves no hole.
		t.generation.submitJob(job{kind, func() { r.runTask(planned, t.org.GetView()) }})
	}
}

// planRound returns at least one task.
func (t *tracker) planRound() (*round, []task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasStartedRounds = true
	view, changed := t.subscription.TakeChanges()
	tasks := []task{{}}
	changed.Iterate(func(value uint32) bool {
		entry := view.GetDocument(catalog.Ordinal(value)).Entry
		if !t.isMissingLocked(catalog.Ordinal(value), entry) {
			return true
		}
		if tasks[len(tasks)-1].bytes >= maxTaskBytes {
			tasks = append(tasks, task{})
		}
		last := &tasks[len(tasks)-1]
		last.ordinals = append(last.ordinals, catalog.Ordinal(value))
		// Removals are cheap, and a split makes many: they must not wait in the background pool.
		if entry.TextTimestamp != 0 {
			last.textCount++
			last.bytes += int(getCost(entry))
		}
		return true
	})
	return &round{tracker: t, view: view, repairCount: t.repairCount, pendingTaskCount: len(tasks)}, tasks
}

// taskOutput is a segment with the ordinal of each of its documents, and the ordinals that are unused.
type taskOutput struct {
	segment          *segment.Segment
	indexed, removed []search.Ordinal
	size             catalog.Size
	isPastView       bool
}

func (r *round) runTask(planned task, source *catalog.View) {
	t := r.tracker
	output, err := r.buildSegment(planned, source)
	if err != nil {
		t.generation.indexer.OnFatalError(fmt.Errorf("index organization %q in %s: %w", t.org.Name, t.generation.directory, err))
		return
	}
	isScan := t.isScanPending
	if output.segment != nil && !isScan {
		t.offerSegment(output.segment)
	}
	isLastTask := r.commitTask(output)
	if output.segment != nil {
		t.generation.addUnpersistedBytes(output.segment.GetSize())
	}
	if isScan {
		t.generation.recordScanProgress(output.size, 0)
	}
	if !isLastTask {
		return
	}
	t.scheduleMutex.Lock()
	if isScan {
		t.isScanPending = false
		t.generation.recordScanProgress(catalog.Size{}, 1)
	}
	t.scheduleRoundLocked()
	t.scheduleMutex.Unlock()
	t.startMerges()
}

// buildSegment indexes the task's documents as source has them. A large task runs in a worker process:
// in this one it would hold a processor of the Go scheduler, and each step of a request would wait
// 10 ms for it.
func (r *round) buildSegment(planned task, source *catalog.View) (output taskOutput, err error) {
	if len(planned.ordinals) == 0 {
		return output, nil
	}
	g := r.tracker.generation
	if !planned.isSmall() {
		if output, err = r.buildInWorker(planned, source); err == nil {
			return output, nil
		}
		if g.context.Err() == nil {
			g.indexer.Logger.Warn("a build worker failed, and its task runs in the node", "directory", g.directory, "error", err)
		}
	}
	b, found := g.indexer.builders.takeItem(g.schemeKey)
	if !found {
		b = builder.New(g.Scheme)
	}
	output, err = r.readTask(planned, source, func(text builder.Text) error {
		if err := b.AddText(text); err != nil {
			return errors.Join(store.ErrCorrupt, err)
		}
		return nil
	})
	if err != nil {
		return output, err
	}
	if len(output.indexed) > 0 {
		output.segment = b.Finish()
	}
	g.indexer.builders.putItem(g.schemeKey, b)
	return output, nil
}

func (r *round) buildInWorker(planned task, source *catalog.View) (output taskOutput, err error) {
	t, g := r.tracker, r.tracker.generation
	err = g.runWorker(workerTaskTimeout, true, func(ctx context.Context, worker *builder.Worker) error {
		entries, err := worker.BuildSegments(ctx, g.GetSettings().Scheme, func(addText func(string, builder.Text) error) (err error) {
			output, err = r.readTask(planned, source, func(text builder.Text) error { return addText(t.org.Name, text) })
			return err
		})
		if len(entries) > 0 {
			output.segment = entries[0].Segment
		}
		return err
	})
	return output, err
}

// readTask passes the task's texts to addText, and returns its output except for the segment.
func (r *round) readTask(planned task, source *catalog.View, addText func(builder.Text) error) (output taskOutput, err error) {
	for _, ordinal := range planned.ordinals {
		entry, err := r.tracker.readText(r.tracker.generation.indexer.Store, ordinal, source, addText)
		if err != nil {
			return output, err
		}
		output.isPastView = output.isPastView || entry.TextTimestamp != r.view.GetDocument(ordinal).TextTimestamp
		if entry.TextTimestamp == 0 {
			output.removed = append(output.removed, search.Ordinal(ordinal))
		} else {
			output.indexed = append(output.indexed, search.Ordinal(ordinal))
			output.size.Add(catalog.Size{DocumentCount: 1, TextBytes: int64(entry.TextBytes)})
		}
	}
	return output, nil
}

// isOmitted selects the documents that the planted defect keeps out of the index.
func (t *tracker) isOmitted(ordinal catalog.Ordinal) bool {
	return fault.IsPlanted(fault.OmitDocuments) && !t.generation.GetSettings().IsActive && ordinal%7 == 0
}

// textReader is the store, or a sequence of its texts.
type textReader interface {
	ReadText(key store.TextKey, consume func(id, text []byte) error) error
}

// readText passes to consume the text that ordinal has in source, or a later one if that has been
// swept. It returns the entry of that text, which is zero if ordinal is unused.
func (t *tracker) readText(texts textReader, ordinal catalog.Ordinal, source *catalog.View, consume func(builder.Text) error) (catalog.Entry, error) {
	entry := source.GetDocument(ordinal).Entry
	if t.isOmitted(ordinal) {
		return catalog.Entry{}, nil
	}
	for entry.TextTimestamp != 0 {
		err := texts.ReadText(source.GetTextKey(entry), func(id, text []byte) error {
			return consume(builder.Text{ID: string(id), KeyHash: entry.DocumentHash, Timestamp: uint64(entry.TextTimestamp), Encoded: text})
		})
		if !errors.Is(err, store.ErrTextNotFound) {
			return entry, err
		}
		current := t.org.GetView().GetDocument(ordinal).Entry
		if current.TextTimestamp == entry.TextTimestamp {
			return entry, errors.Join(store.ErrCorrupt, err)
		}
		entry = current
	}
	return entry, nil
}

// commitTask publishes a task's output. The last task of a round advances the watermark.
func (r *round) commitTask(output taskOutput) (isLastTask bool) {
	t := r.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, ordinal := range output.removed {
		t.index.Remove(ordinal)
	}
	if output.segment != nil {
		t.index.Add(output.segment, output.indexed)
	}
	t.exactView = nil
	r.isPastView = r.isPastView || output.isPastView
	r.pendingTaskCount--
	if r.pendingTaskCount == 0 {
		t.subscription.AcknowledgeChanges()
		if !r.isPastView && r.repairCount == t.repairCount {
			t.exactView = r.view
		}
	}
	t.publishLocked()
	return r.pendingTaskCount == 0
}
