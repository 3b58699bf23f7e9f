// Command engine measures the query engine's CPU time on one partition of a large organization. README.md has the method.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

var (
	dataDirectory       = flag.String("data-dir", "", "directory that keeps the segments and thresholds between runs (required)")
	schemeJSON          = flag.String("scheme", analysis.BenchmarkSchemeJSON, "scheme")
	querySchemeJSON     = flag.String("query-scheme", "", "scheme with another scorer, for the queries of a generation that shares the index")
	orgDocumentCount    = flag.Int("org-documents", 81_000_000, "documents of the organization, from which queries are drawn")
	documentCount       = flag.Int("documents", 300_000, "documents of the measured partition")
	sampleDocumentCount = flag.Int("sample-documents", 1_200_000,
		"other documents, whose second-best score is a query's threshold; 0 for none")
	meanBytes        = flag.Int("mean-bytes", 0, "mean size of a document; 0 for the corpus's default")
	mergedBatchCount = flag.Int("merged-batches", 16, "batches of 16 MiB of text in a segment; 1 for a fresh build")
	isOrdered        = flag.Bool("ordered", true, "order each segment by audience")
	isExtended       = flag.Bool("extended", true, "add chunk lists and phrase filters, as merges do for an organization with many queries")
	mixName          = flag.String("traffic", string(workload.StandardMix), "standard or helpdesk")
	warmUpQueryCount = flag.Int("warm-up-queries", 10_000, "other queries that run first")
	queryCount       = flag.Int("queries", 4000, "measured queries, each of which runs once")
	queriesPerDelete = flag.Int("queries-per-delete", 200, "queries between two deletes")
	onlyKind         = flag.String("kind", "", "measure only queries of this kind")
	profilePath      = flag.String("cpu-profile", "", "file for a profile of the measured queries")
)

func main() {
	if flag.Parse(); *dataDirectory == "" {
		log.Fatal("-data-dir is required")
	}
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	p, err := openPartition()
	if err != nil {
		return err
	}
	queries := p.drawQueries(1, *queryCount)
	if err := p.setThresholds(ctx, queries); err != nil {
		return err
	}
	if _, _, err := p.timeQueries(ctx, p.drawQueries(2, *warmUpQueryCount), ""); err != nil {
		return err
	}
	return p.measureQueries(ctx, queries)
}

func (p *partition) measureQueries(ctx context.Context, queries []query) error {
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	durations, resultHash, err := p.timeQueries(ctx, queries, *onlyKind)
	if err != nil {
		return err
	}
	p.printReport(durations, resultHash)
	return nil
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an invalid clock.
	return time.Duration(now.Nano())
}

// timeQueries returns the CPU times by kind of query, and a hash of the hits and totals.
func (p *partition) timeQueries(ctx context.Context, queries []query, selectedKind string) (map[string][]time.Duration, uint64, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	durations, results := map[string][]time.Duration{}, xxh3.New()
	for i := range queries {
		if i%*queriesPerDelete == 0 {
			p.index.Remove(search.Ordinal(p.random.IntN(*documentCount)))
		}
		kind := queries[i].getKind()
		if selectedKind != "" && kind != selectedKind {
			continue
		}
		start := getThreadTime()
		hits, total, err := p.runQuery(ctx, &queries[i])
		duration := getThreadTime() - start
		if err != nil {
			return nil, 0, err
		}
		durations["all"], durations[kind] = append(durations["all"], duration), append(durations[kind], duration)
		_, _ = fmt.Fprintln(results, total) // A hash never fails.
		for _, hit := range hits {
			if hit.Score >= queries[i].minScore {
				_, _ = results.WriteString(hit.ID)
			}
		}
	}
	return durations, results.Sum64(), nil
}

func (p *partition) printReport(durations map[string][]time.Duration, resultHash uint64) {
	indexBytes, segmentCount := 0, 0
	for s := range p.index.GetView().GetSegments() {
		indexBytes, segmentCount = indexBytes+s.GetSize(), segmentCount+1
	}
	gigabytes := float64(p.textBytes) / 1e9
	fmt.Printf("text=%.2f GB, index=%.2f GB, segments=%d, results=%016x\n", gigabytes, float64(indexBytes)/1e9, segmentCount, resultHash)
	fmt.Printf("%-10s %7s %9s %9s %9s\n", "kind", "queries", "mean µs", "p99 µs", "µs/GB")
	for _, kind := range slices.Sorted(maps.Keys(durations)) {
		var sum time.Duration
		sorted := slices.Sorted(slices.Values(durations[kind]))
		for _, duration := range sorted {
			sum += duration
		}
		mean := float64(sum.Microseconds()) / float64(len(sorted))
		fmt.Printf("%-10s %7d %9.1f %9d %9.1f\n", kind, len(sorted), mean, sorted[len(sorted)*99/100].Microseconds(), mean/gigabytes)
	}
}
