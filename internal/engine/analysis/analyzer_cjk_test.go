package analysis

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestRunsOfPlainCharactersEqualAnalyze(t *testing.T) {
	neighbors := strings.Split("東のカー한。、，\u3000！？（）「」『』【】《》“”・：aZ1_.'+\u3099\u200b\u1161ｶก", "")
	random := rand.New(rand.NewPCG(7, 7))
	schemes := []*Scheme{
		mustParseScheme(t, BenchmarkSchemeJSON), mustParseScheme(t, Presets[2].SchemeJSON), buildScheme("unicode cjk_bigrams"),
	}
	for _, scheme := range schemes {
		analyzer, field := NewAnalyzer(scheme), new(Field)
		if analyzer.runMode == runsAsPieces {
			t.Fatalf("%v has no run mode", scheme.Analyzer)
		}
		for _, characterCount := range []int{511, 512, 513, 3000} {
			checkAnalyzer(t, analyzer, field, []byte("の。"+strings.Repeat("東", characterCount)+"、한"))
		}
		for r := rune(0x3000); r < 0xd800; r++ {
			var text []byte
			for range 8 {
				if random.IntN(2) == 0 {
					text = utf8.AppendRune(text, r)
				} else {
					text = append(text, neighbors[random.IntN(len(neighbors))]...)
				}
			}
			checkAnalyzer(t, analyzer, field, text)
		}
	}
}
