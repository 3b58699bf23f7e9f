package search

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/corpus"
	"github.com/genswitch/genswitch/internal/history"
	"github.com/genswitch/genswitch/internal/segment"
)

var (
	readingMethod = flag.String("reading", "mmap", "mmap, random (mmap without readahead) or pread")
	cgroupPath    = flag.String("cgroup", "", "an empty directory of the cgroup v1 memory controller, with which BenchmarkReading caps memory at a sixth of the index")
)

// BenchmarkReading searches the files of 120,000 documents in 200 organizations from 8 goroutines.
func BenchmarkReading(b *testing.B) {
	source, scheme := corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 120_000}), mustParseScheme(b, *schemeJSON)
	indexes, indexBytes := loadCorpus(source).buildIndexes(segment.NewBuilder(scheme), batchBytes), 0
	var entries []segment.Entry
	for org, index := range indexes {
		for s := range index.GetView().GetSegments() {
			entries, indexBytes = append(entries, segment.Entry{Org: strconv.Itoa(org), Segment: s}), indexBytes+s.GetSize()
		}
	}
	file, err := os.Create(filepath.Join(b.TempDir(), "segments"))
	requireNoError(b, err)
	requireNoError(b, segment.WriteFile(file, entries))
	requireNoError(b, file.Sync())
	cacheBytes, allowedBytes := 0, indexBytes/6
	if *readingMethod == "pread" {
		if cacheBytes = 4 * indexBytes; *cgroupPath != "" {
			cacheBytes = allowedBytes / 4
		}
		segment.EnableBlockCache(cacheBytes)
	}
	segment.IsAccessRandom = *readingMethod != "mmap"
	_, mapped, err := segment.OpenFile(file.Name())
	requireNoError(b, err)
	views := make([]*View, len(indexes))
	for i, entry := range entries {
		org, _ := strconv.Atoi(entry.Org)
		requireNoError(b, mapped[i].Segment.Read(func() error { return nil }))
		indexes[org].ReplaceSegment(entry.Segment, mapped[i].Segment)
		views[org] = indexes[org].GetView()
	}
	clear(entries)
	random, queries := rand.New(rand.NewPCG(1, 1)), make([]benchmarkQuery, 200_000)
	for i := range queries {
		org := corpus.FindOrg(source.GetOrgs(), random.IntN(source.GetDocumentCount()))
		queries[i] = benchmarkQuery{org, corpus.NewQueryText(source, random, source.GetOrgs()[org])}
	}
	debug.FreeOSMemory()
	if *cgroupPath != "" {
		// Memory that is in use stays charged to the old cgroup, so the file's pages are dropped first.
		// The limit leaves 32 MiB for garbage.
		debug.SetGCPercent(10)
		for _, setting := range [][2]string{{"memory.limit_in_bytes", strconv.Itoa(allowedBytes + 32<<20)}, {"cgroup.procs", strconv.Itoa(os.Getpid())}} {
			requireNoError(b, os.WriteFile(filepath.Join(*cgroupPath, setting[0]), []byte(setting[1]), 0))
		}
		requireNoError(b, mapped[0].Segment.GetFile().DropPages())
		requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	for _, pass := range []string{"warm-up", "measured"} {
		var clients sync.WaitGroup
		var before, after unix.Timespec
		latencies, start := make([][]time.Duration, 8), time.Now()
		requireNoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
		for client := range latencies {
			offset := random.IntN(len(queries))
			clients.Go(func() {
				for now := time.Now(); now.Sub(start) < 4*time.Second; now, offset = time.Now(), offset+1 {
					query := queries[offset%len(queries)]
					searchView(b, views[query.org], ParseQuery(scheme, query.text, strings.Count(query.text, " ") >= 8), Options{Limit: 10})
					latencies[client] = append(latencies[client], time.Since(now))
				}
			})
		}
		clients.Wait()
		requireNoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
		summary := history.SummarizeDurations(slices.Concat(latencies...))
		fmt.Printf("%s %s: index=%d MB, %.0f queries/s, %d CPU-us, p50=%s, p99=%s\n", *readingMethod, pass, indexBytes/1e6,
			float64(summary.Count)/time.Since(start).Seconds(), (after.Nano()-before.Nano())/1000/int64(summary.Count), summary.P50, summary.P99)
	}
	b.SkipNow()
}
