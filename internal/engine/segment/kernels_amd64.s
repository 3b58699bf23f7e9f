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

// func markChampionsAVX2(words []uint64, entries []byte, width uint64, titleStep, chunkStep, minBound float32)
TEXT ·markChampionsAVX2(SB), NOSPLIT, $0-68
	MOVQ         words_base+0(FP), DI
	MOVQ         entries_base+24(FP), SI
	MOVQ         entries_len+32(FP), CX
	VMOVQ        width+48(FP), X0
	VBROADCASTSS titleStep+56(FP), Y1
	VBROADCASTSS chunkStep+60(FP), Y2
	VBROADCASTSS minBound+64(FP), Y3
	VPCMPEQD     Y4, Y4, Y4
	VPSLLD       X0, Y4, Y4              // the bits above one impact
	JMP          check

loop:
	VMOVDQU   (SI), Y5
	VPSRLD    X0, Y5, Y6
	VPANDN    Y5, Y4, Y5
	VPANDN    Y6, Y4, Y6
	VCVTDQ2PS Y5, Y5
	VCVTDQ2PS Y6, Y6
	VMULPS    Y2, Y5, Y5
	VMULPS    Y1, Y6, Y6
	VADDPS    Y5, Y6, Y5
	VCMPPS    $2, Y5, Y3, Y5 // minBound <= bound
	VMOVMSKPS Y5, AX
	MOVB      AX, (DI)
	ADDQ      $32, SI
	INCQ      DI
	SUBQ      $32, CX

check:
	TESTQ CX, CX
	JG    loop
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

// func decodePositionsAVX512(values []uint32, data *byte, bit, lowBit, bucket, width uint64, indexes *[64]byte)
TEXT ·decodePositionsAVX512(SB), NOSPLIT, $0-72
	MOVQ      values_base+0(FP), DI
	MOVQ      values_len+8(FP), R8
	LEAQ      (DI)(R8*4), R8
	MOVQ      data+24(FP), R9
	MOVQ      indexes+64(FP), AX
	VMOVDQU8  (AX), Z0
	VPMOVZXBD X0, Z1

	// The first pass stores the offset of each set bit, plus the first bucket.
	MOVQ bit+32(FP), SI
	MOVQ SI, CX
	ANDQ $7, CX
	SHRQ $3, SI
	ADDQ R9, SI
	MOVQ bucket+48(FP), BX
	SUBQ CX, BX
	MOVQ (SI), AX
	SHRQ CX, AX
	SHLQ CX, AX
	MOVQ DI, DX

word:
	KMOVQ        AX, K1
	VPCOMPRESSB.Z Z0, K1, Z2
	VPBROADCASTD BX, Z3
	POPCNTQ      AX, AX
	VPMOVZXBD    X2, Z4
	VPADDD       Z3, Z4, Z4
	VMOVDQU32    Z4, (DX)
	VEXTRACTI32X4 $1, Z2, X4
	VPMOVZXBD    X4, Z4
	VPADDD       Z3, Z4, Z4
	VMOVDQU32    Z4, 64(DX)
	VEXTRACTI32X4 $2, Z2, X4
	VPMOVZXBD    X4, Z4
	VPADDD       Z3, Z4, Z4
	VMOVDQU32    Z4, 128(DX)
	VEXTRACTI32X4 $3, Z2, X4
	VPMOVZXBD    X4, Z4
	VPADDD       Z3, Z4, Z4
	VMOVDQU32    Z4, 192(DX)
	LEAQ         (DX)(AX*4), DX
	ADDQ         $64, BX
	ADDQ         $8, SI
	MOVQ         (SI), AX
	CMPQ         DX, R8
	JCS          word

	// The second pass subtracts each index, which leaves the bucket, and adds the low bits.
	MOVQ         lowBit+40(FP), SI
	MOVQ         SI, CX
	ANDQ         $7, CX
	SHRQ         $3, SI
	ADDQ         R9, SI
	MOVQ         width+56(FP), BX
	VPBROADCASTD BX, Z2
	VPBROADCASTD CX, Z3
	VPMULLD      Z1, Z2, Z4
	VPADDD       Z3, Z4, Z4           // the bit offset of each lane's low bits
	VPSRLD       $3, Z4, Z5
	VPSLLD       $3, Z5, Z6
	VPSUBD       Z6, Z4, Z4           // its remainder
	MOVL         $0x01010101, AX
	VPBROADCASTD AX, Z6
	VPMULLD      Z6, Z5, Z5
	VPBROADCASTD X0, Z6
	VPADDD       Z6, Z5, Z5           // the four bytes that hold them
	VPTERNLOGD   $0xff, Z6, Z6, Z6
	VPSLLD       $4, Z6, Z7           // -16
	VPSLLVD      Z2, Z6, Z6           // the high bits

group:
	VPERMB     (SI), Z5, Z8
	VPSRLVD    Z4, Z8, Z8
	VPANDND    Z8, Z6, Z8
	VMOVDQU32  (DI), Z9
	VPSUBD     Z1, Z9, Z9
	VPSLLVD    Z2, Z9, Z9
	VPORD      Z8, Z9, Z9
	VMOVDQU32  Z9, (DI)
	VPSUBD     Z7, Z1, Z1
	LEAQ       (SI)(BX*2), SI
	ADDQ       $64, DI
	CMPQ       DI, R8
	JCS        group
	VZEROUPPER
	RET

// func selectByGranuleAVX512(positions []uint32, granules *uint64, shift, lastGranule uint64) int
TEXT ·selectByGranuleAVX512(SB), NOSPLIT, $0-56
	MOVQ         positions_base+0(FP), SI
	MOVQ         positions_len+8(FP), CX
	MOVQ         granules+24(FP), BX
	VMOVQ        shift+32(FP), X0
	MOVQ         lastGranule+40(FP), AX
	VPBROADCASTD AX, Z1
	MOVL         $1, AX
	VPBROADCASTD AX, Z2
	MOVQ         SI, DI
	XORL         DX, DX
	JMP          check

loop:
	MOVL          $16, AX
	CMPQ          CX, AX
	CMOVQLT       CX, AX
	MOVL          $0xffff, R8
	BZHIL         AX, R8, AX
	KMOVW         AX, K1
	KMOVW         AX, K2
	VMOVDQU32.Z   (SI), K1, Z3
	VPSRLD        X0, Z3, Z4
	VPMINUD       Z1, Z4, Z4           // only a damaged position is higher
	VPSRLD        $5, Z4, Z5
	VPXORD        Z6, Z6, Z6
	VPGATHERDD    (BX)(Z5*4), K2, Z6
	VPRORVD       Z4, Z6, Z6
	VPTESTMD      Z2, Z6, K1
	VPCOMPRESSD.Z Z3, K1, Z3
	KMOVW         K1, AX
	POPCNTL       AX, AX
	BZHIL         AX, R8, R8
	KMOVW         R8, K1
	VMOVDQU32     Z3, K1, (DI)(DX*4)
	ADDQ          AX, DX
	ADDQ          $64, SI
	SUBQ          $16, CX

check:
	TESTQ CX, CX
	JG    loop
	MOVQ  DX, ret+48(FP)
	VZEROUPPER
	RET

#define COMPARE_FOUR(offset, mask) \
	VPCMPUD.BCST $4, (offset)(SI), Z0, mask;          \
	VPCMPUD.BCST $4, (offset+4)(SI), Z0, mask, mask;  \
	VPCMPUD.BCST $4, (offset+8)(SI), Z0, mask, mask;  \
	VPCMPUD.BCST $4, (offset+12)(SI), Z0, mask, mask

// func intersectAVX512(output, left, right []uint32) int
TEXT ·intersectAVX512(SB), NOSPLIT, $0-80
	MOVQ output_base+0(FP), R10
	MOVQ output_len+8(FP), R11
	MOVQ left_base+24(FP), DI
	MOVQ left_len+32(FP), R8
	LEAQ (DI)(R8*4), R8
	MOVQ right_base+48(FP), SI
	MOVQ right_len+56(FP), R9
	LEAQ (SI)(R9*4), R9
	XORL DX, DX

	// Each step compares 16 elements of one side with 16 of the other, and passes those that end first.
loop:
	VMOVDQU32 (DI), Z0
	COMPARE_FOUR(0, K1)
	COMPARE_FOUR(16, K2)
	COMPARE_FOUR(32, K3)
	COMPARE_FOUR(48, K4)
	KANDW     K1, K2, K1
	KANDW     K3, K4, K3
	KANDW     K1, K3, K1
	KORTESTW  K1, K1
	JCS       advance
	KNOTW     K1, K1
	VPCOMPRESSD.Z Z0, K1, Z0
	VMOVDQU32 Z0, (R10)(DX*4)
	KMOVW     K1, AX
	POPCNTL   AX, AX
	ADDQ      AX, DX
	CMPQ      DX, R11
	JCC       done

advance:
	MOVL    60(DI), AX
	LEAQ    64(DI), BX
	LEAQ    64(SI), CX
	CMPL    AX, 60(SI)
	CMOVQLS BX, DI
	CMOVQCC CX, SI
	CMPQ    DI, R8
	JCC     done
	CMPQ    SI, R9
	JCS     loop

done:
	MOVQ DX, ret+72(FP)
	VZEROUPPER
	RET

// func prefetchBytes(data []byte)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX

loop:
	PREFETCHT1 (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         loop
	RET
