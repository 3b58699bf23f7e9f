package generation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditsAreIndexedAheadOnlyAfterASearch(t *testing.T) {
	f := newFixture(t)
	f.stopMaintenance()
	f.buildSmallGeneration()
	edited := f.catalog.GetOrg(org)
	o := f.index.getOrgIndex(edited)
	editCount := 0
	applyEdits := func(count int) {
		for range count {
			f.applyEdit(editCount)
			editCount++
		}
		f.index.IndexAheadOfSearches(edited)
	}
	countBatchedEdits := func() int {
		o.scheduleMutex.Lock()
		defer o.scheduleMutex.Unlock()
		return o.batch.editCount
	}
	view, err := f.index.PinViewFrom(t.Context(), org, 0, 0, 0)
	require.NoError(t, err)
	view.Release()

	applyEdits(minAheadEditCount - 1)
	require.True(t, o.edits.isSearched.Load(), "too few edits have started a round")
	applyEdits(1)
	f.waitUntil("the edits are indexed without a search", func() bool { return len(f.index.getBusyOrgIndexes()) == 0 })

	applyEdits(minAheadEditCount)
	require.Equal(t, minAheadEditCount, countBatchedEdits())
	f.pinFreshView()
	f.requireIndexEqualsStore()
}
