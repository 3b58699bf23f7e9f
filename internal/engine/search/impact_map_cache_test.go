package search

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// mappedIndex has one segment that is large enough for impact maps.
type mappedIndex struct {
	*Index
	t      *testing.T
	source corpus.Source
	scheme *analysis.Scheme
	random *rand.Rand
}

func newMappedIndex(t *testing.T) mappedIndex {
	source := corpus.NewSynthetic(corpus.Config{Seed: 7, DocumentCount: 400, OrgCount: 1})
	scheme, c := mustParseScheme(t, analysis.BenchmarkSchemeJSON), loadCorpus(source)
	return mappedIndex{c.buildIndexes(segment.NewBuilder(scheme), 2*c.textBytes)[0], t, source, scheme, rand.New(rand.NewPCG(7, 7))}
}

func (x mappedIndex) searchParagraph() []Hit {
	text := corpus.NewShapedQueryText(x.source, x.random, x.source.GetOrgs()[0], corpus.ParagraphShape)
	return searchView(x.t, x.GetView(), parser.ParseQuery(x.scheme, text, true), Options{Limit: 10})
}

// deriveWhenDue reports whether the segment has maps afterwards.
func (x mappedIndex) deriveWhenDue() bool {
	for searchCount := 0; !x.GetView().ClaimDerivation(); searchCount++ {
		require.Less(x.t, searchCount, 1000)
		x.searchParagraph()
	}
	require.False(x.t, x.GetView().ClaimDerivation())
	require.NoError(x.t, x.GetView().DeriveImpactMaps(x.t.Context().Err))
	return x.hasMaps()
}

func (x mappedIndex) hasMaps() bool { return x.GetView().segments[0].maps.Load() != nil }

func TestLongQueriesMakeImpactMapsDueAndAMergeKeepsThemDue(t *testing.T) {
	x := newMappedIndex(t)
	expected := x.searchParagraph()
	require.False(t, x.GetView().ClaimDerivation())
	require.True(t, x.deriveWhenDue())
	readCount := x.slots[0].unmappedReadCount.Load()
	x.random = rand.New(rand.NewPCG(7, 7))
	require.Equal(t, expected, x.searchParagraph())
	require.Equal(t, readCount, x.slots[0].unmappedReadCount.Load())

	merge := &Merge{}
	merge.addInput(x.slots[0])
	require.NoError(t, merge.Run())
	x.FinishMerge(merge)
	require.True(t, x.GetView().ClaimDerivation())
	require.NoError(t, x.GetView().DeriveImpactMaps(t.Context().Err))
	_, isNew := x.GetView().loadChunkTable(&x.GetView().segments[0])
	require.False(t, isNew)
}

// The cache is shared, so this test is not parallel.
func TestImpactMapsDisplaceOnlyUnusedOnes(t *testing.T) {
	defer SetChunkCacheLimit(chunkCache.GetMaximum())
	sumImpactMapBytes(impactMapCache.refusalCount.Add(1))
	SetChunkCacheLimit(1)
	first, second := newMappedIndex(t), newMappedIndex(t)
	require.True(t, first.deriveWhenDue())
	require.False(t, second.deriveWhenDue())
	first.searchParagraph()
	require.False(t, second.deriveWhenDue())
	require.True(t, second.deriveWhenDue())
	require.False(t, first.hasMaps())
	require.NotZero(t, sumImpactMapBytes(0))
	runtime.KeepAlive(second)
	runtime.GC()
	require.Zero(t, sumImpactMapBytes(0))
}
