package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const sharedSegmentCount, documentsPerSharedSegment = 12, 100

func buildSharedView(t *testing.T, scheme *analysis.Scheme, random *rand.Rand) *View {
	index, builder := NewIndex(), segment.NewBuilder(scheme)
	for first := Ordinal(0); first < sharedSegmentCount*documentsPerSharedSegment; first += documentsPerSharedSegment {
		ordinals := make([]Ordinal, documentsPerSharedSegment)
		for i := range ordinals {
			ordinals[i] = first + Ordinal(i)
			builder.Add(segment.Document{ID: fmt.Sprint(ordinals[i]), Title: []byte(generateText(random, 4)), Body: []byte(generateText(random, 200))})
		}
		index.Add(copyToFile(t, builder.Finish()), ordinals)
		index.Remove(first + 7)
	}
	for i, view := 0, index.GetView(); i < sharedSegmentCount; i += 2 {
		require.NoError(t, view.segments[i].deriveImpactMaps(t.Context().Err))
	}
	return index.GetView()
}

func searchWithHelpers(ctx context.Context, view *View, query *parser.Query, options Options, start HelperStarter) (_ []Hit, err error) {
	lookup := view.NewLookup(query.Plan)
	lookup.StartHelper, lookup.positionsPerScanner = start, 1
	if options.Statistics, err = lookup.CollectStatistics(); err != nil {
		return nil, err
	}
	return lookup.Search(ctx, options)
}

func TestHelpersLeaveTheHitsUnchanged(t *testing.T) {
	for _, name := range []string{"simple", "english"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scheme, random := getPreset(t, name), rand.New(rand.NewPCG(1, 1))
			view := buildSharedView(t, scheme, random)
			var checkCount atomic.Int64
			for range 40 {
				query, stride := parser.ParseQuery(scheme, generateLongQuery(random), true), selectOne[Ordinal](random, 1, 3, 20)
				options := Options{Limit: selectOne(random, 1, 10), Accept: func(ordinal Ordinal, _ uint64) bool { return ordinal%stride == 0 }}
				options.Grants = selectOne[grant.Source](random, nil, newTestGrants(view, options.Accept, false))
				options.ListCandidates = func() (*bitset.BitSet, error) {
					candidates := bitset.New(0)
					for ordinal := range sharedSegmentCount * documentsPerSharedSegment / stride {
						candidates.Set(uint(ordinal * stride))
					}
					return candidates, nil
				}
				expected, maxCheckCount := searchView(t, view, query, options), selectOne(random, 0, 1, 2, 5, 1000)
				runHelper := func(scan func(func() bool)) {
					count := 0
					scan(func() bool {
						runtime.Gosched()
						count++
						checkCount.Add(1)
						return count <= maxCheckCount
					})
				}
				var helpers sync.WaitGroup
				var late []func(func() bool)
				for mode, start := range map[string]func(func(func() bool)){
					"concurrent": func(scan func(func() bool)) { helpers.Go(func() { runHelper(scan) }) },
					"early":      runHelper,
					"late":       func(scan func(func() bool)) { late = append(late, scan) },
					"refused":    nil,
				} {
					actual, err := searchWithHelpers(t.Context(), view, query, options, func(scan func(func() bool)) bool {
						if start != nil {
							start(scan)
						}
						return start != nil
					})
					require.NoError(t, err)
					require.Equal(t, expected, actual, mode)
				}
				for _, scan := range late {
					runHelper(scan)
				}
				helpers.Wait()
			}
			require.Greater(t, checkCount.Load(), int64(100))
		})
	}
}

func TestHelperReturnsItsSegmentWhenItLosesItsCore(t *testing.T) {
	scheme, random := getPreset(t, "simple"), rand.New(rand.NewPCG(1, 1))
	// The lists of a document are long enough for a checkpoint.
	text, index := buildDistinctWords(20)+" ", NewIndex()
	for ordinal := range Ordinal(4) {
		builder := segment.NewBuilder(scheme)
		var body []byte
		for range 4000 + random.IntN(100) {
			body = append(body, text...)
		}
		builder.Add(segment.Document{ID: fmt.Sprint(9 - ordinal), Body: body})
		index.Add(builder.Finish(), []Ordinal{ordinal})
	}
	view, query, options, lossCount := index.GetView(), parser.ParseQuery(scheme, text, true), Options{Limit: 10, MinScore: 1e-3}, 0
	actual, err := searchWithHelpers(t.Context(), view, query, options, func(scan func(func() bool)) bool {
		isFirst := true
		scan(func() (keepsCore bool) {
			if keepsCore, isFirst = isFirst, false; !keepsCore {
				lossCount++
			}
			return keepsCore
		})
		return true
	})
	require.NoError(t, err)
	require.Len(t, actual, 4)
	require.NotZero(t, lossCount)

	ctx, cancel := context.WithCancel(t.Context())
	_, err = searchWithHelpers(ctx, view, query, options, func(scan func(func() bool)) bool {
		scan(func() bool {
			cancel()
			return true
		})
		return true
	})
	require.ErrorIs(t, err, context.Canceled)
}
