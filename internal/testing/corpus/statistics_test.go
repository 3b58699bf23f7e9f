package corpus

import (
	"flag"
	"math"
	"strings"
	"testing"
	"unicode"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/klauspost/compress/zstd"
)

var (
	measuredFile          = flag.String("corpus", "", "NDJSON file that TestTextIsAsHardAsRealText measures in place of synthetic text")
	measuredDocumentCount = flag.Int("documents", 3000, "number of documents that TestTextIsAsHardAsRealText measures")
)

type textStatistics struct {
	MeanBytes, BytesPerToken, TermsPerDocument, HeapsExponent, CompressionRatio, StemsPerTerm float64
	TermCount                                                                                 int
}

// measureText measures the bodies of documentCount documents, evenly spaced over source. A token
// is a run of letters and digits; the Heaps exponent is the slope from 100,000 tokens to the end.
func measureText(t *testing.T, source Source, documentCount int) textStatistics {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	var textBytes, compressedBytes, tokenCount, postingCount, earlyTokenCount, earlyTermCount float64
	lastDocuments := map[string]int{}
	for number := 1; number <= documentCount; number++ {
		body := source.GetDocument((number-1)*source.GetDocumentCount()/documentCount, 0).Body
		textBytes += float64(len(body))
		compressedBytes += float64(len(encoder.EncodeAll([]byte(body), nil)))
		for term := range strings.FieldsFuncSeq(strings.ToLower(body), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			tokenCount++
			if lastDocuments[term] != number {
				lastDocuments[term] = number
				postingCount++
			}
		}
		if earlyTokenCount < 100_000 {
			earlyTokenCount, earlyTermCount = tokenCount, float64(len(lastDocuments))
		}
	}
	stems := map[string]bool{}
	for term := range lastDocuments {
		environment := snowballstem.NewEnv(term)
		english.Stem(environment)
		stems[environment.Current()] = true
	}
	termCount := float64(len(lastDocuments))
	return textStatistics{
		MeanBytes:        textBytes / float64(documentCount),
		BytesPerToken:    textBytes / tokenCount,
		TermsPerDocument: postingCount / float64(documentCount),
		HeapsExponent:    math.Log(termCount/earlyTermCount) / math.Log(tokenCount/earlyTokenCount),
		CompressionRatio: textBytes / compressedBytes,
		StemsPerTerm:     float64(len(stems)) / termCount,
		TermCount:        len(lastDocuments),
	}
}

func TestTextIsAsHardAsRealText(t *testing.T) {
	source := NewSynthetic(Config{Seed: 1, DocumentCount: *measuredDocumentCount})
	if *measuredFile != "" {
		var err error
		if source, err = OpenFile(*measuredFile); err != nil {
			t.Fatal(err)
		}
	}
	statistics := measureText(t, source, min(*measuredDocumentCount, source.GetDocumentCount()))
	t.Logf("%+v", statistics)
	for _, property := range []struct {
		name                     string
		actual, minimum, maximum float64
	}{
		{"mean document bytes", statistics.MeanBytes, 6200, 7200},
		{"bytes per token", statistics.BytesPerToken, 5.7, 6.5},
		{"distinct terms per document", statistics.TermsPerDocument, 290, 370},
		{"Heaps exponent", statistics.HeapsExponent, 0.55, 0.67},
		{"zstd ratio", statistics.CompressionRatio, 2.4, 2.8},
		{"stems per term", statistics.StemsPerTerm, 0.6, 0.9},
	} {
		if property.actual < property.minimum || property.actual > property.maximum {
			t.Errorf("%s is %.3f, expected %g to %g", property.name, property.actual, property.minimum, property.maximum)
		}
	}
}

func BenchmarkGetDocument(b *testing.B) {
	source := NewSynthetic(Config{Seed: 1, DocumentCount: 1 << 30})
	textBytes := 0
	for index := 0; b.Loop(); index++ {
		textBytes += len(source.GetDocument(index, 0).Body)
	}
	b.ReportMetric(float64(textBytes)/1e6/b.Elapsed().Seconds(), "MB/s")
}
