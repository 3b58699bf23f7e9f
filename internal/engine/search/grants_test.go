package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

var lastTestGrantsVersion atomic.Uint64

// testGrants is a grant.Source with a fixed snapshot.
type testGrants struct {
	grant.Snapshot
	isReadable []bool // by ordinal
}

func (g *testGrants) GetGrants() *grant.Snapshot { return &g.Snapshot }

// newTestGrants spreads the accepted documents of view and some others over all parts of a snapshot, or only lists them.
func newTestGrants(view *View, accept func(Ordinal, uint64) bool, isListed bool) *testGrants {
	g := &testGrants{grant.Snapshot{Version: lastTestGrantsVersion.Add(1)}, make([]bool, len(view.locations))}
	var bitmap documentSet
	list := grant.Set{Principal: 1}
	for document := range view.GetDocuments() {
		ordinal := uint32(document.Ordinal)
		switch g.isReadable[ordinal] = accept(document.Ordinal, document.TextTimestamp); {
		case !g.isReadable[ordinal] && ordinal%97 != 0:
		case isListed || ordinal%16 == 0:
			g.Ordinals = append(g.Ordinals, ordinal)
		case ordinal%4 == 1:
			list.Ordinals = append(list.Ordinals, ordinal)
		case ordinal%4 == 2:
			list.Recent = append(list.Recent, ordinal)
		default:
			bitmap = extendSlice(bitmap, int(ordinal/64)+1)
			bitmap.AddBit(ordinal)
		}
	}
	if !isListed {
		g.Sets = []grant.Set{{Bitmap: bitmap}, list}
	}
	return g
}

// The user reads two ranges of a segment, as after an order by audience, and then gets single documents outside them.
func TestSearchesOfReadableRangesFindEachNewGrant(t *testing.T) {
	const documentCount = 3000
	scheme, random := mustParseScheme(t, analysis.BenchmarkSchemeJSON), rand.New(rand.NewPCG(1, 1))
	documents := make([]reference.Document, documentCount)
	for i := range documents {
		documents[i] = generateDocument(random, fmt.Sprint(i))
	}
	view := buildIndex(scheme, documents...).GetView()
	grants := &testGrants{grant.Snapshot{Version: 1, Sets: make([]grant.Set, 1)}, make([]bool, documentCount)}
	set := &grants.Sets[0]
	for ordinal := range uint32(documentCount) {
		if ordinal/20 == 7 || ordinal/30 == 70 {
			set.Ordinals, grants.isReadable[ordinal] = append(set.Ordinals, ordinal), true
		}
	}
	var rejectedCounts [2]int
	for step := range 240 {
		granted := random.Uint32N(documentCount)
		switch grants.isReadable[granted] = true; step % 3 {
		case 0:
			grants.Ordinals = append(grants.Ordinals, granted)
		case 1:
			set.Recent, grants.Ordinals = append(slices.Concat(set.Recent, grants.Ordinals), granted), nil
		case 2:
			set.Ordinals, set.Recent, grants.Version = append(slices.Concat(set.Ordinals, set.Recent), granted), nil, grants.Version+1
		}
		text := generateQuery(random)
		if step%5 == 0 {
			text = generateLongQuery(random)
		}
		var pages [2][]Hit
		for i, source := range []grant.Source{nil, grants} {
			pages[i] = searchView(t, view, parser.ParseQuery(scheme, text, step%2 == 0), Options{
				Limit: []int{5, 300}[step/2%2], Grants: source, Accept: func(ordinal Ordinal, _ uint64) bool {
					if !grants.isReadable[uint32(ordinal)] {
						rejectedCounts[i]++
					}
					return grants.isReadable[uint32(ordinal)]
				},
			})
		}
		require.Equal(t, pages[0], pages[1], "step=%d, query=%q", step, text)
	}
	require.Less(t, 10*rejectedCounts[1], rejectedCounts[0], "the grants must keep most documents from Accept")
}

// The sets are translated in the newest view, in which the documents are elsewhere, and then used in the older ones.
func TestGrantsFindTheDocumentsThatHaveMovedSinceTheView(t *testing.T) {
	scheme := mustParseScheme(t, analysis.BenchmarkSchemeJSON)
	documents := make([]reference.Document, 2000)
	for i := range documents {
		documents[i] = reference.Document{ID: fmt.Sprint(i), Body: "vpn"}
	}
	granted := []uint32{5, 700, 1400, 1999}
	for name, snapshot := range map[string]grant.Snapshot{
		"listed": {Ordinals: granted},
		"set":    {Version: 1, Sets: []grant.Set{{Bitmap: []uint64{0}, Ordinals: granted[:2], Recent: granted[2:3]}}, Ordinals: granted[3:]},
	} {
		index := buildIndex(scheme, documents...)
		views := []*View{index.GetView()}
		requireAllFound := func(maxRejectedCount int) {
			for age, view := range slices.Backward(views) {
				rejectedCount := 0
				hits := searchView(t, view, parser.ParseQuery(scheme, "vpn", false), Options{
					Limit: 10, Grants: &testGrants{Snapshot: snapshot}, Accept: func(ordinal Ordinal, _ uint64) bool {
						if !slices.Contains(granted, uint32(ordinal)) {
							rejectedCount++
						}
						return slices.Contains(granted, uint32(ordinal))
					},
				})
				require.Len(t, hits, len(granted), "%s, view %d of %d", name, age, len(views))
				require.LessOrEqual(t, rejectedCount, maxRejectedCount, name)
			}
		}
		for _, ordinal := range granted {
			index.Add(buildIndex(scheme, documents[ordinal]).GetView().sources[0], []Ordinal{Ordinal(ordinal)})
			views = append(views, index.GetView())
		}
		requireAllFound(0)
		merge := &Merge{GetAudienceKey: func(ordinal Ordinal) uint32 { return uint32(ordinal) % 7 }}
		for _, m := range index.slots {
			merge.addInput(m)
		}
		require.NoError(t, merge.Run())
		index.FinishMerge(merge)
		views, snapshot.Version = append(views, index.GetView()), 2
		requireAllFound(2 * len(documents))
	}
}

func TestSearchOfFewGrantsFindsNoTermInOtherSegments(t *testing.T) {
	const segmentCount, documentsPerSegment = 12, 50
	scheme, index, random := mustParseScheme(t, analysis.BenchmarkSchemeJSON), NewIndex(), rand.New(rand.NewPCG(1, 1))
	for first := Ordinal(0); first < segmentCount*documentsPerSegment; first += documentsPerSegment {
		ordinals := make([]Ordinal, documentsPerSegment)
		for i := range ordinals {
			ordinals[i] = first + Ordinal(i)
		}
		addDocuments(index, segment.NewBuilder(scheme), random, ordinals...)
	}
	view, granted := index.GetView(), []uint32{160, 161, 420}
	options := Options{Limit: 10, Accept: func(ordinal Ordinal, _ uint64) bool { return slices.Contains(granted, uint32(ordinal)) }}
	for range 100 {
		query := parser.ParseQuery(scheme, generateQuery(random), true)
		options.Grants = nil
		expected := searchView(t, view, query, options)
		options.Grants = &testGrants{Snapshot: grant.Snapshot{Ordinals: granted}}
		require.Equal(t, expected, searchView(t, view, query, options))
	}

	options.Statistics = Statistics{TitleFrequencies: []uint64{1}, ChunkFrequencies: []uint64{1}}
	_, err := view.NewLookup(parser.ParseQuery(scheme, "absent", true).Plan).Search(t.Context(), options)
	require.NoError(t, err)
	var searched []int
	visitCachedTerm(view.indexID, view.segments, []byte("absent"), func(i int, cached *termEntry) {
		if cached.membershipID == view.segments[i].id {
			searched = append(searched, i)
		}
	})
	require.Equal(t, []int{3, 8}, searched)
}
