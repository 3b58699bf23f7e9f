#include "go_asm.h"
#include "textflag.h"

#define BROADCAST(value, x, y) \
	MOVL         value, AX; \
	VMOVD        AX, x;     \
	VPBROADCASTD x, y

// LOAD_CELL stores the elements of the cell of a position and of the next cell in its rows.
#define LOAD_CELL(index) \
	SHRXL R10, (positionBatch_positions+4*index)(DI)(CX*4), AX; \
	MOVQ  (SI)(AX*4), AX;                                       \
	MOVQ  AX, (positionBatch_rows+8*index)(DI)(CX*8)

// COMPARE_STARTS sets a bit of result for each of 8 chunks after that of BX if it starts after a position. Those after the cell are arbitrary.
#define COMPARE_STARTS(index, result) \
	VPBROADCASTD (positionBatch_positions+4*index)(DI)(CX*4), Y0; \
	VPSLLD       $const_rowStartShift, Y0, Y0;                    \
	VPSUBD       4(R9)(BX*4), Y0, Y0;                             \
	VMOVMSKPS    Y0, result

#define COMPARE_CELL(index) \
	MOVL (positionBatch_rows+8*index)(DI)(CX*8), BX; \
	COMPARE_STARTS(index, AX);                       \
	MOVL AX, (positionBatch_chunks+4*index)(DI)(CX*4)

// func locatePositionsAVX2(batch *positionBatch, count int, cells *uint32, rows *chunkRow, cellShift uint32)
//
// In one loop, the dependent loads of a few positions would fill the processor's scheduler.
TEXT ·locatePositionsAVX2(SB), NOSPLIT, $0-36
	MOVQ batch+0(FP), DI
	MOVQ count+8(FP), R8
	MOVQ cells+16(FP), SI
	MOVQ rows+24(FP), R9
	MOVL cellShift+32(FP), R10
	XORL CX, CX

load:
	LOAD_CELL(0)
	LOAD_CELL(1)
	LOAD_CELL(2)
	LOAD_CELL(3)
	ADDQ $4, CX
	CMPQ CX, R8
	JB   load
	XORL CX, CX

compare:
	COMPARE_CELL(0)
	COMPARE_CELL(1)
	COMPARE_CELL(2)
	COMPARE_CELL(3)
	ADDQ $4, CX
	CMPQ CX, R8
	JB   compare
	XORL CX, CX

select:
	MOVL   positionBatch_rows(DI)(CX*8), BX
	MOVL   (positionBatch_rows+4)(DI)(CX*8), DX
	TZCNTL positionBatch_chunks(DI)(CX*4), AX
	JCS    further

add:
	ADDL AX, BX

found:
	CMPL    BX, DX
	CMOVLHI DX, BX
	MOVL    BX, positionBatch_chunks(DI)(CX*4)
	MOVQ    -4(R9)(BX*4), AX
	MOVQ    AX, positionBatch_rows(DI)(CX*8)
	INCQ    CX
	CMPQ    CX, R8
	JB      select
	VZEROUPPER
	RET

further:
	ADDL   $const_rowGroupSize, BX
	CMPL   BX, DX
	JAE    found
	COMPARE_STARTS(0, AX)
	TZCNTL AX, AX
	JCC    add
	JMP    further

// COUNT_EARLIER subtracts 1 from Y5 where the position at distance before the current one is below Y4.
#define COUNT_EARLIER(distance) \
	VPCMPGTD (-4*distance)(SI), Y4, Y6; \
	VPADDD   Y6, Y5, Y5

// COUNT_OCCURRENCES takes the offsets of the positions in Y4. It sets Y5 to the earlier occurrences in the chunks, and Y4 to their lengths.
#define COUNT_OCCURRENCES(rows) \
	VPSUBD    Y4, Y0, Y4;                                                        \
	VPCMPGTD  -4(SI), Y4, Y5;                                                    \
	COUNT_EARLIER(2);                                                            \
	COUNT_EARLIER(3);                                                            \
	COUNT_EARLIER(4);                                                            \
	COUNT_EARLIER(5);                                                            \
	VPADDD    Y9, Y5, Y5;                                                        \
	VCVTDQ2PS Y5, Y5;                                                            \
	VPSLLD    $(32-const_rowOverlapShift), rows, Y4;                             \
	VPSRLD    $(32-const_rowOverlapShift-const_lengthCodeShift), Y4, Y4;         \
	VPADDD    Y10, Y4, Y4

// WEIGH_BM25 and WEIGH_TFIDF are incrementFunction.computeIncrement, into Y4.
#define WEIGH_BM25 \
	VMULPS Y12, Y4, Y4; \
	VADDPS Y11, Y4, Y4; \
	VADDPS Y10, Y5, Y6; \
	VADDPS Y4, Y5, Y5;  \
	VADDPS Y4, Y6, Y6;  \
	VMULPS Y5, Y6, Y5;  \
	VDIVPS Y5, Y4, Y4

#define WEIGH_TFIDF \
	VADDPS  Y10, Y5, Y6; \
	VMULPS  Y4, Y5, Y5;  \
	VMULPS  Y4, Y6, Y6;  \
	VSQRTPS Y5, Y5;      \
	VSQRTPS Y6, Y6;      \
	VADDPS  Y5, Y6, Y5;  \
	VDIVPS  Y5, Y10, Y4

#define SCALE_INCREMENTS(result) \
	VMULPS     Y13, Y4, Y4; \
	VMINPS     Y14, Y4, Y4; \
	VCVTTPS2DQ Y4, Y4;      \
	VPSUBD     Y15, Y4, result

// WEIGH_POSITIONS has the positions in Y0, the rows of their chunks in Y2 and those of the previous chunks in Y3.
// Y7 is negative where a position is in the previous chunk too.
#define WEIGH_POSITIONS(WEIGH, loop, store) \
loop:                                                                              \
	VMOVDQU    (R9), Y4;                                                           \
	VSHUFPS    $0xdd, 32(R9), Y4, Y2;                                              \
	VPERMQ     $0xd8, Y2, Y2;                                                      \
	VSHUFPS    $0x88, 32(R9), Y4, Y3;                                              \
	VMOVDQU    (SI), Y0;                                                           \
	VPSLLD     $const_rowStartShift, Y0, Y1;                                       \
	VPSUBD     Y2, Y1, Y4;                                                         \
	VPSRLD     $const_rowStartShift, Y4, Y4;                                       \
	VPSLLD     $(32-const_rowStartShift), Y2, Y7;                                  \
	VPSRLD     $(32-const_rowStartShift+const_rowOverlapShift), Y7, Y7;            \
	VPSLLD     $const_overlapCodeShift, Y7, Y7;                                    \
	VPADDD     Y10, Y7, Y7;                                                        \
	VCVTTPS2DQ Y7, Y7;                                                             \
	VPADDD     Y8, Y7, Y7;                                                         \
	VPCMPGTD   Y4, Y7, Y7;                                                         \
	COUNT_OCCURRENCES(Y2);                                                         \
	WEIGH;                                                                         \
	SCALE_INCREMENTS(Y2);                                                          \
	TESTL      R10, R10;                                                           \
	JZ         store;                                                              \
	VPERMQ     $0xd8, Y3, Y3;                                                      \
	VPSUBD     Y3, Y1, Y4;                                                         \
	VPSRLD     $const_rowStartShift, Y4, Y4;                                       \
	COUNT_OCCURRENCES(Y3);                                                         \
	WEIGH;                                                                         \
	SCALE_INCREMENTS(Y3);                                                          \
	VPSLLD     $16, Y3, Y3;                                                        \
	VPAND      Y7, Y3, Y3;                                                         \
	VPOR       Y3, Y2, Y2;                                                         \
store:                                                                             \
	VMOVDQU    Y2, (positionBatch_increments-positionBatch_positions)(SI);         \
	ADDQ       $32, SI;                                                            \
	ADDQ       $64, R9;                                                            \
	SUBQ       $const_rowGroupSize, CX;                                            \
	JG         loop;                                                               \
	VZEROUPPER;                                                                    \
	RET

// func weighPositionsAVX2(batch *positionBatch, count int, weight *ChunkWeight, hasOverlap bool)
TEXT ·weighPositionsAVX2(SB), NOSPLIT, $0-25
	MOVQ         batch+0(FP), DI
	MOVQ         count+8(FP), CX
	MOVQ         weight+16(FP), R8
	MOVBLZX      hasOverlap+24(FP), R10
	LEAQ         positionBatch_positions(DI), SI
	LEAQ         positionBatch_rows(DI), R9
	BROADCAST($-const_overlapBias, X8, Y8)
	BROADCAST($const_countedOccurrences, X9, Y9)
	BROADCAST($const_floatOneBits, X10, Y10)
	VBROADCASTSS (ChunkWeight_function+incrementFunction_constant)(R8), Y11
	VBROADCASTSS (ChunkWeight_function+incrementFunction_slope)(R8), Y12
	VBROADCASTSS ChunkWeight_scale(R8), Y13
	BROADCAST($(const_MaxChunkSum-1), X14, Y14)
	VCVTDQ2PS    Y14, Y14
	VPCMPEQD     Y15, Y15, Y15
	CMPB         (ChunkWeight_function+incrementFunction_isBM25)(R8), $0
	JEQ          tfidf
	WEIGH_POSITIONS(WEIGH_BM25, bm25, bm25Store)
	WEIGH_POSITIONS(WEIGH_TFIDF, tfidf, tfidfStore)

// MARK_GROUP marks 8 of the 32 chunks of a rank. DX points to the sum of the document of the first.
#define MARK_GROUP(group) \
	MOVBLZX   (documentRank_ends+group)(R8), AX; \
	VPMOVZXBD (R9)(AX*8), Y2;                    \
	VPERMPS   (DX), Y2, Y2;                      \
	POPCNTL   AX, AX;                            \
	LEAQ      (DX)(AX*4), DX;                    \
	VMOVDQU   (32*group)(SI), Y3;                \
	VPADDW    (32*group+6)(SI), Y3, Y3;          \
	VPAND     Y1, Y3, Y3;                        \
	VCVTDQ2PS Y3, Y3;                            \
	VADDPS    Y2, Y3, Y3;                        \
	VCMPPS    $2, Y3, Y0, Y3;                    \
	VMOVMSKPS Y3, AX;                            \
	MOVB      AX, group(DI)

// func markChunksAVX2(words []uint64, sums *uint32, ranks *documentRank, documentSums *float32, minSum float32, indexes *[256][8]byte)
TEXT ·markChunksAVX2(SB), NOSPLIT, $0-64
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	LEAQ         (DI)(CX*8), CX
	MOVQ         sums+24(FP), SI
	MOVQ         ranks+32(FP), R8
	MOVQ         documentSums+40(FP), DX
	VBROADCASTSS minSum+48(FP), Y0
	MOVQ         indexes+56(FP), R9
	VPCMPEQD     Y1, Y1, Y1
	VPSRLD       $16, Y1, Y1

loop:
	MARK_GROUP(0)
	MARK_GROUP(1)
	MARK_GROUP(2)
	MARK_GROUP(3)
	ADDQ $128, SI
	ADDQ $documentRank__size, R8
	ADDQ $4, DI
	CMPQ DI, CX
	JB   loop
	VZEROUPPER
	RET

// MARK_WIDE_GROUP is MARK_GROUP for 16 chunks.
#define MARK_WIDE_GROUP(group) \
	MOVWLZX      (documentRank_ends+2*group)(R8), AX; \
	VPBROADCASTW (documentRank_ends+2*group)(R8), Z2; \
	VPANDD       Z4, Z2, Z2;                          \
	VPOPCNTD     Z2, Z2;                              \
	VPERMPS      (DX), Z2, Z2;                        \
	POPCNTL      AX, AX;                              \
	LEAQ         (DX)(AX*4), DX;                      \
	VMOVDQU32    (64*group)(SI), Z3;                  \
	VPADDW.Z     (64*group+6)(SI), Z3, K2, Z3;        \
	VCVTDQ2PS    Z3, Z3;                              \
	VADDPS       Z2, Z3, Z3;                          \
	VCMPPS       $2, Z3, Z0, K1;                      \
	KMOVW        K1, (2*group)(DI)

// func markChunksAVX512(words []uint64, sums *uint32, ranks *documentRank, documentSums *float32, minSum float32, offsets *[64]byte)
TEXT ·markChunksAVX512(SB), NOSPLIT, $0-64
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	LEAQ         (DI)(CX*8), CX
	MOVQ         sums+24(FP), SI
	MOVQ         ranks+32(FP), R8
	MOVQ         documentSums+40(FP), DX
	VBROADCASTSS minSum+48(FP), Z0
	MOVQ         offsets+56(FP), R9
	VPMOVZXBD    (R9), Z4
	VPTERNLOGD   $0xff, Z1, Z1, Z1
	VPSLLVD      Z4, Z1, Z4
	VPXORD       Z1, Z4, Z4              // the bits below each lane's index
	MOVL         $0x55555555, AX
	KMOVD        AX, K2

loop:
	MARK_WIDE_GROUP(0)
	MARK_WIDE_GROUP(1)
	ADDQ $128, SI
	ADDQ $documentRank__size, R8
	ADDQ $4, DI
	CMPQ DI, CX
	JB   loop
	VZEROUPPER
	RET
