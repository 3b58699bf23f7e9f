package segment

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// maxRetainedTextBytes is the longest document whose tokens keep their buffers for the next one.
	maxRetainedTextBytes = 2 << 20
	// fullTermCount exceeds the bound of the analyzer's cache by more than a batch of prose adds to it.
	fullTermCount = 900_000
	// A process with one Builder takes about fixedMemoryBytes, and memoryBytesPerOccurrence for each token or variant of a batch.
	fixedMemoryBytes         = 88 << 20
	memoryBytesPerOccurrence = 15
	minFullOccurrenceCount   = 1 << 20
)

// Document is the input of a Builder.
type Document struct {
	ID                     string
	KeyHash, TextTimestamp uint64
	Title, Body            []byte
	ContentType            document.ContentType
}

// Builder turns batches of documents into segments. It is not safe for concurrent use. Keep it for
// many batches: it retains its buffers and the analyzer's cache, and the cost of a batch depends
// only on the batch.
//
// The caller limits a batch to tens of MiB of text. A segment that would exceed 512 MiB causes a panic.
type Builder struct {
	analyzer    *analysis.Analyzer
	title, body analysis.Field
	inverter    inverter
	sorter      termSorter
	writer      writer
}

// NewBuilder returns a Builder that analyzes text with scheme.
func NewBuilder(scheme *analysis.Scheme) *Builder {
	b := &Builder{analyzer: analysis.NewAnalyzer(scheme)}
	b.writer.documents.table.schemeParameters = newSchemeParameters(scheme)
	return b
}

// IsFull reports whether the batch should end to keep the process within about maxMemoryBytes, or to bound the memory of
// its terms, which is about 150 bytes for each. Finish then discards them.
func (b *Builder) IsFull(maxMemoryBytes int64) bool {
	maxOccurrenceCount := max((maxMemoryBytes-fixedMemoryBytes)/memoryBytesPerOccurrence, minFullOccurrenceCount)
	return b.analyzer.GetTermCount() >= fullTermCount || int64(b.inverter.getOccurrenceCount()) >= maxOccurrenceCount
}

// Add appends document to the batch. It retains none of document's memory.
func (b *Builder) Add(document Document) {
	b.analyzer.AnalyzeContent(document.Title, analysis.GetTitleType(document.ContentType), &b.title)
	b.analyzer.AnalyzeContent(document.Body, document.ContentType, &b.body)
	titleStart, bodyStart := b.writer.documents.addDocument(&document, &b.title, &b.body)
	b.inverter.addField(&b.title, titleStart)
	b.inverter.addField(&b.body, bodyStart)
	if len(document.Title)+len(document.Body) > maxRetainedTextBytes {
		b.title, b.body = analysis.Field{}, analysis.Field{}
	}
}

// Finish returns the batch as a heap-backed segment, with documents numbered in the order of Add,
// and starts an empty batch.
func (b *Builder) Finish() *Segment {
	if termCount := b.analyzer.GetTermCount(); termCount >= maxTermCount {
		panic(fmt.Sprintf("segment: batch is too large: termCount=%d", termCount))
	}
	s, err := b.writer.finish(b.writeTerms)
	if err != nil {
		panic(fmt.Sprintf("segment: batch is too large: %v", err))
	}
	b.analyzer.TrimCache()
	return s
}

func (b *Builder) writeTerms() {
	terms := b.inverter.countTerms(b.analyzer.GetTermCount())
	b.sorter.sortTerms(terms, b.analyzer)
	positions := b.inverter.groupPositions(terms)
	var texts [64][]byte
	var ends [len(texts)]uint32
	start := uint32(0)
	for part := range slices.Chunk(terms, len(texts)) {
		// In this short loop the cache misses overlap, which they do not between the encodings of two terms.
		for i, term := range part {
			texts[i], ends[i] = b.analyzer.GetTerm(term), b.inverter.takeEnd(term)
		}
		b.sorter.loadTexts(texts[:len(part)])
		for i, end := range ends[:len(part)] {
			b.writer.addTerm(texts[i], positions[start:end])
			start = end
		}
	}
}
