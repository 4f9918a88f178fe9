#include "textflag.h"

// func prefetchRange(n *node, offset, size int)
TEXT ·prefetchRange(SB), NOSPLIT, $0-24
	MOVQ n+0(FP), AX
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
