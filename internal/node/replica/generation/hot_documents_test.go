package generation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestSuccessiveQueriesIndexEveryHotDocument(t *testing.T) {
	const documentCount = 10
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(documentCount, 2, "edited")
	o.planRound()
	visible := map[catalog.Ordinal]bool{}
	for version := int64(3); version < 5; version++ {
		f.replaceTexts(documentCount, version, fmt.Sprint(strings.Repeat("comment ", 40_000), version))
		require.NoError(t, o.indexHotDocuments(o.org.GetView(), 0))
		for _, ordinal := range o.subscription.ListHotOrdinals(documentCount) {
			if !o.IsMissing(ordinal, o.org.GetView().GetDocument(ordinal).Entry) {
				visible[ordinal] = true
			}
		}
	}
	require.Len(t, visible, documentCount)
}

func TestOneQueryIndexesHotDocumentsOfSeveralTasks(t *testing.T) {
	const documentCount = 300
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(documentCount, 2, "edited")
	f.replaceTexts(documentCount, 3, strings.Repeat("comment ", 1000))
	require.NoError(t, o.indexHotDocuments(o.org.GetView(), testTimeout))
	ordinals := o.subscription.ListHotOrdinals(documentCount)
	require.Len(t, ordinals, documentCount)
	for _, ordinal := range ordinals {
		require.False(t, o.IsMissing(ordinal, o.org.GetView().GetDocument(ordinal).Entry), "ordinal=%d", ordinal)
	}
}

// newHotFixture has documents that are hot, and a round that is slow.
func newHotFixture(t *testing.T, documentCount int) (*fixture, *orgIndex) {
	f, o := newBuiltFixture(t)
	f.indexer.maxHotWait = testTimeout
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(documentCount, 2, "edited")
	f.replaceTexts(documentCount, 3, "edited again")
	f.waitUntil("the round is slow", func() bool { return f.index.GetReplayLag(o.org) > minLagForHotDocuments })
	return f, o
}

func TestStaleViewHasDocumentsThatChangeDuringThePass(t *testing.T) {
	const documentCount = 10
	f, o := newHotFixture(t, documentCount)
	ordinals, body := o.subscription.ListHotOrdinals(documentCount), strings.Repeat("comment ", 4000)
	version := int64(3)
	for range 10 {
		views := make(chan View, 1)
		go func() {
			view, err := f.index.PinView(t.Context(), org, 0)
			assert.NoError(t, err)
			views <- view
		}()
		for len(views) == 0 {
			version++
			f.replaceTexts(documentCount, version, fmt.Sprint(body, version))
		}
		view := <-views
		var visible []catalog.Ordinal
		for document := range view.Index.GetDocuments() {
			if _, timestamp := view.Catalog.GetIdentity(catalog.Ordinal(document.Ordinal)); uint64(timestamp) == document.TextTimestamp {
				visible = append(visible, catalog.Ordinal(document.Ordinal))
			}
		}
		view.Release()
		require.Subset(t, visible, ordinals)
	}
}

func TestQueryRejectsTheViewOfAnEarlierPass(t *testing.T) {
	f, o := newHotFixture(t, 1)
	earlier := o.org.GetView()
	f.applyOperation(storetest.NewDelete(org, "0", 4))
	current := o.org.GetView()
	// A query that misses this pass starts its own, so the delay cannot fail the test.
	o.hotIndexing.DoChan("", func() (any, error) {
		time.Sleep(100 * time.Millisecond)
		return earlier, nil
	})
	require.Equal(t, current.Revision, o.refreshHotDocuments(t.Context(), current).Revision)
}

func TestQueryAnswersStaleDuringASlowPass(t *testing.T) {
	f, o := newHotFixture(t, 1)
	f.indexer.maxHotWait = defaultMaxHotWait
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	o.hotIndexing.DoChan("", func() (any, error) {
		<-ctx.Done()
		return o.org.GetView(), nil
	})
	view, err := f.index.PinView(t.Context(), org, 0)
	require.NoError(t, errors.Join(err, ctx.Err()))
	defer view.Release()
	require.True(t, view.IsStale)
}

func TestHotPassLeavesNoSupersededTextBehindTheWatermark(t *testing.T) {
	for _, isRoundFinished := range []bool{true, false} {
		f, o := newHotFixture(t, 1)
		passView, ordinal := o.org.GetView(), o.subscription.ListHotOrdinals(1)[0]
		f.replaceTexts(1, 4, "indexed by the round")
		r, tasks := o.planRound()
		if !isRoundFinished {
			r.addPendingTasks(1)
		}
		output, err := r.buildSegment(tasks[0], r.view)
		require.NoError(t, err)
		r.commitTask(output)
		f.replaceTexts(1, 5, "pending")
		require.NoError(t, o.indexHotDocuments(passView, testTimeout))
		if !isRoundFinished {
			r.commitTask(taskOutput{})
		}
		entry := r.view.GetDocument(ordinal).Entry
		require.False(t, o.IsMissing(ordinal, entry) && o.subscription.GetBacklog().IsAfter(entry.TextTimestamp), "isRoundFinished=%t", isRoundFinished)
	}
}

func TestLagCountsFromTheFirstLargeTextThatNoSearchHasFound(t *testing.T) {
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	// The age of a timestamp also counts as lag.
	f.writer.State.Clock = uint64(time.Now().Add(time.Hour).UnixNano())
	version := int64(1)
	replaceText := func() {
		version++
		f.replaceTexts(1, version, fmt.Sprint(strings.Repeat(" ", maxInlineRoundBytes), version))
	}
	runRound := func(beforeCommit func()) {
		r, tasks := o.planRound()
		output, err := r.buildSegment(tasks[0], r.view)
		require.NoError(t, err)
		beforeCommit()
		r.commitTask(output)
	}
	getLag := func() time.Duration {
		view, err := o.pinStaleView(o.org.GetView())
		require.NoError(t, err)
		return view.Lag
	}
	replaceText()
	firstEditTime := time.Now()
	runRound(replaceText)
	runRound(replaceText)
	minLag := time.Since(firstEditTime)
	require.GreaterOrEqual(t, getLag(), minLag)

	runRound(func() {})
	require.True(t, o.omittedBacklog.IsEmpty())
}

func TestDocumentIsLargeWhileItsAnalysisOutlastsAQuery(t *testing.T) {
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	for i, maxHotWait := range []time.Duration{0, testTimeout} {
		holdRound(o)
		f.indexer.maxHotWait = maxHotWait
		f.replaceTexts(1, int64(2+i), fmt.Sprint(strings.Repeat(" ", MinSlowTextBytes), i))
		r, tasks := o.planRound()
		start := time.Now()
		r.runTask(tasks[0], r.view)
		entry := r.view.GetDocument(tasks[0].ordinals[0]).Entry
		if maxHotWait == 0 {
			f.waitUntil("the text is no longer new", func() bool { return !f.index.IsNewText(o.org, r.view.GetTextKey(entry)) })
			require.GreaterOrEqual(t, time.Since(start), minVisibleDuration)
		}
		require.Equal(t, maxHotWait == 0, f.index.IsLargeDocument(o.org, entry.DocumentHash, entry.TextBytes))
		require.False(t, f.index.IsLargeDocument(o.org, entry.DocumentHash, MinSlowTextBytes-1))
	}
}

func TestQueryIndexesOtherEditsOnlyWhileTheRoundWaitsForALargeText(t *testing.T) {
	for textBytes, isIndexed := range map[int]bool{1000: false, maxInlineRoundBytes: true} {
		f, o := newBuiltFixture(t)
		f.occupyClasses(roundClass)
		holdRound(o)
		f.applyOperation(storetest.NewPut(org, "before", 1, "ticket", nil))
		f.applyOperation(storetest.NewPut(org, "attachment", 1, strings.Repeat(" ", textBytes), nil))
		r, _ := o.planRound()
		f.applyOperation(storetest.NewPut(org, "after", 1, "ticket", nil))
		view, ordinals := o.org.GetView(), append(o.subscription.ListPendingOrdinals(10), r.missing...)
		require.Len(t, ordinals, 3)
		require.NoError(t, o.indexHotDocuments(view, testTimeout))
		for _, ordinal := range ordinals {
			entry := view.GetDocument(ordinal).Entry
			require.Equal(t, isIndexed && int(entry.TextBytes) < textBytes, !o.IsMissing(ordinal, entry), "TextBytes=%d", entry.TextBytes)
		}
	}
}

func TestWorkerIndexesLongTextsWhileTheRoundWaitsForALargeOne(t *testing.T) {
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	o.owner.setBusy(o, true)
	f.applyOperation(storetest.NewPut(org, "before", 1, strings.Repeat(" ", MinSlowTextBytes), nil))
	f.applyOperation(storetest.NewPut(org, "attachment", 1, strings.Repeat(" ", maxInlineRoundBytes), nil))
	r, _ := o.planRound()
	for i := range maxOvertakingTaskCount + 1 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint("after", i), 1, strings.Repeat(" ", min(MinSlowTextBytes<<i, maxInlineRoundBytes-int(build.GetCost(catalog.Entry{})))), nil))
	}
	ordinals := append(o.subscription.ListPendingOrdinals(10), r.missing...)
	f.applyOperation(storetest.NewPut(org, "later attachment", 1, strings.Repeat(" ", maxInlineRoundBytes), nil))
	require.Eventually(t, func() bool {
		f.indexer.maintainIndexes()
		view := o.org.GetView()
		missing := slices.DeleteFunc(slices.Clone(ordinals), func(ordinal catalog.Ordinal) bool { return !o.IsMissing(ordinal, view.GetDocument(ordinal).Entry) })
		return slices.Equal(missing, r.missing[1:])
	}, testTimeout, 10*time.Millisecond)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	require.Len(t, r.overtakingTexts, len(ordinals)-1, "neither attachment overtakes")
}
