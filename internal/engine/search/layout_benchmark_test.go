package search

import (
	"fmt"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// BenchmarkSegmentSize searches one organization of 400 MB in segments of several sizes.
func BenchmarkSegmentSize(b *testing.B) {
	c := loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 60_000, OrgCount: 1}))
	scheme := mustParseScheme(b, *schemeJSON)
	for _, mebibytes := range []int{8, 16, 32, 128} {
		c.measureQueries(b, fmt.Sprint(mebibytes, "MiB"), scheme, c.buildIndexes(segment.NewBuilder(scheme), mebibytes<<20), nil)
	}
}

// BenchmarkChunkPostings compares postings per document, from which chunk frequencies are derived,
// with postings per chunk, by indexing each chunk as a document of its own. That flatters postings
// per chunk: it neither groups chunks into documents nor matches terms across them.
func BenchmarkChunkPostings(b *testing.B) {
	documents, scheme := prepareBenchmark(b)
	chunks := &benchmarkCorpus{textBytes: documents.textBytes}
	analyzer, field := analysis.NewAnalyzer(scheme), new(analysis.Field)
	for _, org := range documents.orgs {
		first := len(chunks.documents)
		for _, document := range documents.documents[org.FirstDocument:][:org.DocumentCount] {
			analyzer.AnalyzeField(document.Body, field)
			for _, chunk := range field.Chunks {
				body := document.Body[field.Starts[chunk.StartToken]:field.Ends[chunk.EndToken-1]]
				chunks.documents = append(chunks.documents, segment.Document{ID: fmt.Sprint(len(chunks.documents)), Title: document.Title, Body: body})
				document.Title = nil
			}
		}
		chunks.orgs = append(chunks.orgs, corpus.Org{FirstDocument: first, DocumentCount: len(chunks.documents) - first})
	}
	for name, c := range map[string]*benchmarkCorpus{"document": documents, "chunk": chunks} {
		b.Run(name+"/build", func(b *testing.B) { c.measureBuild(b, scheme) })
		documents.measureQueries(b, name, scheme, c.buildIndexes(segment.NewBuilder(scheme), batchBytes), nil)
	}
}
