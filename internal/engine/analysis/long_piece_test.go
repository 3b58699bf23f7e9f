package analysis

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestSectionsOfALongPieceHaveItsTokens(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for range 40 {
		var text []byte
		for len(text) < 4*sectionBytes {
			text = append(text, bytes.Map(func(r rune) rune {
				if r < utf8.RuneSelf && !isASCIIAlphanumeric(byte(r)) {
					return -1
				}
				return r
			}, generateText(random, 1000))...)
		}
		checkAnalyzer(t, NewAnalyzer(generateScheme(random)), new(Field), text)
	}
}

func TestPipelineHoldsOneSectionOfALongPiece(t *testing.T) {
	for unit, schemeJSON := range map[string]string{"aB": BenchmarkSchemeJSON, "é—": BenchmarkSchemeJSON, "ก": Presets[2].SchemeJSON, "a+": Presets[2].SchemeJSON} {
		analyzer, field, count := NewAnalyzer(mustParseScheme(t, schemeJSON)), new(Field), 5*sectionBytes
		analyzer.appendPiece([]byte(strings.Repeat(unit, count)), 0, field)
		require.GreaterOrEqual(t, len(field.Terms), count, unit)
		require.LessOrEqual(t, int(analyzer.scratch.pipeline.textBytes), 2*sectionBytes+1, unit)
	}
}

func TestFoldingAllocatesALongTermOnce(t *testing.T) {
	var p pipeline
	p.tokenizeText(tokenizeWords, []byte(strings.Repeat("\ufdfa", 50_000)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	filters[filterFoldUnicode].apply(&p)
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 3*len(p.getTerm(p.tokens[0])))
}
