package search

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

func measureThreadTime(b *testing.B, run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	run()
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// BenchmarkSegmentSize builds one organization of 400 MB with each size of segment. It runs each query on all of
// those indexes, after deleting a document and evicting the processor's caches.
func BenchmarkSegmentSize(b *testing.B) {
	c := loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 60_000, OrgCount: 1}))
	scheme, evictionBuffer, random := mustParseScheme(b, *schemeJSON), make([]byte, 64<<20), rand.New(rand.NewPCG(1, 1))
	indexes, builder := map[int]*Index{}, segment.NewBuilder(scheme)
	for _, textMiB := range []int{128, 16, 32, 64, 128} {
		elapsed := measureThreadTime(b, func() { indexes[textMiB] = c.buildIndexes(builder, textMiB<<20)[0] })
		b.Logf("build with %d MiB: %.1f CPU-ns/B", textMiB, float64(elapsed)/float64(c.textBytes))
		for ordinal := 0; ordinal < len(c.documents); ordinal += 100 {
			indexes[textMiB].Remove(Ordinal(ordinal))
		}
	}
	for _, kind := range queryKinds[:3] {
		b.Run(kind.name, func(b *testing.B) {
			queries, elapsed := c.drawQueries(kind), map[int]time.Duration{}
			for i := 0; b.Loop(); i++ {
				query, deleted := parser.ParseQuery(scheme, queries[i%len(queries)].text, kind.matchAny), Ordinal(random.IntN(len(c.documents)))
				for textMiB, index := range indexes {
					index.Remove(deleted)
					for offset := 0; offset < len(evictionBuffer); offset += 64 {
						evictionBuffer[offset]++
					}
					elapsed[textMiB] += measureThreadTime(b, func() { searchView(b, index.GetView(), query, Options{Limit: 10}) })
				}
			}
			for textMiB, total := range elapsed {
				b.ReportMetric(float64(total.Microseconds())/float64(b.N), fmt.Sprintf("µs-%dMiB", textMiB))
			}
		})
	}
}

// BenchmarkEditBatch is BenchmarkEdit for edits of one organization that share a segment.
func BenchmarkEditBatch(b *testing.B) {
	const editCount = 1024
	c, scheme := prepareBenchmark(b)
	builder, random := segment.NewBuilder(scheme), rand.New(rand.NewPCG(1, 1))
	c.buildIndexes(builder, batchBytes)
	for _, batchSize := range []int{1, 2, 16} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			measureCPURate(b, "edits", editCount, func(int) {
				index, ordinals := NewIndex(), []Ordinal{}
				for ordinal := range Ordinal(editCount) {
					builder.Add(c.documents[random.IntN(len(c.documents))])
					if ordinals = append(ordinals, ordinal); len(ordinals) == batchSize {
						index.Add(builder.Finish(), ordinals)
						ordinals = ordinals[:0]
						runMerges(b, index)
					}
				}
			})
		})
	}
}
