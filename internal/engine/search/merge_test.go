package search

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

func addDocuments(index *Index, builder *segment.Builder, random *rand.Rand, ordinals ...Ordinal) *segment.Segment {
	for _, ordinal := range ordinals {
		builder.Add(segment.Document{ID: fmt.Sprint(ordinal), TextTimestamp: 1, Body: []byte(generateText(random, 300))})
	}
	s := builder.Finish()
	index.Add(s, ordinals)
	return s
}

func collectOrdinals(index *Index) []Ordinal {
	var ordinals []Ordinal
	for document := range index.GetView().GetDocuments() {
		ordinals = append(ordinals, document.Ordinal)
	}
	slices.Sort(ordinals)
	return ordinals
}

func TestMergesBoundSegmentsAndDeadDocuments(t *testing.T) {
	t.Parallel()
	index, builder, random := NewIndex(), segment.NewBuilder(mustParseScheme(t, analysis.InitialSchemeJSON)), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		addDocuments(index, builder, random, Ordinal(random.IntN(1000)))
		runMerges(t, index)
		view, storedCount := index.GetView(), 0
		for s := range view.GetSegments() {
			storedCount += s.GetDocumentCount()
		}
		if len(view.segments) >= 3*segmentsPerTier || storedCount > 2*int(view.counts.Documents) {
			t.Fatalf("segmentCount=%d, storedCount=%d, liveCount=%d, expected fewer", len(view.segments), storedCount, view.counts.Documents)
		}
	}
}

func TestChangesDuringMerge(t *testing.T) {
	var all []Ordinal
	for ordinal := range Ordinal(segmentsPerTier) {
		all = append(all, ordinal)
	}
	for _, test := range []struct {
		name                 string
		change               func(index *Index, first *segment.Segment)
		expectedOrdinals     []Ordinal
		expectedSegmentCount int
	}{
		{"none", func(*Index, *segment.Segment) {}, all, 1},
		{"input emptied", func(index *Index, _ *segment.Segment) { index.Remove(3) }, slices.Concat(all[:3], all[4:]), 1},
		{"ordinal replaced", func(index *Index, first *segment.Segment) { index.Add(first, []Ordinal{5}) }, all, 2},
		{"input mapped", func(index *Index, first *segment.Segment) { index.ReplaceSegment(first, copyToFile(t, first)) }, all, 1},
		{"input corrupt", func(index *Index, first *segment.Segment) { index.RemoveSegment(first) }, all[1:], segmentsPerTier - 1},
		{"all removed", func(index *Index, _ *segment.Segment) {
			for ordinal := range Ordinal(segmentsPerTier) {
				index.Remove(ordinal)
			}
		}, nil, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			index, builder, random := NewIndex(), segment.NewBuilder(mustParseScheme(t, analysis.InitialSchemeJSON)), rand.New(rand.NewPCG(1, 1))
			first := addDocuments(index, builder, random, 0)
			for ordinal := Ordinal(1); ordinal < segmentsPerTier; ordinal++ {
				addDocuments(index, builder, random, ordinal)
			}
			index.FinishMerge(index.PlanMerge()) // releases the inputs
			merge := index.PlanMerge()
			if index.PlanMerge() != nil {
				t.Fatal("a second merge was planned, expected its inputs to be excluded")
			}
			test.change(index, first)
			require.NoError(t, merge.Run())
			index.FinishMerge(merge)
			if ordinals, count := collectOrdinals(index), len(index.GetView().segments); !slices.Equal(ordinals, test.expectedOrdinals) || count != test.expectedSegmentCount {
				t.Errorf("ordinals=%v, segmentCount=%d, expected %v and %d", ordinals, count, test.expectedOrdinals, test.expectedSegmentCount)
			}
		})
	}
}

func TestQueriesMakeMergesDue(t *testing.T) {
	scheme := mustParseScheme(t, analysis.InitialSchemeJSON)
	index, builder, random := NewIndex(), segment.NewBuilder(scheme), rand.New(rand.NewPCG(1, 1))
	for ordinal := range Ordinal(3) {
		addDocuments(index, builder, random, ordinal)
	}
	view, query := index.GetView(), parser.ParseQuery(scheme, "vpn token", true)
	searchView(t, view, query, Options{Limit: 1})
	if view.ClaimMergeCheck() || index.PlanMerge() != nil {
		t.Fatal("a merge is due after one query, expected none")
	}
	for range lookupsPerMergeCheck / 2 {
		searchView(t, view, query, Options{Limit: 1})
	}
	if first, second := view.ClaimMergeCheck(), view.ClaimMergeCheck(); !first || second {
		t.Fatalf("ClaimMergeCheck=%t, then %t, expected true only once", first, second)
	}
	index.LimitMergeMemory(1)
	require.Nil(t, index.PlanMerge())
	index.LimitMergeMemory(1 << 30)
	searchView(t, view, query, Options{Limit: 1})
	runMerges(t, index)
	addDocuments(index, builder, random, 3)
	runMerges(t, index)
	if count := len(index.GetView().segments); count != 2 {
		t.Errorf("segmentCount=%d, expected 2: the merged one, and the new one that no query has read", count)
	}
}

func TestSmallSegmentIsRewrittenOnlyInASparseIndex(t *testing.T) {
	index, builder, random := NewIndex(), segment.NewBuilder(mustParseScheme(t, analysis.InitialSchemeJSON)), rand.New(rand.NewPCG(1, 1))
	for first := Ordinal(0); first < 40; first += 4 {
		addDocuments(index, builder, random, first, first+1, first+2, first+3)
	}
	for ordinal := range Ordinal(40) {
		if ordinal%4 != 3 {
			index.Remove(ordinal)
		} else if ordinal == 3 {
			require.Less(t, index.slots[0].estimateLiveFraction(), 1-maxDeadFraction)
			require.Nil(t, index.PlanMerge())
		}
	}
	require.NotNil(t, index.PlanMerge())
}

func TestConsolidationsNeedSimilarSegmentsAndLookupsOrALargeIndex(t *testing.T) {
	builder, random := segment.NewBuilder(mustParseScheme(t, analysis.InitialSchemeJSON)), rand.New(rand.NewPCG(1, 1))
	buildSegments := func(documentCounts ...int) (index *Index, byteCount int) {
		index, next := NewIndex(), Ordinal(0)
		for _, count := range documentCounts {
			ordinals := make([]Ordinal, count)
			for i := range ordinals {
				ordinals[i], next = next, next+1
			}
			byteCount += addDocuments(index, builder, random, ordinals...).GetSize()
		}
		return index, byteCount
	}
	for expectedInputCount, documentCounts := range map[int][]int{3: {1, 500, 500, 500}, 0: {100, 100, 1000}} {
		index, byteCount := buildSegments(documentCounts...)
		index.maxMergeBytes = 2 * byteCount
		require.Nil(t, index.PlanConsolidation())
		index.lookups.count.Add(uint64(byteCount / consolidatedBytesPerLookup))
		require.Nil(t, index.PlanMerge())
		require.Len(t, cmp.Or(index.PlanConsolidation(), &Merge{}).inputs, expectedInputCount)
	}

	index, byteCount := buildSegments(slices.Repeat([]int{100}, 24)...)
	index.maxMergeBytes = byteCount / 5
	writtenBytes := 0
	for merge := index.PlanConsolidation(); merge != nil; merge = index.PlanConsolidation() {
		require.NoError(t, merge.Run())
		index.FinishMerge(merge)
		writtenBytes += merge.GetInputBytes()
	}
	require.LessOrEqual(t, len(index.GetView().segments), 7)
	require.LessOrEqual(t, writtenBytes, byteCount)
}
