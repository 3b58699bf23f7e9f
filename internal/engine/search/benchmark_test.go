package search

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var (
	corpusPath = flag.String("corpus", "", "NDJSON corpus of the benchmarks; the default is 20,000 synthetic documents")
	schemeJSON = flag.String("scheme", analysis.BenchmarkSchemeJSON, "scheme of the benchmarks")
)

const batchBytes = 16 << 20

// benchmarkCorpus holds documents by organization, largest first.
type benchmarkCorpus struct {
	orgs      []corpus.Org
	documents []segment.Document
	textBytes int
}

func loadCorpus(source corpus.Source) *benchmarkCorpus {
	c := &benchmarkCorpus{orgs: source.GetOrgs()}
	for i := range source.GetDocumentCount() {
		document := source.GetDocument(i, 0)
		c.documents = append(c.documents, segment.Document{ID: document.ID, Title: []byte(document.Title), Body: []byte(document.Body)})
		c.textBytes += len(document.Title) + len(document.Body)
	}
	return c
}

var loadDefaultCorpus = sync.OnceValues(func() (*benchmarkCorpus, error) {
	if *corpusPath == "" {
		return loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 20_000})), nil
	}
	source, err := corpus.OpenFile(*corpusPath)
	if err != nil {
		return nil, err
	}
	return loadCorpus(source), nil
})

func prepareBenchmark(b *testing.B) (*benchmarkCorpus, *analysis.Scheme) {
	c, err := loadDefaultCorpus()
	require.NoError(b, err)
	return c, mustParseScheme(b, *schemeJSON)
}

// measureCPURate runs the benchmark loop, and reports unitsPerOperation per second of the process's
// CPU time, which includes garbage collection and excludes waiting for a busy machine.
func measureCPURate(b *testing.B, unit string, unitsPerOperation float64, operation func(iteration int)) {
	getCPUSeconds := func() float64 {
		var now unix.Timespec
		require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
		return float64(now.Nano()) / 1e9
	}
	runtime.GC()
	start := getCPUSeconds()
	for i := 0; b.Loop(); i++ {
		operation(i)
	}
	b.ReportMetric(unitsPerOperation*float64(b.N)/(getCPUSeconds()-start), unit+"/CPU-s")
}

// buildIndexes indexes each organization in batches of maxBatchBytes, without merges.
func (c *benchmarkCorpus) buildIndexes(builder *segment.Builder, maxBatchBytes int) []*Index {
	indexes := make([]*Index, len(c.orgs))
	for i, org := range c.orgs {
		indexes[i] = NewIndex()
		var ordinals []Ordinal
		byteCount := 0
		for ordinal, document := range c.documents[org.FirstDocument:][:org.DocumentCount] {
			builder.Add(document)
			ordinals, byteCount = append(ordinals, Ordinal(ordinal)), byteCount+len(document.Title)+len(document.Body)
			if byteCount >= maxBatchBytes || ordinal == org.DocumentCount-1 {
				indexes[i].Add(builder.Finish(), ordinals)
				ordinals, byteCount = ordinals[:0], 0
			}
		}
	}
	return indexes
}

// applyEdit indexes a random document again as a segment of its own, and runs the merges that are due.
func (c *benchmarkCorpus) applyEdit(b *testing.B, builder *segment.Builder, indexes []*Index, random *rand.Rand) (mergedBytes int) {
	number := random.IntN(len(c.documents))
	org := corpus.FindOrg(c.orgs, number)
	builder.Add(c.documents[number])
	indexes[org].Add(builder.Finish(), []Ordinal{Ordinal(number - c.orgs[org].FirstDocument)})
	indexes[org].GetView()
	return runMerges(b, indexes[org])
}

func getIndexBytes(view *View) (byteCount int) {
	for s := range view.GetSegments() {
		byteCount += s.GetSize()
	}
	return byteCount
}

// BenchmarkBuild includes analysis from a cold cache.
func BenchmarkBuild(b *testing.B) {
	c, scheme := prepareBenchmark(b)
	c.measureBuild(b, scheme)
}

func (c *benchmarkCorpus) measureBuild(b *testing.B, scheme *analysis.Scheme) {
	var indexes []*Index
	measureCPURate(b, "MB", float64(c.textBytes)/1e6, func(int) { indexes = c.buildIndexes(segment.NewBuilder(scheme), batchBytes) })
	indexBytes := 0
	for _, index := range indexes {
		indexBytes += getIndexBytes(index.GetView())
	}
	b.ReportMetric(float64(indexBytes)/float64(c.textBytes), "size/text")
}

// BenchmarkMerge merges eight segments of the largest organization. Bytes are those of the text.
func BenchmarkMerge(b *testing.B) {
	c, scheme := prepareBenchmark(b)
	largest := benchmarkCorpus{orgs: c.orgs[:1], documents: c.documents[:c.orgs[0].DocumentCount]}
	for _, document := range largest.documents {
		largest.textBytes += len(document.Title) + len(document.Body)
	}
	var inputs []segment.MergeInput
	for s := range largest.buildIndexes(segment.NewBuilder(scheme), largest.textBytes/8)[0].GetView().GetSegments() {
		inputs = append(inputs, segment.MergeInput{Segment: s})
	}
	measureCPURate(b, "MB", float64(largest.textBytes)/1e6, func(int) {
		_, _, err := segment.Merge(inputs)
		require.NoError(b, err)
	})
}

// BenchmarkEdit measures one live edit: its segment, the next view and its share of the merges.
func BenchmarkEdit(b *testing.B) {
	c, scheme := prepareBenchmark(b)
	builder, random, mergedBytes := segment.NewBuilder(scheme), rand.New(rand.NewPCG(1, 1)), 0
	indexes := c.buildIndexes(builder, batchBytes)
	measureCPURate(b, "edits", 1, func(int) { mergedBytes += c.applyEdit(b, builder, indexes, random) })
	b.ReportMetric(float64(mergedBytes)/float64(b.N), "merged-B/op")
}

// queryKind draws the text of a query from the words of a document.
type queryKind struct {
	name      string
	matchAny  bool
	drawQuery func(words []string, random *rand.Rand) string
}

// drawDistinctWords draws uniformly from the document's vocabulary, as the peer benchmarks do.
func drawDistinctWords(words []string, random *rand.Rand) string {
	slices.Sort(words)
	words = slices.Compact(words)
	random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
	return strings.Join(words[:min(len(words), 1+random.IntN(4))], " ")
}

func drawConsecutiveWords(words []string, random *rand.Rand, count int) string {
	count = min(count, len(words))
	return strings.Join(words[random.IntN(len(words)-count+1):][:count], " ")
}

var queryKinds = []queryKind{
	{"or", true, drawDistinctWords},
	{"and", false, drawDistinctWords},
	{"phrase", false, func(words []string, random *rand.Rand) string {
		return `"` + drawConsecutiveWords(words, random, 2+random.IntN(3)) + `"`
	}},
	{"prefix", false, func(words []string, random *rand.Rand) string {
		word := selectOne(random, slices.Compact(slices.Sorted(slices.Values(words)))...)
		return word[:min(2+random.IntN(7), len(word))] + "*"
	}},
	{"paragraph", true, func(words []string, random *rand.Rand) string { return drawConsecutiveWords(words, random, 60) }},
}

type benchmarkQuery struct {
	org  int
	text string
}

// drawQueries draws each query from the alphabetic words of a random document, stop words included.
func (c *benchmarkCorpus) drawQueries(kind queryKind) []benchmarkQuery {
	random, queries := rand.New(rand.NewPCG(2, 2)), []benchmarkQuery{}
	for len(queries) < 10_000 {
		number := random.IntN(len(c.documents))
		words := slices.DeleteFunc(strings.Fields(strings.ToLower(string(c.documents[number].Body))), func(word string) bool {
			return strings.ContainsFunc(word, func(r rune) bool { return r < 'a' || r > 'z' })
		})
		if len(words) > 0 {
			queries = append(queries, benchmarkQuery{corpus.FindOrg(c.orgs, number), kind.drawQuery(words, random)})
		}
	}
	return queries
}

// measureQueries times parsing, statistics and the top 10 for each kind of query.
func (c *benchmarkCorpus) measureQueries(b *testing.B, name string, scheme *analysis.Scheme, indexes []*Index, accept func(Ordinal, uint64) bool) {
	for _, kind := range queryKinds {
		b.Run(fmt.Sprintf("%s/%s", name, kind.name), func(b *testing.B) {
			queries, segmentCount := c.drawQueries(kind), 0
			measureCPURate(b, "queries", 1, func(i int) {
				query := queries[i%len(queries)]
				view := indexes[query.org].GetView()
				searchView(b, view, parser.ParseQuery(scheme, query.text, kind.matchAny), Options{Limit: 10, Accept: accept})
				segmentCount += len(view.segments)
			})
			b.ReportMetric(float64(segmentCount)/float64(b.N), "segments")
		})
	}
}

func BenchmarkSearch(b *testing.B) {
	c, scheme := prepareBenchmark(b)
	builder, random := segment.NewBuilder(scheme), rand.New(rand.NewPCG(1, 1))
	indexes := c.buildIndexes(builder, batchBytes)
	c.measureQueries(b, "static", scheme, indexes, nil)
	for range len(c.documents) / 4 {
		c.applyEdit(b, builder, indexes, random)
	}
	c.measureQueries(b, "edited", scheme, indexes, nil)
}

// BenchmarkMillionDocuments searches one organization of short synthetic documents.
func BenchmarkMillionDocuments(b *testing.B) {
	c := loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 1_000_000, OrgCount: 1, MeanBytes: 300}))
	scheme := mustParseScheme(b, *schemeJSON)
	indexes := c.buildIndexes(segment.NewBuilder(scheme), batchBytes)
	runMerges(b, indexes[0])
	c.measureQueries(b, "all-readable", scheme, indexes, nil)
	c.measureQueries(b, "five-readable", scheme, indexes, func(ordinal Ordinal, _ uint64) bool { return ordinal%200_000 == 0 })
}

func BenchmarkSnippet(b *testing.B) {
	c, scheme := prepareBenchmark(b)
	indexes := c.buildIndexes(segment.NewBuilder(scheme), batchBytes)
	for _, kind := range queryKinds {
		var builds []func()
		for _, drawn := range c.drawQueries(kind)[:2000] {
			query := parser.ParseQuery(scheme, drawn.text, kind.matchAny)
			for _, hit := range searchView(b, indexes[drawn.org].GetView(), query, Options{Limit: 10}) {
				body := c.documents[c.orgs[drawn.org].FirstDocument+int(hit.Ordinal)].Body
				builds = append(builds, func() { mustBuildSnippet(b, query, hit, body) })
			}
		}
		b.Run(kind.name, func(b *testing.B) { measureCPURate(b, "snippets", 1, func(i int) { builds[i%len(builds)]() }) })
	}
}

// BenchmarkChunkTable measures what the first long query of a segment pays.
func BenchmarkChunkTable(b *testing.B) {
	c := loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 4000, OrgCount: 1}))
	source := c.buildIndexes(segment.NewBuilder(mustParseScheme(b, *schemeJSON)), 2*c.textBytes)[0].GetView().sources[0]
	b.SetBytes(int64(c.textBytes))
	for b.Loop() {
		source.NewChunkTable()
	}
}
