#include "go_asm.h"
#include "textflag.h"

// ADD_WORD adds the impacts of 64 elements to the sums of the even and of the odd ones, rounded down, and counts them in the
// bytes of counts. R10 is the block, and R11 its next impact.
#define ADD_WORD(index, even, odd, counts) \
	MOVQ        (8*index)(R10), AX      \
	KMOVQ       AX, K1                  \
	VMOVDQU64   (R11), Z8               \
	POPCNTQ     AX, AX                  \
	ADDQ        AX, R11                 \
	VPEXPANDB.Z Z8, K1, Z8              \
	VPADDB      Z22, counts, K1, counts \
	VPSLLW      $8, Z8, Z9              \
	VPANDD      Z16, Z8, Z8             \
	VPMULHUW    Z10, Z9, Z9             \
	VPMULHUW    Z10, Z8, Z8             \
	VPADDUSW    Z9, even, even          \
	VPADDUSW    Z8, odd, odd

#define STORE_QUARTER(offset, indexes, even, odd) \
	VMOVDQA64  indexes, Z8       \
	VPERMI2W.Z odd, even, K2, Z8 \
	VMOVDQU64  Z8, (offset)(DI)

#define STORE_WORD(index, even, odd, counts) \
	VPANDND  counts, Z16, Z8                     \
	VPSRLW   $8, counts, Z9                      \
	VPADDUSW Z8, even, even                      \
	VPADDUSW Z9, odd, odd                        \
	VPMINUW  Z17, even, even                     \
	VPMINUW  Z17, odd, odd                       \
	STORE_QUARTER(256*index, Z18, even, odd)     \
	STORE_QUARTER(256*index+64, Z19, even, odd)  \
	STORE_QUARTER(256*index+128, Z20, even, odd) \
	STORE_QUARTER(256*index+192, Z21, even, odd)

// func sumImpactsAVX512(sums []uint32, cursors []impactCursor, indexes *[64]uint32)
TEXT ·sumImpactsAVX512(SB), NOSPLIT, $0-56
	MOVQ         sums_base+0(FP), DI
	MOVQ         sums_len+8(FP), CX
	MOVL         $0xff00, AX
	VPBROADCASTW AX, Z16
	MOVL         $const_MaxChunkSum, AX
	VPBROADCASTW AX, Z17
	MOVQ         indexes+48(FP), AX
	VMOVDQU64    (AX), Z18
	VMOVDQU64    64(AX), Z19
	VMOVDQU64    128(AX), Z20
	VMOVDQU64    192(AX), Z21
	MOVL         $1, AX
	VPBROADCASTB AX, Z22
	MOVL         $0x55555555, AX
	KMOVD        AX, K2

block:
	VPXORD Z0, Z0, Z0
	VPXORD Z1, Z1, Z1
	VPXORD Z2, Z2, Z2
	VPXORD Z3, Z3, Z3
	VPXORD Z4, Z4, Z4
	VPXORD Z5, Z5, Z5
	VPXORD Z6, Z6, Z6
	VPXORD Z7, Z7, Z7
	VPXORD Z11, Z11, Z11
	VPXORD Z12, Z12, Z12
	VPXORD Z13, Z13, Z13
	VPXORD Z14, Z14, Z14
	MOVQ   cursors_base+24(FP), SI
	MOVQ   cursors_len+32(FP), BX

cursor:
	MOVQ         (impactCursor_ImpactMap+ImpactMap_blocks)(SI), R9
	MOVL         impactCursor_offset(SI), R10
	ADDQ         R9, R10
	VPBROADCASTW impactCursor_scale(SI), Z10
	PREFETCHT1   const_impactLookaheadBytes(R10)
	PREFETCHT1   (const_impactLookaheadBytes+64)(R10)
	LEAQ         const_blockBitmapBytes(R10), R11
	ADD_WORD(0, Z0, Z1, Z11)
	ADD_WORD(1, Z2, Z3, Z12)
	ADD_WORD(2, Z4, Z5, Z13)
	ADD_WORD(3, Z6, Z7, Z14)
	SUBQ         R9, R11
	MOVL         R11, impactCursor_offset(SI)
	ADDQ         $impactCursor__size, SI
	DECQ         BX
	JNE          cursor

	STORE_WORD(0, Z0, Z1, Z11)
	STORE_WORD(1, Z2, Z3, Z12)
	STORE_WORD(2, Z4, Z5, Z13)
	STORE_WORD(3, Z6, Z7, Z14)
	ADDQ $(4*const_ImpactBlockSize), DI
	SUBQ $const_ImpactBlockSize, CX
	JGT  block
	VZEROUPPER
	RET

// PACK_WORD compresses in a register, because a compressing store is slow on Zen 4.
#define PACK_WORD(index) \
	VMOVDQU64     (64*index)(SI), Z0 \
	VPTESTMB      Z0, Z0, K1         \
	VPCOMPRESSB.Z Z0, K1, Z1         \
	KMOVQ         K1, AX             \
	MOVQ          AX, (8*index)(DI)  \
	VMOVDQU64     Z1, (DI)(BX*1)     \
	POPCNTQ       AX, AX             \
	ADDQ          AX, BX

// func packImpactBlockAVX512(block *[blockBitmapBytes + ImpactBlockSize]byte, impacts *[ImpactBlockSize]byte) int
TEXT ·packImpactBlockAVX512(SB), NOSPLIT, $0-24
	MOVQ block+0(FP), DI
	MOVQ impacts+8(FP), SI
	MOVL $const_blockBitmapBytes, BX
	PACK_WORD(0)
	PACK_WORD(1)
	PACK_WORD(2)
	PACK_WORD(3)
	MOVQ BX, ret+16(FP)
	VZEROUPPER
	RET
