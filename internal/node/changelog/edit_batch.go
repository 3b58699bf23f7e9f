package changelog

import (
	"sync"
	"time"
)

// editBatcher proposes the edits of all groups of a node together, so that they share frames, syncs and rounds of indexing. A batch
// starts once an edit of the previous one has ended. So a sequential writer never waits, and batches grow as the cluster gets slower.
// journal/edit-batches.md has the gain.
type editBatcher struct {
	mutex sync.Mutex
	// next takes edits until it starts, and then becomes last. Either may be nil.
	next, last *editBatch
}

type editBatch struct {
	edits []*batchedEdit
	// started is closed when all edits have been appended or refused, and ended by markEnded.
	started, ended chan struct{}
	markEnded      func()
	// deadline bounds the wait of the following batch, since all groups of this one may have stalled.
	deadline time.Time
}

// batchedEdit is one proposal's part in a batch.
type batchedEdit struct {
	group     *Group
	batch     *editBatch
	change    func()
	isRunning bool
}

// update is Group.update. Its first call runs in the node's next batch.
func (e *batchedEdit) update(change func()) (isRunning bool) {
	if e.batch != nil {
		return e.group.update(change)
	}
	host, b := e.group.host, &e.group.host.editBatches
	b.mutex.Lock()
	isFirst, previous := b.next == nil, b.last
	if isFirst {
		ended := make(chan struct{})
		b.next = &editBatch{started: make(chan struct{}), ended: ended, markEnded: sync.OnceFunc(func() { close(ended) })}
	}
	e.batch, e.change = b.next, change
	e.batch.edits = append(e.batch.edits, e)
	b.mutex.Unlock()
	if isFirst {
		previous.waitForEnd()
		b.startNextBatch(host)
	}
	<-e.batch.started
	return e.isRunning
}

// waitForEnd returns at once if b is nil.
func (b *editBatch) waitForEnd() {
	if b != nil {
		select {
		case <-b.ended:
		case <-time.After(time.Until(b.deadline)):
		}
	}
}

func (b *editBatcher) startNextBatch(host *Host) {
	b.mutex.Lock()
	batch, edits := b.next, b.next.edits
	batch.edits, batch.deadline = nil, time.Now().Add(host.timing.TickInterval/2)
	b.next, b.last = nil, batch
	b.mutex.Unlock()
	defer close(batch.started)
	for _, edit := range edits {
		edit.isRunning = edit.group.updateWithoutFlush(edit.change)
	}
	host.messenger.flushMessages()
}
