package search

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// maxBatchSize is the number of documents whose cache misses overlap. A batch is smaller if it
	// would hold more than maxBatchOccurrences.
	maxBatchSize        = 64
	maxBatchOccurrences = 4096
	// roundingSlack covers the error of subtracting bounds from their sum.
	roundingSlack = 1e-11
)

// bodyMatch is an occurrence of a query term in the best chunk.
type bodyMatch struct {
	isFound         bool
	chunk, position uint32
}

// evaluation is the state of one document of a batch. Its score is that of the terms so far.
type evaluation struct {
	candidate
	sourceIndex uint32
	// occurrences has an element for each term of the query, which is valid if the term isLoaded.
	occurrences []segment.Occurrences
	phraseStart uint32 // of an occurrence of the last required phrase

	hasTerm               bool
	titleScore, bodyScore float64
	remainingBound        float64 // of the terms that are not in the score yet
	bestChunk             uint32
	chunkScores           []float64
}

// evaluator matches and scores a batch of documents. It reads one term for all of them at a time, and
// drops those that it can before it reads the next.
type evaluator struct {
	ctx     context.Context
	lookup  *Lookup
	terms   []termScorer
	ranked  []*termScorer
	phrases []phrase // those of the query, with their tokens from the rarest to the most frequent

	batch     []evaluation
	remaining []*evaluation // those of batch that have not been dropped

	occurrences   []segment.Occurrences
	requests      []segment.OccurrenceRequest
	prefetcher    segment.Prefetcher
	layout        segment.Layout
	phraseCursors []phraseCursor
}

func (e *evaluator) reset(ctx context.Context, lookup *Lookup, terms []termScorer, ranked []*termScorer) {
	e.ctx, e.lookup, e.terms, e.ranked = ctx, lookup, terms, ranked
	e.orderPhrases()
}

// release drops e's references to the query and the view.
func (e *evaluator) release() {
	e.ctx, e.lookup = nil, nil
	for i := range e.batch {
		e.batch[i].source = nil
	}
	clear(e.occurrences)
	e.occurrences = e.occurrences[:0]
	e.layout.Release()
}

func (e *evaluator) getBatchSize() int {
	return min(max(maxBatchOccurrences/len(e.terms), 1), maxBatchSize)
}

// extendSlice returns values with at least the given length, and keeps what its capacity holds.
func extendSlice[T any](values []T, length int) []T {
	length = max(length, len(values))
	return slices.Grow(values, length-len(values))[:length]
}

// startBatch makes documents, which are in the order of segments and documents, the remaining ones.
func (e *evaluator) startBatch(documents []pendingDocument) {
	termCount := len(e.terms)
	e.batch, e.remaining = extendSlice(e.batch, len(documents)), e.remaining[:0]
	e.occurrences = extendSlice(e.occurrences, len(documents)*termCount)
	for i, pending := range documents {
		next := &e.batch[i]
		*next = evaluation{
			candidate: candidate{source: &e.lookup.view.segments[pending.sourceIndex], document: pending.document}, sourceIndex: pending.sourceIndex,
			occurrences: e.occurrences[i*termCount:][:termCount], remainingBound: pending.bound * (1 + roundingSlack), chunkScores: next.chunkScores[:0],
		}
		e.remaining = append(e.remaining, next)
	}
	for i := range e.terms {
		e.terms[i].isLoaded = false
	}
}

// loadTerm finds the term's occurrences in the remaining documents.
func (e *evaluator) loadTerm(term *termScorer) {
	if term.isLoaded {
		return
	}
	requests := e.requests[:0]
	for _, next := range e.remaining {
		if location := e.lookup.getLocations(int(next.sourceIndex))[term.index]; location == segment.NoTerm {
			next.occurrences[term.index] = segment.Occurrences{}
		} else {
			requests = append(requests, segment.OccurrenceRequest{Segment: next.source.segment, Term: location, Document: next.document, Result: &next.occurrences[term.index]})
		}
	}
	term.finder.FindOccurrences(requests, &e.prefetcher)
	clear(requests)
	e.requests, term.isLoaded = requests, true
}

func (e *evaluator) loadLayout(c *candidate) *segment.Layout {
	e.layout.Reset(c.source.segment, c.document)
	return &e.layout
}

// computeScores leaves the documents that match the terms and whose scores reach threshold.
func (e *evaluator) computeScores(threshold float64) {
	for _, next := range e.remaining {
		e.prefetcher.AddRow(next.source.segment, next.document)
	}
	e.addAllTerms(threshold)
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return !next.hasTerm || next.score < threshold })
}

// addAllTerms replaces the terms' bounds by their weights, the rarest first. It drops a document, before
// it reads the frequent terms, once they cannot lift it to threshold.
func (e *evaluator) addAllTerms(threshold float64) {
	for _, term := range e.ranked {
		if len(e.remaining) == 0 {
			break
		}
		e.loadTerm(term)
		// A term that a phrase has loaded leaves the rows of computeScores in the prefetcher.
		e.prefetcher.LoadAll()
		kept := e.remaining[:0]
		for _, next := range e.remaining {
			if occurrences := &next.occurrences[term.index]; occurrences.Positions.Count != 0 {
				e.addTerm(next, term, occurrences)
			} else if term.isRequired {
				continue
			}
			if next.score+next.remainingBound >= threshold {
				kept = append(kept, next)
			}
		}
		e.remaining = kept
	}
}

func (e *evaluator) addTerm(next *evaluation, term *termScorer, occurrences *segment.Occurrences) {
	titleLength, maxChunkLength := next.source.segment.GetLengths(next.document)
	titleWeight := term.computeTitleWeight(occurrences.Posting, titleLength)
	next.hasTerm, next.titleScore = true, next.titleScore+titleWeight
	next.remainingBound -= titleWeight + term.computeChunkBound(occurrences.Posting, maxChunkLength)
	if occurrences.Peak != 0 {
		layout := e.loadLayout(&next.candidate)
		if len(next.chunkScores) == 0 {
			next.chunkScores = resetSlice(next.chunkScores, layout.GetChunkCount())
		}
		for _, chunk := range layout.ComputeChunkFrequencies(&occurrences.Positions) {
			chunkScore := next.chunkScores[chunk.Chunk] + term.chunk.computeWeight(chunk.Frequency, chunk.Length)
			if next.chunkScores[chunk.Chunk] = chunkScore; chunkScore > next.bodyScore {
				next.bodyScore, next.bestChunk = chunkScore, chunk.Chunk
			}
		}
	} else if occurrences.BodyFrequency != 0 {
		next.bodyScore += term.chunk.computeWeight(occurrences.BodyFrequency, maxChunkLength)
	}
	next.score = next.titleScore + next.bodyScore
}

// locateMatch sets the match of a scored document to an occurrence in its best chunk: the phrase at
// phraseStart if it is there, and otherwise the rarest term.
func (e *evaluator) locateMatch(scored *evaluation) {
	var start, end uint32
	for _, term := range e.ranked {
		occurrences := &scored.occurrences[term.index]
		if occurrences.BodyFrequency == 0 {
			continue
		}
		if end == 0 {
			start, end = e.loadLayout(&scored.candidate).GetPositionRange(scored.bestChunk)
		}
		position := scored.phraseStart
		if len(e.phrases) == 0 || position < start || position >= end {
			index := occurrences.Positions.FindIndex(0, start)
			if index == occurrences.Positions.Count {
				continue
			}
			position = occurrences.Positions.Get(index)
		}
		if position < end {
			scored.match = bodyMatch{true, scored.bestChunk, position}
			return
		}
	}
}
