package builder

import (
	"flag"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var corpusPath = flag.String("corpus", "", "NDJSON file for the real-text case of BenchmarkWorker")

var benchmarkUnitCount = flag.Int("units", 16, "number of units of 16 MiB that BenchmarkWorker builds")

const unitBytes = 16 << 20

type orgText struct {
	org  string
	text Text
}

// BenchmarkWorker measures the CPU time of a new worker process for its first units, including its start.
func BenchmarkWorker(b *testing.B) {
	for _, kind := range []struct {
		name   string
		config corpus.Config
	}{
		{"prose", corpus.Config{DocumentCount: 50_000, OrgCount: 12}},
		{"logs", corpus.Config{DocumentCount: 50_000, OrgCount: 12, Style: "logs"}},
		{"cjk", corpus.Config{DocumentCount: 50_000, OrgCount: 12, Style: "cjk"}},
		{"short", corpus.Config{DocumentCount: 1_500_000, OrgCount: 12, MeanBytes: 200}},
		{"small-orgs", corpus.Config{OrgDocumentCounts: slices.Repeat([]int{7}, 7000)}},
		{"real", corpus.Config{}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			source, err := corpus.NewSynthetic(kind.config), error(nil)
			if kind.name == "real" {
				if source, err = corpus.OpenFile(*corpusPath); err != nil {
					b.Skip("requires -corpus")
				}
			}
			units, textBytes := encodeUnits(source)
			b.Run("benchmark", func(b *testing.B) { measureWorker(b, analysis.BenchmarkSchemeJSON, units, textBytes) })
			for _, preset := range analysis.Presets {
				b.Run(preset.Name, func(b *testing.B) { measureWorker(b, preset.SchemeJSON, units, textBytes) })
			}
		})
	}
}

func encodeUnits(source corpus.Source) (units [][]orgText, textBytes int) {
	units = make([][]orgText, *benchmarkUnitCount)
	for i := 0; textBytes < *benchmarkUnitCount*unitBytes; i++ {
		generated, unit := source.GetDocument(i, 0), &units[textBytes/unitBytes]
		content := document.EncodeContent([]byte(generated.Title), []byte(generated.Body), nil)
		*unit = append(*unit, orgText{generated.Org, Text{ID: generated.ID, KeyHash: 1, Timestamp: 1, Encoded: content.Text}})
		textBytes += int(content.TextBytes)
	}
	return units, textBytes
}

func measureWorker(b *testing.B, scheme string, units [][]orgText, textBytes int) {
	cpuSeconds, indexBytes := 0.0, 0
	for b.Loop() {
		worker := startTestWorker(b)
		for _, unit := range units {
			entries, err := worker.BuildSegments(b.Context(), []byte(scheme), func(addText func(string, Text) error) (err error) {
				for i := 0; i < len(unit) && err == nil; i++ {
					err = addText(unit[i].org, unit[i].text)
				}
				return err
			})
			require.NoError(b, err)
			for _, entry := range entries {
				indexBytes += entry.Segment.GetSize()
			}
		}
		process, err := procfs.NewProc(worker.processID)
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		cpuSeconds += status.CPUTime()
		worker.Stop()
	}
	b.ReportMetric(cpuSeconds*1e9/float64(b.N*textBytes), "CPU-ns/B")
	b.ReportMetric(float64(indexBytes)/float64(b.N*textBytes), "index/text")
}
