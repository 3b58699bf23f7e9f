package listing

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/reference"
	"github.com/genswitch/genswitch/internal/testing/reference/lists"
)

const orgName = "acme"

type modelDocument struct {
	body          string
	attributes    api.Attributes
	acl           *pb.ACL
	textTimestamp uint64
}

// model applies writes to a catalog, an index and a map.
type model struct {
	t         testing.TB
	random    *rand.Rand
	scheme    *analysis.Scheme
	catalog   *catalog.Catalog
	index     *search.Index
	columns   *ColumnCache
	documents map[string]modelDocument
	// bodies has every text by its timestamp.
	bodies    map[uint64]string
	timestamp uint64
}

// modelState is a pinned state of a model. indexed has the documents of the index, which differ from the current ones if that is stale.
type modelState struct {
	*model
	catalog            *catalog.View
	index              *search.View
	documents, indexed map[string]modelDocument
	reference          *reference.Index
	isStale            bool
}

func newModel(t testing.TB, seed uint64) *model {
	scheme, err := analysis.ParseScheme([]byte(analysis.BenchmarkSchemeJSON))
	require.NoError(t, err)
	return &model{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), scheme: scheme, catalog: catalog.New(), index: search.NewIndex(),
		columns: NewColumnCache(64 << 20), documents: map[string]modelDocument{}, bodies: map[uint64]string{},
	}
}

// writeDocument deletes the document if its text timestamp is 0.
func (m *model) writeDocument(id string, next modelDocument) {
	attributesJSON, err := json.Marshal(next.attributes)
	require.NoError(m.t, err)
	stored := &pb.StoredDocument{TextTimestamp: next.textTimestamp, AclTimestamp: m.timestamp, Acl: next.acl}
	stored.Attributes, err = attribute.Encode(attributesJSON)
	require.NoError(m.t, err)
	m.catalog.ApplyUpdate(store.Update{
		Document:  store.Document{Key: keyspace.GetDocumentKey(orgName, id), Org: orgName, ID: id, StoredDocument: stored},
		Timestamp: keyspace.Timestamp(m.timestamp), PreviousTextTimestamp: keyspace.Timestamp(m.documents[id].textTimestamp),
	})
	m.bodies[next.textTimestamp] = next.body
	if m.documents[id] = next; next.textTimestamp == 0 {
		delete(m.documents, id)
	}
}

func drawPrincipals(random *rand.Rand, maxCount int) (names []string) {
	for range random.IntN(maxCount + 1) {
		names = append(names, fmt.Sprint([]string{"user:u", "group:g"}[random.IntN(2)], random.IntN(5)))
	}
	return names
}

func (m *model) writeRandomly(idCount, writeCount int) {
	for range writeCount {
		id := fmt.Sprint("d", m.random.IntN(idCount))
		next, choice := m.documents[id], m.random.IntN(4)
		m.timestamp++
		isNew := next.textTimestamp == 0
		if isNew || choice == 0 {
			next.textTimestamp = m.timestamp
			next.body = strings.Repeat("vpn ", m.random.IntN(4)) + strings.Repeat("token ", m.random.IntN(3)) + fmt.Sprint("w", m.random.IntN(200))
		}
		if isNew || choice == 1 {
			next.attributes = lists.DrawAttributes(m.random)
		}
		if isNew || choice == 2 {
			next.acl = &pb.ACL{Version: 1, Allow: drawPrincipals(m.random, 5), Deny: drawPrincipals(m.random, m.random.IntN(2))}
		}
		if !isNew && choice == 3 {
			next.textTimestamp = 0
		}
		m.writeDocument(id, next)
	}
}

// updateIndex gives the index the texts of the catalog.
func (m *model) updateIndex() {
	view, builder := m.catalog.GetView(orgName), segment.NewBuilder(m.scheme)
	for document := range m.index.GetView().GetDocuments() {
		if _, timestamp := view.GetIdentity(catalog.Ordinal(document.Ordinal)); uint64(timestamp) != document.TextTimestamp {
			m.index.Remove(document.Ordinal)
		}
	}
	var ordinals []search.Ordinal
	ids := slices.Sorted(maps.Keys(m.documents))
	m.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, id := range ids {
		next := m.documents[id]
		ordinal, _, _ := m.catalog.GetOrg(orgName).FindDocument(keyspace.HashName(id), keyspace.Timestamp(next.textTimestamp))
		if !m.index.HasDocument(search.Ordinal(ordinal)) {
			builder.Add(segment.Document{ID: id, TextTimestamp: next.textTimestamp, Body: []byte(next.body)})
			ordinals = append(ordinals, search.Ordinal(ordinal))
		}
	}
	m.index.Add(builder.Finish(), ordinals)
}

func (m *model) pinState() modelState {
	m.updateIndex()
	var texts []reference.Document
	for id, document := range m.documents {
		texts = append(texts, reference.Document{ID: id, Body: document.body})
	}
	documents := maps.Clone(m.documents)
	return modelState{m, m.catalog.GetView(orgName), m.index.GetView(), documents, documents, reference.NewIndex(m.scheme, texts), false}
}

func convertRequest(t testing.TB, request *api.SearchRequest) *pb.SearchRequest {
	encodeJSON := func(value any) []byte {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return encoded
	}
	converted := &pb.SearchRequest{
		Query: request.Query, Limit: uint32(request.Limit), Filter: encodeJSON(request.Filter), CountTotal: request.Total, Facets: request.Facets,
		GroupBy: request.GroupBy, Statistics: &pb.Statistics{}, QueryVersion: 3,
	}
	for sort, target := request.Sort, &converted.Sort; sort != nil; sort, target = sort.Then, &(*target).Then {
		*target = &pb.Sort{Attribute: sort.Attribute, Descending: sort.Order == api.OrderDescending}
	}
	for name, facet := range request.RangeFacets {
		next := &pb.RangeFacet{Attribute: name, Interval: facet.Interval, TimeZone: facet.TimeZone, Unit: facet.Unit}
		for _, bounds := range facet.Ranges {
			next.Filters = append(next.Filters, encodeJSON(map[string]any{name: bounds}))
		}
		converted.RangeFacets = append(converted.RangeFacets, next)
	}
	return converted
}

func (s modelState) findHits(t testing.TB, request *pb.SearchRequest, principals []string, pinned *search.Pinned) ([]search.Hit, *pb.SearchResponse, error) {
	filter, err := attribute.ParseFilter(request.Filter, time.Time{})
	require.NoError(t, err)
	lookup, answer := s.index.NewLookup(parser.ParseQuery(s.scheme, request.Query, false).Plan), &pb.SearchResponse{}
	statistics, err := lookup.CollectStatistics()
	require.NoError(t, err)
	hits, err := (&Search{
		Request: request, Filter: filter, Lookup: lookup, Documents: s.catalog, Subject: s.catalog.NewSubject(&pb.Principals{Names: principals}),
		IsIndexStale: s.isStale, Columns: s.columns,
	}).FindHits(t.Context(), search.Options{Statistics: statistics, Limit: int(request.Limit), Pinned: pinned}, answer)
	return hits, answer, err
}

// listMatches returns the readable matches of query by score. Unless pinnedID is empty, that document is one and comes first.
func (s modelState) listMatches(query string, principals []string, pinnedID string) (matches []lists.Match, pinned *search.Pinned) {
	hits := s.reference.Search(query, false)
	for ordinal, entry := range s.catalog.GetEntries() {
		if entry.DocumentHash == keyspace.HashName(pinnedID) {
			pinned = &search.Pinned{Ordinal: search.Ordinal(ordinal), Score: 1000}
			hits = slices.DeleteFunc(hits, func(hit reference.Hit) bool { return hit.ID == pinnedID })
			hits = slices.Insert(hits, 0, reference.Hit{ID: pinnedID, Score: pinned.Score})
		}
	}
	isHeld := func(name string) bool { return slices.Contains(principals, name) }
	for _, hit := range hits {
		if next := s.documents[hit.ID]; next.textTimestamp == s.indexed[hit.ID].textTimestamp &&
			slices.ContainsFunc(next.acl.Allow, isHeld) && !slices.ContainsFunc(next.acl.Deny, isHeld) {
			matches = append(matches, lists.Match{Hit: hit, Attributes: next.attributes})
		}
	}
	return matches, pinned
}

// checkRandomRequest compares the first pages of a request with the reference, and returns the number of their hits.
func (s modelState) checkRandomRequest(t *testing.T, random *rand.Rand) (hitCount int) {
	request := lists.DrawRequest(random)
	request.Query = []string{"*", "*", "vpn", "vpn OR token", `"vpn token"`, "tok*", "w7", "* -vpn"}[random.IntN(8)]
	principals, pinnedID := append(drawPrincipals(random, 3), "user:u1", "group:g1"), ""
	if random.IntN(4) == 0 {
		pinnedID = fmt.Sprint("d", random.IntN(len(s.documents)))
	}
	matches, pinned := s.listMatches(request.Query, principals, pinnedID)
	expected, converted := lists.ComputeAnswer(&request, matches), convertRequest(t, &request)
	converted.MinSampleSize = []uint32{0, 0, 3, 60}[len(matches)%4]
	for page := 0; page < 3 && hitCount == page*request.Limit; page++ {
		hits, answer, err := s.findHits(t, converted, principals, pinned)
		require.NoError(t, err)
		groups := converted.After.GetGroups()
		for _, hit := range hits {
			if hit.Group != 0 {
				groups = append(groups, hit.Group)
			}
			converted.After = &pb.SearchAfter{Score: hit.Score, Id: hit.ID, SortKey: hit.SortKey, Groups: groups}
		}
		slices.Sort(groups)
		require.NoError(t, reference.CompareSortedHits(expected.Hits[hitCount:], convertHits(hits), request.Limit), "page %d of %v", page, converted)
		if hitCount += len(hits); answer.IsSampled {
			checkEstimates(t, converted, expected, answer)
		} else if request.Total {
			s.checkCounts(t, converted, expected, answer)
		}
	}
	return hitCount
}

func (s modelState) checkCounts(t *testing.T, request *pb.SearchRequest, expected lists.Answer, answer *pb.SearchResponse) {
	require.Equal(t, len(expected.Hits), int(answer.Total), "total of %v", request)
	require.False(t, slices.ContainsFunc(expected.Hits, func(hit reference.Hit) bool { return s.documents[hit.ID].textTimestamp > answer.CountTimestamp }))
	for i, name := range request.Facets {
		counts := map[string]int64{}
		for j, value := range answer.Facets[i].Values {
			valueJSON, err := attribute.FormatScalar(value)
			require.NoError(t, err)
			counts[string(valueJSON)] = int64(answer.Facets[i].Counts[j])
		}
		require.Equal(t, expected.FacetCounts[name], counts, "facet of %v", request)
	}
	for i, facet := range request.RangeFacets {
		counts := map[int64]int64{}
		for key, count := range answer.RangeCounts[i].Counts {
			if count > 0 {
				counts[key] = int64(count)
			}
		}
		require.Equal(t, expected.RangeCounts[facet.Attribute], counts, "%v of %v", facet, request)
	}
}

// All states of a seed share one cache, so its blocks move between older and newer views, also concurrently.
func TestRandomRequestsMatchReference(t *testing.T) {
	for seed, idCount := range []int{150, 900, 2 * catalog.BlockSize} {
		t.Run(fmt.Sprint(idCount), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, uint64(seed))
			var states []modelState
			for _, writeCount := range []int{idCount / 2, idCount / 2, idCount / 20, idCount / 20} {
				m.writeRandomly(idCount, writeCount)
				states = append(states, m.pinState())
			}
			stale := states[2]
			stale.catalog, stale.documents, stale.isStale = states[3].catalog, states[3].documents, true
			// An erasure starts the pages of the catalog anew.
			m.catalog.ApplyUpdate(store.Update{ErasedOrg: orgName, Timestamp: keyspace.Timestamp(m.timestamp)})
			clear(m.documents)
			m.writeRandomly(idCount, min(idCount/2, 600))
			states = append(states, stale, m.pinState())
			for reader := range uint64(2) {
				t.Run(fmt.Sprint(reader), func(t *testing.T) {
					t.Parallel()
					random, hitCount := rand.New(rand.NewPCG(uint64(seed), 2+reader)), 0
					for i := range min(400_000/idCount, 250) {
						hitCount += states[i%len(states)].checkRandomRequest(t, random)
					}
					require.Greater(t, hitCount, 500)
				})
			}
		})
	}
}

func TestCountsOverTheLimitAreRefusedOrSampled(t *testing.T) {
	m, principals := newModel(t, 1), []string{"everyone"}
	for i := range attribute.MaxFacetValues + 1 {
		m.timestamp++
		attributes := api.Attributes{"created": time.Unix(3600*int64(i), 0).UTC()}
		m.writeDocument(fmt.Sprint(i), modelDocument{"vpn", attributes, &pb.ACL{Allow: principals}, m.timestamp})
	}
	m.updateIndex()
	state := modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
	grouped := &pb.SearchRequest{Query: "*", Limit: 1, CountTotal: true, GroupBy: "created", MaxSampledGroups: 1000}
	_, answer, err := state.findHits(t, grouped, principals, nil)
	require.NoError(t, err)
	require.InDelta(t, 1000, len(answer.GroupSample.Hashes), 100)
	require.InEpsilon(t, 0.1*(1<<64), answer.GroupSample.MaxHash, 0.001)
	for expectedError, request := range map[string]api.SearchRequest{
		"over 10000 distinct values": {Facets: []string{"created"}},
		"over 10000 periods":         {RangeFacets: map[string]api.RangeFacet{"created": {Interval: api.IntervalHour}}},
	} {
		request.Query, request.Limit, request.Total = "*", 1, true
		_, _, err := state.findHits(t, convertRequest(t, &request), principals, nil)
		require.ErrorContains(t, err, expectedError)
		request.Filter = map[string]any{"created": api.Range{GT: "1970-01-01"}}
		_, _, err = state.findHits(t, convertRequest(t, &request), principals, nil)
		require.NoError(t, err)
	}
}

func TestEachPeriodCountsTheMatchesOfItsRange(t *testing.T) {
	m, principals := newModel(t, 1), []string{"everyone"}
	values := []any{
		"2026-03-05T09:00:00Z", "2026-03-05T10:00:00+01:00[Europe/Berlin]", "2026-03-01T10:00:00 CET", "2026-03-01T10:00:00,5Z", "2026-03-01 10:00 +02:00",
		"2026-03", "2026", "2026-02-30", "2026-03-05T25:00:00Z", "9999-12-31T23:00:00-02:00", []any{"2026-03-05", "2026-04 review"}, "unknown",
		"0000-01-01T00:00:00Z", "0000-00-25T23:30:61.5", "0000-01-01T00:00:00+05:00",
	}
	for i, value := range values {
		m.timestamp++
		m.writeDocument(fmt.Sprint(i), modelDocument{"vpn", api.Attributes{"created": value}, &pb.ACL{Allow: principals}, m.timestamp})
	}
	m.updateIndex()
	state := modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
	for _, interval := range []string{api.IntervalHour, api.IntervalDay, api.IntervalMonth} {
		request := convertRequest(t, &api.SearchRequest{Query: "*", Limit: 20, Total: true, RangeFacets: map[string]api.RangeFacet{"created": {Interval: interval, TimeZone: "Europe/Berlin"}}})
		_, answer, err := state.findHits(t, request, principals, nil)
		require.NoError(t, err)
		calendar, err := attribute.NewCalendar(request.RangeFacets[0])
		require.NoError(t, err)
		var sum uint64
		for seconds, count := range answer.RangeCounts[0].Counts {
			require.Contains(t, answer.RangeCounts[0].Periods, seconds)
			start, end := calendar.DecodePeriod(seconds, answer.RangeCounts[0].Periods[seconds])
			bounds := map[string]json.RawMessage{"gte": calendar.FormatBound(start), "lt": calendar.FormatBound(end)}
			hits, _, err := state.findHits(t, convertRequest(t, &api.SearchRequest{Query: "*", Limit: 20, Filter: map[string]any{"created": bounds}}), principals, nil)
			require.NoError(t, err)
			require.Len(t, hits, int(count), "%s from %s", interval, start)
			sum += count
		}
		require.EqualValues(t, len(values)-2, sum, "expected each value but three to count, and the array twice")
	}
}

// The best matches fail the filter, so the search applies it to all documents after a few hundred rejections.
func TestRankingWithASelectiveFilterReadsColumns(t *testing.T) {
	m, principals := newModel(t, 1), []string{"user:u1", "group:g1", "group:g2", "group:g3"}
	m.writeRandomly(5000, 3000)
	state := m.pinState()
	for _, query := range []string{"vpn", "vpn OR token", "tok*", `"vpn token"`} {
		m.columns = NewColumnCache(1 << 20)
		request := api.SearchRequest{Query: query, Limit: 10, Filter: map[string]any{"name": "Zoe 9", "priority": api.Range{GT: json.Number("0")}}}
		matches, _ := state.listMatches(query, principals, "")
		hits, _, err := state.findHits(t, convertRequest(t, &request), principals, nil)
		require.NoError(t, err)
		require.NotEmpty(t, hits)
		require.NoError(t, reference.CompareSortedHits(lists.ComputeAnswer(&request, matches).Hits, convertHits(hits), request.Limit), query)
		require.Positive(t, m.columns.blocks.EstimatedSize(), query)
	}
}

func convertHits(hits []search.Hit) (converted []reference.Hit) {
	for _, hit := range hits {
		converted = append(converted, reference.Hit{ID: hit.ID, Score: hit.Score})
	}
	return converted
}

func TestArraysOfAnyLengthMatchReference(t *testing.T) {
	m, principals := newModel(t, 1), []string{"everyone"}
	// The first block is decoded whole, and the second by element.
	for i := range catalog.BlockSize + 1000 {
		tags := make([]any, m.random.IntN(16))
		for j := range tags {
			tags[j] = []any{nil, true, json.Number(fmt.Sprint(m.random.IntN(20))), fmt.Sprint("tag", m.random.IntN(30))}[min(m.random.IntN(8), 3)]
		}
		m.timestamp++
		m.writeDocument(fmt.Sprint(i), modelDocument{"vpn", api.Attributes{"tags": tags}, &pb.ACL{Allow: principals}, m.timestamp})
	}
	state := m.pinState()
	matches, _ := state.listMatches("vpn", principals, "")
	for _, condition := range []any{
		"tag7", []any{"tag1", true}, api.Range{GT: json.Number("15")}, api.Condition{All: []any{"tag1", "tag2"}}, api.Condition{Not: "tag7"},
		api.Condition{Exists: new(false)}, api.Condition{Exists: new(true), Not: []any{true, "tag3"}},
	} {
		request := api.SearchRequest{Query: "vpn", Limit: 10, Total: true, Facets: []string{"tags"}, Filter: map[string]any{"tags": condition}}
		converted := convertRequest(t, &request)
		_, answer, err := state.findHits(t, converted, principals, nil)
		require.NoError(t, err)
		require.NotZero(t, answer.Total, condition)
		state.checkCounts(t, converted, lists.ComputeAnswer(&request, matches), answer)
	}
}
