package search

import (
	"bytes"
	"cmp"
)

// boundTolerance is the relative rounding error that a bound may have. Stored bounds are 32-bit floats.
const boundTolerance = 1e-6

// candidate is a scored document.
type candidate struct {
	score                 float64
	source                *snapshot
	sourceIndex, document uint32
	match                 bodyMatch
	sortKey               []byte
}

// getID is called only to break ties, because the ID is seldom in the CPU cache.
func (c *candidate) getID() []byte { return c.source.segment.GetID(int(c.document)) }

// collector keeps the best candidates of a page.
type collector struct {
	limit       int
	ordersByKey bool
	after       *After      // the last hit of the previous page, or nil
	heap        []candidate // once it has limit elements, a binary heap with the worst at the root
	// threshold is a bound below which no document can enter the page. It never falls.
	threshold  float64
	addedCount int
}

func (c *collector) reset(options *Options, ordersByKey bool) {
	clear(c.heap)
	*c = collector{limit: options.Limit, after: options.After, ordersByKey: ordersByKey, heap: c.heap[:0]}
	c.threshold = options.MinScore * (1 - boundTolerance)
}

func (c *collector) isFull() bool { return len(c.heap) == c.limit }

// compareValues orders by key, or else by descending score.
func (c *collector) compareValues(left *candidate, rightScore float64, rightKey []byte) int {
	if c.ordersByKey {
		return bytes.Compare(left.sortKey, rightKey)
	}
	return cmp.Compare(rightScore, left.score)
}

func (c *collector) compareCandidates(left, right *candidate) int {
	if order := c.compareValues(left, right.score, right.sortKey); order != 0 {
		return order
	}
	return bytes.Compare(left.getID(), right.getID())
}

// isCompetitive reports whether next belongs on the page, given the candidates so far.
func (c *collector) isCompetitive(next *candidate) bool {
	if c.after != nil {
		if order := c.compareValues(next, c.after.Score, c.after.SortKey); order < 0 || order == 0 && string(next.getID()) <= c.after.ID {
			return false
		}
	}
	return (c.ordersByKey || next.score >= c.threshold) && (!c.isFull() || c.compareCandidates(next, &c.heap[0]) < 0)
}

// hasCandidate reports whether the document of next is on the page. Several steps of a search may propose it.
func (c *collector) hasCandidate(next *candidate) bool {
	for i := range c.heap {
		if c.heap[i].document == next.document && c.heap[i].source == next.source {
			return true
		}
	}
	return false
}

// addCandidate inserts a competitive candidate.
func (c *collector) addCandidate(next *candidate) {
	c.addedCount++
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
	c.threshold = max(c.threshold, c.heap[0].score*(1-boundTolerance))
}

// siftDown replaces the element at index by next, and restores the heap order below it.
func (c *collector) siftDown(index int, next *candidate) {
	for child := 2*index + 1; child < len(c.heap); index, child = child, 2*child+1 {
		if child+1 < len(c.heap) && c.compareCandidates(&c.heap[child+1], &c.heap[child]) > 0 {
			child++
		}
		if c.compareCandidates(&c.heap[child], next) <= 0 {
			break
		}
		c.heap[index] = c.heap[child]
	}
	c.heap[index] = *next
}
