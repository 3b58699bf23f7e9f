package search

import (
	"bytes"
	"cmp"
	"slices"
)

// boundTolerance is the relative rounding error that a bound may have. Stored bounds are 32-bit floats.
const boundTolerance = 1e-6

// candidate is a scored document.
type candidate struct {
	score    float64
	id       []byte // in the segment's memory
	source   *snapshot
	document uint32
	match    bodyMatch
}

// compareCandidates orders by descending score, then by ID.
func compareCandidates(left, right *candidate) int {
	if left.score != right.score {
		return cmp.Compare(right.score, left.score)
	}
	return bytes.Compare(left.id, right.id)
}

// collector keeps the best candidates of a page.
type collector struct {
	limit int
	after *candidate  // the last hit of the previous page, or nil
	heap  []candidate // once it has limit elements, a binary heap with the worst at the root
	// threshold is a bound below which no document can enter the page. It is 0 until the page is full.
	threshold float64
}

func (c *collector) reset(limit int, after *After) {
	clear(c.heap)
	*c = collector{limit: limit, heap: c.heap[:0]}
	if after != nil {
		c.after = &candidate{score: after.Score, id: []byte(after.ID)}
	}
}

func (c *collector) isFull() bool { return len(c.heap) == c.limit }

// isCompetitive reports whether next belongs on the page, given the candidates so far.
func (c *collector) isCompetitive(next *candidate) bool {
	return (c.after == nil || compareCandidates(next, c.after) > 0) &&
		(!c.isFull() || compareCandidates(next, &c.heap[0]) < 0)
}

// addCandidate inserts a competitive candidate.
func (c *collector) addCandidate(next *candidate) {
	if c.isFull() {
		c.siftDown(0, next)
	} else {
		c.heap = append(c.heap, *next)
		if !c.isFull() {
			return
		}
		for i := len(c.heap)/2 - 1; i >= 0; i-- {
			parent := c.heap[i]
			c.siftDown(i, &parent)
		}
	}
	c.threshold = c.heap[0].score * (1 - boundTolerance)
}

// siftDown replaces the element at index by next, and restores the heap order below it.
func (c *collector) siftDown(index int, next *candidate) {
	for child := 2*index + 1; child < len(c.heap); index, child = child, 2*child+1 {
		if child+1 < len(c.heap) && compareCandidates(&c.heap[child+1], &c.heap[child]) > 0 {
			child++
		}
		if compareCandidates(&c.heap[child], next) <= 0 {
			break
		}
		c.heap[index] = c.heap[child]
	}
	c.heap[index] = *next
}

// sortCandidates ends the collection and returns the page, best first.
func (c *collector) sortCandidates() []candidate {
	slices.SortFunc(c.heap, func(left, right candidate) int { return compareCandidates(&left, &right) })
	return c.heap
}
