package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestCollectFieldsEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	generateWords := func(maxCount int) (text []byte) {
		for range random.IntN(maxCount) {
			text = append(text, []string{"x ", "x ", "x ", "y ", "z ", "the ", "\n\n"}[random.IntN(7)]...)
		}
		return text
	}
	for range 300 {
		size := 1 + random.IntN(4<<random.IntN(6))
		scheme := analysis.Scheme{
			Analyzer: analysis.AnalyzerConfig{Tokenizer: "simple", Filters: []string{"stop_english"}[:random.IntN(2)]},
			Chunker:  analysis.ChunkerConfig{Type: analysis.ChunkerWindow, Size: size, Overlap: random.IntN(size)},
			Scorer:   analysis.ScorerConfig{Type: analysis.ScorerBM25, K1: 1.2, B: 0.75, TitleBoost: 2},
		}
		if random.IntN(4) == 0 {
			scheme.Chunker = analysis.ChunkerConfig{Type: analysis.ChunkerParagraph}
		}
		b := NewBuilder(&scheme)
		for range 1 + random.IntN(40) {
			b.Add(Document{Title: generateWords(3), Body: generateWords(100)})
		}
		w := &b.writer.postings
		_, err := b.writer.finish(func() {
			terms := b.inverter.countTerms(b.analyzer.GetTermCount())
			positions, start := b.inverter.groupPositions(terms), uint32(0)
			for _, term := range terms {
				end := b.inverter.takeEnd(term)
				expectedCount := w.collectFieldsPortable(positions[start:end])
				expected := slices.Clone(w.fields)
				clear(w.fields)
				if count := w.collectFields(positions[start:end]); count != expectedCount || !slices.Equal(w.fields, expected) {
					t.Fatalf("%+v: passageCount=%d, fields=%x, expected %d and %x", scheme, count, w.fields, expectedCount, expected)
				}
				requirePortableImpacts(t, w.fields, random.IntN(2) == 0)
				start = end
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func requirePortableImpacts(t *testing.T, fields []fieldPosting, isBM25 bool) {
	length := len(fields) + kernelPadding
	expectedDocuments, expectedImpacts, documents, impacts := make([]uint32, length), make([]Impacts, length), make([]uint32, length), make([]Impacts, length)
	expected := convertFieldsPortable(fields, expectedDocuments, expectedImpacts, isBM25)
	require.Equal(t, expected, convertFields(fields, documents, impacts, isBM25), "fields=%x", fields)
	require.Equal(t, expectedDocuments[:expected.documentCount], documents[:expected.documentCount], "fields=%x", fields)
	require.Equal(t, expectedImpacts[:expected.documentCount], impacts[:expected.documentCount], "fields=%x", fields)
}

func TestInversionKernelsEqualPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	for range 300 {
		termCount, length := 1+random.IntN(50), random.IntN(1500)
		occurrences := make([]occurrence, length+random.IntN(100))
		for i := range occurrences {
			term := occurrence(random.IntN(termCount))
			occurrences[i] = []occurrence{term, term, term | variantSkip, term | maxSkip<<termBits, fillerOccurrence}[random.IntN(5)]
		}
		occurrences = occurrences[:length]
		expectedCounts, counts := make([]uint32, termCount+1), make([]uint32, termCount+1)
		countOccurrencesPortable(occurrences, expectedCounts)
		countOccurrences(occurrences, counts)
		require.Equal(t, expectedCounts, counts)

		offset := uint32(0)
		for i, count := range counts {
			expectedCounts[i], counts[i], offset = offset, offset, offset+count
		}
		expected, actual := make([]uint32, length), make([]uint32, length)
		require.Equal(t, scatterPositionsPortable(occurrences, expectedCounts, expected, 7), scatterPositions(occurrences, counts, actual, 7))
		require.Equal(t, expected, actual)
		require.Equal(t, expectedCounts, counts)
	}
}

func TestPositionKernelsEqualPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 3000 {
		width, positions := random.UintN(33), make([]uint32, 1+random.IntN(70))
		for i := range positions {
			positions[i] = uint32(random.Uint64N(min(uint64(30<<(len(positions)%6))<<width, 1<<32)))
		}
		slices.Sort(positions)
		expected, actual := make([]byte, 400), make([]byte, 400)
		setBucketBitsPortable(expected, positions, width)
		setBucketBits(actual, positions, width)
		require.Equal(t, expected, actual, "width=%d, positions=%v", width, positions)

		stream, values := bitStream{bitCount: random.UintN(64)}, positions[1:]
		stream.pending = random.Uint64N(1 << (stream.bitCount % 8))
		stream.putValuesPortable(expected, values, width)
		stream.putValues(actual, values, width)
		size := (stream.bitCount + uint(len(values))*width + 7) / 8
		require.Equal(t, expected[:size], actual[:size], "width=%d, values=%v", width, values)
	}
}
