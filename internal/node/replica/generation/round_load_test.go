package generation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const loadRecordBytes = loadRoundBytes / 4

// applyLoadRecord reports operations as a bulk record of textBytes, whatever their size.
func (f *fixture) applyLoadRecord(operations []*pb.Operation, textBytes int) keyspace.Timestamp {
	for _, operation := range operations {
		_, updates := f.writer.ApplyOperation(operation)
		for _, update := range updates {
			f.catalog.ApplyUpdate(update)
		}
	}
	clock := keyspace.Timestamp(f.writer.State.Clock)
	f.index.NotifyLoad([]*catalog.Org{f.catalog.GetOrg(org)}, []int{textBytes}, clock)
	return clock
}

func newPuts(prefix string, count int, body string) (operations []*pb.Operation) {
	for i := range count {
		operations = append(operations, storetest.NewPut(org, fmt.Sprint(prefix, "-", i), 1, body, nil))
	}
	return operations
}

// startLoad makes the next bulk record the first that is deferred.
func (f *fixture) startLoad() *orgIndex {
	f.stopMaintenance()
	f.indexer.allowsLoadRounds = true
	f.applyLoadRecord(newPuts("first", alwaysBulkDocuments, "text"), minLoadBytes-1)
	f.waitUntil("the first record is indexed", func() bool { return len(f.index.getBusyOrgIndexes()) == 0 })
	return f.index.getOrgIndex(f.catalog.GetOrg(org))
}

func newLoadFixture(t *testing.T) (*fixture, *orgIndex) {
	f := newFixture(t)
	f.buildSmallGeneration()
	return f, f.startLoad()
}

func (o *orgIndex) countSegments() int {
	return len(slices.Collect(o.published.Load().index.GetSegments()))
}

func (f *fixture) requireDeferred(timestamp keyspace.Timestamp) {
	f.Helper()
	o := f.index.getOrgIndex(f.catalog.GetOrg(org))
	f.index.WaitForWrite(f.Context(), o.org, timestamp)
	require.False(f, o.subscription.GetBacklog().IsAfter(timestamp), "the record is indexed")
	require.True(f, o.getScheduledBacklog().IsEmpty(), "a batch must not count as lag")
}

// applyLoadRecords applies records first to last of a load whose batches exceed an ordinary task, and returns the last timestamp.
func (f *fixture) applyLoadRecords(first, last int) (timestamp keyspace.Timestamp) {
	body := strings.Repeat("some text ", maxTaskBytes/10/alwaysBulkDocuments/2)
	for record := first; record <= last; record++ {
		timestamp = f.applyLoadRecord(newPuts(fmt.Sprint(record), alwaysBulkDocuments, body), loadRecordBytes)
	}
	return timestamp
}

func TestLoadIsIndexedOnceAFollowersBatchIsFull(t *testing.T) {
	set, leader, follower := newServingReplicas(t)
	leaderIndex, followerIndex := leader.startLoad(), follower.startLoad()
	leader.requireDeferred(leader.applyLoadRecords(1, 4))
	follower.requireDeferred(follower.applyLoadRecords(1, 3))
	follower.index.WaitForWrite(t.Context(), followerIndex.org, follower.applyLoadRecords(4, 4))
	for f, o := range map[*fixture]*orgIndex{leader: leaderIndex, follower: followerIndex} {
		require.True(t, o.subscription.GetBacklog().IsEmpty())
		require.Equal(t, 2, o.countSegments())
		f.requireIndexEqualsStore()
	}
	require.EqualValues(t, 2, set.copiedFileCount.Load())

	leader.requireDeferred(leader.applyLoadRecords(5, 8))
	leader.index.WaitForWrite(t.Context(), leaderIndex.org, leader.applyLoadRecords(9, 9))
	require.True(t, leaderIndex.subscription.GetBacklog().IsEmpty(), "the writer that fills the leader's batch waits for it")
	require.Equal(t, 3, leaderIndex.countSegments())
}

func TestFollowersBatchStartsWhereTheCopiedSegmentEnds(t *testing.T) {
	set, leader, follower := newServingReplicas(t)
	leader.startLoad()
	o := follower.startLoad()
	leader.applyLoadRecords(1, 4)
	later := newPuts("later", alwaysBulkDocuments, "text")
	laterBytes := int(later[0].Content.TextBytes) * len(later)
	leader.applyLoadRecord(later, laterBytes)
	// The follower applies the last record after it has planned its round.
	set.damageCopy = func([]byte) error {
		follower.applyLoadRecord(later, laterBytes)
		return nil
	}
	follower.index.WaitForWrite(t.Context(), o.org, follower.applyLoadRecords(1, 4))
	o.scheduleMutex.Lock()
	deferredBytes := o.load.deferredBytes
	o.scheduleMutex.Unlock()
	require.Equal(t, 1, deferredBytes)
	follower.index.WaitForWatermark(t.Context(), o.org, keyspace.Timestamp(follower.writer.State.Clock))
	follower.requireIndexEqualsStore()
	require.Equal(t, 2, o.countSegments())
}

func TestWaitForTheLeadersRoundIsRenewedOnlyForALoadWithoutSearches(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		measureWait := func(isLoadRound bool, searchDelay time.Duration) time.Duration {
			o, start := &orgIndex{load: loadState{isLoadRound: isLoadRound}}, time.Now()
			defer time.AfterFunc(searchDelay, o.recordSearch).Stop()
			ctx, cancel := o.limitRoundWait(t.Context(), time.Second)
			defer cancel()
			<-ctx.Done()
			return time.Since(start)
		}
		require.Equal(t, time.Second, measureWait(false, time.Hour))
		require.Equal(t, loadWaitFactor*time.Second, measureWait(true, time.Hour))
		require.Equal(t, 2*time.Second, measureWait(true, 1500*time.Millisecond))
	})
}

func TestLoadBatchOutlastsTheWritingOfSegments(t *testing.T) {
	f, _ := newLoadFixture(t)
	timestamp := f.applyLoadRecord(newPuts("deferred", alwaysBulkDocuments, "text"), loadRecordBytes)
	require.NoError(t, f.index.persistSegments(math.MaxInt64))
	f.requireDeferred(timestamp)
}

func TestLoadBatchEndsForWhoeverNeedsIt(t *testing.T) {
	for name, endBatch := range map[string]func(*fixture, *orgIndex, keyspace.Timestamp){
		"the gate": func(f *fixture, _ *orgIndex, _ keyspace.Timestamp) { f.index.GetBacklog(f.index.GetSettings().Scope) },
		"a follower": func(f *fixture, o *orgIndex, timestamp keyspace.Timestamp) {
			f.index.WaitForWatermark(f.Context(), o.org, timestamp)
		},
		"a record without text": func(f *fixture, _ *orgIndex, _ keyspace.Timestamp) {
			f.applyLoadRecord([]*pb.Operation{storetest.NewDelete(org, "first-0", 2)}, 0)
		},
		"a pause of the load": func(f *fixture, _ *orgIndex, timestamp keyspace.Timestamp) {
			for range maxIdleLoadIntervals {
				f.indexer.maintainIndexes()
			}
			f.requireDeferred(timestamp)
			f.indexer.maintainIndexes()
		},
		"its age": func(f *fixture, o *orgIndex, _ keyspace.Timestamp) {
			o.batch.startTime = time.Now().Add(-searchRetention)
			f.indexer.maintainIndexes()
		},
		"the node's total": func(f *fixture, o *orgIndex, timestamp keyspace.Timestamp) {
			o.batch.startTime = time.Now().Add(-maxBatchAge)
			f.indexer.maintainIndexes()
			f.requireDeferred(timestamp)
			f.indexer.maxDeferredBytes = loadRecordBytes - 1
			f.indexer.maintainIndexes()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, o := newLoadFixture(t)
			timestamp := f.applyLoadRecord(newPuts("deferred", alwaysBulkDocuments, "text"), loadRecordBytes)
			view, err := f.index.PinView(t.Context(), org, 0)
			view.Release()
			require.NoError(t, err)
			f.requireDeferred(timestamp)
			endBatch(f, o, timestamp)
			f.waitUntil("the batch is indexed", func() bool { return len(f.index.getBusyOrgIndexes()) == 0 })
			f.requireIndexEqualsStore()
		})
	}
}

func TestSearchWaitsForALoadBatchAndPreventsTheNext(t *testing.T) {
	f, o := newLoadFixture(t)
	timestamp := f.applyLoadRecord(newPuts("deferred", alwaysBulkDocuments, "text"), loadRecordBytes)
	o.load.waitEnd = time.Now().Add(testTimeout) // The test must not depend on the machine's speed.
	view, err := f.index.PinViewFrom(t.Context(), org, 0, timestamp, 0)
	view.Release()
	require.NoError(t, err)
	require.False(t, view.IsStale)
	for record := range 3 {
		timestamp = f.applyLoadRecord(newPuts(fmt.Sprint(record), alwaysBulkDocuments, "text"), loadRecordBytes)
		f.index.WaitForWrite(t.Context(), o.org, timestamp)
		require.True(t, o.subscription.GetBacklog().IsEmpty())
	}
}

func TestSearchesWaitOnlyOnceForALoadRoundThatCannotRun(t *testing.T) {
	f, o := newLoadFixture(t)
	f.applyLoadRecord(newPuts("deferred", alwaysBulkDocuments, "text"), loadRecordBytes)
	f.waitUntil("no round runs", func() bool { return f.indexer.scheduler.hasCapacity(roundClass) })
	f.occupyClasses(roundClass)
	_, hasLoad := o.requestLoadRound(true)
	require.True(t, hasLoad)
	require.WithinDuration(t, time.Now(), o.load.waitEnd, testTimeout)
	o.load.waitEnd = time.Now()
	extension, hasLoad := o.requestLoadRound(true)
	require.True(t, hasLoad)
	require.Zero(t, extension)
}

func TestNoChangeStaysUnindexedWhateverFollowsADeferredRecord(t *testing.T) {
	f, o := newLoadFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	for version := range int64(60) {
		timestamp := f.applyLoadRecord(drawRecord(random, version+1), 1+random.IntN(2*loadRecordBytes))
		switch random.IntN(4) {
		case 0:
			f.applyRecord(newPuts(fmt.Sprint("other", version), 2, "text"))
			f.waitUntil("a due record is indexed", func() bool { return o.subscription.GetBacklog().IsEmpty() })
		case 1:
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			f.index.WaitForWatermark(ctx, o.org, timestamp)
			cancel()
			require.True(t, o.subscription.GetBacklog().IsAfter(timestamp))
		}
	}
	f.waitUntil("the maintenance has ended the last batch", func() bool {
		f.indexer.maintainIndexes()
		return len(f.index.getBusyOrgIndexes()) == 0
	})
	f.requireIndexEqualsStore()
}

func TestReplicaThatIsBehindALoadIndexesInParallel(t *testing.T) {
	f, o := newLoadFixture(t)
	o.load.isLoadRound = true
	require.GreaterOrEqual(t, o.getTaskBytes(leaderLoadRoundBytes), leaderLoadRoundBytes)
	queue := &f.indexer.scheduler.queues[loadTaskClass]
	require.LessOrEqual(t, int64(o.getTaskBytes(10*loadRoundBytes)), max(maxTaskBytes, queue.maxRunningCost/int64(queue.maxRunningCount)))
	o.recordSearch()
	require.Equal(t, maxTaskBytes, o.getTaskBytes(loadRoundBytes))
}
