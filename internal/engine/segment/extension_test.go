package segment

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// visitExtendedSegments gives visit, for each scheme, an extended segment and the postings of all its terms.
func visitExtendedSegments(t *testing.T, visit func(*testing.T, *Segment, []Postings)) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			built := buildSegment(NewBuilder(mustParseScheme(t, name)), generateDocuments(1, 5000, 30))
			s, _, err := Merge([]MergeInput{{Segment: built, NeedsExtension: true}})
			require.NoError(t, err)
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
	visitExtendedSegments(t, func(t *testing.T, s *Segment, terms []Postings) {
		const scale = 100
		random, sums := rand.New(rand.NewPCG(1, 1)), make([]uint16, (s.GetChunkCount()+ChunkBlockSize-1)&^(ChunkBlockSize-1))
		evenChunks := make([]uint64, len(sums)/64)
		for chunk := uint32(0); chunk < s.GetChunkCount(); chunk += 2 {
			evenChunks[chunk/64] |= 1 << (chunk % 64)
		}
		for i := range terms {
			if terms[i].GetCount() < minRankedCount && i%16 != 0 {
				continue
			}
			list, impacts := &terms[i].ChunkList, computeChunkImpacts(s, &terms[i])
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
			var evenCount uint64
			for chunk := range impacts {
				evenCount += uint64(1 - chunk%2)
			}
			require.Equal(t, evenCount, list.CountChunks(evenChunks))
			forms[list.form] = true
		}
	})
	require.Len(t, forms, 3)
}

func TestPhraseFilterHasEveryPairAndFewOthers(t *testing.T) {
	visitExtendedSegments(t, func(t *testing.T, s *Segment, terms []Postings) {
		keys := make([][]PairKey, s.GetPositionCount()+1)
		for _, term := range slices.DeleteFunc(terms, func(p Postings) bool { return p.PairKey == 0 }) {
			for _, position := range term.AppendRange(nil, 0, s.GetPositionCount()) {
				keys[position] = append(keys[position], term.PairKey)
			}
		}
		hasPair := func(position int, first, second PairKey) bool {
			var selector PairSelector
			selector.AddPair(first, second)
			// One position is tested in each row, and two in their intersection.
			return len(selector.SelectPositions(s, slices.Repeat([]uint32{uint32(position)}, 1+position%2), 0)) > 0
		}
		pairCount, falseCount := 0, 0
		for position := range len(keys) - 1 {
			for _, first := range keys[position] {
				for _, second := range keys[position+1] {
					if !hasPair(position, first, second) || !hasPair(max(position-MaxPairOffset, 0), first, second) {
						t.Fatalf("the filter lacks a pair at position %d", position)
					}
					if pairCount++; hasPair(position, first, second+1+PairKey(position%1000)) {
						falseCount++
					}
				}
			}
		}
		require.Less(t, 4*falseCount, pairCount)
	})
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
