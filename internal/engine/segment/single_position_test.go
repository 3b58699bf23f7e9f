package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestSinglePositionsAreWrittenAndReadLikeOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	generateWords := func(maxCount int) (text []byte) {
		for range random.IntN(maxCount) {
			text = fmt.Appendf(text, "w%d%s", random.IntN(2000), []string{" ", " ", " the ", "\n\n"}[random.IntN(4)])
		}
		return text
	}
	countsByChunks := map[uint64]int{}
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
		actualBuilder, expectedBuilder := NewBuilder(&scheme), NewBuilder(&scheme)
		for range 1 + random.IntN(8) {
			document := Document{Title: generateWords(3), Body: generateWords(2 << random.IntN(9))}
			actualBuilder.Add(document)
			expectedBuilder.Add(document)
		}
		w := &expectedBuilder.writer
		expected, err := w.finish(func() {
			expectedBuilder.visitTerms(&expectedBuilder.inverter, expectedBuilder.analyzer, func(text []byte, positions []uint32) {
				location, combinedImpact := w.postings.addTerm(positions)
				w.dictionary.addTerm(text, location, combinedImpact)
			})
		})
		require.NoError(t, err)
		actual := actualBuilder.Finish()
		require.True(t, bytes.Equal(expected.data, actual.data), "%+v", scheme)

		for terms := (termIterator{dictionary: &actual.dictionary}); terms.advance(); {
			var postings Postings
			postings.Reset(actual, terms.location)
			if position, isSingle := actual.readSinglePosition(terms.location); isSingle {
				require.Equal(t, postings.AppendRange(nil, 0, actual.GetPositionCount()), []uint32{position})
				countsByChunks[postings.Counts.Chunks]++
			}
		}
	}
	require.Len(t, countsByChunks, 2, "expected positions in one chunk and in two")
}
