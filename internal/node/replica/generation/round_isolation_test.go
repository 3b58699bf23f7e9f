package generation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// newBuiltFixture returns a fixture of 200 indexed documents, without maintenance.
func newBuiltFixture(t *testing.T) (*fixture, *orgIndex) {
	f := newFixture(t)
	f.stopMaintenance()
	f.buildSmallGeneration()
	f.waitUntilIdle(roundClass, taskClass, backgroundClass)
	return f, f.index.getOrgIndex(f.catalog.GetOrg(org))
}

func (f *fixture) waitUntilIdle(classes ...jobClass) {
	s := f.indexer.scheduler
	for _, class := range classes {
		f.waitUntil("no job is queued or running", func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return len(s.queues[class].flows) == 0
		})
	}
}

func (f *fixture) replaceTexts(documentCount int, version int64, body string) {
	for i := range documentCount {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), version, body, nil))
	}
}

// holdRound leaves the next round of o to the test.
func holdRound(o *orgIndex) {
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	o.hasRound = true
}

func newUnreadySettings() Settings {
	settings := newSettings(false)
	settings.Ready = false
	return settings
}

func TestResumedGenerationSharesNoQueueWithReadyOnes(t *testing.T) {
	for _, documentCount := range []int{1, alwaysBulkDocuments} {
		f, _ := newBuiltFixture(t)
		f.index.SetSettings(newSettings(true))
		f.replaceTexts(documentCount, 2, "edited")
		f.occupyClasses(roundClass, taskClass)
		f.index.SetSettings(newUnreadySettings())
		f.requireIndexEqualsStore()
	}
}

func TestTaskStaysWithinItsLimitWhenTextsGrow(t *testing.T) {
	f, o := newBuiltFixture(t)
	holdRound(o)
	f.replaceTexts(alwaysBulkDocuments, 2, "short")
	r, tasks := o.planRound()
	const textBytes = 512 << 10
	f.replaceTexts(alwaysBulkDocuments, 3, "grown"+strings.Repeat(" ", textBytes))

	output, err := r.readTask(tasks[0], o.org.GetView(), func(builder.Text) error { return nil })
	require.NoError(t, err)
	require.LessOrEqual(t, len(output.indexed), maxTaskBytes/textBytes+1)
	r.runTasks(tasks)
	f.index.WaitForWatermark(t.Context(), o.org, r.view.TextRevision)
	view := f.index.PinIndex(o.org)
	defer view.Release()
	for document := range view.Index.GetDocuments() {
		if slices.Contains(tasks[0].ordinals, catalog.Ordinal(document.Ordinal)) {
			require.Greater(t, document.TextTimestamp, uint64(r.view.TextRevision), "the watermark has passed document %s", document.ReadID())
		}
	}
	f.requireIndexEqualsStore()
}

func TestInputOfFailedWorkerNeverRunsInTheNode(t *testing.T) {
	f, o := newBuiltFixture(t)
	holdRound(o)
	f.replaceTexts(alwaysBulkDocuments, 2, "edited")
	f.indexer.builders.takeIdleItems(0)
	for range 3 {
		worker, err := builder.StartWorker(builder.LowPriority)
		require.NoError(t, err)
		worker.Stop()
		f.indexer.workers.putItem(string(builder.LowPriority)+f.index.schemeKey, worker, 0)
	}
	o.startRound()
	f.requireIndexEqualsStore()
	require.Empty(t, f.indexer.builders.takeIdleItems(0), "builders that ran in this process")
}

func TestDocumentThatChangesDuringEveryRoundIsVisible(t *testing.T) {
	f, o := newBuiltFixture(t)
	f.indexer.maxHotWait = testTimeout
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(1, 2, "edit 2")
	r, tasks := o.planRound()
	output, err := r.buildSegment(tasks[0], r.view)
	require.NoError(t, err)
	f.waitUntil("the round is slow", func() bool { return f.index.GetReplayLag(o.org) > minLagForHotDocuments })
	requireCurrentText := func(view View) {
		defer view.Release()
		var timestamps []uint64
		for document := range view.Index.GetDocuments() {
			if document.Ordinal == search.Ordinal(tasks[0].ordinals[0]) {
				timestamps = append(timestamps, document.TextTimestamp)
			}
		}
		require.Equal(t, []uint64{uint64(o.org.GetView().TextRevision)}, timestamps)
	}
	for version := int64(3); version < 6; version++ {
		f.replaceTexts(1, version, fmt.Sprint("edit ", version))
		view, err := f.index.PinView(t.Context(), org, 0)
		require.NoError(t, err)
		require.True(t, view.IsStale)
		require.Greater(t, view.Lag, minLagForHotDocuments)
		requireCurrentText(view)
	}
	r.commitTask(output)
	requireCurrentText(f.index.PinIndex(o.org))
	o.startRound()
	f.requireIndexEqualsStore()
}

func TestFullHeapRefusesTextAndThenStopsSmallRounds(t *testing.T) {
	f, _ := newBuiltFixture(t)
	require.False(t, f.indexer.IsHeapFull())
	f.indexer.heapBytes.Store(heapFactorForText*f.indexer.maxHeapBytes + 1)
	require.True(t, f.indexer.IsHeapFull())
	f.replaceTexts(1, 2, "indexed")
	f.requireIndexEqualsStore()

	f.indexer.heapBytes.Store(heapFactorForRounds*f.indexer.maxHeapBytes + 1)
	f.replaceTexts(1, 3, "pending")
	f.waitUntilIdle(roundClass)
	require.False(t, f.index.GetBacklog(f.index.GetSettings().Scope).IsEmpty())
	f.indexer.maintainIndexes()
	f.requireIndexEqualsStore()
}

func TestEditsDoNotChangeTheProgressOfABuild(t *testing.T) {
	f, _ := newBuiltFixture(t)
	f.index.SetSettings(newUnreadySettings())
	before := f.index.GetStatus()
	f.replaceTexts(1, 2, "a text of another length")
	after := f.index.GetStatus()
	require.Equal(t, []uint64{before.BytesTotal, before.BytesTotal}, []uint64{after.BytesDone, after.BytesTotal})
}

func TestQueueDelayIsTheWaitOfTheNextJob(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := startScheduler(1, func() int { return 1 }, func() int { return 1 })
		defer s.close()
		for i := range 10 {
			s.submitJob(job{class: roundClass, flow: fmt.Sprint(i), run: func() { time.Sleep(time.Second) }})
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, 5*time.Second, s.getQueueDelay(roundClass))
		time.Sleep(5 * time.Second)
		require.Zero(t, s.getQueueDelay(roundClass))
	})
}
