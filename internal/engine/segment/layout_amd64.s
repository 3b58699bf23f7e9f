#include "go_asm.h"
#include "textflag.h"

// START_COLUMN prepares reading the packed column at bit AX of R8, and moves AX to the next. Z1 has the bit offset of each lane.
#define START_COLUMN(pointer, shifts, bytes) \
	MOVQ         AX, pointer;    \
	SHRQ         $3, pointer;    \
	ADDQ         R8, pointer;    \
	MOVL         AX, DX;         \
	ANDL         $7, DX;         \
	VPBROADCASTD DX, Z2;         \
	VPADDD       Z1, Z2, Z2;     \
	VPSRLD       $3, Z2, bytes;  \
	VPSLLD       $3, bytes, shifts; \
	VPSUBD       shifts, Z2, shifts; \
	VPSHUFB      Z3, bytes, bytes; \
	VPADDB       Z4, bytes, bytes; \
	ADDQ         R13, AX

// READ_COLUMN sets result to the next 16 elements of a column.
#define READ_COLUMN(pointer, shifts, bytes, result) \
	VPERMB  (pointer), bytes, result; \
	VPSRLVD shifts, result, result;   \
	VPANDD  Z22, result, result;      \
	LEAQ    (pointer)(R12*2), pointer

// func compareChunksAVX512(chunks *chunkGeometry, positions []uint32, columns *uint32, columnSize int, offsets *[64]byte) (count int)
TEXT ·compareChunksAVX512(SB), NOSPLIT, $0-64
	MOVQ         chunks+0(FP), BX
	MOVQ         offsets+48(FP), SI
	VPMOVZXBD    (SI), Z0                      // the chunk of each lane
	MOVL         chunkGeometry_count(BX), CX
	MOVL         chunkGeometry_width(BX), R12
	VPBROADCASTD chunkGeometry_start(BX), Z23
	VPTERNLOGD   $0xff, Z24, Z24, Z24
	MOVL         $const_chunkVectorSize, AX
	VPBROADCASTD AX, Z25
	TESTL        R12, R12
	JZ           startRegular
	VPBROADCASTD R12, Z2
	VPMULLD      Z0, Z2, Z1
	VPSLLVD      Z2, Z24, Z22
	VPXORD       Z24, Z22, Z22                 // the bits of an element
	VBROADCASTI32X4 (SI), Z3
	VPBROADCASTD (SI), Z4                      // the offset of each byte in its lane
	VPSUBB       Z4, Z3, Z3                    // the first byte of each byte's lane
	MOVQ         chunkGeometry_data(BX), R8
	MOVQ         chunkGeometry_bitOffset(BX), AX
	MOVQ         CX, R13
	IMULQ        R12, R13
	START_COLUMN(R9, Z16, Z17)
	START_COLUMN(R10, Z18, Z19)
	START_COLUMN(R11, Z20, Z21)
	JMP          start

startRegular:
	VPBROADCASTD chunkGeometry_stride(BX), Z16
	VPBROADCASTD chunkGeometry_maxLength(BX), Z17
	VPBROADCASTD chunkGeometry_bodySize(BX), Z18

start:
	MOVQ positions_base+8(FP), R8
	MOVQ positions_len+16(FP), R13
	LEAQ (R8)(R13*4), R13
	MOVQ R8, SI
	MOVQ columns+32(FP), DI
	MOVQ columnSize+40(FP), R14

	// Z1, Z2 and Z3 get the starts, sizes and lengths of 16 chunks.
group:
	TESTL R12, R12
	JZ    regular
	READ_COLUMN(R9, Z16, Z17, Z1)
	READ_COLUMN(R10, Z18, Z19, Z2)
	READ_COLUMN(R11, Z20, Z21, Z3)
	VPSUBD Z1, Z2, Z2
	JMP    compare

regular:
	VPMULLD   Z16, Z0, Z1
	VPSUBD    Z1, Z18, Z2
	VPMINUD   Z17, Z2, Z2
	VMOVDQA32 Z2, Z3

compare:
	MOVL         $const_chunkVectorSize, AX
	CMPL         CX, AX
	CMOVLLT      CX, AX
	MOVL         $-1, DX
	BZHIL        AX, DX, DX
	KMOVW        DX, K1         // the lanes with a chunk
	VPADDD       Z23, Z1, Z1
	VPADDD       Z1, Z2, Z4
	DECL         AX
	VPBROADCASTD AX, Z5
	VPERMD       Z4, Z5, Z4
	VMOVD        X1, AX         // the start of the first
	VMOVD        X4, DX         // the end of the last
	VPXORD       Z4, Z4, Z4

	// The chunks of the previous group may overlap these.
rewind:
	CMPQ SI, R8
	JLS  checkEnd
	CMPL -4(SI), AX
	JCS  checkEnd
	SUBQ $4, SI
	JMP  rewind

checkEnd:
	CMPQ SI, R13
	JCC  done

position:
	CMPL         (SI), DX
	JCC          store
	VPBROADCASTD (SI), Z5
	VPSUBD       Z1, Z5, Z5
	VPCMPUD      $1, Z2, Z5, K2
	VPSUBD       Z24, Z4, K2, Z4
	ADDQ         $4, SI
	CMPQ         SI, R13
	JCS          position

store:
	VPTESTMD    Z4, Z4, K1, K2
	VPCOMPRESSD Z0, K2, Z1
	VPCOMPRESSD Z3, K2, Z3
	VPCOMPRESSD Z4, K2, Z4
	VMOVDQU32   Z1, (DI)
	VMOVDQU32   Z3, (DI)(R14*4)
	VMOVDQU32   Z4, (DI)(R14*8)
	KMOVW       K2, AX
	POPCNTL     AX, AX
	LEAQ        (DI)(AX*4), DI
	VPADDD      Z25, Z0, Z0
	SUBL        $const_chunkVectorSize, CX
	JG          group

done:
	SUBQ columns+32(FP), DI
	SHRQ $2, DI
	MOVQ DI, count+56(FP)
	VZEROUPPER
	RET
