package generation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestQueriesMakeAWorkerMergeSegmentsAndOrderThemByAudience(t *testing.T) {
	const documentCount = 200
	f := newFixture(t)
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	f.index.SetSettings(newSettings(true))
	for i := range documentCount {
		var body strings.Builder
		for j := range 1200 {
			fmt.Fprintf(&body, "common word %x ", uint32(i*5000+j)*2654435761)
		}
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, body.String(), &pb.ACL{Version: 1, Allow: []string{fmt.Sprint("group:", i%5)}}))
	}
	f.index.SetSettings(newSettings(false))
	// The lookups of the absent words make the merge into one segment due.
	text := `"common word"`
	for i := range 2000 {
		text += fmt.Sprintf(" -zz%c%c%c", 'a'+i%26, 'a'+i/26%26, 'a'+i/676)
	}
	query := parser.ParseQuery(f.index.Scheme, text, false)
	searchIndex := func() (hits []search.Hit, first *segment.Segment) {
		index := f.pinFreshView().Index
		lookup := index.NewLookup(query.Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		options := search.Options{Statistics: statistics, Limit: 10}
		require.NoError(t, lookup.FindMatches(t.Context(), options, true, new(bitset.BitSet)))
		hits, err = lookup.Search(t.Context(), options)
		require.NoError(t, err)
		return hits, slices.Collect(index.GetSegments())[0]
	}
	expected, first := searchIndex()
	for deadline := time.Now().Add(testTimeout); first.GetDocumentCount() < documentCount; _, first = searchIndex() {
		require.False(t, time.Now().After(deadline), "the segments were not merged")
		f.index.getOrgIndex(f.catalog.GetOrg(org)).startMerges(false)
	}
	f.requireIndexEqualsStore()
	actual, _ := searchIndex()
	require.Equal(t, expected, actual)
	var keys []uint32
	for document := range f.pinFreshView().Index.GetDocuments() {
		keys = append(keys, f.catalog.GetView(org).GetAudienceKey(catalog.Ordinal(document.Ordinal)))
	}
	require.Len(t, slices.Compact(keys), 5)
}
