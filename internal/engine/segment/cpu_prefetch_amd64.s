#include "textflag.h"

// func prefetchAddresses(addresses []*byte)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  check

loop:
	MOVQ       (SI), AX
	PREFETCHT1 (AX)
	ADDQ       $8, SI

check:
	DECQ CX
	JGE  loop
	RET

// func prefetchIndexed(base *byte, indexes []uint32, shift, size uint)
TEXT ·prefetchIndexed(SB), NOSPLIT, $0-48
	MOVQ base+0(FP), DI
	MOVQ indexes_base+8(FP), SI
	MOVQ indexes_len+16(FP), BX
	MOVQ shift+32(FP), CX
	MOVQ size+40(FP), DX
	JMP  check

loop:
	MOVL       (SI), AX
	SHRL       CX, AX
	IMULQ      DX, AX
	PREFETCHT1 (DI)(AX*1)
	ADDQ       $4, SI

check:
	DECQ BX
	JGE  loop
	RET

// func prefetchPart(base *byte, offset, size uint)
TEXT ·prefetchPart(SB), NOSPLIT, $0-24
	MOVQ base+0(FP), AX
	ADDQ offset+8(FP), AX
	MOVQ size+16(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

loop:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JCS        loop
	RET
