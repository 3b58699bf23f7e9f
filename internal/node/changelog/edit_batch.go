package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// fullBatchEditCount edits share nearly all that a batch can save. More would delay the search that indexes them, and fill an
// organization's share of the admitted edits.
const fullBatchEditCount = 16

// fillRatio is the time between batches that are being filled, over the time that one takes. It is relative, so that writers that wait for
// each reply lose only milliseconds on a fast network.
const fillRatio = 4

// After an interval in whose second half no edit has arrived, unfilledBatchCount batches do not wait. The writers are probably
// waiting for their replies.
const unfilledBatchCount = 16

var errEditNotAppended = errors.New("the batch has not appended the edit")

// editBatcher proposes the edits of all groups of a node together, so that they share frames, syncs and rounds of indexing. A batch
// starts once an edit of the previous one has ended. So a sequential writer never waits, and batches grow as the cluster gets slower.
// journal/edit-batches.md has the gain.
type editBatcher struct {
	mutex sync.Mutex
	// next takes edits until it starts, and then becomes last. Either may be nil.
	next, last *editBatch
	// unfilledCount is what remains of unfilledBatchCount. Only the first edit of next uses it.
	unfilledCount int
}

type editBatch struct {
	// editBatcher.mutex guards these.
	edits                            []*batchedEdit
	editCount                        int
	lastEditTime, startTime, endTime time.Time
	// filled is closed by edit number fullBatchEditCount, and ended by the first edit that ends, at endTime.
	filled, ended chan struct{}
}

// batchedEdit is one proposal's part in a batch.
type batchedEdit struct {
	proposal
	ctx            context.Context
	group          *Group
	data           []byte
	recoveryNumber uint64
}

// ProposeEdit is Group.ProposeUnlessRecovered with ClassEdit, for data that may wait for the node's next batch. With fillsBatch, a batch
// that is not full also waits for further edits. fillDelay is that wait, which says nothing about the node's load.
func ProposeEdit(ctx context.Context, g *Group, data []byte, recoveryNumber uint64, fillsBatch bool) (result any, fillDelay time.Duration, err error) {
	edit := &batchedEdit{proposal: *newProposal(), ctx: ctx, group: g, data: data, recoveryNumber: recoveryNumber}
	arrivalTime, b := time.Now(), &g.host.editBatches
	batch, isFirst := b.addEdit(edit)
	if isFirst {
		b.waitUntilDue(g.host, fillsBatch)
		b.startNextBatch(g.host)
	}
	result, err = g.proposals.waitForResult(ctx, &edit.proposal)
	if startTime := b.endEdit(batch); fillsBatch {
		fillDelay = max(startTime.Sub(arrivalTime), 0)
	}
	if errors.Is(err, errEditNotAppended) {
		result, err = g.ProposeUnlessRecovered(ctx, data, ClassEdit, recoveryNumber)
	}
	return result, fillDelay, err
}

// endEdit returns zero if the batch has not started.
func (b *editBatcher) endEdit(batch *editBatch) (startTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if batch.endTime.IsZero() && !batch.startTime.IsZero() {
		batch.endTime = time.Now()
		close(batch.ended)
	}
	return batch.startTime
}

// addEdit returns the batch of edit. Its first edit must start it.
func (b *editBatcher) addEdit(edit *batchedEdit) (_ *editBatch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = &editBatch{filled: make(chan struct{}), ended: make(chan struct{})}
	}
	b.next.edits, b.next.lastEditTime = append(b.next.edits, edit), time.Now()
	if b.next.editCount++; b.next.editCount == fullBatchEditCount {
		close(b.next.filled)
	}
	return b.next, b.next.editCount == 1
}

// waitUntilDue waits for at most a tick after the start of the last batch, all of whose groups may have stalled.
func (b *editBatcher) waitUntilDue(host *Host, fillsBatch bool) {
	b.mutex.Lock()
	last, next := b.last, b.next
	b.mutex.Unlock()
	if last == nil {
		return
	}
	waitUntilClosed(last.ended, last.startTime.Add(host.timing.TickInterval/2))
	b.mutex.Lock()
	hasConcurrentEdits := last.editCount > 1 || next.editCount > 1
	dueTime := last.startTime.Add(min(fillRatio*cmp.Or(last.endTime, time.Now()).Sub(last.startTime), host.timing.TickInterval))
	b.mutex.Unlock()
	if b.unfilledCount > 0 {
		b.unfilledCount--
	} else if fillsBatch && hasConcurrentEdits && time.Now().Before(dueTime) {
		waitUntilClosed(next.filled, dueTime)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if next.editCount < fullBatchEditCount && dueTime.Sub(next.lastEditTime) > dueTime.Sub(last.startTime)/2 {
			b.unfilledCount = unfilledBatchCount
		}
	}
}

func waitUntilClosed(channel <-chan struct{}, deadline time.Time) {
	if timeout := time.Until(deadline); timeout > 0 {
		select {
		case <-channel:
		case <-time.After(timeout):
		}
	}
}

func (b *editBatcher) startNextBatch(host *Host) {
	b.mutex.Lock()
	edits := b.next.edits
	b.next.edits, b.next.startTime = nil, time.Now()
	b.next, b.last = nil, b.next
	b.mutex.Unlock()
	slices.SortStableFunc(edits, func(a, b *batchedEdit) int { return cmp.Compare(a.group.id, b.group.id) })
	for len(edits) > 0 {
		// The backlog counts the entries of an update only at its end.
		g, count := edits[0].group, 1
		for count < min(len(edits), fullBatchEditCount) && edits[count].group == g {
			count++
		}
		g.updateWithoutFlush(func() { g.proposals.appendEdits(edits[:count]) })
		for _, edit := range edits[:count] {
			if edit.id.Index == 0 {
				edit.finishRound(errEditNotAppended)
			}
		}
		edits = edits[count:]
	}
	host.messenger.flushMessages()
}

// appendEdits gives an entry ID to each edit that can be admitted at once. All share one append to each follower.
func (q *proposalQueue) appendEdits(edits []*batchedEdit) {
	if q.checkProposal(ClassEdit) != nil || len(q.admissionLocks[ClassEdit]) > 0 || q.backlog.CheckCapacity(ClassEdit) != nil {
		return
	}
	proposals, records := make([]*proposal, 0, len(edits)), make([][]byte, 0, len(edits))
	for _, edit := range edits {
		// An edit whose caller has returned must not follow that caller's next proposal.
		if edit.ctx.Err() == nil && edit.recoveryNumber == q.group.getRecoveryNumber() {
			proposals, records = append(proposals, &edit.proposal), append(records, edit.data)
		}
	}
	if len(records) > 0 {
		_ = q.appendProposals(proposals, records, ClassEdit) // Each edit then proposes alone, and gets the error.
	}
}
