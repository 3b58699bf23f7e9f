package segment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Document is the input of a Builder.
type Document struct {
	ID                     string
	KeyHash, TextTimestamp uint64
	Title, Body            []byte
}

// occurrence is one token or variant of a batch.
type occurrence struct {
	term     analysis.TermID
	position uint32
}

// Builder turns batches of documents into segments. It is not safe for concurrent use. Keep it for
// many batches: it retains its buffers and the analyzer's cache, and the cost of a batch depends
// only on the batch.
//
// The caller limits a batch to tens of MiB of text. A segment that would exceed 512 MiB causes a panic.
type Builder struct {
	analyzer    *analysis.Analyzer
	title, body analysis.Field
	writer      writer
	sorter      termSorter

	// counts has the occurrences of each TermID, and during Finish its next index in inverted. It is zero between batches.
	counts      []uint32
	sortKeys    []sortKey         // by TermID
	batchTerms  []analysis.TermID // distinct terms of the batch
	occurrences []occurrence      // in text order
	inverted    []uint32          // positions in term order
	// previousCounts has, for each of some occurrences, its term's count before it.
	previousCounts [1024]uint32

	// The terms of the batch in sorted order, during Finish.
	termEnds  []uint32 // in inverted
	termTexts []byte   // concatenated
}

// NewBuilder returns a Builder that analyzes text with scheme.
func NewBuilder(scheme *analysis.Scheme) *Builder {
	b := &Builder{analyzer: analysis.NewAnalyzer(scheme)}
	b.writer.documents.table.schemeParameters = newSchemeParameters(scheme)
	return b
}

// Add appends document to the batch. It retains none of document's memory.
func (b *Builder) Add(document Document) {
	b.analyzer.AnalyzeField(document.Title, &b.title)
	b.analyzer.AnalyzeField(document.Body, &b.body)
	b.addNewTerms()
	titleStart, bodyStart := b.writer.documents.addDocument(&document, &b.title, &b.body)
	b.addField(&b.title, titleStart)
	b.addField(&b.body, bodyStart)
}

// addNewTerms extends the tables by TermID while the text of the new terms is in the CPU cache.
func (b *Builder) addNewTerms() {
	oldCount, termCount := len(b.counts), b.analyzer.GetTermCount()
	b.counts, b.sortKeys = resize(b.counts, termCount), resize(b.sortKeys, termCount)
	for term := analysis.TermID(oldCount); int(term) < termCount; term++ {
		text := b.analyzer.GetTerm(term)
		b.counts[term], b.sortKeys[term] = 0, sortKey{getSortPrefix(text), term, uint8(len(text))}
	}
}

// addField appends the tokens of field, each followed by its variants.
func (b *Builder) addField(field *analysis.Field, start uint32) {
	offset, token := len(b.occurrences), 0
	b.occurrences = resize(b.occurrences, offset+len(field.Terms)+len(field.Variants))
	addTokens := func(end int) {
		occurrences, positions := b.occurrences[offset+token:offset+end], field.Positions[token:end]
		for i, term := range field.Terms[token:end] {
			occurrences[i] = occurrence{term, start + positions[i]}
		}
		token = end
	}
	for _, variant := range field.Variants {
		addTokens(int(variant.TokenIndex) + 1)
		b.occurrences[offset+token] = occurrence{variant.Term, start + field.Positions[variant.TokenIndex]}
		offset++
	}
	addTokens(len(field.Terms))
}

// Finish returns the batch as a heap-backed segment, with documents numbered in the order of Add,
// and starts an empty batch.
func (b *Builder) Finish() *Segment {
	s, err := b.writer.finish(b.writeTerms)
	if err != nil {
		panic(fmt.Sprintf("segment: batch is too large: %v", err))
	}
	b.batchTerms, b.occurrences = b.batchTerms[:0], b.occurrences[:0]
	b.analyzer.TrimCache()
	b.counts = b.counts[:b.analyzer.GetTermCount()]
	return s
}

func (b *Builder) writeTerms() {
	b.countTerms()
	keys := b.sorter.sortTerms(b.batchTerms, b.sortKeys, b.analyzer)
	b.invertOccurrences(keys)
	b.gatherTerms(keys)
	var start uint32
	texts := b.termTexts
	for i, key := range keys {
		b.writer.addTerm(texts[:key.length], b.inverted[start:b.termEnds[i]])
		start, texts = b.termEnds[i], texts[key.length:]
	}
}

// incrementCounts returns the count of each occurrence's term before it. In this loop no store address
// depends on a count, so the cache misses overlap.
func (b *Builder) incrementCounts(occurrences []occurrence) []uint32 {
	counts, previousCounts := b.counts, b.previousCounts[:len(occurrences)]
	for i, current := range occurrences {
		previousCounts[i] = counts[current.term]
		counts[current.term]++
	}
	return previousCounts
}

// countTerms fills b.counts and b.batchTerms.
func (b *Builder) countTerms() {
	for part := range slices.Chunk(b.occurrences, len(b.previousCounts)) {
		termCount := len(b.batchTerms)
		batchTerms := resize(b.batchTerms, termCount+len(part))
		for i, previousCount := range b.incrementCounts(part) {
			batchTerms[termCount] = part[i].term
			termCount += int((previousCount - 1) >> 31) // keeps the term if it is new, without a branch
		}
		b.batchTerms = batchTerms[:termCount]
	}
}

// invertOccurrences fills b.inverted by a counting sort, after which each term's count is its end index.
func (b *Builder) invertOccurrences(keys []sortKey) {
	var offset uint32
	for _, key := range keys {
		b.counts[key.term], offset = offset, offset+b.counts[key.term]
	}
	b.inverted = resize(b.inverted[:0], len(b.occurrences))
	inverted := b.inverted
	for part := range slices.Chunk(b.occurrences, len(b.previousCounts)) {
		for i, index := range b.incrementCounts(part) {
			inverted[index] = part[i].position
		}
	}
}

// gatherTerms moves the counts of the sorted terms to b.termEnds and copies their text. In
// these short loops the cache misses overlap, which they do not between the encodings of two terms.
func (b *Builder) gatherTerms(keys []sortKey) {
	b.termEnds = resize(b.termEnds, len(keys))
	for i, key := range keys {
		b.termEnds[i], b.counts[key.term] = b.counts[key.term], 0
	}
	texts := b.termTexts[:0]
	for _, key := range keys {
		if key.length <= wordSize {
			texts = binary.BigEndian.AppendUint64(texts, key.prefix)[:len(texts)+int(key.length)]
		} else {
			texts = append(texts, b.analyzer.GetTerm(key.term)...)
		}
	}
	b.termTexts = texts
}
