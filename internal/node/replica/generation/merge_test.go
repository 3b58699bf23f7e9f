package generation

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestGenerationCatchesUpAndAuditsRunWhileMergesAreBusy(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(storetest.NewPut(org, "first", 1, "common word", nil))
	f.reopenGeneration(true)
	release := make(chan struct{})
	defer close(release)
	building := newSettings(true)
	building.Paused = false
	f.index.SetSettings(building)
	f.waitUntilBuilt()
	for range runtime.GOMAXPROCS(0) {
		f.index.submitJob(job{class: mergeClass, run: func() { <-release }})
	}

	f.applyOperation(storetest.NewPut(org, "second", 1, "common word", nil))
	f.pinFreshView()
	f.indexer.RunInBackground(func() {})
}

// failingWriter fails the test with whatever is written to it.
type failingWriter struct{ *testing.T }

func (w failingWriter) Write(message []byte) (int, error) {
	w.Errorf("unexpected log message: %s", message)
	return len(message), nil
}

func TestLargeMergeRunsInAWorkerAndSurvivesARestart(t *testing.T) {
	const documentCount, deletedCount = 30, 15
	f := newFixture(t)
	f.indexer.Logger = slog.New(slog.NewTextHandler(failingWriter{t}, &slog.HandlerOptions{Level: slog.LevelWarn}))
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	// The edits of a paused generation become one segment.
	f.index.SetSettings(newSettings(true))
	for i := range documentCount {
		var body strings.Builder
		for j := range 5000 {
			fmt.Fprintf(&body, "common %x %x ", uint32(i*5000+j)*2654435761, uint32(i*5000+j)*2246822519)
		}
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, body.String(), nil))
	}
	f.index.SetSettings(newSettings(false))
	getSegments := func() []*segment.Segment { return slices.Collect(f.pinFreshView().Index.GetSegments()) }
	if segments := getSegments(); len(segments) != 1 || segments[0].GetSize() <= maxNodeMergeBytes {
		t.Fatalf("the index has %d segments, expected one above %d bytes", len(segments), maxNodeMergeBytes)
	}

	f.index.SetSettings(newSettings(true))
	for i := range deletedCount {
		f.applyOperation(storetest.NewDelete(org, fmt.Sprint(2*i), 2))
	}
	f.index.SetSettings(newSettings(false))
	for deadline := time.Now().Add(testTimeout); getSegments()[0].GetDocumentCount() != documentCount-deletedCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the segment with deleted documents was not merged")
		}
	}
	if getSegments()[0].GetFile() == nil {
		t.Fatal("the merged segment is on the heap, expected it in a file")
	}
	f.requireIndexEqualsStore()
	statistics, err := f.pinFreshView().Index.NewLookup(parser.ParseQuery(f.index.Scheme, "common", false).Plan).CollectStatistics()
	if err != nil || statistics.DocumentCount != documentCount-deletedCount || statistics.ChunkFrequencies[0] != statistics.ChunkCount {
		t.Fatalf("statistics = %+v, error = %v, expected the term in every chunk of %d documents", statistics, err, documentCount-deletedCount)
	}
	f.reopenGeneration(true)
	if status := f.index.GetStatus(); status.DocumentsDone != documentCount-deletedCount {
		t.Fatalf("status = %v, expected %d documents on disk", status, documentCount-deletedCount)
	}
}

func TestIdleMergeWaitsForTheUnitsOfABuild(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	ix, o := f.index, f.index.getOrgIndex(f.catalog.GetOrg(org))
	o.mutex.Lock()
	for document := range o.index.GetView().GetDocuments() {
		if document.Ordinal != 0 {
			o.index.Remove(document.Ordinal)
		}
	}
	reserved := o.index.PlanMerge()
	o.mutex.Unlock()
	f.indexer.units.ActiveUnitCount.Add(1)
	o.queueIdleMerge(reserved)
	f.waitUntil("the merge is parked", func() bool {
		ix.mutex.RLock()
		defer ix.mutex.RUnlock()
		return len(ix.parked[idleMergeClass]) == 1
	})
	f.indexer.units.ActiveUnitCount.Add(-1)
	f.waitUntil("the segment is rewritten", func() bool {
		return slices.Collect(o.published.Load().index.GetSegments())[0].GetDocumentCount() == 1
	})
}
