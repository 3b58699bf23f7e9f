package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	plainSchemeJSON = `{"analyzer": {"tokenizer": "unicode", "filters": ["lowercase", "stem_english"]},
		"chunker": {"type": "document"}, "scorer": {"type": "bm25"}}`
	batchTextBytes = 16 << 20
	hitLimit       = 10
	// queryWarmUpTime precedes the measurement of each type. Merges that the queries make due run in it.
	queryWarmUpTime = 16 * time.Second
)

// batch holds consecutive documents of one organization.
type batch struct {
	org       string
	documents []segment.Document
	textBytes int
}

// measureCPUTime returns the user and system time of this process while operation runs.
func measureCPUTime(operation func() error) (time.Duration, error) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readCPUTime()
	err := operation()
	return readCPUTime() - start, err
}

func (r *engineRun) measureGenswitch(ctx context.Context) (string, error) {
	schemeJSON := analysis.BenchmarkSchemeJSON
	if r.usesPlainAnalysis {
		schemeJSON = plainSchemeJSON
	}
	scheme, err := analysis.ParseScheme([]byte(schemeJSON))
	if err != nil {
		return "", err
	}
	batches, textBytes := r.readBatches()
	runtime.GC()
	var entries []segment.Entry
	var path string
	cpuTime, err := measureCPUTime(func() (err error) {
		entries = buildSegments(scheme, batches)
		path, err = r.writeFile("segments", func(w io.Writer) error { return segment.WriteFile(w, entries) })
		return err
	})
	if err != nil {
		return "", err
	}
	file, entries, err := segment.LoadFile(blockcache.New(), path, nil)
	if err != nil {
		return "", err
	}
	if len(r.queries) == 0 {
		return fmt.Sprintf("mb_per_cpu_second=%.1f size_ratio=%.3f",
			float64(textBytes)/bytesPerMegabyte/cpuTime.Seconds(), float64(file.GetSize())/float64(textBytes)), nil
	}
	return r.measureQueries(ctx, scheme, buildIndexes(entries))
}

// readBatches leaves out the titles, as the Lucene side does.
func (r *engineRun) readBatches() (batches []*batch, textBytes int) {
	var current *batch
	for index := range r.source.GetDocumentCount() {
		document := r.source.GetDocument(index, 0)
		if current == nil || current.org != document.Org || current.textBytes >= batchTextBytes {
			current = &batch{org: document.Org}
			batches = append(batches, current)
		}
		current.documents = append(current.documents, segment.Document{ID: document.ID, Body: []byte(document.Body)})
		current.textBytes += len(document.Body)
		textBytes += len(document.Body)
	}
	return batches, textBytes
}

// buildSegments starts each thread with a cold analysis cache.
func buildSegments(scheme *analysis.Scheme, batches []*batch) []segment.Entry {
	entries := make([]segment.Entry, len(batches))
	var startedCount atomic.Int64
	var threads sync.WaitGroup
	for range indexThreadCount {
		threads.Go(func() {
			builder := segment.NewBuilder(scheme)
			for index := int(startedCount.Add(1) - 1); index < len(batches); index = int(startedCount.Add(1) - 1) {
				for _, document := range batches[index].documents {
					builder.Add(document)
				}
				entries[index] = segment.Entry{Org: batches[index].org, Segment: builder.Finish()}
			}
		})
	}
	threads.Wait()
	return entries
}

// buildIndexes returns the index of each organization.
func buildIndexes(entries []segment.Entry) map[string]*search.Index {
	indexes, nextOrdinals := map[string]*search.Index{}, map[string]search.Ordinal{}
	for _, entry := range entries {
		if indexes[entry.Org] == nil {
			indexes[entry.Org] = search.NewIndex()
		}
		ordinals := make([]search.Ordinal, entry.Segment.GetDocumentCount())
		for i := range ordinals {
			ordinals[i] = nextOrdinals[entry.Org]
			nextOrdinals[entry.Org]++
		}
		indexes[entry.Org].Add(entry.Segment, ordinals)
	}
	return indexes
}

// runMerges runs the merges that a node would.
func runMerges(indexes map[string]*search.Index) error {
	for _, index := range indexes {
		for merge := index.PlanMerge(); merge != nil; merge = index.PlanMerge() {
			if err := merge.Run(); err != nil {
				return err
			}
			index.FinishMerge(merge)
		}
	}
	return nil
}

func executeQuery(ctx context.Context, scheme *analysis.Scheme, view *search.View, q engineQuery) (hitCount int, err error) {
	switch q.Type {
	case "phrase":
		q.Words = `"` + q.Words + `"`
	case "prefix":
		q.Words += "*"
	}
	query := parser.ParseQuery(scheme, q.Words, q.Type == "or")
	lookup := view.NewLookup(query.Plan)
	statistics, err := lookup.CollectStatistics()
	if err != nil {
		return 0, err
	}
	hits, err := lookup.Search(ctx, search.Options{Statistics: statistics, Limit: hitLimit})
	return len(hits), err
}

func (r *engineRun) measureQueries(ctx context.Context, scheme *analysis.Scheme, indexes map[string]*search.Index) (string, error) {
	var figures []string
	for _, queryType := range queryTypes {
		queries := slices.DeleteFunc(slices.Clone(r.queries), func(q engineQuery) bool { return q.Type != queryType })
		var queryCount, hitCount float64
		runPass := func() error {
			for _, query := range queries {
				count, err := executeQuery(ctx, scheme, indexes[query.Org].GetView(), query)
				if err != nil {
					return err
				}
				queryCount, hitCount = queryCount+1, hitCount+float64(count)
			}
			return nil
		}
		for start := time.Now(); time.Since(start) < queryWarmUpTime; {
			if err := errors.Join(runPass(), runMerges(indexes)); err != nil {
				return "", err
			}
		}
		runtime.GC()
		queryCount, hitCount = 0, 0
		var cpuTime time.Duration
		for cpuTime < minQueryCPUTime {
			passTime, err := measureCPUTime(runPass)
			if err != nil {
				return "", err
			}
			cpuTime += passTime
		}
		figures = append(figures, fmt.Sprintf("%s_per_cpu_second=%.0f %[1]s_mean_hits=%.3[3]f", queryType, queryCount/cpuTime.Seconds(), hitCount/queryCount))
	}
	indexBytes := 0
	for _, index := range indexes {
		for s := range index.GetView().GetSegments() {
			indexBytes += s.GetSize()
		}
	}
	return fmt.Sprintf("%s index_mb=%.0f",
		strings.Join(figures, " "), float64(indexBytes)/bytesPerMegabyte), nil
}
