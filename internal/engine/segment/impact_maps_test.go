package segment

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// listImpacts returns the impact of each element of m.
func listImpacts(m *ImpactMap) []uint32 {
	var summer ImpactSummer
	summer.AddMap(m, 1)
	sums := make([]uint32, ImpactBlockSize*(len(m.offsets)-1))
	summer.SetSums(sums, 0)
	for i, sum := range sums {
		sums[i] = max(sum, 1) - 1
	}
	return sums
}

func TestImpactMapsBoundEveryChunkAndTitleTightly(t *testing.T) {
	visitSegments(t, func(t *testing.T, s *Segment, table *ChunkTable, terms []Postings) {
		var layout Layout
		var boundTotal, impactTotal, titleCount uint32
		mapper := newImpactMapper(s)
		for _, term := range terms {
			if term.GetCount() < minRankedCount {
				continue
			}
			chunkImpacts, titleImpacts := listImpacts(mapper.mapChunks(&term)), listImpacts(mapper.mapTitles(&term))
			for _, impact := range chunkImpacts {
				boundTotal += impact
			}
			for document := range uint32(s.GetDocumentCount()) {
				layout.Reset(s, document)
				frequency, body := layout.CutTitle(term.AppendRange(nil, s.GetStart(document), s.GetStart(document+1)))
				title := &s.saturations.Title
				if expected := title.computeImpact(float32(frequency) * title.getDensity(max(layout.TitleLength, 1))); uint32(expected) != titleImpacts[document] {
					t.Fatalf("document=%d: title impact=%d, expected %d", document, titleImpacts[document], expected)
				}
				titleCount += frequency
				chunk := table.GetFirstChunk(document)
				for _, actual := range layout.ComputeChunkFrequencies(body) {
					start, _ := layout.GetPositionRange(actual.Chunk)
					for chunk+1 < table.GetFirstChunk(document+1) && table.findStart(chunk+1, s.GetStart(document)) <= start {
						chunk++
					}
					expected := uint32(s.saturations.Chunk.computeImpact(float32(actual.Frequency) * s.saturations.Chunk.getDensity(actual.Length)))
					if impactTotal += expected; chunkImpacts[chunk] < expected {
						t.Fatalf("document=%d, chunk=%+v: impact=%d, expected at least %d", document, actual, chunkImpacts[chunk], expected)
					}
				}
			}
		}
		require.NotZero(t, titleCount)
		require.Less(t, boundTotal, impactTotal*3/2)
	})
}

func TestImpactSumsEqualScaledImpacts(t *testing.T) {
	const elementCount = 4 * ImpactBlockSize
	random := rand.New(rand.NewPCG(1, 1))
	for _, mapCount := range []int{1, 2, 3, 20, MaxSummedMaps} {
		for _, maxScale := range []float64{0.01, 1, MaxImpactScale} {
			var summer ImpactSummer
			expected := make([]uint32, elementCount)
			for range mapCount {
				impacts, scale := make([]byte, elementCount), maxScale*min(2*random.Float64(), 1)
				for i := range impacts {
					if random.IntN(4) < i/64%5 {
						impacts[i] = byte(1 + random.IntN(MaxImpact))
						expected[i] = min(expected[i]+uint32(float64(impacts[i])*math.Ceil(256*scale)/256)+1, MaxChunkSum)
					}
				}
				var block [blockBitmapBytes + ImpactBlockSize]byte
				size := packImpactBlockPortable(&block, (*[ImpactBlockSize]byte)(impacts))
				packed := new(impactPacker).packImpacts(impacts)
				require.Equal(t, block[:size], packed.blocks[:packed.offsets[1]])
				summer.AddMap(packed, scale)
			}
			actual := slices.Repeat([]uint32{math.MaxUint32}, 3*ImpactBlockSize)
			summer.SetSums(actual, ImpactBlockSize)
			require.Equal(t, expected[ImpactBlockSize:], actual)
			for i := range summer.cursors {
				summer.cursors[i].offset = 0
			}
			sumImpactsPortable(actual, summer.cursors)
			require.Equal(t, expected[:len(actual)], actual)
		}
	}
}

func TestDerivationOfImpactMapsStopsAtAFailedCheckpoint(t *testing.T) {
	s, expected, callCount := buildSegment(NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 300, 60)), errors.New("canceled"), 0
	_, err := s.NewImpactMaps(func() error {
		callCount++
		return expected
	})
	require.Equal(t, []any{expected, 1}, []any{err, callCount})
}
