package search

import (
	"iter"

	"github.com/genswitch/genswitch/internal/engine/occurrence"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// maxBatchSize is the number of documents whose cache misses overlap. A batch is smaller if it would have
	// more than maxBatchOccurrences pairs of a document and a term, or more than maxBatchPositions.
	maxBatchSize        = 64
	maxBatchOccurrences = 4096
	maxBatchPositions   = 1 << 20
	// roundingSlack covers the error of subtracting bounds from their sum.
	roundingSlack = 1e-9
)

// occurrences are those of one term in one document.
type occurrences struct {
	start, end uint32 // in evaluator.positions, if isLoaded
	bound      float32
	isLoaded   bool
}

// evaluation is the state of one document of a batch. Its score is that of the terms so far.
type evaluation struct {
	candidate
	occurrences    []occurrences // parallel to Plan.Terms
	hasAlternative bool          // of the clause that is being checked

	hasTerm               bool
	prefixes              termScore
	titleScore, bodyScore float64
	remainingBound        float64 // of the terms that are not in the score yet
	// bound is that of the step, before boosts. The recency and the exact words multiply the score by at most maxFactor.
	bound, maxFactor float64
	// missingShare is the share of the pairs that the document lacks, among decidedPairs.
	missingShare float64
	decidedPairs uint32
	bestChunk    uint32
	chunkScores  []float64
}

// evaluator matches and scores a batch of documents. It reads one term for all of them at a time, and
// drops those that it can before it reads the next.
type evaluator struct {
	lookup     *Lookup
	terms      []termScorer
	ranked     []*termScorer
	pairShares []float64 // parallel to Boosts.Pairs
	// expectsTerm selects the documents with a scored term, or else those that only prefixes match.
	expectsTerm bool

	batch              [maxBatchSize]evaluation
	remaining          []*evaluation // those of batch that have not been dropped
	undecided, matched []*evaluation // of a clause, and of one of its alternatives
	occurrences        []occurrences
	positions          []uint32

	reader        positionReader
	layout        segment.Layout
	tokens        []queryplan.Token
	phraseCursors []phraseCursor
	finder        occurrence.Finder
}

func (e *evaluator) reset(lookup *Lookup, terms []termScorer, ranked []*termScorer) {
	e.lookup, e.terms, e.ranked = lookup, terms, ranked
	e.weighPairs()
}

// release drops e's references to the query and the view.
func (e *evaluator) release() {
	e.lookup = nil
	for i := 0; i < len(e.batch) && e.batch[i].source != nil; i++ {
		e.batch[i].source = nil
	}
	e.layout.Release()
}

// listBatches makes one batch of documents after another the remaining ones, and yields it.
func (e *evaluator) listBatches(documents []pendingDocument) iter.Seq[[]pendingDocument] {
	return func(yield func([]pendingDocument) bool) {
		for len(documents) > 0 {
			count := e.startBatch(documents)
			if !yield(documents[:count]) {
				return
			}
			documents = documents[count:]
		}
	}
}

// startBatch makes the first of documents the remaining ones, and returns their number.
func (e *evaluator) startBatch(documents []pendingDocument) int {
	termCount, view := len(e.terms), e.lookup.view
	documents = documents[:min(len(documents), maxBatchSize, maxBatchOccurrences/(termCount+1)+1)]
	for _, pending := range documents {
		e.reader.prefetcher.AddRow(view.sources[pending.sourceIndex], pending.document)
		e.reader.prefetcher.AddRecordOffset(view.sources[pending.sourceIndex], pending.document)
	}
	e.reader.prefetcher.LoadAll()
	e.remaining, e.positions, e.occurrences = e.remaining[:0], e.positions[:0], resetSlice(e.occurrences, len(documents)*termCount)
	for i, positionCount := 0, uint32(0); i < len(documents) && positionCount < maxBatchPositions; i++ {
		next, source, document := &e.batch[i], &view.segments[documents[i].sourceIndex], documents[i].document
		*next = evaluation{
			candidate:   candidate{source: source, sourceIndex: documents[i].sourceIndex, document: document},
			occurrences: e.occurrences[i*termCount:][:termCount], chunkScores: next.chunkScores[:0], maxFactor: 1,
		}
		e.remaining = append(e.remaining, next)
		positionCount += source.segment.GetStart(document+1) - source.segment.GetStart(document)
	}
	return len(e.remaining)
}

// loadTerm reads the positions of a term in those of documents for which it has not done so.
func (e *evaluator) loadTerm(term int, documents []*evaluation) {
	r := &e.reader
	for i, next := range documents {
		if list := &e.lookup.getPostings(int(next.sourceIndex))[term].PositionList; !next.occurrences[term].isLoaded &&
			list.GetCount() > 0 {
			r.requests = append(r.requests, positionRequest{segment: next.source.segment, list: list, document: next.document, index: i})
		}
	}
	for _, request := range r.prefetchRequests() {
		loaded := &documents[request.index].occurrences[term]
		loaded.start, loaded.isLoaded = uint32(len(e.positions)), true
		e.positions = request.list.AppendRange(e.positions, request.start, request.end)
		loaded.end = loaded.start + uint32(len(e.lookup.removeHidden(documents[request.index].source, request.document, e.positions[loaded.start:])))
	}
	r.finishRequests()
}

// GetPositions returns the positions of a loaded term.
func (e *evaluator) getPositions(document *evaluation, term int) []uint32 {
	return e.positions[document.occurrences[term].start:document.occurrences[term].end]
}

func (e *evaluator) loadLayout(s *segment.Segment, document uint32) *segment.Layout {
	e.layout.Reset(s, document)
	return &e.layout
}

// addAllTerms replaces the terms' bounds by their weights, the rarest first. It drops a document, before
// it reads the frequent terms, once they cannot lift it to threshold.
func (e *evaluator) addAllTerms(threshold float64) {
	for _, next := range e.remaining {
		e.reader.prefetcher.AddChunkTable(next.source.segment, next.document)
	}
	e.reader.prefetcher.LoadAll()
	for _, term := range e.ranked {
		if len(e.remaining) == 0 {
			break
		}
		e.loadTerm(term.index, e.remaining)
		kept := e.remaining[:0]
		for _, next := range e.remaining {
			if positions := e.getPositions(next, term.index); len(positions) > 0 {
				e.addTerm(next, term, positions)
			} else if term.IsRequired {
				continue
			}
			next.remainingBound -= float64(next.occurrences[term.index].bound)
			if e.decidePairs(next, term); e.canReach(next, min(next.score+next.remainingBound, next.bound), threshold) {
				kept = append(kept, next)
			}
		}
		e.remaining = kept
	}
	e.applyBoosts(threshold)
}

func (e *evaluator) addTerm(next *evaluation, term *termScorer, positions []uint32) {
	layout := e.loadLayout(next.source.segment, next.document)
	titleFrequency, positions := layout.CutTitle(positions)
	if !next.hasTerm {
		next.hasTerm, next.chunkScores = true, resetSlice(next.chunkScores, layout.GetChunkCount())
	}
	next.titleScore += term.title.computeWeight(titleFrequency, layout.TitleLength)
	for _, chunk := range layout.ComputeChunkFrequencies(positions) {
		chunkScore := next.chunkScores[chunk.Chunk] + term.chunk.computeWeight(chunk.Frequency, chunk.Length)
		if next.chunkScores[chunk.Chunk] = chunkScore; chunkScore > next.bodyScore {
			next.bodyScore, next.bestChunk = chunkScore, chunk.Chunk
		}
	}
	next.score = next.titleScore + next.bodyScore + next.prefixes.score
}
