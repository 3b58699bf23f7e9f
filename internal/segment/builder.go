package segment

import (
	"fmt"

	"github.com/genswitch/genswitch/internal/analysis"
)

// Document is the input of a Builder.
type Document struct {
	ID                     string
	KeyHash, TextTimestamp uint64
	Title, Body            []byte
}

// occurrence is one token of a batch. From the highest bit, it holds the document, the position,
// whether the token is in the title, and a peak: the highest one is the posting's.
type occurrence uint64

const (
	peakBits      = 10
	saturatedPeak = 1<<peakBits - 1 // stands for any higher peak too
	titleFlag     = 1 << peakBits
	positionShift = peakBits + 1
	positionBits  = 28
	documentShift = positionShift + positionBits
	// maxBatchDocuments is more than fits in maxSegmentSize.
	maxBatchDocuments = 1 << (64 - documentShift)
)

// termState is the state of one term during a batch. It is zero between batches.
type termState struct {
	count          uint32 // occurrences; during Finish, the next index in Builder.inverted
	chunkCount     uint32 // chunks that contain the term
	lastChunk      uint32 // serial number of the last of those, from 1
	chunkFrequency uint32 // occurrences in lastChunk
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

	states      []termState       // by TermID
	batchTerms  []analysis.TermID // distinct terms of the batch
	tokens      []analysis.TermID // in text order
	occurrences []occurrence      // parallel to tokens
	inverted    []occurrence      // in term order
	chunkSerial uint32
}

// NewBuilder returns a Builder that analyzes text with scheme.
func NewBuilder(scheme *analysis.Scheme) *Builder {
	return &Builder{analyzer: analysis.NewAnalyzer(scheme)}
}

// Add appends document to the batch. It retains none of document's memory.
func (b *Builder) Add(document Document) {
	b.analyzer.AnalyzeField(document.Title, &b.title)
	b.analyzer.AnalyzeField(document.Body, &b.body)
	if missing := b.analyzer.GetTermCount() - len(b.states); missing > 0 {
		b.states = append(b.states, make([]termState, missing)...)
	}
	number, bodyStart := b.writer.documents.table.count, getPositionCount(&b.title)
	if positionCount := bodyStart + getPositionCount(&b.body); number >= maxBatchDocuments || positionCount >= 1<<positionBits {
		panic(fmt.Sprintf("segment: batch is too large: documentCount=%d, positionCount=%d", number, positionCount))
	}
	maxChunkLength := b.writer.documents.addDocument(&document, &b.title, &b.body)
	base := occurrence(number) << documentShift
	b.addTokens(&b.title, base|titleFlag)
	occurrences := b.addTokens(&b.body, base|occurrence(bodyStart)<<positionShift)
	if len(b.body.Chunks) == 1 {
		maxChunkLength = 0 // makes every peak 0
	}
	for _, chunk := range b.body.Chunks {
		b.addChunk(b.body.Terms[chunk.StartToken:chunk.EndToken], occurrences[chunk.StartToken:chunk.EndToken], maxChunkLength)
	}
}

// addTokens counts the tokens of field, and returns their new occurrences.
func (b *Builder) addTokens(field *analysis.Field, base occurrence) []occurrence {
	start, termCount := len(b.tokens), len(b.batchTerms)
	b.tokens = append(b.tokens, field.Terms...)
	b.occurrences = resize(b.occurrences, len(b.tokens))
	occurrences, positions := b.occurrences[start:][:len(field.Terms)], field.Positions[:len(field.Terms)]
	states, batchTerms := b.states, resize(b.batchTerms, termCount+len(field.Terms))
	for i, term := range field.Terms {
		count := states[term].count
		states[term].count = count + 1
		batchTerms[termCount] = term
		termCount += int((count - 1) >> 31) // keeps the term if count is 0, without a branch
		occurrences[i] = base + occurrence(positions[i])<<positionShift
	}
	b.batchTerms = batchTerms[:termCount]
	return occurrences
}

// addChunk counts the chunk for each of its terms, and raises the peak of each of its occurrences
// to the term's frequency so far, scaled to a chunk of maxChunkLength tokens.
func (b *Builder) addChunk(terms []analysis.TermID, occurrences []occurrence, maxChunkLength uint32) {
	const fractionBits = 16
	b.chunkSerial++
	serial, states, length := b.chunkSerial, b.states, uint64(len(terms))
	scale := (uint64(maxChunkLength)<<fractionBits + length - 1) / length
	occurrences = occurrences[:len(terms)]
	for i, term := range terms {
		state := &states[term]
		isFirst := uint32((uint64(state.lastChunk) - uint64(serial)) >> 63)
		frequency := state.chunkFrequency&(isFirst-1) + 1
		state.chunkCount += isFirst
		state.lastChunk, state.chunkFrequency = serial, frequency
		peak := min((uint64(frequency)*scale+1<<fractionBits-1)>>fractionBits, saturatedPeak)
		occurrences[i] = max(occurrences[i], occurrences[i]&^saturatedPeak|occurrence(peak))
	}
}

// Finish returns the batch as a heap-backed segment, with documents numbered in the order of Add,
// and starts an empty batch.
func (b *Builder) Finish() *Segment {
	keys := b.sorter.sortTerms(b.batchTerms, b.analyzer)
	b.invertTokens(keys)
	var start uint32
	for _, key := range keys {
		state := &b.states[key.term]
		b.collectPostings(b.inverted[start:state.count])
		b.writer.term.counts.Chunks = uint64(state.chunkCount)
		b.writer.addTerm(b.analyzer.GetTerm(key.term))
		start, *state = state.count, termState{}
	}
	b.batchTerms, b.tokens, b.occurrences, b.chunkSerial = b.batchTerms[:0], b.tokens[:0], b.occurrences[:0], 0
	b.analyzer.TrimCache()
	s, err := b.writer.finish()
	if err != nil {
		panic(fmt.Sprintf("segment: batch is too large: %v", err))
	}
	return s
}

// invertTokens fills b.inverted by a counting sort, after which each term's count is its end index.
func (b *Builder) invertTokens(keys []sortKey) {
	states := b.states
	var offset uint32
	for _, key := range keys {
		state := &states[key.term]
		state.count, offset = offset, offset+state.count
	}
	b.inverted = resize(b.inverted, len(b.tokens))
	inverted, occurrences := b.inverted, b.occurrences[:len(b.tokens)]
	for i, term := range b.tokens {
		index := states[term].count
		inverted[index] = occurrences[i]
		states[term].count = index + 1
	}
}

// collectPostings fills b.writer.term, except its chunk count, from the occurrences of one term.
func (b *Builder) collectPostings(occurrences []occurrence) {
	term, table := &b.writer.term, &b.writer.documents.table
	term.resize(min(len(occurrences), table.count))
	term.resize(groupOccurrences(occurrences, &term.Postings))
	term.counts.Titles = 0
	for i, peak := range term.peaks {
		term.counts.Titles += uint64(min(term.titleFrequencies[i], 1))
		if peak == saturatedPeak {
			_, term.peaks[i] = table.getLengths(term.Documents[i])
		}
	}
	term.positions.reset()
	buffer, stream := term.positions.reserve(uint(len(occurrences)) * positionBits)
	widths := table.positionWidths
	for _, current := range occurrences {
		stream = stream.put(buffer, uint64(current>>positionShift)&(1<<positionBits-1), uint(widths[current>>documentShift]))
	}
	term.positions.bitCount = stream.bitCount
}

// groupOccurrences writes one posting per document and returns their number. Most postings have one
// or two occurrences, so the loop rewrites the current posting instead of branching at its end.
func groupOccurrences(occurrences []occurrence, postings *Postings) int {
	documents := postings.Documents
	frequencies, titleFrequencies := postings.frequencies[:len(documents)], postings.titleFrequencies[:len(documents)]
	peaks := postings.peaks[:len(documents)]
	index, previous := -1, int64(-1)
	var frequency, titleFrequency, peak uint32
	for _, current := range occurrences {
		document := int64(current >> documentShift)
		newMask := (previous - document) >> 63
		index -= int(newMask)
		frequency = frequency&^uint32(newMask) + 1
		titleFrequency = titleFrequency&^uint32(newMask) + uint32(current>>peakBits)&1
		peak = max(peak&^uint32(newMask), uint32(current)&saturatedPeak)
		documents[index], frequencies[index], titleFrequencies[index], peaks[index] = uint32(document), frequency, titleFrequency, peak
		previous = document
	}
	return index + 1
}
