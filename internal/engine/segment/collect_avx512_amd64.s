#include "go_asm.h"
#include "textflag.h"

// laneIndexes holds 0 to 15.
DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
DATA laneIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $16

// interleavedIndexes holds 0, 16, 1, 17 and so on, up to 15, 31.
DATA interleavedIndexes<>+0(SB)/8, $0x1303120211011000
DATA interleavedIndexes<>+8(SB)/8, $0x1707160615051404
DATA interleavedIndexes<>+16(SB)/8, $0x1b0b1a0a19091808
DATA interleavedIndexes<>+24(SB)/8, $0x1f0f1e0e1d0d1c0c
GLOBL interleavedIndexes<>(SB), RODATA|NOPTR, $32

#define BROADCAST(value, result) \
	MOVL         $value, AX \
	VPBROADCASTD AX, result

// MASK_LANES sets R13 and K7 to the lanes below a positive count.
#define MASK_LANES(count) \
	MOVL    $16, AX      \
	CMPQ    count, AX    \
	CMOVQLT count, AX    \
	MOVL    $-1, R13     \
	BZHIL   AX, R13, R13 \
	KMOVW   R13, K7

// LOAD_ROWS loads 16 bytes of table at each of the offsets first, first+4, first+8 and first+12 that DX points to. That takes a third
// of the micro-operations of gather instructions.
#define LOAD_ROWS(table, first, low, result) \
	MOVL         (4*first)(DX), AX                 \
	VMOVDQU      (table)(AX*1), low                \
	MOVL         (4*first+16)(DX), AX              \
	VINSERTI32X4 $1, (table)(AX*1), result, result \
	MOVL         (4*first+32)(DX), AX              \
	VINSERTI32X4 $2, (table)(AX*1), result, result \
	MOVL         (4*first+48)(DX), AX              \
	VINSERTI32X4 $3, (table)(AX*1), result, result

#define LOAD_SIXTEEN_ROWS(table) \
	LOAD_ROWS(table, 0, X0, Z0) \
	LOAD_ROWS(table, 1, X1, Z1) \
	LOAD_ROWS(table, 2, X2, Z2) \
	LOAD_ROWS(table, 3, X3, Z3)

// SELECT_RUN_ENDS takes the lanes that start a run, and sets K5 to the last lane of each run. R12 counts the runs, and BX becomes
// the count up to the run of lane 0. A run that continues in the next vector is thereby written again, at the same index.
#define SELECT_RUN_ENDS(starts) \
	KMOVW   starts, AX \
	MOVL    AX, BX     \
	ANDL    $1, BX     \
	ADDQ    R12, BX    \
	POPCNTL AX, R14    \
	ADDQ    R14, R12   \
	LEAL    1(R13), R14 \
	ORL     R14, AX    \
	SHRL    $1, AX     \
	KMOVW   AX, K5

// RAISE_DENSITIES raises each density in Z2 to that of the lane distance before it, if their fields in Z1 are equal.
#define RAISE_DENSITIES(distance) \
	VALIGND  $(16-distance), Z27, Z1, Z4 \
	VPCMPEQD Z4, Z1, K3                  \
	VALIGND  $(16-distance), Z28, Z2, Z5 \
	VPMAXSD  Z5, Z2, K3, Z2

// PREFETCH_RANK also covers the next terms.
#define PREFETCH_RANK(lane) \
	MOVL       (4*(const_collectLookahead-16+lane))(BX), AX \
	SHRL       $5, AX                                       \
	PREFETCHT0 (R8)(AX*8)

#define PREFETCH_RANKS(first) \
	PREFETCH_RANK(first)   \
	PREFETCH_RANK(first+1) \
	PREFETCH_RANK(first+2) \
	PREFETCH_RANK(first+3)

#define BLOCK_LENGTH 256

// func collectFieldsAVX512(positions []uint32, ranks *passageRank, passages *passage, fields *fieldPosting) (fieldCount int, passageCount uint32)
//
// A run is the positions with the same last passage. A position's index in its run gives the frequency in that passage so far. Those that are
// also in the previous passage start the run, and their frequency there continues that of the previous run.
// Z24 to Z28 keep the previous vector's passages, frequencies, lengths of previous runs, fields and densities.
TEXT ·collectFieldsAVX512(SB), 0, $1088-60
	MOVQ      positions_base+0(FP), SI
	MOVQ      positions_len+8(FP), CX
	MOVQ      ranks+24(FP), R8
	MOVQ      passages+32(FP), R9
	SUBQ      $4, R9                          // A row starts with the end of the previous passage.
	MOVQ      fields+40(FP), DI
	XORL      R12, R12
	XORL      R15, R15                        // passageCount
	VPMOVZXBD laneIndexes<>(SB), Z16
	BROADCAST(1, Z8)
	VPADDD    Z8, Z16, Z17                    // The lane plus 1.
	VPSLLVD   Z17, Z8, Z18
	VPSUBD    Z8, Z18, Z18                    // The bits up to the lane.
	VPSUBD    Z17, Z8, Z16                    // The negated lane.
	BROADCAST(47, Z19)
	BROADCAST(passage__size, Z20)
	BROADCAST(31, Z21)
	VPMOVZXBD interleavedIndexes<>(SB), Z22
	VPMOVZXBD interleavedIndexes<>+16(SB), Z23
	VPXORD    Z24, Z24, Z24
	VPXORD    Z25, Z25, Z25
	VPXORD    Z26, Z26, Z26
	BROADCAST(-1, Z27)
	VPXORD    Z28, Z28, Z28

	// The first loop stores the offset of each position's last passage. In a loop of their own, the cache misses overlap.
block:
	LEAQ    63(SP), R11
	ANDQ    $-64, R11
	MOVQ    R11, DX
	MOVL    $BLOCK_LENGTH, R10
	CMPQ    CX, R10
	CMOVQLT CX, R10
	MOVQ    SI, BX

rank:
	PREFETCHT0 2048(BX)
	PREFETCH_RANKS(0)
	PREFETCH_RANKS(4)
	PREFETCH_RANKS(8)
	PREFETCH_RANKS(12)
	MASK_LANES(R10)
	VMOVDQU32.Z (BX), K7, Z6
	VPSRLD      $5, Z6, Z7
	VPSLLD      $3, Z7, Z7
	VMOVDQA32   Z7, (DX)
	LOAD_SIXTEEN_ROWS(R8)
	VPUNPCKLDQ  Z1, Z0, Z4
	VPUNPCKLDQ  Z3, Z2, Z5
	VPUNPCKLQDQ Z5, Z4, Z0
	VPUNPCKHQDQ Z5, Z4, Z1
	VPANDND     Z21, Z6, Z6
	VPSLLVD     Z6, Z1, Z1
	VPOPCNTD    Z1, Z1
	VPADDD      Z1, Z0, Z0
	VPSLLD      $4, Z0, Z0
	VMOVDQA32   Z0, (DX)
	ADDQ        $64, BX
	ADDQ        $64, DX
	SUBQ        $16, R10
	JGT         rank
	MOVQ        DX, R10
	MOVQ        R11, DX

count:
	MASK_LANES(CX)
	LOAD_SIXTEEN_ROWS(R9)
	VPUNPCKLDQ  Z1, Z0, Z4
	VPUNPCKLDQ  Z3, Z2, Z5
	VPUNPCKHDQ  Z1, Z0, Z6
	VPUNPCKHDQ  Z3, Z2, Z7
	VPUNPCKLQDQ Z5, Z4, Z0 // the ends of the previous passages
	VPUNPCKHQDQ Z5, Z4, Z1 // the fields
	VPUNPCKLQDQ Z7, Z6, Z2 // the densities
	VPUNPCKHQDQ Z7, Z6, Z3 // the previous densities

	// K1 has the starts of runs, K2 the lanes whose passage follows that of the lane before, and K3 the positions in two passages.
	VMOVDQA32 (DX), Z4
	VALIGND   $15, Z24, Z4, Z5
	VMOVDQA32 Z4, Z24
	VPCMPD    $4, Z5, Z4, K7, K1
	VPADDD    Z20, Z5, Z5
	VPCMPEQD  Z5, Z4, K2
	VPCMPUD   $6, (SI), Z0, K7, K3
	KANDNW    K3, K2, K4
	KANDW     K1, K4, K4
	KUNPCKWD  K1, K4, K4
	KMOVD     K4, AX
	POPCNTL   AX, AX
	ADDL      AX, R15

	// Z4 selects the start of each lane's run, or the last lane of the previous vector.
	VPBROADCASTMW2D K1, Z4
	VPANDD          Z18, Z4, Z4
	VPLZCNTD        Z4, Z4
	VPSUBD          Z4, Z19, Z4
	VMOVDQA32       Z25, Z6
	VPERMT2D        Z16, Z4, Z25
	VPADDD          Z17, Z25, Z25
	VALIGND.Z       $15, Z6, Z25, K2, Z6
	VPERMT2D        Z6, Z4, Z26
	VPADDD          Z25, Z26, Z6
	VCVTDQ2PS       Z25, Z5
	VCVTDQ2PS       Z6, Z6
	VMULPS          Z5, Z2, Z2
	VMULPS          Z6, Z3, Z3
	VPMAXSD         Z3, Z2, K3, Z2

	RAISE_DENSITIES(1)
	KANDNW K7, K3, K4
	RAISE_DENSITIES(2)
	RAISE_DENSITIES(4)
	RAISE_DENSITIES(8)
	RAISE_DENSITIES(16)
	VMOVDQA32 Z1, Z27
	VMOVDQA32 Z2, Z28

	SELECT_RUN_ENDS(K4)
	VPCOMPRESSD Z1, K5, Z1
	VPCOMPRESSD Z2, K5, Z2
	VMOVDQA32   Z2, Z3
	VPERMT2D    Z1, Z22, Z2
	VPERMT2D    Z1, Z23, Z3
	VMOVDQU32   Z2, -8(DI)(BX*8)
	VMOVDQU32   Z3, 56(DI)(BX*8)
	ADDQ        $64, SI
	ADDQ        $64, DX
	SUBQ        $16, CX
	CMPQ        DX, R10
	JB          count
	TESTQ       CX, CX
	JGT         block

	MOVQ R12, fieldCount+48(FP)
	MOVL R15, passageCount+56(FP)
	VZEROUPPER
	RET

// FIND_MINIMUM sets AX to the least of the 16-bit values in the lanes of vector.
#define FIND_MINIMUM(vector) \
	VPMOVDW      vector, Y0 \
	VEXTRACTI128 $1, Y0, X1 \
	VPMINUW      X1, X0, X0 \
	VPHMINPOSUW  X0, X0     \
	VPEXTRW      $0, X0, AX

// func convertFieldsAVX512(fields []fieldPosting, documents *uint32, impacts *Impacts, isBM25 bool) (summary impactSummary)
//
// Z24 and Z25 keep the previous vector's documents and impacts. Z26 to Z28 have the summary's extremes.
TEXT ·convertFieldsAVX512(SB), NOSPLIT, $0-68
	MOVQ      fields_base+0(FP), SI
	MOVQ      fields_len+8(FP), CX
	MOVQ      documents+24(FP), DI
	MOVQ      impacts+32(FP), R8
	MOVBLZX   isBM25+40(FP), R9
	XORL      R12, R12
	XORL      R15, R15               // titleCount
	BROADCAST(1, Z18)
	VPMOVZXBD laneIndexes<>(SB), Z16
	VPADDD    Z16, Z16, Z16
	VPADDD    Z18, Z16, Z17
	BROADCAST(const_MaxImpact, Z21)
	VCVTDQ2PS Z18, Z19
	VCVTDQ2PS Z21, Z20
	BROADCAST(-1, Z24)
	VPXORD    Z25, Z25, Z25
	VPXORD    Z26, Z26, Z26
	VMOVDQA32 Z21, Z27
	VPXORD    Z28, Z28, Z28

loop:
	MASK_LANES(CX)
	KSHIFTRW    $8, K7, K6
	VMOVDQU64.Z (SI), K7, Z1
	VMOVDQU64.Z 64(SI), K6, Z2
	VMOVDQA32   Z1, Z0
	VPERMT2D    Z2, Z16, Z0    // the densities
	VPERMT2D    Z2, Z17, Z1    // the fields
	TESTL       R9, R9
	JZ          root
	VADDPS      Z19, Z0, Z2
	VDIVPS      Z2, Z0, Z0
	JMP         round

root:
	VSQRTPS Z0, Z0
	VMINPS  Z19, Z0, Z0

round:
	VMULPS           Z20, Z0, Z0
	VCVTPS2DQ.RU_SAE Z0, Z0

	// K1 has the bodies, and K2 the titles.
	VPTESTMD Z18, Z1, K1
	KANDNW   K7, K1, K2
	KMOVW    K2, AX
	POPCNTL  AX, AX
	ADDL     AX, R15
	VPMAXSD  Z0, Z26, K2, Z26
	VPMINSD  Z0, Z27, K1, Z27
	VPMAXSD  Z0, Z28, K1, Z28

	// A lane with the document of the lane before is a body after its title.
	VPSRLD    $1, Z1, Z1
	VALIGND   $15, Z24, Z1, Z2
	VPCMPEQD  Z2, Z1, K3
	KANDNW    K7, K3, K4
	VALIGND.Z $15, Z25, Z0, K3, Z2
	VMOVDQA32 Z1, Z24
	VMOVDQA32 Z0, Z25
	VPSLLD    $8, Z0, K1, Z0
	VPORD     Z2, Z0, Z0

	SELECT_RUN_ENDS(K4)
	VPCOMPRESSD Z1, K5, Z1
	VPCOMPRESSD Z0, K5, Z0
	VPMOVDW     Z0, Y0
	VMOVDQU32   Z1, -4(DI)(BX*4)
	VMOVDQU     Y0, -2(R8)(BX*2)
	ADDQ        $128, SI
	SUBQ        $16, CX
	JGT         loop

	MOVL   R12, summary_documentCount+48(FP)
	MOVL   R15, summary_titleCount+52(FP)
	VPXORD Z21, Z26, Z26
	FIND_MINIMUM(Z26)
	XORL   $const_MaxImpact, AX
	MOVL   AX, summary_maxTitle+56(FP)
	FIND_MINIMUM(Z27)
	MOVL   AX, summary_minChunk+60(FP)
	VPXORD Z21, Z28, Z28
	FIND_MINIMUM(Z28)
	XORL   $const_MaxImpact, AX
	MOVL   AX, summary_maxChunk+64(FP)
	VZEROUPPER
	RET
