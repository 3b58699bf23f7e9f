package generation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// stopMaintenance leaves the calls of maintainGenerations to the test.
func (f *fixture) stopMaintenance() {
	f.indexer.stop()
	f.indexer.stopped.Wait()
}

func TestEditsOfAnUnsearchedGenerationShareARoundThatAnyReaderStarts(t *testing.T) {
	for name, endBatch := range map[string]func(*fixture){
		"query":       func(f *fixture) { f.pinFreshView() },
		"gate":        func(f *fixture) { f.generation.GetBacklog() },
		"maintenance": func(f *fixture) { f.indexer.maintainGenerations() },
	} {
		f := newFixture(t)
		f.stopMaintenance()
		f.buildSmallGeneration()
		f.indexer.maintainGenerations()
		for i := range 5 {
			_, updates := f.writer.ApplyOperation(storetest.NewPut(org, fmt.Sprint(i), 2, "edited", nil))
			f.generation.NotifyEdit(f.catalog.ApplyUpdate(updates[0]), updates[0].Timestamp, 100)
			f.waitUntil("no round is scheduled", func() bool { return f.generation.getScheduledBacklog().IsEmpty() })
		}
		endBatch(f)
		f.waitUntil("the edits are indexed after the "+name, func() bool { return f.generation.GetReplayLag(f.catalog.GetOrg(org)) == 0 })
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
	heapBytes := f.generation.heapBytes.Load()
	if f.indexer.limitHeap([]*Generation{f.generation}); f.generation.isPersisting {
		t.Fatalf("a pass has started at %d bytes, below the limit", heapBytes)
	}
	f.indexer.maxHeapBytes = heapBytes - 1
	f.indexer.limitHeap([]*Generation{f.generation})
	f.waitUntil("the large segment is in a file", func() bool { return f.generation.heapBytes.Load() < heapBytes/4 })
	if f.generation.Close(); f.generation.heapBytes.Load() == 0 {
		t.Error("the small segment was written too")
	}
}
