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
	// fullPositionCount ends a batch of empty sections, which take positions without occurrences.
	fullPositionCount = 1 << 27
	// A process with one Builder takes about fixedMemoryBytes, and memoryBytesPerOccurrence for each token or variant of a batch.
	fixedMemoryBytes         = 88 << 20
	memoryBytesPerOccurrence = 15
	minFullOccurrenceCount   = 1 << 20
	memoryBytesPerTerm       = 150
	fieldBytesPerOccurrence  = 16
	// runBytesPerOccurrence is the size of runs that takes as much memory as one occurrence, with the segment that is made of them.
	runBytesPerOccurrence = 4
	// maxRetainedSegmentBytes is the largest segment from runs whose buffers are kept for the next one.
	maxRetainedSegmentBytes = 8 << 20
	// The postings of a batch with fewer than minLentPositionCount occurrences would outgrow the memory of its positions.
	minLentPositionCount = 1 << 16
)

// Document is the input of a Builder.
type Document struct {
	ID                     string
	KeyHash, TextTimestamp uint64
	Title, Body            []byte
	ContentType            document.ContentType
	// Sections are all those of the text, in its order.
	Sections []document.Section
}

// Builder turns batches of documents into segments. It is not safe for concurrent use. Keep it for
// many batches: it retains its buffers and the analyzer's cache, and the cost of a batch depends
// only on the batch.
//
// The caller limits a batch to tens of MiB of text. A segment that would exceed 512 MiB causes a panic.
type Builder struct {
	scheme      *analysis.Scheme
	analyzer    *analysis.Analyzer
	title, body analysis.Field
	inverter    inverter
	sorter      termSorter
	runs        termRunWriter
	writer      writer
	sections    sectionBuilder
}

// NewBuilder returns a Builder that analyzes text with scheme.
func NewBuilder(scheme *analysis.Scheme) *Builder {
	b := &Builder{scheme: scheme, analyzer: analysis.NewAnalyzer(scheme)}
	b.writer.documents.table.schemeParameters = newSchemeParameters(scheme)
	return b
}

// SetStepHook makes Finish call onStep after each of its steps, most of which take microseconds.
func (b *Builder) SetStepHook(onStep func()) {
	b.inverter.onStep, b.sections.inverter.onStep = onStep, onStep
}

// IsFull reports whether the batch should end to keep the process within about maxMemoryBytes, or to bound the memory of
// its terms. Finish then discards them.
func (b *Builder) IsFull(maxMemoryBytes int64) bool {
	maxOccurrenceCount := max((maxMemoryBytes-fixedMemoryBytes)/memoryBytesPerOccurrence, minFullOccurrenceCount)
	occurrenceCount := b.inverter.getOccurrenceCount() + b.sections.inverter.getOccurrenceCount() + b.runs.byteCount/runBytesPerOccurrence
	return b.analyzer.GetTermCount() >= fullTermCount || int64(occurrenceCount) >= maxOccurrenceCount || b.writer.documents.positionCount >= fullPositionCount
}

// EstimateMemory returns about the bytes that b takes to finish the batch, and then retains.
func (b *Builder) EstimateMemory() int64 {
	occurrenceCount := max(b.inverter.getOccurrenceCount(), len(b.inverter.positions)) + max(b.sections.inverter.getOccurrenceCount(), len(b.sections.inverter.positions))
	return int64(b.analyzer.GetTermCount())*memoryBytesPerTerm + int64(occurrenceCount)*memoryBytesPerOccurrence +
		fieldBytesPerOccurrence*int64(cap(b.title.Terms)+cap(b.title.Variants)+cap(b.body.Terms)+cap(b.body.Variants))
}

// Add appends document to the batch. It retains none of document's memory. Beyond the bounds of the analyzer's cache and of one
// section, its terms take about as much memory as in a segment.
func (b *Builder) Add(document Document) {
	if b.analyzer.GetTermCount() >= fullTermCount {
		b.writeBatchRuns()
		b.analyzer.TrimCache()
	}
	if b.TryAdd(document) {
		return
	} else if len(document.Sections) > 0 {
		b.addRunsWithSections(&document)
		return
	}
	start := uint32(b.writer.documents.positionCount)
	b.addRuns(document.Title, analysis.GetTitleType(document.ContentType), &b.title, start, analysis.PlainNamespace)
	b.addRuns(document.Body, document.ContentType, &b.body, start+getPositionCount(&b.title), analysis.PlainNamespace)
	b.writer.documents.addDocument(&document, &b.title, &b.body, nil)
	b.title, b.body = analysis.Field{}, analysis.Field{}
}

// addRuns writes a run in each of namespaces for each analyzed part of text, whose first position is start.
func (b *Builder) addRuns(text []byte, contentType document.ContentType, field *analysis.Field, start uint32, namespaces ...analysis.Namespace) {
	var section inverter
	_ = b.scheme.AnalyzeSections(text, contentType, field, func(analyzer *analysis.Analyzer, occurrences []analysis.FieldVariant) error {
		firstPosition := field.Positions[occurrences[0].TokenIndex]
		for _, namespace := range namespaces {
			section.addSection(field, occurrences, firstPosition)
			b.writeRun(namespace, &section, analyzer, start+firstPosition)
		}
		return nil // So AnalyzeSections cannot fail.
	})
}

// writeRun moves the occurrences of source, with base added to their positions, to a new run.
func (b *Builder) writeRun(namespace analysis.Namespace, source *inverter, analyzer *analysis.Analyzer, base uint32) {
	b.visitTermsIn(namespace, source, analyzer, func(text []byte, positions []uint32) { b.runs.addTerm(text, base, positions) })
	b.runs.finishRun()
}

func (b *Builder) writeBatchRuns() {
	b.writeRun(analysis.PlainNamespace, &b.inverter, b.analyzer, 0)
	b.writeRun(analysis.CompleteNamespace, &b.sections.inverter, b.analyzer, 0)
}

// TryAdd is Add for a title and a body of one section each. Otherwise it returns false, and the batch is unchanged.
func (b *Builder) TryAdd(document Document) bool {
	if !b.analyzer.TryAnalyzeContent(document.Title, analysis.GetTitleType(document.ContentType), &b.title) ||
		!b.analyzer.TryAnalyzeContent(document.Body, document.ContentType, &b.body) {
		return false
	} else if len(document.Sections) > 0 {
		return b.tryAddWithSections(&document)
	}
	b.addFields(&document)
	return true
}

// BuildAnalyzed returns a segment of one document, whose title and body analyzer has analyzed. It may trim the cache of analyzer.
func BuildAnalyzed(scheme *analysis.Scheme, analyzer *analysis.Analyzer, document Document, title, body analysis.Field) *Segment {
	b := NewBuilder(scheme)
	b.analyzer, b.title, b.body = analyzer, title, body
	b.addFields(&document)
	return b.Finish()
}

// addFields appends document, whose analysis is in b.title and b.body.
func (b *Builder) addFields(document *Document) {
	titleStart, bodyStart := b.writer.documents.addDocument(document, &b.title, &b.body, nil)
	b.inverter.addField(&b.title, titleStart)
	b.inverter.addField(&b.body, bodyStart)
	if len(document.Title)+len(document.Body) > maxRetainedTextBytes {
		b.title, b.body = analysis.Field{}, analysis.Field{}
	}
}

// Finish returns the batch as a heap-backed segment, with documents numbered in the order of Add,
// and starts an empty batch.
func (b *Builder) Finish() *Segment { return b.finishBatch(b.writeTerms) }

// FinishInPlace is Finish for a segment that is valid only until the next call of b. That saves a worker a third of its memory.
func (b *Builder) FinishInPlace() *Segment {
	return b.finishBatch(func() {
		if len(b.runs.runs) == 0 && b.inverter.getOccurrenceCount() >= minLentPositionCount {
			b.visitTerms(&b.inverter, b.analyzer, b.addTermInPlace)
			b.visitTermsIn(analysis.CompleteNamespace, &b.sections.inverter, b.analyzer, b.writer.addTerm)
		} else {
			b.writeTerms()
		}
		b.writer.output = viewBytes(b.inverter.positions)
	})
}

// addTermInPlace lends the writer the memory of the earlier terms' positions.
func (b *Builder) addTermInPlace(text []byte, positions []uint32) {
	all := b.inverter.positions
	b.writer.lendOutput(viewBytes(all[:cap(all)-cap(positions)]))
	b.writer.addTerm(text, positions)
}

func (b *Builder) finishBatch(writeTerms func()) *Segment {
	if termCount := b.analyzer.GetTermCount(); termCount >= maxTermCount {
		panic(fmt.Sprintf("segment: batch is too large: termCount=%d", termCount))
	}
	hasLargeRuns := b.runs.byteCount > maxRetainedSegmentBytes
	s, err := b.writer.finish(writeTerms)
	if err != nil {
		panic(fmt.Sprintf("segment: batch is too large: %v", err))
	}
	if b.analyzer.TrimCache(); hasLargeRuns {
		onStep := b.inverter.onStep
		*b = *NewBuilder(b.scheme)
		b.SetStepHook(onStep)
	}
	return s
}

func (b *Builder) writeTerms() {
	if len(b.runs.runs) == 0 {
		b.visitTerms(&b.inverter, b.analyzer, b.writer.addTerm)
		b.visitTermsIn(analysis.CompleteNamespace, &b.sections.inverter, b.analyzer, b.writer.addTerm)
		return
	}
	b.writeBatchRuns()
	b.runs.mergeRuns(b.writer.addTerm)
}

// visitTerms passes the terms of source in order, with their positions, to visit, and empties source.
func (b *Builder) visitTerms(source *inverter, analyzer *analysis.Analyzer, visit func(text []byte, positions []uint32)) {
	terms := source.countTerms(analyzer.GetTermCount())
	b.sorter.sortTerms(terms, analyzer)
	positions := source.groupPositions(terms)
	var texts [64][]byte
	var ends [len(texts)]uint32
	start := uint32(0)
	for part := range slices.Chunk(terms, len(texts)) {
		// In this short loop the cache misses overlap, which they do not between the encodings of two terms.
		for i, term := range part {
			texts[i], ends[i] = analyzer.GetTerm(term), source.takeEnd(term)
		}
		b.sorter.loadTexts(texts[:len(part)])
		for i, end := range ends[:len(part)] {
			visit(texts[i], positions[start:end])
			if end-start >= uint32(len(texts)) || i == 0 {
				source.finishStep()
			}
			start = end
		}
	}
}
