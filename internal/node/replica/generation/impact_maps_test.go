package generation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestLongQueriesMakeAJobDeriveImpactMapsInEachGeneration(t *testing.T) {
	f := newFixture(t)
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	f.index.SetSettings(newSettings(true))
	spellWords := func(first int) (text string) {
		for word := first; word < first+40; word++ {
			text += fmt.Sprintf("w%c%c ", 'a'+word%26, 'a'+word/26)
		}
		return text
	}
	for i := range 200 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, strings.Repeat(spellWords(i%10*40), 30+i%20), &pb.ACL{Version: 1}))
	}
	f.index.SetSettings(newSettings(false))
	query := parser.ParseQuery(f.index.Scheme, spellWords(20), true)
	searchIndex := func(index *search.View) ([]search.Hit, int) {
		lookup := index.NewLookup(query.Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		hits, err := lookup.Search(t.Context(), search.Options{Statistics: statistics, Limit: 10})
		require.NoError(t, err)
		return hits, lookup.GetTotalWork()
	}
	searchIndex(f.pinFreshView().Index)
	expected, firstWork := searchIndex(f.pinFreshView().Index)
	require.Len(t, expected, 10)
	for deadline, work := time.Now().Add(testTimeout), firstWork; work > firstWork/2; {
		require.False(t, time.Now().After(deadline), "work=%d, expected half of firstWork=%d", work, firstWork)
		var actual []search.Hit
		actual, work = searchIndex(f.pinFreshView().Index)
		require.Equal(t, expected, actual)
	}

	settings := newSettings(false)
	settings.Id, settings.Name = 2, "g2"
	next, err := f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), settings)
	require.NoError(t, err)
	defer next.Close()
	f.waitUntil("g2 is built", func() bool { return next.GetStatus().Built })
	published := &next.getOrgIndex(f.catalog.GetOrg(org)).published
	searchIndex(published.Load().index)
	// g2 gets too few searches to make its maps due.
	for range 10 {
		for range 200 {
			searchIndex(f.pinFreshView().Index)
		}
		f.waitUntilIdle(mergeClass, derivationClass)
		if actual, work := searchIndex(published.Load().index); work <= firstWork/2 {
			require.Equal(t, expected, actual)
			return
		}
	}
	t.Fatal("g2 has no impact maps")
}
