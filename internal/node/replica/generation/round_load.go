package generation

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// A bulk load into an organization that nobody searches is indexed in rounds whose segments are above the last tier of
// the merge policy. Otherwise every replica would merge what the leader has indexed once. journal/load-rounds.md has the measurements.
const (
	// A follower's batch is full first, so that one round of the leader covers the requests of all followers.
	loadRoundBytes       = 16 << 20
	leaderLoadRoundBytes = loadRoundBytes * 5 / 4
	maxLoadTaskBytes     = loadRoundBytes * 3 / 2
	// While a node defers at most deferredBytesPerCore, its batches last up to searchRetention, and otherwise up to maxBatchAge.
	deferredBytesPerCore = 128 << 20
	// A load has ended after this many maintenance intervals without a record. Its writers all pause while they wait for one round.
	maxIdleLoadIntervals = 5
	// A smaller load leaves too few segments for a merge.
	minLoadBytes = loadRoundBytes / 2
	// Searches wait up to maxLoadWait longer for such a round, and keep the next ones small for searchRetention.
	maxLoadWait     = 2 * time.Second
	searchRetention = time.Minute
)

// loadState is guarded by the orgIndex's scheduleMutex.
type loadState struct {
	// isSearched needs no lock. It is true from a search until the next bulk record, which moves it to searchTime.
	isSearched atomic.Bool
	searchTime time.Time
	// totalBytes is the text of the bulk records since searchTime.
	totalBytes int
	// deferredBytes is the part of it that waits for the next round, as a batch or behind the running round.
	// firstTimestamp is that of its first record.
	deferredBytes  int
	firstTimestamp keyspace.Timestamp
	// fullBytes is the deferredBytes of a full batch, for this replica's role at that record.
	fullBytes int
	// dueTimestamp is that of the latest change which must not wait for a full batch.
	dueTimestamp keyspace.Timestamp
	// isLoadRound means that the last round was claimed with deferred text.
	isLoadRound bool
	// waitEnd is maxLoadWait after the first search that has met the deferred text.
	waitEnd time.Time
}

func (l *loadState) isFull() bool { return l.deferredBytes > 0 && l.deferredBytes >= l.fullBytes }

const allChanges keyspace.Timestamp = math.MaxUint64

// NotifyLoad is NotifyChanges for a log record with several operations, whose texts for orgs[i] have textBytes[i].
func (ix *Index) NotifyLoad(orgs []*catalog.Org, textBytes []int, clock keyspace.Timestamp) {
	fullBytes := loadRoundBytes
	if ix.isLeaderOfPeers() {
		fullBytes = leaderLoadRoundBytes
	}
	for i, org := range orgs {
		if o := ix.findOrgIndex(org); o != nil && !o.deferLoad(textBytes[i], fullBytes, clock) {
			o.scheduleRound()
		}
	}
	ix.recordChange(0)
	ix.recordPausedChange(clock)
	ix.NotifyChanges(nil, clock)
}

// deferLoad reports whether it has added a record of textBytes to the batch, whose round it then schedules at fullBytes.
func (o *orgIndex) deferLoad(textBytes, fullBytes int, timestamp keyspace.Timestamp) bool {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	load := &o.load
	if load.isSearched.Swap(false) {
		load.searchTime, load.totalBytes = time.Now(), 0
	}
	load.totalBytes += textBytes
	if textBytes == 0 || load.totalBytes < minLoadBytes || time.Since(load.searchTime) < searchRetention || !o.owner.indexer.allowsLoadRounds || o.owner.isBlocked(roundClass) {
		return false
	}
	o.owner.indexer.idleLoadIntervals.Store(0)
	if load.deferredBytes == 0 {
		load.firstTimestamp, load.fullBytes, load.waitEnd = timestamp, fullBytes, time.Time{}
	}
	if load.deferredBytes += textBytes; !o.hasRound {
		o.continueRoundsLocked()
	}
	return true
}

// subtractCopiedText makes a follower's batch start where the leader's does, after a copy has brought textBytes of it.
func (o *orgIndex) subtractCopiedText(textBytes int) {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	// The changes stay in the backlog, so the batch must not become empty.
	o.load.deferredBytes -= min(textBytes, max(o.load.deferredBytes-1, 0))
}

// getMaxLoadAge returns the age at which the batches of the loads of indexes end.
func (x *Indexer) getMaxLoadAge(indexes []*Index) time.Duration {
	deferredBytes := 0
	for _, ix := range indexes {
		for _, o := range ix.getBusyOrgIndexes() {
			o.scheduleMutex.Lock()
			deferredBytes += o.load.deferredBytes
			o.scheduleMutex.Unlock()
		}
	}
	switch {
	case x.idleLoadIntervals.Add(1) > maxIdleLoadIntervals:
		return 0
	case deferredBytes > x.maxDeferredBytes:
		return maxBatchAge
	}
	return searchRetention
}

// requestRoundLocked makes the changes up to timestamp due, now or after the running round.
func (o *orgIndex) requestRoundLocked(timestamp keyspace.Timestamp) {
	if o.load.dueTimestamp = max(o.load.dueTimestamp, timestamp); !o.hasRound {
		o.continueRoundsLocked()
	}
}

// continueRoundsLocked is scheduleRoundLocked, unless the whole backlog is a batch that is not full. No round may be running.
func (o *orgIndex) continueRoundsLocked() {
	if backlog := o.subscription.GetBacklog(); o.load.deferredBytes == 0 || o.load.isFull() || backlog.IsEmpty() || !backlog.IsAfter(o.load.dueTimestamp) {
		o.scheduleRoundLocked()
	} else {
		o.startBatchLocked()
		o.hasRound = false
	}
}

// WaitForWrite is WaitForWatermark for the writer of timestamp, who does not wait for a batch to fill.
func (ix *Index) WaitForWrite(ctx context.Context, org *catalog.Org, timestamp keyspace.Timestamp) {
	o := ix.getOrgIndex(org)
	o.scheduleMutex.Lock()
	isDeferred := o.load.deferredBytes > 0 && !o.load.isFull() && timestamp >= o.load.firstTimestamp && timestamp > o.load.dueTimestamp
	o.scheduleMutex.Unlock()
	if !isDeferred {
		ix.WaitForWatermark(ctx, org, timestamp)
	}
}

// recordSearch does not write to the shared cache line unless a bulk record or a batch of edits has come between two searches.
func (o *orgIndex) recordSearch() {
	if !o.load.isSearched.Load() {
		o.load.isSearched.Store(true)
	}
	if !o.edits.isSearched.Load() {
		o.edits.isSearched.Store(true)
	}
}

// requestLoadRound reports whether the backlog has deferred text. For a search it makes that due, and returns by how much to extend the wait.
func (o *orgIndex) requestLoadRound(isSearch bool) (extension time.Duration, hasLoad bool) {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	load := &o.load
	if hasLoad = load.deferredBytes > 0 || o.hasRound && load.isLoadRound; !hasLoad || !isSearch {
		return 0, hasLoad
	}
	if load.waitEnd.IsZero() {
		load.waitEnd = time.Now().Add(maxLoadWait)
	}
	o.requestRoundLocked(allChanges)
	return max(0, time.Until(load.waitEnd)), true
}

// isInUnsearchedLoadRound reports whether the last round is one of a load, and no search waits for it.
func (o *orgIndex) isInUnsearchedLoadRound() bool {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	return o.load.isLoadRound && !o.load.isSearched.Load() && time.Since(o.load.searchTime) >= searchRetention
}

// getTaskBytes returns the size of the tasks of the claimed round. A search gets small ones, since more of those run in parallel.
func (o *orgIndex) getTaskBytes(roundBytes int) int {
	if !o.isInUnsearchedLoadRound() {
		return maxTaskBytes
	}
	if roundBytes > 2*maxLoadTaskBytes {
		// A replica that has fallen behind needs all of its cores, also with little memory.
		return o.owner.indexer.parallelLoadTaskBytes
	}
	// Equal parts leave no small remainder.
	return max(maxTaskBytes, min(roundBytes/(roundBytes/maxLoadTaskBytes+1)+maxInlineRoundBytes, maxLoadTaskBytes))
}

// sortByAudience gives the documents of each task the order that a merge would, since none follows.
func sortByAudience(view *catalog.View, tasks []task) {
	for _, planned := range tasks {
		order := make([]uint64, len(planned.ordinals))
		for i, ordinal := range planned.ordinals {
			order[i] = uint64(view.GetAudienceKey(ordinal))<<32 | uint64(ordinal)
		}
		slices.Sort(order)
		for i, sortKey := range order {
			planned.ordinals[i] = catalog.Ordinal(sortKey)
		}
	}
}
