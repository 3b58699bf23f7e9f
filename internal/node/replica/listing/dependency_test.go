package listing

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/reference/lists"
)

// findPage returns the hits of user with fixed statistics, and their last dependency. It tracks the writes after confirmed, unless that is 0.
func (s modelState) findPage(t *testing.T, request *pb.SearchRequest, user string, statistics search.Statistics, confirmed keyspace.Timestamp,
) (page []string, _ keyspace.Timestamp) {
	filter, err := attribute.ParseFilter(request.Filter, time.Time{})
	require.NoError(t, err)
	listed := &Search{
		Request: request, Filter: filter, Lookup: s.index.NewLookup(parser.ParseQuery(s.scheme, request.Query, false).Plan),
		Documents: s.catalog, Subject: s.catalog.ResolveUser(user), Columns: s.columns,
	}
	listed.LookUpReplacedText = func(write catalog.Write) *search.Lookup {
		builder, index := segment.NewBuilder(s.scheme), search.NewIndex()
		builder.Add(segment.Document{ID: "replaced", Body: []byte(s.bodies[uint64(write.ReplacedTextTimestamp)])})
		index.Add(builder.Finish(), []search.Ordinal{0})
		return index.GetView().NewLookup(parser.ParseQuery(s.scheme, request.Query, false).Plan)
	}
	options := search.Options{Statistics: statistics, Limit: int(request.Limit)}
	if confirmed != 0 {
		listed.TrackWritesAfter(confirmed, &options)
	}
	hits, err := listed.FindHits(t.Context(), options, &pb.SearchResponse{})
	require.NoError(t, err)
	for _, hit := range hits {
		page = append(page, fmt.Sprint(hit.ID, hit.Score, s.documents[hit.ID]))
	}
	return page, listed.LastDependency
}

func (m *model) writeMembership() {
	m.timestamp++
	m.catalog.ApplyUpdate(store.Update{Timestamp: keyspace.Timestamp(m.timestamp), Membership: store.Membership{
		Org: orgName, Group: fmt.Sprint("g", m.random.IntN(5)), Principal: fmt.Sprint("user:u", m.random.IntN(8)),
		StoredMembership: &pb.StoredMembership{Timestamp: m.timestamp, Version: 1, Removed: m.random.IntN(3) == 0},
	}})
}

func TestPageIsEqualInEveryStateFromItsLastDependencyOn(t *testing.T) {
	for seed, idCount := range []int{300, 2500} {
		t.Run(fmt.Sprint(idCount), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, uint64(seed))
			m.writeRandomly(idCount, 2*idCount)
			var states []modelState
			// A replica may index several writes at once, and never the texts between them.
			replica := *m
			replica.index = search.NewIndex()
			var independentCount, changedCount, searchCount int
			for range 300 {
				if m.random.IntN(8) == 0 {
					m.writeMembership()
				} else {
					m.writeRandomly([]int{idCount, 2}[m.random.IntN(2)], 1)
				}
				m.updateIndex()
				states = append(states, modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView(), documents: maps.Clone(m.documents)})
				if m.random.IntN(2) == 0 {
					continue
				}
				replica.updateIndex()
				window, last := states[max(len(states)-2-m.random.IntN(5), 0):], states[len(states)-1]
				last.index = replica.index.GetView()
				for range 12 {
					drawn := lists.DrawRequest(m.random)
					request, user := &pb.SearchRequest{Limit: 1 + m.random.Uint32N(40)}, fmt.Sprint("u", m.random.IntN(8))
					if request.Query = []string{"vpn", "vpn OR token", `"vpn token"`, "tok*", "w7 OR w8 OR w9", "token -vpn"}[m.random.IntN(6)]; m.random.IntN(2) == 0 {
						request.Filter = convertRequest(t, &drawn).Filter
					}
					statistics, err := last.index.NewLookup(parser.ParseQuery(m.scheme, request.Query, false).Plan).CollectStatistics()
					require.NoError(t, err)
					page, dependency := last.findPage(t, request, user, statistics, window[0].catalog.Revision)
					for _, earlier := range window {
						earlierPage, _ := earlier.findPage(t, request, user, statistics, 0)
						if earlier.catalog.Revision >= dependency {
							require.Equal(t, earlierPage, page, "%v of %s at %d depends on %d", request, user, earlier.catalog.Revision, dependency)
						} else if fmt.Sprint(earlierPage) != fmt.Sprint(page) {
							changedCount++
						}
					}
					if searchCount++; dependency <= window[0].catalog.Revision {
						independentCount++
					}
				}
			}
			t.Logf("%d of %d pages depend on no recent write, and %d earlier pages differ", independentCount, searchCount, changedCount)
			require.Greater(t, independentCount, searchCount/4)
			require.Greater(t, changedCount, 20)
		})
	}
}

func TestWritesBeyondTheRecentOnesAreDependencies(t *testing.T) {
	m := newModel(t, 1)
	m.writeRandomly(600, 600)
	start := m.catalog.GetView(orgName).Revision
	m.writeRandomly(600, 400)
	view := m.catalog.GetView(orgName)
	writes, floor := view.ListWritesAfter(start)
	require.Greater(t, floor, start)
	require.Len(t, writes, int(view.Revision-floor))

	m.timestamp++
	m.catalog.ApplyUpdate(store.Update{Statistics: store.OrgStatistics{Org: orgName, Table: &pb.StatisticsTable{Id: m.timestamp, DocumentCount: 1}}})
	for _, expectedCount := range []int{0, 1} {
		var writes []catalog.Write
		writes, floor = m.catalog.GetView(orgName).ListWritesAfter(view.Revision)
		require.Equal(t, view.Revision+1, floor, "a table is no write to a document")
		require.Len(t, writes, expectedCount)
		m.writeRandomly(600, 1)
	}
}
