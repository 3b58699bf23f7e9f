package generation

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

// No query can index a long text. While its organization's round waits for a large text, a worker therefore indexes it ahead of
// its own round, as a query does for shorter ones. maxOvertakingTaskCount bounds these tasks for one organization.
// Another large text does not overtake, since it would keep the workers from the shorter ones.
const maxOvertakingTaskCount = 4

// startOvertakingTasks runs only on the maintenance goroutine.
func (ix *Index) startOvertakingTasks() {
	for _, o := range ix.getBusyOrgIndexes() {
		if large := o.largeRound.Load(); large != nil && o.isLaggingAfterScan() && ix.GetSettings().IsReadyFor(o.org.Name) {
			o.overtakeRound(large)
		}
	}
}

func (o *orgIndex) overtakeRound(large *round) {
	view, ordinals := o.org.GetView(), o.subscription.ListPendingOrdinals(maxHotDocumentCount)
	// A text of the round itself can share its task with a larger one.
	isLarge := func(ordinal catalog.Ordinal) bool { return IsLargeText(large.view.GetDocument(ordinal).TextBytes) }
	if missing := large.missing[:min(len(large.missing), maxHotDocumentCount)]; slices.ContainsFunc(missing, isLarge) {
		ordinals = append(ordinals, slices.DeleteFunc(slices.Clone(missing), isLarge)...)
	}
	for _, ordinal := range ordinals {
		if ordinal >= view.GetOrdinalCount() {
			continue
		}
		entry := view.GetDocument(ordinal).Entry
		if entry.TextBytes >= MinSlowTextBytes && !IsLargeText(entry.TextBytes) && o.claimOvertakingTask(large, ordinal, entry) {
			planned := task{ordinals: []catalog.Ordinal{ordinal}, textCount: 1, bytes: int(build.GetCost(entry)), needsWorker: true}
			// In its organization's flow, the job would queue behind the round's other tasks.
			o.owner.submitJob(job{taskClass, o.owner.files.directory, int64(planned.bytes), func() { o.runOvertakingTask(large, planned) }})
		}
	}
}

// claimOvertakingTask succeeds once for each text during a round. After a failure, the text's own round indexes it, and reports any error that persists.
func (o *orgIndex) claimOvertakingTask(large *round, ordinal catalog.Ordinal, entry catalog.Entry) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.overtakingTaskCount == maxOvertakingTaskCount || large.overtakingTexts[ordinal] == entry.TextTimestamp || !o.isMissingLocked(ordinal, entry.TextTimestamp) {
		return false
	}
	if large.overtakingTexts == nil {
		large.overtakingTexts = map[catalog.Ordinal]keyspace.Timestamp{}
	}
	large.overtakingTexts[ordinal] = entry.TextTimestamp
	o.overtakingTaskCount++
	return true
}

func (o *orgIndex) runOvertakingTask(large *round, planned task) {
	// The task may have waited until the next round, which has its text.
	if o.largeRound.Load() == large {
		_ = (&round{orgIndex: o, view: o.org.GetView()}).runHotTask(planned)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.overtakingTaskCount--
}
