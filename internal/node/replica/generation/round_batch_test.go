package generation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// stopMaintenance leaves the calls of maintainIndexes to the test.
func (f *fixture) stopMaintenance() {
	f.indexer.stop()
	f.indexer.stopped.Wait()
}

func (f *fixture) applyEdit(number int) {
	_, updates := f.writer.ApplyOperation(storetest.NewPut(org, fmt.Sprint(number), 2, "edited", nil))
	f.index.NotifyEdit(f.catalog.ApplyUpdate(updates[0]), updates[0].Timestamp, 100)
}

func TestQueryIndexesABatchWithoutTheScheduler(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	f.waitUntil("no round runs", func() bool { return f.indexer.scheduler.hasCapacity(roundClass) })
	f.occupyClasses(roundClass)
	freeBytes := f.indexer.freeBatchBytes.Load()
	f.applyEdit(0)
	view, err := f.index.PinView(t.Context(), org, 0)
	require.NoError(t, err)
	if view.Release(); view.IsStale || f.indexer.freeBatchBytes.Load() != freeBytes {
		t.Errorf("IsStale=%t, freeBatchBytes=%d, expected false and %d", view.IsStale, f.indexer.freeBatchBytes.Load(), freeBytes)
	}
}

func TestBatchEndsAtTheLimitOfItsOrganizationOrOfTheNode(t *testing.T) {
	for editCount, freeBytes := range map[int]int64{maxBatchEditCount: batchBytesPerCore, 2: 2 * editOverheadBytes} {
		f := newFixture(t)
		f.stopMaintenance()
		f.buildSmallGeneration()
		f.indexer.freeBatchBytes.Store(freeBytes)
		for i := range editCount {
			f.applyEdit(i)
		}
		f.waitUntil("the edits are indexed", func() bool { return len(f.index.getBusyOrgIndexes()) == 0 })
	}
}

func TestEditsShareARoundThatAnyReaderStarts(t *testing.T) {
	for name, endBatch := range map[string]func(*fixture){
		"query": func(f *fixture) { f.pinFreshView() },
		"gate":  func(f *fixture) { f.index.GetBacklog(f.index.GetSettings().Scope) },
		"maintenance": func(f *fixture) {
			f.index.getOrgIndex(f.catalog.GetOrg(org)).batch.startTime = time.Now().Add(-maxBatchAge)
			f.indexer.maintainIndexes()
		},
	} {
		f := newFixture(t)
		f.stopMaintenance()
		f.buildSmallGeneration()
		for i := range 5 {
			f.applyEdit(i)
			f.waitUntil("no round is scheduled", func() bool { return f.index.getScheduledBacklog(f.index.GetSettings().Scope).IsEmpty() })
		}
		endBatch(f)
		f.waitUntil("the edits are indexed after the "+name, func() bool { return len(f.index.getBusyOrgIndexes()) == 0 })
		f.requireIndexEqualsStore()
		if segments := slices.Collect(f.pinFreshView().Index.GetSegments()); len(segments) != 2 {
			t.Errorf("%s: %d segments, expected that of the build and one of all edits", name, len(segments))
		}
	}
}

func TestSegmentsAreWrittenOnlyAboveTheHeapLimitAndTheLargestFirst(t *testing.T) {
	f := newFixture(t)
	f.stopMaintenance()
	f.buildSmallGeneration()
	numbers := make([]int, 5000)
	for i := range numbers {
		numbers[i] = i
	}
	for id, body := range map[string]string{"large": fmt.Sprint(numbers), "small": "text"} {
		f.applyOperation(storetest.NewPut(org, id, 1, body, nil))
		f.pinFreshView()
	}
	heapBytes := f.index.heapBytes.Load()
	if f.indexer.limitHeap([]*Index{f.index}); f.index.isPersisting {
		t.Fatalf("a pass has started at %d bytes, below the limit", heapBytes)
	}
	f.indexer.maxHeapBytes = heapBytes - 1
	f.indexer.limitHeap([]*Index{f.index})
	f.waitUntil("the large segment is in a file", func() bool { return f.index.heapBytes.Load() < heapBytes/4 })
	if f.index.Close(); f.index.heapBytes.Load() == 0 {
		t.Error("the small segment was written too")
	}
}

func TestEmptyOrganizationAnswersWithoutARound(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(storetest.NewPut(org, "only", 1, "text", nil))
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	f.index.SetSettings(newSettings(true))
	f.applyOperation(storetest.NewDelete(org, "only", 2))
	f.index.getOrgIndex(f.catalog.GetOrg(org)).clearIfEmpty()
	view, err := f.index.PinView(t.Context(), org, 0)
	if view.Release(); err != nil || view.IsStale {
		t.Errorf("IsStale=%t, error=%v, expected a fresh view", view.IsStale, err)
	}
}

func TestQueryIndexesAFullBatchWithoutAWorker(t *testing.T) {
	f := newFixture(t)
	f.stopMaintenance()
	f.buildSmallGeneration()
	f.indexer.stopIdleWorkers(0)
	body := strings.Repeat("x ", minBulkTaskBytes/minBulkTaskDocuments/2)
	for i := range minBulkTaskDocuments {
		_, updates := f.writer.ApplyOperation(storetest.NewPut(org, fmt.Sprint(i), 2, body, nil))
		f.index.NotifyEdit(f.catalog.ApplyUpdate(updates[0]), updates[0].Timestamp, len(body))
	}
	f.pinFreshView()
	require.Empty(t, f.indexer.workers.items)
}

func TestBacklogOfSingleEditsNeedsNeitherAWorkerNorTheLeader(t *testing.T) {
	set, leader, follower := newServingReplicas(t)
	for _, f := range []*fixture{leader, follower} {
		f.applyEdit(0)
		f.pinFreshView()
		// The edits arrive during a stall of the indexer.
		o := f.index.getOrgIndex(f.catalog.GetOrg(org))
		o.mutex.Lock()
		for i := range 3 * alwaysBulkDocuments {
			f.applyEdit(i + 1)
		}
		o.mutex.Unlock()
		f.requireIndexEqualsStore()
		require.Empty(t, f.indexer.workers.takeIdleItems(0))
	}
	require.Zero(t, set.copiedFileCount.Load())
}

func TestSearchOutwaitsAStalledRoundOfEdits(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	f.indexer.maxHotWait = testTimeout
	for range cap(f.indexer.builderSlots) {
		f.indexer.builderSlots <- struct{}{}
	}
	f.applyEdit(0)
	o := f.index.getOrgIndex(f.catalog.GetOrg(org))
	go o.runRoundForQuery()
	f.waitUntil("the round has started", o.isIndexingEdits)
	time.AfterFunc(50*time.Millisecond, func() {
		for range cap(f.indexer.builderSlots) {
			<-f.indexer.builderSlots
		}
	})
	view, err := f.index.PinViewFrom(t.Context(), org, 0, 0, time.Millisecond)
	require.NoError(t, err)
	defer view.Release()
	require.False(t, view.IsStale)
}
