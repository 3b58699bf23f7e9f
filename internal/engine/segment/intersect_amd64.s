#include "go_asm.h"
#include "textflag.h"

// START_BUCKET_ENDS sets AX to the zero bits of the first word, R9 to the end of the words, and R8 to that of the output at DI.
#define START_BUCKET_ENDS \
	MOVQ  ends_base+0(FP), DI;           \
	MOVQ  ends_len+8(FP), R8;            \
	LEAQ  (DI)(R8*2), R8;                \
	MOVQ  data+24(FP), SI;               \
	LEAQ  (const_maxListedBits/8)(SI), R9; \
	MOVQ  firstBit+32(FP), CX;           \
	MOVQ  offsets+40(FP), R10;           \
	MOVQ  (SI), AX;                      \
	NOTQ  AX;                            \
	SHRXQ CX, AX, AX;                    \
	SHLXQ CX, AX, AX

// CONTINUE_BUCKET_ENDS loads the next word and jumps to the label word, or returns.
#define CONTINUE_BUCKET_ENDS \
	ADDQ $8, SI;              \
	MOVQ (SI), AX;            \
	NOTQ AX;                  \
	CMPQ SI, R9;              \
	JCC  3(PC);               \
	CMPQ DI, R8;              \
	JCS  word;                \
	SUBQ ends_base+0(FP), DI; \
	SHRQ $1, DI;              \
	MOVQ DI, count+48(FP);    \
	VZEROUPPER;               \
	RET

// STORE_ENDS stores X0 plus the offset of each set bit of the lowest byte of AX at DI, and moves on to the next byte.
#define STORE_ENDS \
	MOVBLZX   AX, CX;          \
	SHRQ      $8, AX;          \
	VPMOVZXBW (R10)(CX*8), X2; \
	VPADDW    X0, X2, X2;      \
	VMOVDQU   X2, (DI);        \
	VPADDW    X1, X0, X0;      \
	POPCNTL   CX, CX;          \
	LEAQ      (DI)(CX*2), DI

// func listBucketEndsAVX2(ends []uint16, data *byte, firstBit uint64, offsets *[256][8]byte) (count int)
TEXT ·listBucketEndsAVX2(SB), NOSPLIT, $0-56
	START_BUCKET_ENDS
	VPCMPEQW X0, X0, X0
	VPSRLW   $15, X0, X0
	VPSLLW   $3, X0, X1

word:
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	STORE_ENDS
	CONTINUE_BUCKET_ENDS

// func listBucketEndsAVX512(ends []uint16, data *byte, firstBit uint64, offsets *[64]byte) (count int)
TEXT ·listBucketEndsAVX512(SB), NOSPLIT, $0-56
	START_BUCKET_ENDS
	VMOVDQU8     (R10), Z3
	MOVL         $1, CX
	VPBROADCASTW CX, Z0
	VPSLLW       $6, Z0, Z1

word:
	KMOVQ         AX, K1
	VMOVDQA64     Z3, Z2
	VPCOMPRESSB   Z3, K1, Z2
	VEXTRACTI64X4 $1, Z2, Y4
	VPMOVZXBW     Y2, Z2
	VPMOVZXBW     Y4, Z4
	VPADDW        Z0, Z2, Z2
	VPADDW        Z0, Z4, Z4
	VMOVDQU16     Z2, (DI)
	VMOVDQU16     Z4, 64(DI)
	VPADDW        Z1, Z0, Z0
	POPCNTQ       AX, AX
	LEAQ          (DI)(AX*2), DI
	CONTINUE_BUCKET_ENDS

// func matchLowBitsBMI2(positions []uint32, indexes *uint32, buckets *byte, lowBit, width, lowestBits uint64) (present, undecided uint64)
TEXT ·matchLowBitsBMI2(SB), NOSPLIT, $0-80
	MOVQ  positions_base+0(FP), SI
	MOVQ  positions_len+8(FP), CX
	MOVQ  indexes+24(FP), DI
	MOVQ  buckets+32(FP), R8
	MOVQ  width+48(FP), R9
	MOVQ  lowestBits+56(FP), R10
	LEAQ  -1(R9), AX
	SHLXQ AX, R10, R11           // the highest bit of each element
	XORL  R12, R12
	XORL  R13, R13

	// Each position shifts one bit into the results, so the last comes first.
loop:
	MOVL   -4(SI)(CX*4), AX
	MOVL   -4(DI)(CX*4), BX
	SHRXQ  R9, AX, DX
	ADDQ   BX, DX
	MOVL   DX, R14
	SHRQ   $3, DX
	ANDL   $7, R14
	SHRXQ  R14, (R8)(DX*1), DX
	NOTQ   DX
	TZCNTQ DX, DX
	IMULL  R9, DX              // the number of the bucket's low bits
	IMULQ  R9, BX
	ADDQ   lowBit+40(FP), BX
	MOVL   BX, R14
	SHRQ   $3, BX
	ANDL   $7, R14
	SHRXQ  R14, (R8)(BX*1), BX
	BZHIQ  R9, AX, AX
	IMULQ  R10, AX
	XORQ   AX, BX              // an element is 0 where it matches
	MOVQ   BX, AX
	SUBQ   R10, AX
	ANDNQ  AX, BX, AX
	ANDQ   R11, AX
	BZHIQ  DX, AX, AX
	NEGQ   AX
	ADCQ   R12, R12
	ADDL   $(-const_maxRunBits-1), DX
	ADCQ   R13, R13
	DECQ   CX
	JG     loop
	ANDNQ  R12, R13, R12
	MOVQ   R12, present+64(FP)
	MOVQ   R13, undecided+72(FP)
	RET

// func prefetchBucketsBMI2(positions []uint32, samples, buckets *byte, lowBit, width uint64)
TEXT ·prefetchBucketsBMI2(SB), NOSPLIT, $0-56
	MOVQ positions_base+0(FP), SI
	MOVQ positions_len+8(FP), CX
	MOVQ samples+24(FP), DI
	MOVQ buckets+32(FP), R8
	MOVQ lowBit+40(FP), R10
	MOVQ width+48(FP), R9
	JMP  check

loop:
	SHRXL R9, (SI), AX
	MOVL  AX, BX
	SHRL  $6, BX
	JZ    sampled
	MOVL  -4(DI)(BX*4), BX

sampled:
	LEAQ       (AX)(BX*1), DX
	SHRQ       $3, DX
	PREFETCHT1 (R8)(DX*1)
	ANDL       $63, AX
	LEAL       (AX)(AX*2), AX
	SHRL       $1, AX         // a bucket has 1.5 positions on average
	ADDQ       AX, BX
	IMULQ      R9, BX
	ADDQ       R10, BX
	SHRQ       $3, BX
	PREFETCHT1 (R8)(BX*1)
	ADDQ       $4, SI

check:
	DECQ CX
	JGE  loop
	RET

// BROADCAST sets each 64 bits of vector to value.
#define BROADCAST(value, vector) \
	MOVQ         value, AX; \
	VPBROADCASTQ AX, vector

// The kernel takes 8 positions at a time. Their bucket starts and low bits are usually within 128 bytes each, from which a
// permutation selects them for a third of the cost of a gather.
//
// func matchListedAVX512(x *Intersector, positions []uint32, data []byte, lowBit, width, lowestBits uint64)
TEXT ·matchListedAVX512(SB), NOSPLIT, $0-80
	MOVQ         x+0(FP), DI
	MOVQ         positions_base+8(FP), SI
	MOVQ         positions_len+16(FP), CX
	MOVQ         data_base+32(FP), R8
	MOVQ         data_len+40(FP), R14
	SUBQ         $128, R14
	MOVQ         width+64(FP), R9
	MOVL         (Intersector_listed+listedBuckets_first)(DI), AX
	ADDQ         AX, AX
	LEAQ         (Intersector_listed+listedBuckets_starts)(DI), R10
	SUBQ         AX, R10                                                // starts, by bucket
	MOVL         (Intersector_listed+listedBuckets_originBit)(DI), R11
	VPBROADCASTQ R11, Z16
	VPBROADCASTQ R9, Z17
	MOVQ         lowBit+56(FP), R12
	VPBROADCASTQ R12, Z18
	BROADCAST(lowestBits+72(FP), Z19)
	LEAQ         -1(R9), BX
	SHLXQ        BX, AX, AX
	VPBROADCASTQ AX, Z20                                                // the highest bit of each element
	BROADCAST($-1, Z21)
	VPSLLVQ      Z17, Z21, Z22                                          // the high bits of a position
	BROADCAST($0xffff, Z23)
	BROADCAST($0x10001, Z24)
	BROADCAST($0x10000, Z25)
	BROADCAST($0x0101010101010101, Z26)
	BROADCAST($0x0706050403020100, Z27)
	BROADCAST($7, Z28)
	BROADCAST($62, Z29)
	BROADCAST($120, Z30)
	BROADCAST($const_maxRunBits, Z31)
	MOVQ         $-1, R13

loop:
	MOVL        $8, AX
	CMPQ        CX, AX
	CMOVQLT     CX, AX
	BZHIQ       AX, R13, AX
	KMOVB       AX, K1                 // the lanes with a position
	VPMOVZXDQ.Z (SI), K1, Z0
	VPSRLVQ     Z17, Z0, Z1            // buckets
	SHRXL       R9, (SI), BX
	VPBROADCASTQ BX, Z2
	VPSUBQ      Z2, Z1, Z2
	VPCMPUQ     $6, Z29, Z2, K1, K2
	KORTESTB    K2, K2
	JNZ         gatherStarts
	VPMULUDQ    Z24, Z2, Z2
	VPADDQ      Z25, Z2, Z2
	VMOVDQU16   (R10)(BX*2), Z3
	VPERMI2W    64(R10)(BX*2), Z3, Z2

selectLows:
	VPSRLD       $16, Z2, Z3
	VPANDQ       Z23, Z2, Z2
	VPSUBD       Z2, Z3, Z3
	VPADDD       Z21, Z3, Z3
	VPMULUDQ     Z17, Z3, Z3           // the number of each bucket's low bits
	VPADDQ       Z16, Z2, Z2
	VPSUBQ       Z1, Z2, Z2
	VPMULUDQ     Z17, Z2, Z2
	VPADDQ       Z18, Z2, Z2           // their first bit
	VPSRLQ       $3, Z2, Z4
	MOVWLZX      (R10)(BX*2), DX
	ADDQ         R11, DX
	SUBQ         BX, DX
	IMULQ        R9, DX
	ADDQ         R12, DX
	SHRQ         $3, DX                // the byte of the first lane
	VPBROADCASTQ DX, Z5
	VPSUBQ       Z5, Z4, Z5
	VPCMPUQ      $6, Z30, Z5, K1, K2
	KORTESTB     K2, K2
	JNZ          gatherLows
	CMPQ         DX, R14
	JGT          gatherLows
	VPMULLQ      Z26, Z5, Z5
	VPADDB       Z27, Z5, Z5
	VMOVDQU8     (R8)(DX*1), Z6
	VPERMI2B     64(R8)(DX*1), Z6, Z5

compare:
	VPANDQ     Z28, Z2, Z2
	VPSRLVQ    Z2, Z5, Z5
	VPANDNQ    Z0, Z22, Z0
	VPMULLQ    Z19, Z0, Z0
	VPXORQ     Z0, Z5, Z5           // an element is 0 where it matches
	VPSUBQ     Z19, Z5, Z6
	VPTERNLOGQ $0x08, Z20, Z6, Z5   // ^Z5 & Z6 & Z20
	VPSLLVQ    Z3, Z21, Z6
	VPANDNQ    Z5, Z6, Z5
	VPTESTMQ   Z5, Z5, K2
	VPCMPUQ    $6, Z31, Z3, K3
	KMOVB      K2, Intersector_present(DI)
	KMOVB      K3, Intersector_undecided(DI)
	INCQ       DI
	ADDQ       $32, SI
	SUBQ       $8, CX
	JG         loop
	VZEROUPPER
	RET

gatherStarts:
	KMOVB      K1, K2
	VPXOR      Y2, Y2, Y2
	VPGATHERQD (R10)(Z1*2), K2, Y2
	VPMOVZXDQ  Y2, Z2
	JMP        selectLows

gatherLows:
	KMOVB      K1, K2
	VPXORQ     Z5, Z5, Z5
	VPGATHERQQ (R8)(Z4*1), K2, Z5
	JMP        compare

// STORE_OFFSETS stores Z0 plus each of 16 offsets at an offset from DX.
#define STORE_OFFSETS(offsets, offset) \
	VPMOVZXBD offsets, Z4; \
	VPADDD    Z0, Z4, Z4;  \
	VMOVDQU32 Z4, offset(DX)

// This is decodePositionsAVX2 for 16 positions at a time.
//
// func decodePositionsAVX512(values []uint32, data *byte, bit, lowBit, bucket, width uint64, offsets *[64]byte)
TEXT ·decodePositionsAVX512(SB), NOSPLIT, $0-72
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), R8
	LEAQ         (DI)(R8*4), R8
	MOVQ         data+24(FP), R9
	MOVQ         offsets+64(FP), R10
	VMOVDQU8     (R10), Z3
	VPMOVZXBD    X3, Z1            // the index of each lane
	MOVL         $16, AX
	VPBROADCASTD AX, Z7
	VPSLLD       $2, Z7, Z8
	MOVQ         bit+32(FP), SI
	MOVQ         SI, CX
	ANDQ         $7, CX
	SHRQ         $3, SI
	ADDQ         R9, SI
	MOVQ         bucket+48(FP), AX
	SUBQ         CX, AX
	VPBROADCASTD AX, Z0
	MOVQ         DI, DX
	SHRXQ        CX, (SI), AX
	SHLXQ        CX, AX, AX

word:
	KMOVQ         AX, K1
	VMOVDQA64     Z3, Z2
	VPCOMPRESSB   Z3, K1, Z2
	STORE_OFFSETS(X2, 0)
	VEXTRACTI32X4 $1, Z2, X5
	STORE_OFFSETS(X5, 64)
	VEXTRACTI32X4 $2, Z2, X5
	STORE_OFFSETS(X5, 128)
	VEXTRACTI32X4 $3, Z2, X5
	STORE_OFFSETS(X5, 192)
	VPADDD        Z8, Z0, Z0
	POPCNTQ       AX, AX
	LEAQ          (DX)(AX*4), DX
	ADDQ          $8, SI
	MOVQ          (SI), AX
	CMPQ          DX, R8
	JCS           word

	MOVQ         lowBit+40(FP), SI
	MOVQ         SI, CX
	ANDQ         $7, CX
	SHRQ         $3, SI
	ADDQ         R9, SI
	MOVQ         width+56(FP), BX
	VPBROADCASTD BX, Z2
	VPBROADCASTD CX, Z4
	VPMULLD      Z1, Z2, Z5
	VPADDD       Z5, Z4, Z4        // the bit offset of each lane's low bits
	VPSRLD       $3, Z4, Z5
	VPSLLD       $3, Z5, Z6
	VPSUBD       Z6, Z4, Z4        // its remainder
	VPBROADCASTB 1(R10), Z6
	VPMULLD      Z6, Z5, Z5
	VPBROADCASTD X3, Z6
	VPADDD       Z6, Z5, Z5        // the four bytes that hold them
	MOVL         $-1, AX
	SHLXL        BX, AX, AX
	VPBROADCASTD AX, Z6            // the high bits

group:
	VPERMB     (SI), Z5, Z8
	VPSRLVD    Z4, Z8, Z8
	VMOVDQU32  (DI), Z9
	VPSUBD     Z1, Z9, Z9
	VPSLLVD    Z2, Z9, Z9
	VPTERNLOGD $0xf4, Z6, Z8, Z9 // Z9 | Z8&^Z6
	VMOVDQU32  Z9, (DI)
	VPADDD     Z7, Z1, Z1
	LEAQ       (SI)(BX*2), SI
	ADDQ       $64, DI
	CMPQ       DI, R8
	JCS        group
	VZEROUPPER
	RET
