#include "textflag.h"

// func prefetchShared(base unsafe.Pointer, offset, size int)
TEXT ·prefetchShared(SB), NOSPLIT, $0-24
	MOVQ base+0(FP), AX
	ADDQ offset+8(FP), AX
	MOVQ size+16(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET

// func prefetchExclusive(address unsafe.Pointer, size int)
TEXT ·prefetchExclusive(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET

// func prefetchEach(addresses []Address, lineCount int)
TEXT ·prefetchEach(SB), NOSPLIT, $0-32
	MOVQ  addresses_base+0(FP), SI
	MOVQ  addresses_len+8(FP), CX
	MOVQ  lineCount+24(FP), DX
	XORQ  DI, DI                   // the offset of the line
	TESTQ CX, CX
	JZ    done

line:
	XORQ BX, BX

address:
	MOVQ       (SI)(BX*8), AX
	PREFETCHT0 (AX)(DI*1)
	INCQ       BX
	CMPQ       BX, CX
	JB         address
	ADDQ       $64, DI
	DECQ       DX
	JG         line

done:
	RET

// func prefetchEachExclusive(addresses []Address)
TEXT ·prefetchEachExclusive(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  test

address:
	MOVQ (SI), AX
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $8, SI

test:
	DECQ CX
	JGE  address
	RET
