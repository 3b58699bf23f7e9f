package generation

import (
	"runtime"
	"testing"
)

// The gate reads the index once the backlog is empty. A round empties it just before it publishes.
func TestPinnedIndexHasEveryChangeThatLeftTheBacklog(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	o := f.index.getOrgIndex(f.index.catalog.GetOrg(org))
	for i := range 300 {
		f.applyEdit(i)
		for o.scheduleRound(); !o.subscription.GetBacklog().IsEmpty(); {
			runtime.Gosched()
		}
		pinned, indexedCount := f.index.PinIndex(o.org), int64(0)
		for range pinned.Index.GetDocuments() {
			indexedCount++
		}
		if expected := int64(o.org.GetView().Size.DocumentCount); indexedCount != expected {
			t.Errorf("the index has %d documents, expected %d", indexedCount, expected)
		}
		pinned.Release()
	}
}
