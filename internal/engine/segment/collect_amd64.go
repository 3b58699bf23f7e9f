package segment

import (
	"slices"

	"golang.org/x/sys/cpu"
)

// collectLookahead is the number of elements past its positions that collectFieldsAVX2 reads. They may have any value.
const collectLookahead = 64

// Shorter inputs do not repay the fixed cost of the AVX-512 kernels.
const (
	minVectorPositionCount = 8
	minVectorFieldCount    = 4
)

var (
	canCollectWithAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT
	canCollectWithAVX512 = canCollectWithAVX2 && hasAVX512VBMI2 && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VPOPCNTDQ
)

// collectFieldsAVX512 has the requirements of collectFieldsAVX2, and writes up to kernelPadding more fields.
//
//go:noescape
func collectFieldsAVX512(positions []uint32, ranks *passageRank, passages *passage, fields *fieldPosting) (fieldCount int, passageCount uint32)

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
	fields, fieldCount, passageCount := resize(w.fields[:0], min(len(positions), 2*w.table.count)+kernelPadding), 0, uint32(0)
	if canCollectWithAVX512 && len(positions) >= minVectorPositionCount {
		fieldCount, passageCount = collectFieldsAVX512(slices.Grow(positions, collectLookahead), &w.ranks[0], &w.passages[0], &fields[0])
	} else {
		fieldCount, passageCount = collectFieldsAVX2(slices.Grow(positions, collectLookahead), w.ranks, &w.passages[0], &fields[0])
	}
	w.fields = fields[:fieldCount]
	return passageCount
}

//go:noescape
func convertFieldsAVX512(fields []fieldPosting, documents *uint32, impacts *Impacts, isBM25 bool) (summary impactSummary)

// convertFields requires kernelPadding more documents and impacts than fields.
func convertFields(fields []fieldPosting, documents []uint32, impacts []Impacts, isBM25 bool) impactSummary {
	if canCollectWithAVX512 && len(fields) >= minVectorFieldCount {
		return convertFieldsAVX512(fields, &documents[0], &impacts[0], isBM25)
	}
	return convertFieldsPortable(fields, documents, impacts, isBM25)
}
