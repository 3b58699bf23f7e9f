package segment

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"slices"
)

// termRun is sorted terms with their positions, in a few bytes for each. A batch with too many terms for one vocabulary is
// inverted in several runs, which are then merged.
type termRun struct {
	terms termIterator
	// positions has, at each term's location, a count and the differences of the positions, as varints.
	positions []byte
	// index is the order of the run's creation.
	index int
}

// termRunWriter accumulates the runs of a batch.
type termRunWriter struct {
	runs      termRunHeap
	byteCount int
	terms     dictionaryWriter
	positions []byte
}

// addTerm appends a term to the current run. base is added to its positions, which do not decrease.
func (w *termRunWriter) addTerm(text []byte, base uint32, positions []uint32) {
	w.terms.addTerm(text, Term(len(w.positions)), 0)
	encoded, previous := binary.AppendUvarint(w.positions, uint64(len(positions))), -base
	for _, position := range positions {
		encoded, previous = binary.AppendUvarint(encoded, uint64(position-previous)), position
	}
	w.positions = encoded
}

func (w *termRunWriter) finishRun() {
	run := &termRun{positions: bytes.Clone(w.positions), index: len(w.runs)}
	if run.terms.dictionary = (&dictionary{entries: bytes.Clone(w.terms.entries)}); run.terms.advance() {
		w.runs, w.byteCount = append(w.runs, run), w.byteCount+len(w.positions)+len(w.terms.entries)
	}
	w.positions = w.positions[:0]
	w.terms.reset()
}

// mergeRuns passes each term, in order, and its distinct, increasing positions to addTerm. It empties w.
func (w *termRunWriter) mergeRuns(addTerm func(text []byte, positions []uint32)) {
	runs := w.runs
	*w = termRunWriter{}
	heap.Init(&runs)
	var text []byte
	var positions []uint32
	for len(runs) > 0 {
		text, positions = append(text[:0], runs[0].terms.getTerm()...), positions[:0]
		for len(runs) > 0 && bytes.Equal(runs[0].terms.getTerm(), text) {
			if positions = runs[0].appendPositions(positions); runs[0].terms.advance() {
				heap.Fix(&runs, 0)
			} else {
				heap.Pop(&runs)
			}
		}
		slices.Sort(positions)
		addTerm(text, slices.Compact(positions))
	}
}

func (r *termRun) appendPositions(positions []uint32) []uint32 {
	count, offset := readUvarint(r.positions, int(r.terms.location))
	var position, difference uint64
	for range count {
		difference, offset = readUvarint(r.positions, offset)
		position += difference
		positions = append(positions, uint32(position))
	}
	return positions
}

// termRunHeap orders runs by their current terms.
type termRunHeap []*termRun

func (h termRunHeap) Len() int        { return len(h) }
func (h termRunHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *termRunHeap) Push(added any) { *h = append(*h, added.(*termRun)) }

func (h termRunHeap) Less(i, j int) bool {
	left, right := h[i], h[j]
	if left.terms.prefix != right.terms.prefix {
		return left.terms.prefix < right.terms.prefix
	}
	order := bytes.Compare(left.terms.getTerm(), right.terms.getTerm())
	return order < 0 || order == 0 && left.index < right.index
}

func (h *termRunHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
