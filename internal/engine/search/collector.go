package search

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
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
	group                 uint64 // set by collector.isCompetitive
}

// getID is called only to break ties, because the ID is seldom in the CPU cache.
func (c *candidate) getID() []byte { return c.source.segment.GetID(int(c.document)) }

func (c *candidate) isSameDocument(other *candidate) bool {
	return c.document == other.document && c.source == other.source
}

// collector keeps the best candidates of a page, and of each group only the best.
type collector struct {
	limit       int
	ordersByKey bool
	after       *After // the last hit of the previous page, or nil
	getGroup    func(Ordinal) uint64
	// pinned is the document of Options.Pinned. Its source is nil unless that is accepted.
	pinned candidate
	heap   []candidate // once it has limit elements, a binary heap with the worst at the root
	// threshold is a bound below which no document can enter the page. It never falls.
	threshold  float64
	addedCount int
}

func (c *collector) reset(options *Options) {
	clear(c.heap)
	*c = collector{limit: options.Limit, after: options.After, ordersByKey: options.FillPage != nil, getGroup: options.GetGroup, heap: c.heap[:0]}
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

func (c *collector) isAfterCursor(next *candidate) bool {
	if c.after == nil {
		return true
	}
	order := c.compareValues(next, c.after.Score, c.after.SortKey)
	return order > 0 || order == 0 && string(next.getID()) > c.after.ID
}

// isBeforeLast reports whether the page has room for next, or a worse candidate.
func (c *collector) isBeforeLast(next *candidate) bool {
	return (c.ordersByKey || next.score >= c.threshold) && (!c.isFull() || c.compareCandidates(next, &c.heap[0]) < 0)
}

// isCompetitive reports whether next belongs on the page, given the candidates so far. Several steps of a search may propose one document.
func (c *collector) isCompetitive(next *candidate) bool {
	if !c.isAfterCursor(next) || !c.isBeforeLast(next) || !c.loadGroup(next) {
		return false
	} else if !c.ordersByKey && c.pinned.isSameDocument(next) && next != &c.pinned {
		return false
	}
	rival := c.findRival(next)
	return rival < 0 || next.group != 0 && c.compareCandidates(next, &c.heap[rival]) < 0
}

// loadGroup sets next.group, and returns false if an earlier page has that group.
func (c *collector) loadGroup(next *candidate) bool {
	if c.getGroup == nil {
		return true
	}
	if next.group = c.getGroup(next.source.ordinals[next.document]); c.after == nil {
		return true
	}
	group := next.group
	if group == 0 {
		group = attribute.HashSingleGroup(next.getID())
	}
	_, isRepeated := slices.BinarySearch(c.after.Groups, group)
	return !isRepeated
}

// findRival returns the index in c.heap of the document or the group of next, or -1.
func (c *collector) findRival(next *candidate) int {
	for i := range c.heap {
		if other := &c.heap[i]; other.isSameDocument(next) || next.group != 0 && other.group == next.group {
			return i
		}
	}
	return -1
}

// canLeadGroup reports whether next can be the hit of its group, with a score of at most bound.
func (c *collector) canLeadGroup(next *candidate, bound float64) bool {
	if !c.loadGroup(next) {
		return false
	}
	rival := c.findRival(next)
	return rival < 0 || bound+roundingSlack >= c.heap[rival].score*(1-boundTolerance)
}

// addCandidate inserts a competitive candidate.
func (c *collector) addCandidate(next *candidate) {
	c.addedCount++
	rival := -1
	if next.group != 0 {
		rival = c.findRival(next)
	}
	switch {
	case c.isFull():
		c.siftDown(max(rival, 0), next)
	case rival >= 0:
		c.heap[rival] = *next
	default:
		c.heap = append(c.heap, *next)
		for i := len(c.heap)/2 - 1; i >= 0 && c.isFull(); i-- {
			parent := c.heap[i]
			c.siftDown(i, &parent)
		}
	}
	if c.isFull() {
		c.threshold = max(c.threshold, c.heap[0].score*(1-boundTolerance))
	}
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
