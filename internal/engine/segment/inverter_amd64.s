#include "go_asm.h"
#include "textflag.h"

#define PREFETCH_COUNT(index) \
	MOVL       (4*(const_inversionLookahead+index))(SI), AX \
	ANDL       $const_termMask, AX                          \
	PREFETCHT0 4(R8)(AX*4)

#define COUNT_OCCURRENCE(index) \
	PREFETCH_COUNT(index)    \
	MOVL (4*index)(SI), AX   \
	INCL AX                  \
	ANDL $const_termMask, AX \
	INCL (R8)(AX*4)

// func countOccurrencesAMD64(occurrences []occurrence, counts *uint32)
TEXT ·countOccurrencesAMD64(SB), NOSPLIT, $0-32
	MOVQ occurrences_base+0(FP), SI
	MOVQ occurrences_len+8(FP), CX
	MOVQ counts+24(FP), R8

loop:
	PREFETCHT0 2048(SI)
	COUNT_OCCURRENCE(0)
	COUNT_OCCURRENCE(1)
	COUNT_OCCURRENCE(2)
	COUNT_OCCURRENCE(3)
	ADDQ       $16, SI
	SUBQ       $4, CX
	JGT        loop
	RET

// ASSIGN_INDEX advances the position in DX, and puts it into the ring with its index, whose element it prefetches.
#define ASSIGN_INDEX(index) \
	PREFETCH_COUNT(index)                  \
	MOVL       (4*index)(SI), AX           \
	LEAL       1(AX), BX                   \
	ANDL       $const_termMask, BX         \
	SARL       $const_termBits, AX         \
	LEAL       1(DX)(AX*1), DX             \
	MOVL       (R8)(BX*4), AX              \
	PREFETCHT0 (DI)(AX*4)                  \
	MOVL       AX, (8*index)(R9)(R10*8)    \
	MOVL       DX, (8*index+4)(R9)(R10*8)  \
	INCL       AX                          \
	MOVL       AX, (R8)(BX*4)

#define STORE_POSITION(index) \
	MOVL (8*index)(R9)(R10*8), AX   \
	MOVL (8*index+4)(R9)(R10*8), BX \
	MOVL BX, (DI)(AX*4)

#define STORE_POSITIONS \
	STORE_POSITION(0) \
	STORE_POSITION(1) \
	STORE_POSITION(2) \
	STORE_POSITION(3)

// func scatterPositionsAMD64(occurrences []occurrence, counts, positions *uint32, position uint32) (last uint32)
//
// Each position waits in a ring of inversionLookahead elements at R9, until its cache line has arrived. R10 is the oldest one.
TEXT ·scatterPositionsAMD64(SB), NOSPLIT, $512-52
	MOVQ occurrences_base+0(FP), SI
	MOVQ occurrences_len+8(FP), CX
	LEAQ (SI)(CX*4), CX
	MOVQ counts+24(FP), R8
	MOVQ positions+32(FP), DI
	MOVL position+40(FP), DX
	LEAQ ring-512(SP), R9
	XORL R10, R10
	LEAQ (4*const_inversionLookahead)(SI), R11

assign:
	PREFETCHT0 2048(SI)
	ASSIGN_INDEX(0)
	ASSIGN_INDEX(1)
	ASSIGN_INDEX(2)
	ASSIGN_INDEX(3)
	ADDL       $4, R10
	ANDL       $(const_inversionLookahead-1), R10
	ADDQ       $16, SI
	CMPQ       SI, R11
	JB         assign
	STORE_POSITIONS
	CMPQ       SI, CX
	JB         assign
	XORL       R10, R10

drain:
	STORE_POSITIONS
	ADDL $4, R10
	CMPL R10, $const_inversionLookahead
	JB   drain
	MOVL DX, last+48(FP)
	RET
