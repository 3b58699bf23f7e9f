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
	MOVQ $const_hashMultiplier, R13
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
	IMULQ      keyTable_headSeed(R8), DX
	IMULQ      keyTable_tailSeed(R8), AX
	MOVQ       DX, BX
	SHRQ       $32, BX
	XORQ       BX, DX
	MOVQ       AX, BX
	SHRQ       $32, BX
	XORQ       BX, AX
	ADDQ       DX, AX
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
	VMOVDQA32     Z2, Z0 // With zero masking, AMD's processors would wait for the previous result.
	VPCOMPRESSD   Z0, K2, Z0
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

// func listBitIndexesAVX512(masks []uint64, indexes []uint32, base uint32) (count int)
TEXT ·listBitIndexesAVX512(SB), NOSPLIT, $0-64
	MOVQ      masks_base+0(FP), SI
	MOVQ      masks_len+8(FP), CX
	MOVQ      indexes_base+24(FP), DI
	MOVL      base+48(FP), DX
	VMOVDQU64 byteIndexes<>(SB), Z2
	XORL      R8, R8
	JMP       check

loop:
	KMOVQ         (SI), K1
	POPCNTQ       (SI), R9
	VMOVDQA32     Z2, Z0
	VPCOMPRESSB   Z0, K1, Z0
	VPBROADCASTD  DX, Z3
	LEAQ          (DI)(R8*4), R10
	ADDQ          R9, R8

group:
	VPMOVZXBD X0, Z1
	VPADDD    Z3, Z1, Z1
	VMOVDQU32 Z1, (R10)
	VALIGND   $4, Z0, Z0, Z0
	ADDQ      $64, R10
	SUBQ      $16, R9
	JGT       group
	ADDQ      $8, SI
	ADDL      $64, DX

check:
	DECQ CX
	JGE  loop
	MOVQ R8, count+56(FP)
	VZEROUPPER
	RET

#define INSERT_KEY(lane) \
	MOVL         (4*lane)(R9)(CX*4), AX \
	VINSERTI32X4 $lane, (SI)(AX*1), Z0, Z0

// func encodeKeysAVX512(t *keyTable, text []byte, starts, ends []uint32, keys []slot, base uint32)
// The number of keys is a positive multiple of 4. Each has one lane of 128 bits.
TEXT ·encodeKeysAVX512(SB), NOSPLIT, $0-108
	MOVQ            t+0(FP), R8
	MOVQ            text_base+8(FP), SI
	MOVL            base+104(FP), AX
	SUBQ            AX, SI
	MOVQ            starts_base+32(FP), R9
	MOVQ            ends_base+56(FP), R10
	MOVQ            keys_base+80(FP), DI
	VBROADCASTI32X4 byteIndexes<>(SB), Z8
	VPXORD          byteIndexes<>(SB), Z8, Z9
	VPSRLW          $2, Z9, Z9                // Each byte of lane i is 4*i.
	MOVL            $0x20, AX
	VPBROADCASTB    AX, Z10
	MOVL            $const_inlineKeyBytes, AX
	VPBROADCASTD    AX, X11
	VBROADCASTI32X4 keyTable_headSeed(R8), Z12 // and tailSeed
	MOVQ            $const_hashMultiplier, AX
	VPBROADCASTQ    AX, Z13
	VPBROADCASTQ    keyTable_hashShift(R8), Z14
	MOVL            $-const_bucketSlotCount, AX
	VPBROADCASTD    AX, Z7
	MOVL            $0x8888, AX
	KMOVW           AX, K3
	XORL            CX, CX

loop:
	MOVL    (R9)(CX*4), AX
	VMOVDQU (SI)(AX*1), X0
	INSERT_KEY(1)
	INSERT_KEY(2)
	INSERT_KEY(3)

	// A long key keeps none of its bytes.
	VMOVDQU     (R10)(CX*4), X1
	VPSUBD      (R9)(CX*4), X1, X1
	VPCMPUD     $2, X11, X1, K1
	VMOVDQA32.Z X1, K1, X1
	VPERMB      Z1, Z9, Z1
	VPCMPGTB    Z8, Z1, K2
	VPXORD      Z10, Z0, Z0
	VMOVDQU8.Z  Z0, K2, Z0

	VPMULLQ   Z12, Z0, Z1
	VPSRLQ    $32, Z1, Z2
	VPXORQ    Z2, Z1, Z1
	VPSHUFD   $0x4e, Z1, Z2
	VPADDQ    Z2, Z1, Z1
	VPMULLQ   Z13, Z1, Z1
	VPSRLVQ   Z14, Z1, Z1
	VPANDD    Z7, Z1, Z1
	VPSHUFD   $0, Z1, K3, Z0
	VMOVDQU32 Z0, (DI)
	ADDQ      $64, DI
	ADDQ      $4, CX
	CMPQ      CX, keys_len+88(FP)
	JLT       loop
	VZEROUPPER
	RET

#define PREFETCH_DISTANCE (128*slot__size)

#define PREFETCH_BUCKET(key) \
	MOVL       (key*slot__size+slot_value)(DX), AX \
	ADDQ       AX, AX                              \
	PREFETCHT0 (R8)(AX*8)

// COMPARE_BUCKET leaves each slot's value, and the differences of its three words of key.
#define COMPARE_BUCKET(key, result) \
	MOVL              (key*slot__size+slot_value)(SI), AX \
	ADDQ              AX, AX                              \
	VBROADCASTI32X4.Z (key*slot__size)(SI), K3, result    \
	VPXORD            (R8)(AX*8), result, result

// func matchKeysAVX512(slots, keys []slot, values []TermID)
// The number of keys is a positive multiple of 4.
TEXT ·matchKeysAVX512(SB), NOSPLIT, $0-72
	MOVQ  slots_base+0(FP), R8
	MOVQ  keys_base+24(FP), SI
	MOVQ  keys_len+32(FP), CX
	SHLQ  $4, CX
	ADDQ  SI, CX
	MOVQ  values_base+48(FP), DI
	MOVQ  SI, DX
	LEAQ  PREFETCH_DISTANCE(SI), BX
	MOVL  $0x7777, AX
	KMOVW AX, K3

loop:
	CMPQ DX, CX
	JAE  compare
	PREFETCH_BUCKET(0)
	PREFETCH_BUCKET(1)
	PREFETCH_BUCKET(2)
	PREFETCH_BUCKET(3)
	ADDQ $64, DX
	CMPQ DX, BX
	JB   loop

compare:
	COMPARE_BUCKET(0, Z0)
	COMPARE_BUCKET(1, Z1)
	COMPARE_BUCKET(2, Z2)
	COMPARE_BUCKET(3, Z3)

	// After this transposition, element k of lane s belongs to key k and slot s. Z3 has the values.
	VPUNPCKLDQ    Z1, Z0, Z4
	VPUNPCKHDQ    Z1, Z0, Z5
	VPUNPCKLDQ    Z3, Z2, Z6
	VPUNPCKHDQ    Z3, Z2, Z7
	VPUNPCKLQDQ   Z6, Z4, Z0
	VPUNPCKHQDQ   Z6, Z4, Z1
	VPUNPCKLQDQ   Z7, Z5, Z2
	VPUNPCKHQDQ   Z7, Z5, Z3
	VPTERNLOGD    $0xfe, Z2, Z1, Z0
	VPTESTNMD     Z0, Z0, K1
	VMOVDQA32.Z   Z3, K1, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VPOR          Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPTERNLOGD    $0x01, X1, X1, X0
	VMOVDQU       X0, (DI)
	ADDQ          $16, DI
	ADDQ          $64, SI
	CMPQ          SI, CX
	JB            loop
	VZEROUPPER
	RET
