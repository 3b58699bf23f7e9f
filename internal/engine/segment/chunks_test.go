package segment

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

// visitSegments gives visit, for each scheme, a segment and the postings of all its terms.
func visitSegments(t *testing.T, visit func(*testing.T, *Segment, []Postings)) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			s := buildSegment(NewBuilder(mustParseScheme(t, name)), generateDocuments(1, 5000, 30))
			s.PrepareChunks()
			var terms []Postings
			for iterator := (termIterator{dictionary: &s.dictionary}); iterator.advance(); {
				terms = append(terms, Postings{})
				terms[len(terms)-1].Reset(s, iterator.location)
			}
			visit(t, s, terms)
		})
	}
}

// computeChunkImpacts returns a term's impact in each chunk that has it, from its positions.
func computeChunkImpacts(s *Segment, p *Postings) map[uint32]byte {
	impacts := map[uint32]byte{}
	var layout Layout
	for _, document := range slices.Compact(s.FindDocuments(nil, p.AppendRange(nil, 0, s.GetPositionCount()))) {
		layout.Reset(s, document)
		_, positions := layout.CutTitle(p.AppendRange(nil, s.GetStart(document), s.GetStart(document+1)))
		for _, chunk := range layout.ComputeChunkFrequencies(positions) {
			density := float32(chunk.Frequency) * s.saturations.Chunk.getDensity(chunk.Length)
			impacts[s.GetFirstChunk(document)+chunk.Chunk] = s.saturations.Chunk.computeImpact(density)
		}
	}
	return impacts
}

func TestChunkListsBoundTheImpactsOfExactlyTheirChunks(t *testing.T) {
	forms := map[chunkListForm]bool{}
	visitSegments(t, func(t *testing.T, s *Segment, terms []Postings) {
		const scale = 100
		random, sums := rand.New(rand.NewPCG(1, 1)), make([]uint16, (s.GetChunkCount()+ChunkBlockSize-1)&^(ChunkBlockSize-1))
		var builder ChunkListBuilder
		locator := s.NewChunkLocator()
		if require.Equal(t, s.documents.chunkStride == 4, locator == nil, "only windows of 9 tokens at a stride of 4 overlap deeply"); locator == nil {
			return
		}
		for i := range terms {
			if terms[i].GetCount() < minRankedCount && i%16 != 0 {
				continue
			}
			list, err := builder.BuildList(s, locator, &terms[i], func(int) error { return nil })
			require.NoError(t, err)
			impacts := computeChunkImpacts(s, &terms[i])
			firstDocument := random.Uint32N(2500)
			first, end := s.GetFirstChunk(firstDocument), s.GetFirstChunk(firstDocument+2500)
			clear(sums)
			list.AddBounds(sums[first&^(ChunkBlockSize-1):], first, end, scale)
			var expected []DocumentLevel
			for chunk := first; chunk < end; chunk++ {
				impact, bound := float64(impacts[chunk]), float64(sums[chunk])/scale
				if bound < impact || bound > impact+min(impact, 1)*(list.getImpactStep()+1) {
					t.Fatalf("term %d, chunk %d: bound=%g, impact=%g", i, chunk, bound, impact)
				}
				if document := s.GetChunkDocument(chunk); impact > 0 {
					level := list.FindMaxLevel(s.GetFirstChunk(document), s.GetFirstChunk(document+1))
					require.GreaterOrEqual(t, list.GetImpact(level), impact-1e-9)
					expected = append(expected, DocumentLevel(document*LevelCount+level))
				}
			}
			require.True(t, slices.Equal(slices.Compact(expected), list.AppendDocuments(nil, s, firstDocument, firstDocument+2500)), "term %d", i)
			forms[list.form] = true
		}
	})
	require.Len(t, forms, 3)
}

func TestChunkKernelsEqualPortableVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for wordCount := range 40 {
		groups, expected := make([]byte, 32*wordCount), make([]uint16, 64*wordCount)
		for i := range expected {
			groups[i/2], expected[i] = byte(random.Uint32()), uint16(random.Uint32())>>(wordCount%8)
		}
		actual, base, step := slices.Clone(expected), uint16(random.Uint32())>>(wordCount%5), uint16(random.IntN(500))
		addChunkBoundsPortable(expected, groups, base, step)
		addChunkBounds(actual, groups, base, step)
		require.Equal(t, expected, actual)
		for _, minSum := range []uint16{1, base + 8*step, math.MaxUint16} {
			expectedWords, actualWords := make([]uint64, wordCount), make([]uint64, wordCount)
			require.Equal(t, markChunkSumsPortable(expectedWords, expected, minSum), markChunkSums(actualWords, actual, minSum))
			require.Equal(t, expectedWords, actualWords)
		}
	}
}

func TestSelectionByBitmapEqualsAFilter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 100 {
		bitmap, positions, offset, shift := make([]byte, 64), make([]uint32, count), random.Uint32N(9), random.Uint32N(12)
		for i := range positions {
			bitmap[random.IntN(len(bitmap))], positions[i] = byte(random.Uint32()), offset+random.Uint32N(512<<shift)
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
