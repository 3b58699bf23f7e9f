#include "go_asm.h"
#include "textflag.h"

// func fillCodesAVX2(table *huffmanEntry, entries []huffmanEntry, tableBits int)
TEXT ·fillCodesAVX2(SB), NOSPLIT, $0-40
	MOVQ table+0(FP), DI
	MOVQ entries_base+8(FP), SI
	MOVQ entries_len+16(FP), DX
	MOVQ tableBits+32(FP), CX
	MOVL $2, R8
	SHLQ CX, R8                 // the table's bytes

entry:
	MOVBLZX      (SI), CX
	VPBROADCASTW (SI), Y0
	MOVQ         DI, AX
	SHRXQ        CX, R8, CX
	ADDQ         CX, DI

store:
	VMOVDQU Y0, (AX)
	VMOVDQU Y0, 32(AX)
	ADDQ    $64, AX
	CMPQ    AX, DI
	JB      store
	ADDQ    $2, SI
	DECQ    DX
	JNZ     entry
	VZEROUPPER
	RET

// LOAD_STREAM puts the 56 bits before a stream's position at the top of word. The lowest set bit of word then counts its shifts.
#define LOAD_STREAM(stream, word) \
	MOVQ  (8*stream)(R13), AX        \
	SUBQ  word, AX                   \
	MOVQ  AX, (8*stream)(R13)        \
	CMPQ  AX, $(8*const_blockOffset) \
	JLT   done                       \
	LEAQ  -1(AX), word               \
	SHRQ  $3, word                   \
	MOVQ  -7(R12)(word*1), word      \
	NEGL  AX                         \
	ANDL  $7, AX                     \
	SHLXQ AX, word, word             \
	ORQ   $1, word

// The address of a store of AH cannot use R8 to R15.
#define DECODE_SYMBOL(word, address) \
	SHRXQ   CX, word, AX    \
	MOVWLZX (DX)(AX*2), AX  \
	SHLXQ   AX, word, word  \
	MOVB    AH, address

#define DECODE_SYMBOLS(index) \
	DECODE_SYMBOL(R8, index(DI))        \
	DECODE_SYMBOL(R9, index(DI)(SI*1))  \
	DECODE_SYMBOL(R10, index(DI)(SI*2)) \
	DECODE_SYMBOL(R11, index(DI)(BX*1))

// func decodeStreamsBMI2(input *byte, positions *[streamCount]int, table *huffmanEntry, tableBits int, output *byte, stride, length int)
TEXT ·decodeStreamsBMI2(SB), NOSPLIT, $0-56
	MOVQ input+0(FP), R12
	MOVQ positions+8(FP), R13
	MOVQ table+16(FP), DX
	MOVQ tableBits+24(FP), CX
	NEGL CX
	MOVQ output+32(FP), DI
	MOVQ stride+40(FP), SI
	LEAQ (SI)(SI*2), BX
	MOVQ length+48(FP), R14
	ADDQ DI, R14
	XORL R8, R8
	XORL R9, R9
	XORL R10, R10
	XORL R11, R11

loop:
	LOAD_STREAM(0, R8)
	LOAD_STREAM(1, R9)
	LOAD_STREAM(2, R10)
	LOAD_STREAM(3, R11)
	CMPQ   DI, R14
	JAE    done
	DECODE_SYMBOLS(0)
	DECODE_SYMBOLS(1)
	DECODE_SYMBOLS(2)
	DECODE_SYMBOLS(3)
	DECODE_SYMBOLS(4)
	ADDQ   $const_symbolsPerLoad, DI
	TZCNTQ R8, R8
	TZCNTQ R9, R9
	TZCNTQ R10, R10
	TZCNTQ R11, R11
	JMP    loop

done:
	RET

#define LITERAL_TABLE 0
#define OFFSET_TABLE (8<<const_maxAccuracy)
#define MATCH_TABLE (16<<const_maxAccuracy)

// ADVANCE_STATE loads the entry of state, and replaces state with the help of the low bits of DX.
#define ADVANCE_STATE(table, state, entry) \
	MOVQ    table(R15)(state*8), entry                               \
	MOVWLZX (table+const_stateBaselineShift/8)(R15)(state*8), state \
	BZHIL   entry, DX, AX                                            \
	SHRXQ   entry, DX, DX                                            \
	ADDL    AX, state

// READ_VALUE replaces entry by its value, with the low bits of DX.
#define READ_VALUE(entry) \
	RORXL $const_extraWidthShift, entry, CX \
	BZHIQ CX, DX, AX                        \
	SHRXQ CX, DX, DX                        \
	SHRQ  $const_valueBaselineShift, entry  \
	ADDQ  AX, entry

// func executeSequencesAVX2(input *byte, stream *sequenceStream, tables *fseEntry, literals, output []byte) (literalCount, outputCount int)
//
// BX is 8 times the address of input, plus the position. R8 to R10 are the states, and R11 to R13 the values, in the order of sequenceFields.
TEXT ·executeSequencesAVX2(SB), NOSPLIT, $56-88
	MOVQ input+0(FP), AX
	MOVQ stream+8(FP), DX
	MOVQ sequenceStream_position(DX), BX
	LEAQ (BX)(AX*8), BX
	MOVQ sequenceStream_start(DX), CX
	LEAQ (CX)(AX*8), CX
	MOVQ CX, start-8(SP)
	MOVQ sequenceStream_count(DX), R14
	MOVQ sequenceStream_states(DX), R8
	MOVQ (sequenceStream_states+8)(DX), R9
	MOVQ (sequenceStream_states+16)(DX), R10
	MOVQ tables+16(FP), R15
	MOVQ literals_base+24(FP), SI
	MOVQ literals_len+32(FP), AX
	ADDQ SI, AX
	MOVQ AX, literalsEnd-16(SP)
	MOVQ output_base+48(FP), DI
	MOVQ output_len+56(FP), AX
	ADDQ DI, AX
	MOVQ AX, outputEnd-24(SP)
	MOVQ $1, firstOffset-32(SP)
	MOVQ $4, secondOffset-40(SP)
	MOVQ $8, thirdOffset-48(SP)

loop:
	// One load, which does not wait for the states, has all bits of a sequence.
	CMPQ    BX, start-8(SP)
	JLT     invalid
	MOVQ    BX, DX
	SHRQ    $3, DX
	MOVQ    -7(DX), DX
	MOVL    BX, CX
	ANDL    $7, CX
	ORL     $56, CX
	MOVBLZX (LITERAL_TABLE+const_totalWidthShift/8)(R15)(R8*8), AX
	MOVBLZX (OFFSET_TABLE+const_totalWidthShift/8)(R15)(R9*8), R12
	MOVBLZX (MATCH_TABLE+const_totalWidthShift/8)(R15)(R10*8), R13
	ADDL    R12, AX
	ADDL    R13, AX
	SUBQ    AX, BX
	SUBL    AX, CX
	JLT     invalid
	SHRXQ   CX, DX, DX
	ADVANCE_STATE(OFFSET_TABLE, R9, R12)
	ADVANCE_STATE(MATCH_TABLE, R10, R13)
	ADVANCE_STATE(LITERAL_TABLE, R8, R11)
	LEAL    (R11)(R12*1), AX
	ADDL    R13, AX
	MOVB    AX, stateWidth-56(SP)
	READ_VALUE(R11)
	READ_VALUE(R13)
	READ_VALUE(R12)

	MOVQ firstOffset-32(SP), AX
	MOVQ secondOffset-40(SP), CX
	SUBQ $3, R12
	JLE  repeatedOffset

newOffset:
	MOVQ CX, thirdOffset-48(SP)

swapOffsets:
	MOVQ AX, secondOffset-40(SP)
	MOVQ R12, firstOffset-32(SP)

	// DX is the start of the match in output, and R14 counts the remaining sequences.
copy:
	LEAQ    (DI)(R11*1), DX
	LEAQ    (DX)(R13*1), CX
	CMPQ    CX, outputEnd-24(SP)
	JHI     invalid
	LEAQ    (SI)(R11*1), AX
	CMPQ    AX, literalsEnd-16(SP)
	JHI     invalid

literals:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	ADDQ    $64, SI
	ADDQ    $64, DI
	CMPQ    SI, AX
	JB      literals
	MOVQ    AX, SI
	MOVQ    CX, DI
	MOVQ    DX, AX
	SUBQ    R12, AX
	CMPQ    AX, output_base+48(FP)
	JLT     invalid
	CMPQ    R12, R13
	JB      overlap

match:
	VMOVDQU (AX), Y0
	VMOVDQU 32(AX), Y1
	VMOVDQU Y0, (DX)
	VMOVDQU Y1, 32(DX)
	ADDQ    $64, AX
	ADDQ    $64, DX
	CMPQ    DX, DI
	JB      match

next:
	DECQ R14
	JNZ  loop

	// The last sequence has no bits for states.
	MOVBLZX stateWidth-56(SP), AX
	ADDQ    AX, BX
	CMPQ    BX, start-8(SP)
	JNE     invalid
	SUBQ    literals_base+24(FP), SI
	SUBQ    output_base+48(FP), DI
	MOVQ    SI, literalCount+72(FP)
	MOVQ    DI, outputCount+80(FP)
	VZEROUPPER
	RET

	// Each copy doubles the repeated pattern, until it is as long as a step of match.
overlap:
	CMPQ    R12, $64
	JAE     match
	VMOVDQU (AX), Y0
	VMOVDQU 32(AX), Y1
	VMOVDQU Y0, (DX)
	VMOVDQU Y1, 32(DX)
	ADDQ    R12, DX
	ADDQ    R12, R12
	CMPQ    DX, DI
	JB      overlap
	JMP     next

	// DX becomes -2, -1 and 0 for the three previous offsets, and 1 for the first of them less 1.
repeatedOffset:
	CMPQ R11, $1
	MOVQ R12, DX
	ADCQ $0, DX
	JGT  reducedOffset
	MOVQ thirdOffset-48(SP), R12
	JEQ  newOffset
	MOVQ CX, R12
	INCQ DX
	JEQ  swapOffsets
	MOVQ AX, R12
	JMP  copy

reducedOffset:
	MOVQ AX, R12
	DECQ R12
	JNZ  newOffset

invalid:
	MOVQ $0, literalCount+72(FP)
	MOVQ $-1, outputCount+80(FP)
	VZEROUPPER
	RET
