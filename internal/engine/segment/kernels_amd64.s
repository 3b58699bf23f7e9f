#include "textflag.h"

// func addLevelBoundsAVX2(sums []float32, levels []byte, bounds *[16]float32)
TEXT ·addLevelBoundsAVX2(SB), NOSPLIT, $0-56
	MOVQ      sums_base+0(FP), DI
	MOVQ      levels_base+24(FP), SI
	MOVQ      levels_len+32(FP), CX
	MOVQ      bounds+48(FP), AX
	VMOVUPS   (AX), Y0
	VMOVUPS   32(AX), Y1
	MOVQ      $0x1c1814100c080400, AX
	VMOVQ     AX, X2
	VPMOVZXBD X2, Y2                  // the shift of each lane's level
	JMP       check

loop:
	PREFETCHT1   2048(SI)       // for the next call
	VPBROADCASTD (SI), Y3
	VPSRLVD      Y2, Y3, Y3
	VPERMPS      Y0, Y3, Y4     // uses the low three bits of each level
	VPERMPS      Y1, Y3, Y5
	VPSLLD       $28, Y3, Y3    // the fourth bit selects the half of bounds
	VBLENDVPS    Y3, Y5, Y4, Y4
	VADDPS       (DI), Y4, Y4
	VMOVUPS      Y4, (DI)
	ADDQ         $4, SI
	ADDQ         $32, DI

check:
	SUBQ $4, CX
	JGE  loop
	VZEROUPPER
	RET

// func addLevelBoundsAVX512(sums []float32, levels []byte, bounds *[16]float32)
TEXT ·addLevelBoundsAVX512(SB), NOSPLIT, $0-56
	MOVQ      sums_base+0(FP), DI
	MOVQ      levels_base+24(FP), SI
	MOVQ      levels_len+32(FP), CX
	MOVQ      bounds+48(FP), AX
	VMOVUPS   (AX), Z0
	MOVQ      $0x1c1814100c080400, AX
	VMOVQ     AX, X1
	MOVQ      $0x3c3834302c282420, AX
	VPINSRQ   $1, AX, X1, X1
	VPMOVZXBD X1, Z1                  // the offset of each lane's level
	JMP       check

loop:
	PREFETCHT1          512(SI)
	VPMULTISHIFTQB.BCST (SI), Z1, Z2
	VPERMPS             Z0, Z2, Z2    // uses the low four bits of each lane
	VADDPS              (DI), Z2, Z2
	VMOVUPS             Z2, (DI)
	ADDQ                $8, SI
	ADDQ                $64, DI

check:
	SUBQ $8, CX
	JGE  loop
	VZEROUPPER
	RET

// func markSumsAVX2(words []uint64, sums []float32, minSum float32)
TEXT ·markSumsAVX2(SB), NOSPLIT, $0-52
	MOVQ         words_base+0(FP), DI
	MOVQ         sums_base+24(FP), SI
	MOVQ         sums_len+32(FP), CX
	VBROADCASTSS minSum+48(FP), Y0
	JMP          check

loop:
	VCMPPS    $2, (SI), Y0, Y1 // minSum <= sum
	VMOVMSKPS Y1, AX
	MOVB      AX, (DI)
	ADDQ      $32, SI
	INCQ      DI

check:
	SUBQ $8, CX
	JGE  loop
	VZEROUPPER
	RET

// func selectChampionsAVX2(selected []uint32, entries []byte, indexes *[256][8]byte, width uint64, titleStep, chunkStep, minBound float32) (count int)
TEXT ·selectChampionsAVX2(SB), NOSPLIT, $0-88
	MOVQ         selected_base+0(FP), DI
	MOVQ         entries_base+24(FP), SI
	MOVQ         entries_len+32(FP), CX
	MOVQ         indexes+48(FP), R9
	VMOVQ        width+56(FP), X0
	VBROADCASTSS titleStep+64(FP), Y1
	VBROADCASTSS chunkStep+68(FP), Y2
	VBROADCASTSS minBound+72(FP), Y3
	VPCMPEQD     Y4, Y4, Y4
	VPSLLD       X0, Y4, Y4              // the bits above one impact
	XORL         DX, DX
	JMP          check

loop:
	PREFETCHT0 1024(SI)
	VMOVDQU    (SI), Y7
	VPSRLD     X0, Y7, Y6
	VPANDN     Y7, Y4, Y5
	VPANDN     Y6, Y4, Y6
	VCVTDQ2PS  Y5, Y5
	VCVTDQ2PS  Y6, Y6
	VMULPS     Y2, Y5, Y5
	VMULPS     Y1, Y6, Y6
	VADDPS     Y5, Y6, Y5
	VCMPPS     $2, Y5, Y3, Y5  // minBound <= bound
	VMOVMSKPS  Y5, AX
	VPMOVZXBD  (R9)(AX*8), Y5
	VPERMD     Y7, Y5, Y7
	VMOVDQU    Y7, (DI)(DX*4)
	POPCNTL    AX, AX
	ADDQ       AX, DX
	ADDQ       $32, SI

check:
	SUBQ $32, CX
	JGE  loop
	MOVQ DX, count+80(FP)
	VZEROUPPER
	RET

// SKIP_WORD moves on to the word at offset bytes from R13 unless the current one, R11 at bit R12, has more than DX set bits.
#define SKIP_WORD(offset) \
	MOVQ    offset(R13), R14; \
	NOTQ    R14;              \
	POPCNTQ R11, R15;         \
	MOVQ    DX, AX;           \
	SUBQ    R15, AX;          \
	CMOVQCC AX, DX;           \
	CMOVQCC R14, R11;         \
	LEAQ    64(R12), AX;      \
	CMOVQCC AX, R12

// func countBeforeBMI2(buckets []uint32, samples, bits *byte)
TEXT ·countBeforeBMI2(SB), NOSPLIT, $0-40
	MOVQ buckets_base+0(FP), DI
	MOVQ buckets_len+8(FP), CX
	MOVQ samples+24(FP), R8
	MOVQ bits+32(FP), SI
	JMP  check

loop:
	MOVL  (DI), BX
	MOVL  BX, R12
	SHRL  $6, R12
	JZ    sampled
	MOVL  -4(R8)(R12*4), R12

sampled:
	MOVL  BX, DX
	ANDL  $63, DX
	JZ    store
	ADDQ  BX, R12
	SUBQ  DX, R12        // the first bit of the sampled bucket
	DECQ  DX             // the rank of the zero that ends the previous bucket
	MOVQ  R12, R9
	ANDQ  $7, R9
	SUBQ  R9, R12
	MOVQ  R12, R13
	SHRQ  $3, R13
	ADDQ  SI, R13
	MOVQ  (R13), R11
	NOTQ  R11
	SHRXQ R9, R11, R11
	SHLXQ R9, R11, R11

skip:
	SKIP_WORD(8)
	SKIP_WORD(16)
	ADDQ    $16, R13
	POPCNTQ R11, R15
	CMPQ    DX, R15
	JCC     skip
	MOVL    $1, AX
	SHLXQ   DX, AX, AX
	PDEPQ   R11, AX, AX
	TZCNTQ  AX, AX
	LEAQ    1(R12)(AX*1), R12
	SUBQ    BX, R12

store:
	MOVL R12, (DI)
	ADDQ $4, DI

check:
	DECQ CX
	JGE  loop
	RET

// STORE_OFFSETS stores Y0 plus the offset of each set bit of the lowest byte of AX at DX, and moves on to the next byte.
#define STORE_OFFSETS \
	MOVBLZX   AX, CX;           \
	SHRQ      $8, AX;           \
	VPMOVZXBD (R10)(CX*8), Y2;  \
	VPADDD    Y0, Y2, Y2;       \
	VMOVDQU   Y2, (DX);         \
	VPADDD    Y7, Y0, Y0;       \
	POPCNTL   CX, CX;           \
	LEAQ      (DX)(CX*4), DX

// func decodePositionsAVX2(values []uint32, data *byte, bit, lowBit, bucket, width uint64, offsets *[256][8]byte)
TEXT ·decodePositionsAVX2(SB), NOSPLIT, $0-72
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), R8
	LEAQ         (DI)(R8*4), R8
	MOVQ         data+24(FP), R9
	MOVQ         offsets+64(FP), R10
	VPMOVZXBD    (255*8)(R10), Y1      // the index of each lane
	MOVL         $8, AX
	VMOVD        AX, X7
	VPBROADCASTD X7, Y7

	// The first pass stores the offset of each set bit, plus the first bucket.
	MOVQ         bit+32(FP), SI
	MOVQ         SI, R11
	ANDQ         $7, R11
	SHRQ         $3, SI
	ADDQ         R9, SI
	VMOVQ        bucket+48(FP), X0
	VPBROADCASTD X0, Y0
	MOVQ         DI, DX

word:
	SHRXQ R11, (SI), AX
	STORE_OFFSETS
	STORE_OFFSETS
	STORE_OFFSETS
	STORE_OFFSETS
	ADDQ  $4, SI
	CMPQ  DX, R8
	JCS   word

	// The second pass subtracts each index, which leaves the bucket, and adds the low bits. Each half of a
	// vector is loaded from the byte of its first lane.
	MOVQ         lowBit+40(FP), SI
	MOVQ         SI, CX
	ANDQ         $7, CX
	SHRQ         $3, SI
	ADDQ         R9, SI
	MOVQ         width+56(FP), BX
	LEAQ         (CX)(BX*4), DX
	MOVQ         DX, AX
	ANDQ         $7, AX
	SHRQ         $3, DX
	VMOVQ        BX, X2
	VPBROADCASTD X2, X3
	VPMULLD      X1, X3, X3
	VMOVD        CX, X4
	VMOVD        AX, X5
	VPBROADCASTD X4, X4
	VPBROADCASTD X5, X5
	VPADDD       X3, X4, X4
	VPADDD       X3, X5, X5
	VINSERTI128  $1, X5, Y4, Y4    // the bit offset of each lane's low bits
	VPSRLD       $3, Y4, Y5
	VPSLLD       $3, Y5, Y6
	VPSUBD       Y6, Y4, Y4        // its remainder
	VPBROADCASTB (255*8+1)(R10), Y6
	VPMULLD      Y6, Y5, Y5
	VPBROADCASTD (255*8)(R10), Y6
	VPADDD       Y6, Y5, Y5        // the four bytes that hold them
	VPCMPEQD     Y6, Y6, Y6
	VPSLLD       X2, Y6, Y6        // the high bits

group:
	VMOVDQU     (SI), X8
	VINSERTI128 $1, (SI)(DX*1), Y8, Y8
	VPSHUFB     Y5, Y8, Y8
	VPSRLVD     Y4, Y8, Y8
	VPANDN      Y8, Y6, Y8
	VMOVDQU     (DI), Y9
	VPSUBD      Y1, Y9, Y9
	VPSLLD      X2, Y9, Y9
	VPOR        Y8, Y9, Y9
	VMOVDQU     Y9, (DI)
	VPADDD      Y7, Y1, Y1
	ADDQ        BX, SI
	ADDQ        $32, DI
	CMPQ        DI, R8
	JCS         group
	VZEROUPPER
	RET

// func selectByBitmapAVX2(positions []uint32, bitmap *byte, offset, shift uint32, indexes *[256][8]byte) (count int)
TEXT ·selectByBitmapAVX2(SB), NOSPLIT, $0-56
	MOVQ         positions_base+0(FP), SI
	MOVQ         positions_len+8(FP), CX
	MOVQ         SI, DI
	MOVQ         bitmap+24(FP), R8
	MOVL         offset+32(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	MOVL         shift+36(FP), AX
	VMOVD        AX, X1
	MOVQ         indexes+40(FP), R9
	VPCMPEQD     Y2, Y2, Y2
	VPSRLD       $27, Y2, Y2
	XORL         DX, DX
	JMP          check

loop:
	VMOVDQU    (SI), Y3
	VPSUBD     Y0, Y3, Y4
	VPSRLD     X1, Y4, Y4
	VPSRLD     $5, Y4, Y5
	VPCMPEQD   Y6, Y6, Y6
	VPXOR      Y7, Y7, Y7
	VPGATHERDD Y6, (R8)(Y5*4), Y7
	VPANDN     Y2, Y4, Y4
	VPSLLVD    Y4, Y7, Y7         // each position's bit becomes the sign
	VMOVMSKPS  Y7, AX
	VPMOVZXBD  (R9)(AX*8), Y4
	VPERMD     Y3, Y4, Y3
	VMOVDQU    Y3, (DI)(DX*4)
	POPCNTL    AX, AX
	ADDQ       AX, DX
	ADDQ       $32, SI

check:
	SUBQ $8, CX
	JGE  loop
	MOVQ DX, count+48(FP)
	VZEROUPPER
	RET

// func selectByBitmapAVX512(positions []uint32, bitmap []byte, offset, shift uint32) (count int)
//
// Close positions find their bits in two registers, which takes a fraction of the time of a gather.
TEXT ·selectByBitmapAVX512(SB), NOSPLIT, $0-64
	MOVQ         positions_base+0(FP), SI
	MOVQ         positions_len+8(FP), CX
	MOVQ         SI, DI
	MOVQ         bitmap_base+24(FP), R8
	MOVQ         bitmap_len+32(FP), R9
	SHRQ         $2, R9
	SUBQ         $32, R9                  // the last element from which two registers can be loaded
	MOVL         offset+48(FP), R10
	VPBROADCASTD R10, Z0
	MOVL         shift+52(FP), R11
	VPBROADCASTD R11, Z1
	ADDL         $5, R11
	MOVL         $32, AX
	VPBROADCASTD AX, Z2
	MOVL         $1, AX
	VPBROADCASTD AX, Z8
	XORL         DX, DX

loop:
	VMOVDQU32    (SI), Z3
	VPSUBD       Z0, Z3, Z4
	VPSRLVD      Z1, Z4, Z4
	VPSRLD       $5, Z4, Z5
	MOVL         (SI), AX
	SUBL         R10, AX
	SHRXQ        R11, AX, AX
	CMPQ         AX, R9
	JG           gather
	VPBROADCASTD AX, Z6
	VPSUBD       Z6, Z5, Z6
	VPCMPUD      $5, Z2, Z6, K1           // not below 32
	KORTESTW     K1, K1
	JNZ          gather
	VMOVDQU32    (R8)(AX*4), Z7
	VPERMT2D     64(R8)(AX*4), Z6, Z7

select:
	VPRORVD       Z4, Z7, Z7
	VPTESTMD      Z8, Z7, K1
	VPCOMPRESSD.Z Z3, K1, Z3
	VMOVDQU32     Z3, (DI)(DX*4)
	KMOVW         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	ADDQ          $64, SI
	SUBQ          $16, CX
	JG            loop
	MOVQ          DX, count+56(FP)
	VZEROUPPER
	RET

gather:
	KXNORW     K1, K1, K1
	VPXORD     Z7, Z7, Z7
	VPGATHERDD (R8)(Z5*4), K1, Z7
	JMP        select
