package generation

import (
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// A batch is small enough that the first query of its generation waits only some milliseconds for it.
const (
	maxBatchEditCount   = 32
	maxBatchRecordBytes = 128 << 10
)

// roundBatch delays the rounds of a generation that nobody searches, such as the rollback target, until the next
// maintenance. Edits of one organization then share a segment, and all share a wake-up and warm caches.
type roundBatch struct {
	// wasQueried covers the current maintenance interval. isEnabled is false for that one and the next.
	wasQueried, isEnabled atomic.Bool

	mutex sync.Mutex
	// orgIndexes has an element for each edit.
	orgIndexes  []*orgIndex
	recordBytes int
}

// NotifyEdit is NotifyChanges for a log record of recordBytes that changed one document.
func (g *Generation) NotifyEdit(org *catalog.Org, clock keyspace.Timestamp, recordBytes int) {
	b, o := &g.batch, g.getOrgIndex(org)
	b.mutex.Lock()
	isDelayed := b.isEnabled.Load() && recordBytes < maxBatchRecordBytes
	if isDelayed {
		b.orgIndexes, b.recordBytes = append(b.orgIndexes, o), b.recordBytes+recordBytes
	}
	isFull := len(b.orgIndexes) >= maxBatchEditCount || b.recordBytes >= maxBatchRecordBytes
	b.mutex.Unlock()
	if !isDelayed {
		o.scheduleRound()
	} else if isFull {
		b.startRounds()
	}
	g.NotifyChanges(nil, clock)
}

// startRounds must precede every use of the generation's backlog. It holds the
// mutex throughout, so that it also waits for a concurrent call.
func (b *roundBatch) startRounds() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, o := range b.orgIndexes {
		o.scheduleRoundWith(o.startBatchedRound)
	}
	b.orgIndexes, b.recordBytes = nil, 0
}

func (b *roundBatch) recordQuery() {
	if !b.wasQueried.Load() || b.isEnabled.Load() {
		b.isEnabled.Store(false)
		b.startRounds()
		b.wasQueried.Store(true)
	}
}

func (b *roundBatch) endInterval() {
	b.isEnabled.Store(!b.wasQueried.Swap(false))
	b.startRounds()
}

// startBatchedRound stays in this process, because replicas end their batches at different records.
func (o *orgIndex) startBatchedRound() {
	r, tasks := o.planRound()
	if len(tasks) == 1 && tasks[0].textCount <= maxBatchEditCount && tasks[0].bytes <= maxInlineRoundBytes {
		r.runTask(tasks[0], r.view)
	} else if !r.startCopy(tasks) {
		r.runTasks(tasks)
	}
}
