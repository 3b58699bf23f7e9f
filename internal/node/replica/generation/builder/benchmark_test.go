package builder

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var corpusPath = flag.String("corpus", "", "NDJSON file for the real-text case of BenchmarkWorker")

var (
	benchmarkUnitCount = flag.Int("units", 16, "number of units that BenchmarkWorker builds")
	benchmarkUnitMiB   = flag.Int("unit-mib", 16, "MiB of text in each unit of BenchmarkWorker")
)

type storedUnit struct {
	texts *pb.TextList
	orgs  []*pb.OrgTexts
}

// BenchmarkWorker measures the CPU time of a new worker process for its first units, including its start.
func BenchmarkWorker(b *testing.B) {
	for _, kind := range []struct {
		name   string
		config corpus.Config
	}{
		{"prose", corpus.Config{DocumentCount: 50_000, OrgCount: 12}},
		{"one-org", corpus.Config{DocumentCount: 500_000, OrgCount: 1}},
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
			units, textBytes := storeUnits(b, source, kind.name == "real")
			b.Run("benchmark", func(b *testing.B) { measureWorker(b, analysis.BenchmarkSchemeJSON, units, textBytes) })
			for _, preset := range analysis.Presets {
				b.Run(preset.Name, func(b *testing.B) { measureWorker(b, preset.SchemeJSON, units, textBytes) })
			}
		})
	}
}

// storeUnits shuffles the texts of each organization, as the order of their audiences does. A real text has one organization.
func storeUnits(b *testing.B, source corpus.Source, hasOneOrg bool) (units []storedUnit, textBytes int) {
	writer, random, next := storetest.OpenWriterOnDisk(b, 64<<20), rand.New(rand.NewPCG(1, 1)), 0
	for len(units) < *benchmarkUnitCount {
		keysByOrg := map[string][]store.HintedText{}
		for ; textBytes < (len(units)+1)**benchmarkUnitMiB<<20; next++ {
			generated := source.GetDocument(next, 0)
			if hasOneOrg {
				generated.Org = "org"
			}
			put := storetest.NewPut(generated.Org, generated.ID, 1, "", nil)
			put.Content = document.EncodeContent([]byte(generated.Title), []byte(generated.Body), nil)
			_, updates := writer.ApplyOperation(put)
			keysByOrg[put.Org] = append(keysByOrg[put.Org], store.HintedText{Key: updates[0].Document.GetTextKey()})
			textBytes += int(put.Content.TextBytes)
		}
		var keys []store.HintedText
		var orgs []*pb.OrgTexts
		for org, added := range keysByOrg {
			random.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
			keys = append(keys, added...)
			orgs = append(orgs, &pb.OrgTexts{Org: org, EndIndex: uint32(len(keys))})
		}
		texts, err := writer.ListTexts(keys)
		require.NoError(b, err)
		units = append(units, storedUnit{texts, orgs})
	}
	return units, textBytes
}

func measureWorker(b *testing.B, scheme string, units []storedUnit, textBytes int) {
	var cpuSeconds float64
	var indexBytes, peakBytes, segmentCount int
	for path := filepath.Join(b.TempDir(), "unit"); b.Loop(); {
		worker := startTestWorker(b)
		for _, unit := range units {
			require.NoError(b, worker.BuildFile(b.Context(), []byte(scheme), path, unit.texts, unit.orgs))
			file, entries, err := segment.OpenFile(blockcache.New(), path)
			require.NoError(b, err)
			indexBytes, peakBytes, segmentCount = indexBytes+file.GetSize(), max(peakBytes, worker.GetResidentBytes()), segmentCount+len(entries)
			require.NoError(b, errors.Join(file.Release(), os.Remove(path)))
		}
		cpuSeconds += worker.GetCPUSeconds()
		worker.Stop()
	}
	b.ReportMetric(cpuSeconds*1e9/float64(b.N*textBytes), "CPU-ns/B")
	b.ReportMetric(float64(indexBytes)/float64(b.N*textBytes), "index/text")
	b.ReportMetric(float64(peakBytes>>20), "resident-MiB")
	b.ReportMetric(float64(segmentCount)/float64(b.N*len(units)), "segments/unit")
}
