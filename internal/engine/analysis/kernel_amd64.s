#include "go_asm.h"
#include "textflag.h"

// CLASSIFY_LANE stores the mask of the bytes of Y0 that are in a bitmap, or outside ASCII. Y1 has each byte's bit.
#define CLASSIFY_LANE(bitmap, offset) \
	VPSHUFB   Y0, bitmap, Y2 \
	VPAND     Y1, Y2, Y2     \
	VPCMPEQB  Y1, Y2, Y2     \
	VPMOVMSKB Y2, AX         \
	MOVL      AX, (offset)(DI)

#define CLASSIFY_HALF_BLOCK(half) \
	VMOVDQU (32*half)(SI), Y0    \
	VPSRLW  $4, Y0, Y1           \
	VPAND   Y8, Y1, Y1           \
	VPSHUFB Y1, Y9, Y1           \
	CLASSIFY_LANE(Y4, 4*half)    \
	CLASSIFY_LANE(Y5, 4*half+8)  \
	CLASSIFY_LANE(Y6, 4*half+16) \
	CLASSIFY_LANE(Y7, 4*half+24)

// func classifyBlocksAVX2(bitmaps *[laneCount][16]byte, text []byte, masks []blockMasks)
TEXT ·classifyBlocksAVX2(SB), NOSPLIT, $0-56
	MOVQ           bitmaps+0(FP), AX
	MOVQ           text_base+8(FP), SI
	MOVQ           masks_base+32(FP), DI
	MOVQ           masks_len+40(FP), CX
	VBROADCASTI128 (AX), Y4
	VBROADCASTI128 16(AX), Y5
	VBROADCASTI128 32(AX), Y6
	VBROADCASTI128 48(AX), Y7
	MOVQ           $0x0f, AX
	VMOVQ          AX, X8
	VPBROADCASTB   X8, Y8
	MOVQ           $0x8040201008040201, AX // The bit of each high nibble, and none from 8 on.
	VMOVQ          AX, X9
	VINSERTI128    $1, X9, Y9, Y9
	JMP            check

loop:
	CLASSIFY_HALF_BLOCK(0)
	CLASSIFY_HALF_BLOCK(1)
	ADDQ $64, SI
	ADDQ $32, DI

check:
	DECQ CX
	JGE  loop
	VZEROUPPER
	RET

#define STORE_BIT_INDEX(offset) \
	TZCNTQ AX, BX \
	BLSRQ  AX, AX \
	ADDL   DX, BX \
	MOVL   BX, (offset)(R10)

#define STORE_FOUR_BIT_INDEXES(offset) \
	STORE_BIT_INDEX(offset)   \
	STORE_BIT_INDEX(offset+4) \
	STORE_BIT_INDEX(offset+8) \
	STORE_BIT_INDEX(offset+12)

// func listBitIndexesAVX2(masks []uint64, indexes []uint32, base uint32) (count int)
TEXT ·listBitIndexesAVX2(SB), NOSPLIT, $0-64
	MOVQ masks_base+0(FP), SI
	MOVQ masks_len+8(FP), CX
	MOVQ indexes_base+24(FP), DI
	MOVL base+48(FP), DX
	XORL R8, R8
	JMP  check

loop:
	MOVQ    (SI), AX
	LEAQ    (DI)(R8*4), R10
	POPCNTQ AX, R9
	ADDQ    R9, R8

group:
	STORE_FOUR_BIT_INDEXES(0)
	STORE_FOUR_BIT_INDEXES(16)
	STORE_FOUR_BIT_INDEXES(32)
	STORE_FOUR_BIT_INDEXES(48)
	ADDQ  $64, R10
	TESTQ AX, AX
	JNZ   group
	ADDQ  $8, SI
	ADDL  $64, DX

check:
	DECQ CX
	JGE  loop
	MOVQ R8, count+56(FP)
	RET

// func encodeKeysAVX2(t *keyTable, text []byte, starts, ends []uint32, keys []slot, base uint32)
// It also prefetches each key's bucket.
TEXT ·encodeKeysAVX2(SB), NOSPLIT, $0-108
	MOVQ t+0(FP), R8
	MOVQ text_base+8(FP), SI
	MOVL base+104(FP), AX
	SUBQ AX, SI
	MOVQ starts_base+32(FP), R9
	MOVQ ends_base+56(FP), R10
	MOVQ keys_base+80(FP), DI
	LEAQ ·inlineKeyMasks(SB), R11
	MOVQ $0x2020202020202020, R12
	MOVQ $0x9e3779b97f4a7c15, R13
	MOVL $(const_inlineKeyBytes+1), R14
	XORL CX, CX
	JMP  check

loop:
	MOVL       (R9)(CX*4), AX
	MOVL       (R10)(CX*4), BX
	SUBL       AX, BX
	CMPL       BX, R14
	CMOVLHI    R14, BX
	SHLL       $4, BX
	MOVQ       (SI)(AX*1), DX
	MOVL       8(SI)(AX*1), AX
	XORQ       R12, DX
	XORL       R12, AX
	ANDQ       slot_head(R11)(BX*1), DX
	ANDL       slot_tail(R11)(BX*1), AX
	MOVQ       DX, slot_head(DI)
	MOVL       AX, slot_tail(DI)
	XORQ       keyTable_headSeed(R8), DX
	XORQ       keyTable_tailSeed(R8), AX
	MULXQ      AX, AX, DX
	XORQ       DX, AX
	IMULQ      R13, AX
	MOVQ       keyTable_hashShift(R8), DX
	SHRXQ      DX, AX, AX
	ANDL       $-const_bucketSlotCount, AX
	MOVL       AX, slot_value(DI)
	SHLQ       $4, AX
	ADDQ       keyTable_slots(R8), AX
	PREFETCHT0 (AX)
	ADDQ       $slot__size, DI
	INCQ       CX

check:
	CMPQ CX, keys_len+88(FP)
	JLT  loop
	RET

// func matchKeysAVX2(slots, keys []slot, values []TermID)
TEXT ·matchKeysAVX2(SB), NOSPLIT, $0-72
	MOVQ slots_base+0(FP), R8
	MOVQ keys_base+24(FP), SI
	MOVQ keys_len+32(FP), CX
	MOVQ values_base+48(FP), DI
	JMP  check

loop:
	MOVL           slot_value(SI), R9
	SHLQ           $4, R9
	ADDQ           R8, R9
	VBROADCASTI128 (SI), Y0
	VPCMPEQD       (R9), Y0, Y1
	VPCMPEQD       32(R9), Y0, Y2
	VMOVMSKPS      Y1, AX
	VMOVMSKPS      Y2, BX
	SHLL           $8, BX
	ORL            BX, AX

	// If a slot's three words of key are equal, the addition carries into the bit of its value.
	ANDL    $0x7777, AX
	ADDL    $0x1111, AX
	ANDL    $0x8888, AX
	TZCNTL  AX, BX
	ANDL    $15, BX
	TESTL   AX, AX
	CMOVLNE (R9)(BX*4), AX
	NOTL    AX
	MOVL    AX, (DI)
	ADDQ    $slot__size, SI
	ADDQ    $4, DI

check:
	DECQ CX
	JGE  loop
	VZEROUPPER
	RET

// func prefetchLines(address unsafe.Pointer)
TEXT ·prefetchLines(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	RET

// byteIndexes holds 0 to 63.
DATA byteIndexes<>+0(SB)/8, $0x0706050403020100
DATA byteIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA byteIndexes<>+16(SB)/8, $0x1716151413121110
DATA byteIndexes<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA byteIndexes<>+32(SB)/8, $0x2726252423222120
DATA byteIndexes<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA byteIndexes<>+48(SB)/8, $0x3736353433323130
DATA byteIndexes<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL byteIndexes<>(SB), RODATA|NOPTR, $64

// func listIndexesWithBitAVX512(values []TermID, indexes []uint32, bit TermID) (count int)
TEXT ·listIndexesWithBitAVX512(SB), NOSPLIT, $0-64
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         indexes_base+24(FP), DI
	MOVL         bit+48(FP), AX
	VPBROADCASTD AX, Z1
	VPMOVZXBD    byteIndexes<>(SB), Z2
	MOVL         $16, AX
	VPBROADCASTD AX, Z3
	KXNORW       K1, K1, K1
	XORL         DX, DX

loop:
	CMPQ  CX, $16
	JGE   compress
	MOVL  $-1, AX
	BZHIL CX, AX, AX
	KMOVW AX, K1

compress:
	VPTESTMD      (SI), Z1, K1, K2
	VPCOMPRESSD.Z Z2, K2, Z0
	VMOVDQU32     Z0, (DI)(DX*4)
	KMOVW         K2, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPADDD        Z3, Z2, Z2
	ADDQ          $64, SI
	SUBQ          $16, CX
	JGT           loop
	MOVQ          DX, count+56(FP)
	VZEROUPPER
	RET
