package segment

import (
	"slices"

	"golang.org/x/sys/cpu"
)

// collectLookahead is the number of elements past its positions that collectFieldsAVX2 reads. They may have any value.
const collectLookahead = 64

var canCollectWithAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// collectFieldsAVX2 requires at least one position, and that none is in more than two passages.
//
//go:noescape
func collectFieldsAVX2(
	positions []uint32, ranks []passageRank, passages *passage, fields *fieldPosting,
) (fieldCount int, passageCount uint32)

// collectFields sets w.fields, and returns the number of passages with one of positions.
func (w *postingsWriter) collectFields(positions []uint32) uint32 {
	if !canCollectWithAVX2 || w.hasDeepOverlap {
		return w.collectFieldsPortable(positions)
	}
	fields := resize(w.fields, min(len(positions), 2*w.table.count))
	fieldCount, passageCount := collectFieldsAVX2(slices.Grow(positions, collectLookahead), w.ranks, &w.passages[0], &fields[0])
	w.fields = fields[:fieldCount]
	return passageCount
}

// prefetchElements is only a hint. indexes must not be empty.
//
//go:noescape
func prefetchElements(values, indexes []uint32)
