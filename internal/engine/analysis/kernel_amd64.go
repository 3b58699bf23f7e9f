package analysis

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// usesAVX2 selects the kernels of kernel_amd64.s. GODEBUG=cpu.avx2=off selects the portable ones.
var usesAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// usesAVX512 selects those that need fewer instructions. GODEBUG=cpu.avx512bw=off selects the others.
var usesAVX512 = usesAVX2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2

//go:noescape
func classifyBlocksAVX2(bitmaps *[laneCount][16]byte, text []byte, masks []blockMasks)

//go:noescape
func listBitIndexesAVX2(masks []uint64, indexes []uint32, base uint32) (count int)

//go:noescape
func encodeKeysAVX2(t *keyTable, text []byte, starts, ends []uint32, keys []slot, base uint32)

//go:noescape
func matchKeysAVX2(slots, keys []slot, values []TermID)

//go:noescape
func listBitIndexesAVX512(masks []uint64, indexes []uint32, base uint32) (count int)

//go:noescape
func encodeKeysAVX512(t *keyTable, text []byte, starts, ends []uint32, keys []slot, base uint32)

//go:noescape
func matchKeysAVX512(slots, keys []slot, values []TermID)

func (c *pieceCutter) classifyBlocks(text []byte, masks []blockMasks) {
	if usesAVX2 {
		classifyBlocksAVX2(&c.bitmaps, text[:len(masks)*blockBytes], masks)
	} else {
		c.classifyBlocksPortable(text, masks)
	}
}

func listBitIndexes(masks []uint64, indexes []uint32, base uint32) int {
	if usesAVX512 {
		return listBitIndexesAVX512(masks, indexes, base)
	}
	if usesAVX2 {
		return listBitIndexesAVX2(masks, indexes, base)
	}
	return listBitIndexesPortable(masks, indexes, base)
}

func (t *keyTable) probeBuckets(text []byte, base uint32, starts, ends []uint32, values []TermID, keys []slot) {
	if count := len(keys) &^ 3; usesAVX512 && count > 0 {
		encodeKeysAVX512(t, text, starts[:count], ends[:count], keys[:count], base)
		matchKeysAVX512(t.slots, keys[:count], values[:count])
		starts, ends, values, keys = starts[count:], ends[count:], values[count:], keys[count:]
	}
	if usesAVX2 {
		encodeKeysAVX2(t, text, starts[:len(keys)], ends[:len(keys)], keys, base)
		matchKeysAVX2(t.slots, keys, values[:len(keys)])
	} else {
		t.probeBucketsPortable(text, base, starts, ends, values, keys)
	}
}

//go:noescape
func prefetchLines(address unsafe.Pointer)

//go:noescape
func listIndexesWithBitAVX512(values []TermID, indexes []uint32, bit TermID) (count int)

// listIndexesWithBit requires kernelSlack more indexes than values.
func listIndexesWithBit(values []TermID, indexes []uint32, bit TermID) int {
	if usesAVX512 {
		return listIndexesWithBitAVX512(values, indexes[:len(values)+kernelSlack], bit)
	}
	return listIndexesWithBitPortable(values, indexes, bit)
}
