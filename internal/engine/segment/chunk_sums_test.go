package segment

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/bitmap"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

// visitSegments gives visit, for each scheme, a segment, its chunk table and the postings of some terms. Two documents have
// more positions than a row can tell apart.
func visitSegments(t *testing.T, visit func(*testing.T, *Segment, *ChunkTable, []Postings)) {
	schemes := map[string]*analysis.Scheme{}
	for name := range testSchemes {
		schemes[name] = mustParseScheme(t, name)
	}
	var err error
	schemes["long window"], err = analysis.ParseScheme([]byte(strings.Replace(testSchemes["gapless window"], `"size":9,"overlap":5`, `"size":700,"overlap":301`, 1)))
	require.NoError(t, err)
	for name, scheme := range schemes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			documents := generateDocuments(1, 1500, 60)
			documents[700].Body = bytes.Repeat(documents[700].Body, 1+300_000/len(documents[700].Body))
			documents[900].Body = append(bytes.Repeat([]byte("aa t hh "), 2*rowStartModulus), "\n\nthe aa"...)
			s := buildSegment(NewBuilder(scheme), documents)
			var terms []Postings
			for iterator, i := (termIterator{dictionary: &s.dictionary}), 0; iterator.advance(); i++ {
				var postings Postings
				if postings.Reset(s, iterator.location); i%8 == 0 || postings.GetCount() > 1000 {
					terms = append(terms, postings)
				}
			}
			visit(t, s, s.NewChunkTable(), terms)
		})
	}
}

func TestChunkSumsBoundEveryChunkTightly(t *testing.T) {
	visitSegments(t, func(t *testing.T, s *Segment, table *ChunkTable, terms []Postings) {
		const first, end = 64, 1400
		var sums ChunkSums
		var layout Layout
		var boundTotal, weightTotal float64
		weight := NewChunkWeight(&s.saturations.Chunk, 1000)
		for _, term := range terms {
			sums.Reset(s, table, first, end)
			sums.StartSums(first, end, new(ImpactSummer))
			positions := term.AppendRange(nil, s.GetStart(first), s.GetStart(end))
			sums.AddPositions(slices.Clone(positions), &weight)
			for _, document := range slices.Compact(s.FindDocuments(nil, positions)) {
				layout.Reset(s, document)
				_, body := layout.CutTitle(term.AppendRange(nil, s.GetStart(document), s.GetStart(document+1)))
				chunk := table.GetFirstChunk(document)
				for _, actual := range layout.ComputeChunkFrequencies(body) {
					start, end := layout.GetPositionRange(actual.Chunk)
					for chunk+1 < table.GetFirstChunk(document+1) && table.findStart(chunk+1, s.GetStart(document)) <= start {
						chunk++
					}
					extent, length := table.GetExtent(s, document, chunk)
					expected, bound := weight.Compute(float32(actual.Frequency), float32(actual.Length)), float32(sums.GetSum(chunk))
					if bound < expected*0.9999 || extent.Start > start || extent.End < end || length > float32(actual.Length) || table.GetDocument(chunk) != document {
						t.Fatalf("document=%d, chunk=%+v: bound=%g, weight=%g, extent=%v, length=%g", document, actual, bound, expected, extent, length)
					}
					if actual.Frequency <= countedOccurrences {
						boundTotal, weightTotal = boundTotal+float64(bound), weightTotal+float64(expected)
					}
				}
			}
		}
		require.Less(t, boundTotal, 1.25*weightTotal)
	})
}

func TestSelectedChunksKeepTheirSums(t *testing.T) {
	visitSegments(t, func(t *testing.T, s *Segment, table *ChunkTable, terms []Postings) {
		end, random, weight := uint32(s.GetDocumentCount()), rand.New(rand.NewPCG(1, 1)), NewChunkWeight(&s.saturations.Chunk, 10)
		var all, selected ChunkSums
		all.Reset(s, table, 0, end)
		selected.Reset(s, table, 0, end)
		marked := make(bitmap.Set, selected.GetWordCount())
		marked.AddBit(table.GetFirstChunk(end) - 1)
		for range 30 {
			marked.AddBit(firstChunk + random.Uint32N(table.GetFirstChunk(end)-firstChunk))
		}
		selected.SelectChunks(marked)
		for _, term := range terms {
			all.AddPositions(term.AppendRange(nil, 0, s.GetPositionCount()), &weight)
			selected.AddPositions(term.AppendRange(nil, 0, s.GetPositionCount()), &weight)
		}
		for chunk := range marked.ListBits {
			require.GreaterOrEqual(t, selected.GetSum(chunk), all.GetSum(chunk), "chunk=%d", chunk)
		}
		require.NotEqual(t, all.sums, selected.sums)
	})
}

func TestChunkKernelsEqualPortableVersions(t *testing.T) {
	visitSegments(t, func(t *testing.T, s *Segment, table *ChunkTable, terms []Postings) {
		random := rand.New(rand.NewPCG(1, 1))
		for _, term := range terms {
			var actual positionBatch
			positions := append(slices.Repeat([]uint32{NoPosition}, rowGroupSize), term.AppendRange(nil, 0, s.GetPositionCount())...)
			positions = positions[random.IntN(len(positions)-rowGroupSize):]
			count := copy(actual.positions[:1+random.IntN(sumBatchSize)], positions[copy(actual.earlier[:], positions):])
			expected, weight := actual, NewChunkWeight(&s.saturations.Chunk, math.Exp(14*random.Float64()))
			expected.locatePositionsPortable(table, count)
			expected.weighPositionsPortable(&weight, count)
			actual.locatePositions(table, count)
			actual.weighPositions(table, &weight, count)
			require.Equal(t, []any{expected.chunks[:count], expected.rows[:count], expected.increments[:count]},
				[]any{actual.chunks[:count], actual.rows[:count], actual.increments[:count]})
		}
		sums, documentSums := make([]uint32, 32*len(table.ranks)+2), make([]float32, s.GetDocumentCount()+2*DocumentPadding)
		for i := range sums {
			sums[i], documentSums[i%len(documentSums)] = random.Uint32()&(MaxChunkSum<<16|MaxChunkSum), MaxChunkSum*random.Float32()
		}
		expected, actual := make([]uint64, len(table.ranks)/2), make([]uint64, len(table.ranks)/2)
		markChunksPortable(expected, sums, table.ranks, documentSums, 1.5*MaxChunkSum)
		markChunks(actual, sums, table.ranks, documentSums, 1.5*MaxChunkSum)
		require.Equal(t, expected, actual)
	})
}

func TestPositionCountsEqualDecodedRanges(t *testing.T) {
	visitSegments(t, func(t *testing.T, s *Segment, _ *ChunkTable, terms []Postings) {
		random := rand.New(rand.NewPCG(1, 1))
		var counter PositionCounter
		for _, term := range terms {
			var extents []PositionRange
			var expected []uint32
			for range 20 {
				start := random.Uint32N(s.GetPositionCount())
				end := min(start+1+random.Uint32N(1<<random.IntN(16)), s.GetPositionCount())
				extents, expected = append(extents, PositionRange{start, end}), append(expected, uint32(len(term.AppendRange(nil, start, end))))
			}
			require.Equal(t, expected, counter.CountPositions(&term.PositionList, extents))
		}
	})
}

func TestSelectionByBitmapEqualsAFilter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 300 {
		bitmap, positions, offset, shift := make([]byte, 8+8*random.IntN(64)), make([]uint32, count), random.Uint32N(9), random.Uint32N(12)
		for i := range positions {
			bitmap[random.IntN(len(bitmap))], positions[i] = byte(random.Uint32()), offset+random.Uint32N(uint32(8*len(bitmap))<<shift)
		}
		if count%3 > 0 {
			slices.Sort(positions)
		}
		expected := slices.DeleteFunc(slices.Clone(positions), func(position uint32) bool {
			bit := (position - offset) >> shift
			return bitmap[bit/8]&(1<<(bit%8)) == 0
		})
		require.Equal(t, expected, selectByBitmapPortable(make([]uint32, 0, count), positions, bitmap, offset, shift))
		require.Equal(t, expected, selectByBitmap(positions, bitmap, offset, shift))
	}
}

// The file was written by a release that stored chunk lists and a phrase filter.
func TestExtendedSegmentMergesIntoThePlainOne(t *testing.T) {
	_, entries, err := OpenFile(blockcache.New(), "testdata/version4_extended.segments")
	require.NoError(t, err)
	extended, plain := entries[0].Segment, buildSegment(NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 100, 30))
	require.NotZero(t, extended.storedChunkCount)
	merged, _, err := Merge([]MergeInput{{Segment: extended}})
	require.NoError(t, err)
	require.Equal(t, plain.data, merged.data)
	require.NoError(t, extended.Read(func() error {
		for terms := (termIterator{dictionary: &plain.dictionary}); terms.advance(); {
			var expected, actual Postings
			expected.Reset(plain, terms.location)
			actual.Reset(extended, extended.FindTerm(terms.getTerm()))
			require.Equal(t, []any{expected.Counts, expected.Champions, expected.Levels}, []any{actual.Counts, actual.Champions, actual.Levels})
		}
		return nil
	}))
}
