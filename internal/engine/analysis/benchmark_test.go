package analysis

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

var corpusPath = flag.String("corpus", "", "NDJSON file with a title and a body on each line, for BenchmarkCorpus")

// repetitiveUnits, when repeated, form the inputs most likely to take more than linear time.
var repetitiveUnits = []string{"y", "A", "aB", "a1", "a.", "1,", "a'", "_", "東", "ｶﾞ", "é", "\u0301", "\u200d", "🇩", "\xff", "\n"}

// measureAnalyzer analyzes texts in batches of 16 MiB. If isWarm, the Analyzer has seen them before.
func measureAnalyzer(b *testing.B, scheme *Scheme, texts [][]byte, isWarm bool) {
	analyzer, field := NewAnalyzer(scheme), new(Field)
	analyzeTexts := func() {
		byteCount, batchBytes := 0, 0
		for _, text := range texts {
			analyzer.AnalyzeField(text, field)
			byteCount += len(text)
			if batchBytes += len(text); batchBytes >= 16<<20 {
				analyzer.TrimCache()
				batchBytes = 0
			}
		}
		b.SetBytes(int64(byteCount))
	}
	if isWarm {
		analyzeTexts()
	}
	for b.Loop() {
		if !isWarm {
			analyzer = NewAnalyzer(scheme)
		}
		analyzeTexts()
	}
	b.ReportMetric(float64(analyzer.GetTermCount()), "terms")
}

func BenchmarkCorpus(b *testing.B) {
	if *corpusPath == "" {
		b.Skip("requires -corpus")
	}
	data, err := os.Open(*corpusPath)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = data.Close() }()
	var texts [][]byte
	for decoder := json.NewDecoder(data); decoder.More(); {
		var document struct{ Title, Body string }
		if err := decoder.Decode(&document); err != nil {
			b.Fatal(err)
		}
		texts = append(texts, []byte(document.Title), []byte(document.Body))
	}
	scheme := mustParseScheme(b, BenchmarkSchemeJSON)
	b.Run("cold", func(b *testing.B) { measureAnalyzer(b, scheme, texts, false) })
	b.Run("warm", func(b *testing.B) { measureAnalyzer(b, scheme, texts, true) })
	b.Run("initial-scheme", func(b *testing.B) { measureAnalyzer(b, mustParseScheme(b, InitialSchemeJSON), texts, false) })
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			byteCount := 0
			for i := 1; i < len(texts); i += 20 {
				scheme.Analyze(texts[i])
				byteCount += len(texts[i])
			}
			b.SetBytes(int64(byteCount))
		}
	})
}

// BenchmarkGeneratedText measures text that the cache serves poorly.
func BenchmarkGeneratedText(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	characters := rand.NewZipf(random, 1.2, 8, 4000)
	for _, kind := range []struct {
		name       string
		appendLine func([]byte) []byte
	}{
		{"cjk", func(text []byte) []byte {
			for range 5 + random.IntN(30) {
				text = utf8.AppendRune(text, 0x4e00+rune(characters.Uint64()))
			}
			return append(text, "。"...)
		}},
		{"wrapped-cjk", func(text []byte) []byte {
			for range 36 {
				text = utf8.AppendRune(text, 0x4e00+rune(characters.Uint64()))
			}
			return append(text, "\r\n"...)
		}},
		{"prose", func(text []byte) []byte {
			for range 10 {
				text = append(strconv.AppendUint(append(text, 'w'), 1300+characters.Uint64(), 36), ' ')
			}
			return append(text, '\n')
		}},
		{"logs", func(text []byte) []byte {
			return fmt.Appendf(text, "2026-03-01T10:%02d:%02d.%03dZ WARN [pool-%d] com.example.HttpClient request_id=%08x from 10.0.%d.%d timed out after %dms\n",
				random.IntN(60), random.IntN(60), random.IntN(1000), random.IntN(16), random.Uint32(), random.IntN(256), random.IntN(256), random.IntN(30000))
		}},
		{"identifiers", func(text []byte) []byte { return fmt.Appendf(text, "%016x%016x ", random.Uint64(), random.Uint64()) }},
	} {
		b.Run(kind.name, func(b *testing.B) {
			texts := make([][]byte, 4096)
			for i := range texts {
				for len(texts[i]) < 8192 {
					texts[i] = kind.appendLine(texts[i])
				}
			}
			b.Run("benchmark", func(b *testing.B) { measureAnalyzer(b, mustParseScheme(b, BenchmarkSchemeJSON), texts, false) })
			b.Run("technical", func(b *testing.B) { measureAnalyzer(b, mustParseScheme(b, Presets[2].SchemeJSON), texts, false) })
		})
	}
}

// BenchmarkLargestField measures fields of 8 MiB that repeat one unit.
func BenchmarkLargestField(b *testing.B) {
	for _, unit := range repetitiveUnits {
		b.Run(fmt.Sprintf("%+q", unit), func(b *testing.B) {
			text := "A" + strings.Repeat(unit, 8<<20/len(unit))
			measureAnalyzer(b, mustParseScheme(b, BenchmarkSchemeJSON), [][]byte{[]byte(text)}, false)
		})
	}
}
