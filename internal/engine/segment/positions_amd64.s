#include "go_asm.h"
#include "textflag.h"

// func setBucketBitsBMI2(buckets *byte, positions []uint32, width uint)
TEXT ·setBucketBitsBMI2(SB), NOSPLIT, $0-40
	MOVQ buckets+0(FP), DI
	MOVQ positions_base+8(FP), SI
	MOVQ positions_len+16(FP), R8
	MOVQ width+32(FP), R9
	XORL CX, CX
	XORL DX, DX                  // the current word
	XORL R10, R10                // its index
	XORL R11, R11
	MOVL $1, R12

loop:
	MOVL    (SI)(CX*4), AX
	SHRXQ   R9, AX, AX
	ADDQ    CX, AX
	MOVQ    AX, BX
	SHRQ    $6, BX
	CMPQ    BX, R10
	CMOVQNE R11, DX
	SHLXQ   AX, R12, AX
	ORQ     AX, DX
	MOVQ    DX, (DI)(BX*8)
	MOVQ    BX, R10
	INCQ    CX
	CMPQ    CX, R8
	JB      loop
	RET

// func putValuesBMI2(buffer *byte, values []uint32, width, bitCount uint, pending uint64)
TEXT ·putValuesBMI2(SB), NOSPLIT, $0-56
	MOVQ  values_base+8(FP), SI
	MOVQ  values_len+16(FP), R8
	MOVQ  width+32(FP), R9
	MOVQ  bitCount+40(FP), CX
	MOVQ  pending+48(FP), DX
	MOVQ  CX, DI
	SHRQ  $3, DI
	ADDQ  buffer+0(FP), DI
	ANDL  $7, CX
	MOVQ  $-1, AX
	BZHIQ R9, AX, R10
	RORXQ $32, R10, AX
	ORQ   AX, R10
	JMP   check

pair:
	MOVQ  (SI), AX
	PEXTQ R10, AX, AX
	SHLXQ CX, AX, AX
	ORQ   AX, DX
	MOVQ  DX, (DI)
	LEAL  (CX)(R9*2), BX
	MOVL  BX, CX
	ANDL  $56, BX
	SHRXQ BX, DX, DX
	SHRL  $3, BX
	ADDQ  BX, DI
	ANDL  $7, CX
	ADDQ  $8, SI

check:
	SUBQ  $2, R8
	JGE   pair
	TESTB $1, R8
	JZ    done
	BZHIL R9, (SI), AX
	SHLXQ CX, AX, AX
	ORQ   AX, DX
	MOVQ  DX, (DI)

done:
	RET

// laneIndexes holds 0 to 15.
DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
DATA laneIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $16

// func setBucketBitsAVX512(buckets *byte, positions []uint32, width uint)
TEXT ·setBucketBitsAVX512(SB), NOSPLIT, $0-40
	MOVQ         buckets+0(FP), DI
	MOVQ         positions_base+8(FP), SI
	MOVQ         positions_len+16(FP), R8
	MOVQ         width+32(FP), R9
	VPBROADCASTD R9, Z8
	VPMOVZXBD    laneIndexes<>(SB), Z9
	MOVL         $16, AX
	VPBROADCASTD AX, Z10
	MOVL         $1, AX
	VPBROADCASTQ AX, Z11
	VPSLLQ       $6, Z11, Z12
	XORL         CX, CX

	// Z0 and Z1 have the indexes of 16 bits. AX goes from the word of the first to that of the last, which is BX.
vector:
	VMOVDQU32     (SI)(CX*4), Z0
	VPSRLVD       Z8, Z0, Z0
	VPADDD        Z9, Z0, Z0
	VPADDD        Z10, Z9, Z9
	SHRXL         R9, (SI)(CX*4), AX
	SHRXL         R9, 60(SI)(CX*4), BX
	ADDL          CX, AX
	LEAL          15(BX)(CX*1), BX
	ANDL          $-64, AX
	VPBROADCASTD  AX, Z1
	VPSUBD        Z1, Z0, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VPMOVZXDQ     Y0, Z0
	VPMOVZXDQ     Y1, Z1
	SHRL          $6, AX
	SHRL          $6, BX

	// A shift by a count outside 0 to 63 gives 0.
words:
	VPSLLVQ       Z0, Z11, Z2
	VPSLLVQ       Z1, Z11, Z3
	VPSUBQ        Z12, Z0, Z0
	VPSUBQ        Z12, Z1, Z1
	VPSLLVQ       Z0, Z11, Z4
	VPSLLVQ       Z1, Z11, Z5
	VPSUBQ        Z12, Z0, Z0
	VPSUBQ        Z12, Z1, Z1
	VPORQ         Z3, Z2, Z2
	VPORQ         Z5, Z4, Z4
	VPUNPCKLQDQ   Z4, Z2, Z3
	VPUNPCKHQDQ   Z4, Z2, Z5
	VPORQ         Z5, Z3, Z2
	VEXTRACTI64X4 $1, Z2, Y3
	VPOR          Y3, Y2, Y2
	VEXTRACTI128  $1, Y2, X3
	VPOR          X3, X2, X2
	VMOVQ         X2, DX
	ORQ           DX, (DI)(AX*8)
	VPEXTRQ       $1, X2, DX
	ORQ           DX, 8(DI)(AX*8)
	ADDL          $2, AX
	CMPL          AX, BX
	JLS           words
	ADDQ          $16, CX
	CMPQ          CX, R8
	JB            vector
	VZEROUPPER
	RET

// func putValuesAVX512(buffer *byte, values []uint32, width uint, plan *packingPlan, pending uint64)
//
// Each lane of 64 bits joins two values, and shifts them to their offset in a byte. Z1 has those of the previous vector.
TEXT ·putValuesAVX512(SB), NOSPLIT, $0-56
	MOVQ         buffer+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), R8
	MOVQ         width+32(FP), R9
	MOVQ         plan+40(FP), BX
	MOVQ         pending+48(FP), DX
	VPBROADCASTB DX, Z1
	MOVQ         $-1, DX
	BZHIQ        R9, DX, AX
	VPBROADCASTQ AX, Z8
	LEAQ         1(R9)(R9*1), AX
	BZHIQ        AX, DX, AX
	KMOVQ        AX, K3
	VPBROADCASTQ R9, Z9
	VPMOVZXBQ    packingPlan_shifts(BX), Z10
	VMOVDQU8     packingPlan_sources(BX), Z11
	VMOVDQU8     (packingPlan_sources+64)(BX), Z12
	KMOVQ        packingPlan_masks(BX), K1
	KMOVQ        (packingPlan_masks+8)(BX), K2

vector:
	VMOVDQU32  (SI), Z0
	VPSRLQ     $32, Z0, Z2
	VPANDQ     Z8, Z2, Z2
	VPSLLVQ    Z9, Z2, Z2
	VPTERNLOGQ $0xec, Z8, Z2, Z0 // Z0&Z8 | Z2
	VPSLLVQ    Z10, Z0, Z0
	VPERMB.Z   Z0, Z11, K1, Z2
	VPERMT2B.Z Z0, Z12, K2, Z1
	VPORQ      Z1, Z2, Z2
	VMOVDQU8   Z2, K3, (DI)
	VMOVDQA64  Z0, Z1
	LEAQ       (DI)(R9*2), DI
	ADDQ       $64, SI
	SUBQ       $16, R8
	JGT        vector
	VZEROUPPER
	RET
