#include "go_asm.h"
#include "textflag.h"

// func collectFieldsAVX2(positions []uint32, ranks []passageRank, passages *passage, fields *fieldPosting) (fieldCount int, passageCount uint32)
//
// Lane 0 of each vector follows the last passage with an even number, and lane 1 the last with an odd number.
// X4 has their ends, X5 their frequencies, and X6 the negated number of passages with an occurrence.
TEXT ·collectFieldsAVX2(SB), NOSPLIT, $0-76
	MOVQ  positions_base+0(FP), SI
	MOVQ  positions_len+8(FP), CX
	LEAQ  (SI)(CX*4), CX
	MOVQ  ranks_base+24(FP), R8
	MOVQ  ranks_len+32(FP), R13
	DECQ  R13
	MOVQ  passages+48(FP), R9
	MOVQ  fields+56(FP), DI
	MOVQ  $-1, R10                 // the current fieldPosting
	MOVQ  $-1, R11                 // its field
	XORL  R12, R12                 // fieldCount
	VPXOR X4, X4, X4
	VPXOR X5, X5, X5
	VPXOR X6, X6, X6

loop:
	// The tables of a large segment exceed the CPU's caches. These prefetches also cover the next terms.
	MOVL       (4*const_collectLookahead)(SI), AX
	SHRL       $5, AX
	PREFETCHT0 (R8)(AX*8)
	MOVL       (2*const_collectLookahead)(SI), AX
	SHRL       $5, AX
	CMPL       AX, R13
	CMOVLHI    R13, AX
	MOVL       passageRank_countBefore(R8)(AX*8), AX
	ADDL       AX, AX
	PREFETCHT0 (R9)(AX*8)
	PREFETCHT0 -passage__size(R9)(AX*8)

	// AX is the offset of the last passage that starts at or before the position.
	MOVL    (SI), AX
	MOVL    AX, BX
	SHRL    $5, BX
	NOTL    AX
	SHLXL   AX, passageRank_starts(R8)(BX*8), AX
	POPCNTL AX, AX
	ADDL    passageRank_countBefore(R8)(BX*8), AX
	SHLQ    $4, AX
	MOVL    passage_field(R9)(AX*1), DX

	// X2 and X3 get the ends and the densities of that passage and the previous one.
	LEAQ       -passage__size(AX), BX
	ANDQ       $~passage__size, AX
	ORQ        $passage__size, BX
	VMOVDQU    passage_density(R9)(AX*1), X0
	VPUNPCKHDQ passage_density(R9)(BX*1), X0, X2
	VPUNPCKLDQ passage_density(R9)(BX*1), X0, X3

	VPBROADCASTD (SI), X0
	VPCMPGTD     X0, X2, X0 // The passage contains the position.
	VPCMPEQD     X2, X4, X1 // The passage is that of the previous position.
	VMOVDQA      X2, X4
	VPAND        X1, X5, X5
	VPSUBD       X0, X5, X5
	VPANDN       X0, X1, X1
	VPADDD       X1, X6, X6

	// AX is the higher density.
	VMOVQ     X0, X0
	VPAND     X0, X3, X3
	VCVTDQ2PS X5, X0
	VMULPS    X3, X0, X0
	VPSRLQ    $32, X0, X1
	VPMAXSD   X1, X0, X0
	VMOVD     X0, AX

	SUBQ    DX, R11
	SHRQ    $63, R11
	ADDQ    R11, R12
	MOVQ    DX, R11
	SHLQ    $32, DX
	ORQ     DX, AX
	CMPQ    AX, R10
	CMOVQGT AX, R10
	MOVQ    R10, -8(DI)(R12*8)
	ADDQ    $4, SI
	CMPQ    SI, CX
	JB      loop

	VMOVD   X6, AX
	VPEXTRD $1, X6, BX
	ADDL    BX, AX
	NEGL    AX
	MOVQ    R12, fieldCount+64(FP)
	MOVL    AX, passageCount+72(FP)
	RET
