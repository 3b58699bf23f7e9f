package search

import (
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

// evaluation is the state of one document of a batch. Its score is that of the terms so far.
type evaluation struct {
	candidate
	// occurrences has an element for each term of the query, which is valid if that of isLoaded is set.
	occurrences    []segment.Occurrences
	isLoaded       []bool
	hasAlternative bool // of the clause that is being checked

	hasTerm               bool
	prefixes              prefixScore
	titleScore, bodyScore float64
	remainingBound        float64 // of the terms that are not in the score yet
	bestChunk             uint32
	chunkScores           []float64
}

// evaluator matches and scores a batch of documents. It reads one term for all of them at a time, and
// drops those that it can before it reads the next.
type evaluator struct {
	lookup *Lookup
	terms  []termScorer
	ranked []*termScorer
	// expectsTerm selects the documents with a scored term, or else those that only prefixes match.
	expectsTerm bool

	batch     []evaluation
	remaining []*evaluation // those of batch that have not been dropped

	occurrences        []segment.Occurrences
	requests           []segment.OccurrenceRequest
	prefetcher         segment.Prefetcher
	layout             segment.Layout
	phraseCursors      []phraseCursor
	isLoaded           []bool
	undecided, matched []*evaluation
	tokens             []sequenceToken
}

func (e *evaluator) reset(lookup *Lookup, terms []termScorer, ranked []*termScorer) {
	e.lookup, e.terms, e.ranked, e.expectsTerm = lookup, terms, ranked, true
}

// release drops e's references to the query and the view.
func (e *evaluator) release() {
	e.lookup = nil
	for i := range e.batch {
		e.batch[i].source = nil
	}
	clear(e.occurrences)
	e.occurrences = e.occurrences[:0]
	e.layout.Release()
}

func (e *evaluator) getBatchSize() int {
	return min(max(maxBatchOccurrences/max(len(e.terms), 1), 1), maxBatchSize)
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
	e.isLoaded = resetSlice(e.isLoaded, len(documents)*termCount)
	for i, pending := range documents {
		next := &e.batch[i]
		*next = evaluation{
			candidate:   candidate{source: &e.lookup.view.segments[pending.sourceIndex], sourceIndex: pending.sourceIndex, document: pending.document},
			occurrences: e.occurrences[i*termCount:][:termCount], isLoaded: e.isLoaded[i*termCount:][:termCount],
			remainingBound: pending.bound * (1 + roundingSlack), chunkScores: next.chunkScores[:0],
		}
		e.remaining = append(e.remaining, next)
	}
}

// loadTerm finds the term's occurrences in those of documents for which it has not done so.
func (e *evaluator) loadTerm(term *termScorer, documents []*evaluation) {
	requests := e.requests[:0]
	for _, next := range documents {
		if next.isLoaded[term.index] {
			continue
		}
		next.isLoaded[term.index] = true
		if result, location := &next.occurrences[term.index], e.lookup.getLocations(int(next.sourceIndex))[term.index]; location == segment.NoTerm {
			*result = segment.Occurrences{}
		} else {
			requests = append(requests, segment.OccurrenceRequest{Segment: next.source.segment, Term: location, Document: next.document, Result: result})
		}
	}
	term.finder.FindOccurrences(requests, &e.prefetcher)
	clear(requests)
	e.requests = requests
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
	e.prefetcher.LoadAll()
	e.remaining = slices.DeleteFunc(e.remaining, func(next *evaluation) bool { return next.hasTerm != e.expectsTerm || next.score < threshold })
}

// addAllTerms replaces the terms' bounds by their weights, the rarest first. It drops a document, before
// it reads the frequent terms, once they cannot lift it to threshold.
func (e *evaluator) addAllTerms(threshold float64) {
	for _, term := range e.ranked {
		if len(e.remaining) == 0 {
			break
		}
		e.loadTerm(term, e.remaining)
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
	next.score = next.titleScore + next.bodyScore + next.prefixes.score
}
