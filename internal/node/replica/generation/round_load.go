package generation

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// A bulk load into an organization that nobody searches is indexed in rounds whose segments are above the last tier of
// the merge policy. Otherwise every replica would merge what the leader has indexed once.
const (
	loadRoundBytes   = 16 << 20
	maxLoadTaskBytes = loadRoundBytes * 3 / 2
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
	// dueTimestamp is that of the latest change which must not wait for a full batch.
	dueTimestamp keyspace.Timestamp
	// isLoadRound means that the last round was claimed with deferred text.
	isLoadRound bool
	// waitEnd is maxLoadWait after the first search that has met the deferred text.
	waitEnd time.Time
}

const allChanges keyspace.Timestamp = math.MaxUint64

// NotifyLoad is NotifyChanges for a log record with several operations, whose texts for orgs[i] have textBytes[i].
func (ix *Index) NotifyLoad(orgs []*catalog.Org, textBytes []int, clock keyspace.Timestamp) {
	for i, org := range orgs {
		if o := ix.findOrgIndex(org); o != nil && !o.deferLoad(textBytes[i], clock) {
			o.scheduleRound()
		}
	}
	ix.recordChange(0)
	ix.recordPausedChange(clock)
	ix.NotifyChanges(nil, clock)
}

// deferLoad reports whether the round for a record of textBytes may be delayed.
func (o *orgIndex) deferLoad(textBytes int, timestamp keyspace.Timestamp) bool {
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
	o.owner.indexer.isLoading.Store(true)
	if load.deferredBytes == 0 {
		load.firstTimestamp, load.waitEnd = timestamp, time.Time{}
	}
	if load.deferredBytes += textBytes; load.deferredBytes >= loadRoundBytes {
		return false
	}
	if !o.hasRound {
		o.startBatchLocked()
	}
	return true
}

// requestRoundLocked makes the changes up to timestamp due, now or after the running round.
func (o *orgIndex) requestRoundLocked(timestamp keyspace.Timestamp) {
	if o.load.dueTimestamp = max(o.load.dueTimestamp, timestamp); !o.hasRound {
		o.continueRoundsLocked()
	}
}

// continueRoundsLocked is scheduleRoundLocked, unless the whole backlog is deferred. No round may be running.
func (o *orgIndex) continueRoundsLocked() {
	if backlog := o.subscription.GetBacklog(); o.load.deferredBytes == 0 || backlog.IsEmpty() || !backlog.IsAfter(o.load.dueTimestamp) {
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
	isDeferred := o.load.deferredBytes > 0 && timestamp >= o.load.firstTimestamp && timestamp > o.load.dueTimestamp
	o.scheduleMutex.Unlock()
	if !isDeferred {
		ix.WaitForWatermark(ctx, org, timestamp)
	}
}

// recordSearch does not write to the shared cache line unless a bulk record has come between two searches.
func (o *orgIndex) recordSearch() {
	if !o.load.isSearched.Load() {
		o.load.isSearched.Store(true)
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

// getTaskBytes returns the size of the tasks of the claimed round. Only small ones run in parallel, so a search gets
// those, and so does a replica that has fallen behind.
func (o *orgIndex) getTaskBytes(roundBytes int) int {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	if !o.load.isLoadRound || o.load.isSearched.Load() || roundBytes > 2*maxLoadTaskBytes {
		return maxTaskBytes
	}
	// Equal parts leave no small remainder.
	return max(maxTaskBytes, min(roundBytes/(roundBytes/maxLoadTaskBytes+1)+maxInlineRoundBytes, maxLoadTaskBytes))
}
