package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Document is the input of a Builder.
type Document struct {
	ID                     string
	KeyHash, TextTimestamp uint64
	Title, Body            []byte
}

// occurrence is one token of a batch. From the highest bit, it holds a key, the position, whether the
// token is in the title, and a peak: the highest one is the posting's. The key is the term while
// occurrences are in text order, and the document once they are in term order.
type occurrence uint64

const (
	peakBits      = 10
	saturatedPeak = 1<<peakBits - 1 // stands for any higher peak too
	titleFlag     = 1 << peakBits
	positionShift = peakBits + 1
	positionBits  = 28
	keyShift      = positionShift + positionBits
	keyLimit      = 1 << (64 - keyShift)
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

	states       []termState       // by TermID
	sortKeys     []sortKey         // by TermID
	batchTerms   []analysis.TermID // distinct terms of the batch
	occurrences  []occurrence      // in text order
	documentEnds []int             // in occurrences
	inverted     []occurrence      // in term order
	chunkSerial  uint32
	counts       []uint32 // by token of one document: its term's count before it

	// The terms of the batch in sorted order, during Finish.
	sortedStates []termState
	termTexts    []byte // concatenated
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
	number, bodyStart := b.writer.documents.table.count, getPositionCount(&b.title)
	if positionCount := bodyStart + getPositionCount(&b.body); max(number, len(b.states)) >= keyLimit || positionCount >= 1<<positionBits {
		panic(fmt.Sprintf("segment: batch is too large: documentCount=%d, termCount=%d, positionCount=%d", number, len(b.states), positionCount))
	}
	maxChunkLength := b.writer.documents.addDocument(&document, &b.title, &b.body)
	b.inlineVariants(&b.title)
	b.inlineVariants(&b.body)
	b.addTokens(&b.title, titleFlag)
	occurrences := b.addTokens(&b.body, occurrence(bodyStart)<<positionShift)
	b.documentEnds = append(b.documentEnds, len(b.occurrences))
	if len(b.body.Chunks) == 1 {
		maxChunkLength = 0 // makes every peak 0
	}
	for _, chunk := range b.body.Chunks {
		start, end := getInlinedIndex(&b.body, chunk.StartToken), getInlinedIndex(&b.body, chunk.EndToken)
		b.addChunk(b.body.Terms[start:end], occurrences[start:end], uint64(chunk.EndToken-chunk.StartToken), maxChunkLength)
	}
}

// inlineVariants inserts each variant of field after its token in Terms and Positions.
func (b *Builder) inlineVariants(field *analysis.Field) {
	end := len(field.Terms)
	field.Terms, field.Positions = resize(field.Terms, end+len(field.Variants)), resize(field.Positions, end+len(field.Variants))
	for i, variant := range slices.Backward(field.Variants) {
		start := int(variant.TokenIndex) + 1
		copy(field.Terms[start+i+1:], field.Terms[start:end])
		copy(field.Positions[start+i+1:], field.Positions[start:end])
		field.Terms[start+i], field.Positions[start+i], end = variant.Term, field.Positions[start-1], start
	}
}

// getInlinedIndex returns the index of a token after inlineVariants.
func getInlinedIndex(field *analysis.Field, tokenIndex int) int {
	return tokenIndex + sort.Search(len(field.Variants), func(i int) bool { return int(field.Variants[i].TokenIndex) >= tokenIndex })
}

// addNewTerms extends the tables by TermID while the text of the new terms is in the CPU cache.
func (b *Builder) addNewTerms() {
	oldCount, termCount := len(b.states), b.analyzer.GetTermCount()
	b.states, b.sortKeys = resize(b.states, termCount), resize(b.sortKeys, termCount)
	for term := analysis.TermID(oldCount); int(term) < termCount; term++ {
		text := b.analyzer.GetTerm(term)
		b.states[term], b.sortKeys[term] = termState{}, sortKey{getSortPrefix(text), term, uint8(len(text))}
	}
}

// addTokens counts the tokens of field, and returns their new occurrences.
func (b *Builder) addTokens(field *analysis.Field, base occurrence) []occurrence {
	start, termCount := len(b.occurrences), len(b.batchTerms)
	b.occurrences = resize(b.occurrences, start+len(field.Terms))
	occurrences, positions := b.occurrences[start:][:len(field.Terms)], field.Positions[:len(field.Terms)]
	states, batchTerms := b.states, resize(b.batchTerms, termCount+len(field.Terms))
	// In a loop of its own, no store address depends on a state, so the cache misses overlap.
	b.counts = resize(b.counts, len(field.Terms))
	previousCounts := b.counts[:len(field.Terms)]
	for i, term := range field.Terms {
		previousCounts[i] = states[term].count
		states[term].count++
	}
	for i, term := range field.Terms {
		batchTerms[termCount] = term
		termCount += int((previousCounts[i] - 1) >> 31) // keeps the term if it is new, without a branch
		occurrences[i] = base + occurrence(term)<<keyShift + occurrence(positions[i])<<positionShift
	}
	b.batchTerms = batchTerms[:termCount]
	return occurrences
}

// addChunk counts the chunk for each of its terms, and raises the peak of each of its occurrences
// to the term's frequency so far, scaled to a chunk of maxChunkLength tokens.
func (b *Builder) addChunk(terms []analysis.TermID, occurrences []occurrence, length uint64, maxChunkLength uint32) {
	const fractionBits = 16
	b.chunkSerial++
	serial, states := b.chunkSerial, b.states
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
	keys := b.sorter.sortTerms(b.batchTerms, b.sortKeys, b.analyzer)
	b.invertOccurrences(keys)
	b.gatherTerms(keys)
	var start uint32
	texts := b.termTexts
	for i, key := range keys {
		state := b.sortedStates[i]
		b.collectPostings(b.inverted[start:state.count])
		b.writer.term.counts.Chunks = uint64(state.chunkCount)
		b.writer.addTerm(texts[:key.length])
		start, texts = state.count, texts[key.length:]
	}
	b.batchTerms, b.documentEnds, b.occurrences, b.chunkSerial = b.batchTerms[:0], b.documentEnds[:0], b.occurrences[:0], 0
	b.analyzer.TrimCache()
	b.states = b.states[:b.analyzer.GetTermCount()]
	s, err := b.writer.finish()
	if err != nil {
		panic(fmt.Sprintf("segment: batch is too large: %v", err))
	}
	return s
}

// invertOccurrences fills b.inverted by a counting sort, after which each term's count is its end index.
func (b *Builder) invertOccurrences(keys []sortKey) {
	states := b.states
	var offset uint32
	for _, key := range keys {
		state := &states[key.term]
		state.count, offset = offset, offset+state.count
	}
	b.inverted = resize(b.inverted[:0], len(b.occurrences))
	start := 0
	for document, end := range b.documentEnds {
		b.scatterOccurrences(b.occurrences[start:end], occurrence(document)<<keyShift)
		start = end
	}
}

// scatterOccurrences moves one document to b.inverted, in two loops for the reason given in addTokens.
func (b *Builder) scatterOccurrences(occurrences []occurrence, documentKey occurrence) {
	b.counts = resize(b.counts, len(occurrences))
	states, inverted, indexes := b.states, b.inverted, b.counts[:len(occurrences)]
	for i, current := range occurrences {
		indexes[i] = states[current>>keyShift].count
		states[current>>keyShift].count++
	}
	for i, current := range occurrences {
		inverted[indexes[i]] = current&(1<<keyShift-1) | documentKey
	}
}

// gatherTerms moves the states of the sorted terms to b.sortedStates and copies their text. In
// these short loops the cache misses overlap, which they do not between the encodings of two terms.
func (b *Builder) gatherTerms(keys []sortKey) {
	b.sortedStates = resize(b.sortedStates, len(keys))
	for i, key := range keys {
		b.sortedStates[i], b.states[key.term] = b.states[key.term], termState{}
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
		stream = stream.put(buffer, uint64(current>>positionShift)&(1<<positionBits-1), uint(widths[current>>keyShift]))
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
		document := int64(current >> keyShift)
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
