package catalog

import (
	"math"
	"sync/atomic"
)

const (
	// BlockSize is the number of consecutive ordinals that a Validity describes.
	BlockSize = pageSlots << branchBits
	// noEpoch is the epoch of a node that a table lacks.
	noEpoch = math.MaxUint64
)

var lastTableID atomic.Uint64

func (t *table[T]) getID() uint64 {
	if t.id == 0 {
		t.id = lastTableID.Add(1)
	}
	return t.id
}

// GetTableID returns a number that only views of one organization in one Catalog share. A Validity applies to all of these.
func (v *View) GetTableID() uint64 { return v.tableID }

// Validity tells a cache of values that it has derived from the documents of one block which of them still hold.
// The zero value has none.
type Validity struct {
	// Words has a bit for each ordinal. The cache sets it when it derives a value from the view of the last call of Synchronize.
	Words       [BlockSize / pageSlots]uint64
	branchEpoch uint64
	pageEpochs  [BlockSize / pageSlots]uint64
}

// Synchronize clears the bits of the documents that may differ between v and the view of the previous call, which may be a later one.
// It returns false if the block is certainly the same in both.
func (c *Validity) Synchronize(v *View, blockIndex int) (hasChanged bool) {
	current := &branch[identity]{epoch: noEpoch}
	if blockIndex < len(v.documents.branches) {
		current = v.documents.branches[blockIndex]
	}
	if current.epoch == c.branchEpoch {
		return false
	}
	c.branchEpoch = current.epoch
	for i, next := range current.pages {
		switch c.pageEpochs[i] {
		case next.epoch:
		case next.sourceEpoch:
			c.Words[i] &^= next.changedSlots
		default:
			c.Words[i] = 0
		}
		c.pageEpochs[i] = next.epoch
	}
	for i := len(current.pages); i < len(c.Words); i++ {
		c.Words[i], c.pageEpochs[i] = 0, noEpoch
	}
	return true
}
