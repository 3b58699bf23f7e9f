package analysis

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unicode/utf8"
)

func TestIsolatedRunesAreTokenizedAsTheSegmenterDoes(t *testing.T) {
	neighbors := []string{"東", "の", "カ", "々", "a", "1", ".", "'", "_", " ", "。", "\u3099", "\u200d", "\u00ad", "🏽", "🇩", "א"}
	random := rand.New(rand.NewPCG(1, 2))
	var actual, expected pipeline
	for r := rune(0x3000); r < 0xa100; r++ {
		var text []byte
		for range 6 {
			if random.IntN(2) == 0 {
				text = utf8.AppendRune(text, r)
			} else {
				text = append(text, neighbors[random.IntN(len(neighbors))]...)
			}
		}
		actual.tokenizeText(tokenizeUnicode, text)
		expected.tokenizeText(tokenizeSegments, text)
		if !slices.Equal(actual.tokens, expected.tokens) {
			t.Fatalf("tokens of %+q = %v, expected %v", text, actual.tokens, expected.tokens)
		}
	}
}
