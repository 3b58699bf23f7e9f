package builder

import (
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var corpusPath = flag.String("corpus", "", "NDJSON file for the real-text case of BenchmarkWorker")

const (
	benchmarkBytes = 128 << 20
	segmentBytes   = 32 << 20
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWorker measures what a new worker does with its first 128 MiB, per CPU-second.
func BenchmarkWorker(b *testing.B) {
	scheme, err := analysis.ParseScheme([]byte(analysis.BenchmarkSchemeJSON))
	if err != nil {
		b.Fatal(err)
	}
	for _, style := range append(corpus.GetStyles(), "real", "short") {
		b.Run(string(style), func(b *testing.B) {
			config := corpus.Config{Seed: 1, DocumentCount: 1 << 20, Style: style}
			if style == "short" {
				config.Style, config.MeanBytes = "", 200
			}
			source := corpus.NewSynthetic(config)
			if style == "real" {
				if source, err = corpus.OpenFile(*corpusPath); err != nil {
					b.Skip("requires -corpus")
				}
			}
			var texts []Text
			var sizes []int
			for total := 0; total < benchmarkBytes; {
				generated := source.GetDocument(len(texts), 0)
				content := document.EncodeContent([]byte(generated.Title), []byte(generated.Body), nil)
				texts, sizes = append(texts, Text{generated.ID, 1, 1, content.Text}), append(sizes, int(content.TextBytes))
				total += int(content.TextBytes)
			}
			requestHugePages()
			start, outputBytes := getCPUTime(), 0
			for b.Loop() {
				outputBytes = buildTexts(b, New(scheme), texts, sizes)
			}
			b.ReportMetric(float64(b.N)*benchmarkBytes/1e6/(getCPUTime()-start).Seconds(), "MB/CPU-s")
			b.ReportMetric(float64(outputBytes)/benchmarkBytes, "index/text")
		})
	}
}

func buildTexts(b *testing.B, builder *Builder, texts []Text, sizes []int) (outputBytes int) {
	batchBytes := 0
	for i, text := range texts {
		if err := builder.AddText(text); err != nil {
			b.Fatal(err)
		}
		if batchBytes += sizes[i]; batchBytes >= segmentBytes || i == len(texts)-1 {
			outputBytes, batchBytes = outputBytes+builder.Finish().GetSize(), 0
		}
	}
	return outputBytes
}
