#include "go_asm.h"
#include "textflag.h"

// The names are those of FIPS 180-4. Each register holds one word of all 16 lanes:
// Z0 to Z15 the message schedule, and Z16 to Z23 the working variables. Z24 to Z27 are temporary.

DATA byteOrder<>+0(SB)/8, $0x0405060700010203
DATA byteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

// The offsets of the first 8 lanes' tails.
DATA tailOffsets<>+0(SB)/8, $0
DATA tailOffsets<>+8(SB)/8, $128
DATA tailOffsets<>+16(SB)/8, $256
DATA tailOffsets<>+24(SB)/8, $384
DATA tailOffsets<>+32(SB)/8, $512
DATA tailOffsets<>+40(SB)/8, $640
DATA tailOffsets<>+48(SB)/8, $768
DATA tailOffsets<>+56(SB)/8, $896
GLOBL tailOffsets<>(SB), RODATA|NOPTR, $64

// LOCATE_BLOCKS writes to the frame the addresses of block Z29 in one half of the lanes, and sets active to the lanes
// that have this block. The others get the start of their tail.
#define LOCATE_BLOCKS(half, active) \
	VPCMPUQ      $1, (laneSet_blockCounts+64*half)(DI), Z29, active; \
	VPCMPUQ      $1, (laneSet_fullCounts+64*half)(DI), Z29, K4;      \
	VPSUBQ.Z     (laneSet_fullCounts+64*half)(DI), Z29, active, Z24; \
	VPSLLQ       $6, Z24, Z24;                                       \
	LEAQ         (laneSet_tails+8*128*half)(DI), AX;                 \
	VPBROADCASTQ AX, Z25;                                            \
	VPADDQ       tailOffsets<>(SB), Z25, Z25;                        \
	VPADDQ       Z25, Z24, Z24;                                      \
	VPSLLQ       $6, Z29, Z25;                                       \
	VPADDQ       (laneSet_messages+64*half)(DI), Z25, K4, Z24;       \
	VMOVDQU64    Z24, (64*half)(SI)

#define LOAD_BLOCK(lane, row) \
	MOVQ       (8*lane)(SI), AX; \
	VMOVDQU32  (AX), row;        \
	PREFETCHT0 127(AX);          \
	VPSHUFB    Z28, row, row

// TRANSPOSE_WORDS transposes the 4 by 4 words in each quarter of four registers.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z24;   \
	VPUNPCKHDQ  b, a, Z25;   \
	VPUNPCKLDQ  d, c, Z26;   \
	VPUNPCKHDQ  d, c, Z27;   \
	VPUNPCKLQDQ Z26, Z24, a; \
	VPUNPCKHQDQ Z26, Z24, b; \
	VPUNPCKLQDQ Z27, Z25, c; \
	VPUNPCKHQDQ Z27, Z25, d

// TRANSPOSE_QUARTERS transposes the 4 by 4 quarters of four registers.
#define TRANSPOSE_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z24;   \
	VSHUFI32X4 $0xdd, b, a, Z25;   \
	VSHUFI32X4 $0x88, d, c, Z26;   \
	VSHUFI32X4 $0xdd, d, c, Z27;   \
	VSHUFI32X4 $0x88, Z26, Z24, a; \
	VSHUFI32X4 $0x88, Z27, Z25, b; \
	VSHUFI32X4 $0xdd, Z26, Z24, c; \
	VSHUFI32X4 $0xdd, Z27, Z25, d

// The truth tables of VPTERNLOGD.
#define XOR3     $0x96
#define CHOICE   $0xca
#define MAJORITY $0xe8

// ADD_SIGMA adds to sum the XOR of two rotations of x and of LAST, which is a rotation or a shift.
#define ADD_SIGMA(sum, x, first, second, LAST, third) \
	VPRORD     $first, x, Z24;      \
	VPRORD     $second, x, Z25;     \
	LAST       $third, x, Z26;      \
	VPTERNLOGD XOR3, Z26, Z25, Z24; \
	VPADDD     Z24, sum, sum

#define ADD_LOGIC(sum, table, x, y, z) \
	VMOVDQA32  x, Z27;           \
	VPTERNLOGD table, z, y, Z27; \
	VPADDD     Z27, sum, sum

#define ROUND(t, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*t)(BX), h, h;        \
	VPADDD      w, h, h;                \
	ADD_LOGIC(h, CHOICE, e, f, g);      \
	ADD_SIGMA(h, e, 6, 11, VPRORD, 25); \
	VPADDD      h, d, d;                \
	ADD_LOGIC(h, MAJORITY, a, b, c);    \
	ADD_SIGMA(h, a, 2, 13, VPRORD, 22)

// SCHEDULE replaces W(t) by W(t+16).
#define SCHEDULE(w, w1, w9, w14) \
	ADD_SIGMA(w, w1, 7, 18, VPSRLD, 3); \
	VPADDD w9, w, w;                    \
	ADD_SIGMA(w, w14, 17, 19, VPSRLD, 10)

#define START_STATE(word, x) \
	VPBROADCASTD ·initialState+(4*word)(SB), x; \
	VMOVDQU32    x, (laneSet_state+64*word)(DI)

// ADD_TO_STATE changes only the lanes of K1 in memory. The others have ended, so x no longer matters there.
#define ADD_TO_STATE(word, x) \
	VMOVDQU32 (laneSet_state+64*word)(DI), Z24; \
	VPADDD    Z24, x, x;                        \
	VMOVDQA32 x, K1, Z24;                       \
	VMOVDQU32 Z24, (laneSet_state+64*word)(DI)

// func compressLanes(lanes *laneSet, blockCount int)
TEXT ·compressLanes(SB), NOSPLIT, $192-16
	MOVQ            lanes+0(FP), DI
	LEAQ            63(SP), SI
	ANDQ            $-64, SI             // the addresses of the current blocks
	XORQ            DX, DX               // their index
	VBROADCASTI32X4 byteOrder<>(SB), Z28
	START_STATE(0, Z16)
	START_STATE(1, Z17)
	START_STATE(2, Z18)
	START_STATE(3, Z19)
	START_STATE(4, Z20)
	START_STATE(5, Z21)
	START_STATE(6, Z22)
	START_STATE(7, Z23)

block:
	VPBROADCASTQ DX, Z29
	LOCATE_BLOCKS(0, K2)
	LOCATE_BLOCKS(1, K3)
	KUNPCKBW     K2, K3, K1
	LOAD_BLOCK(0, Z0)
	LOAD_BLOCK(1, Z1)
	LOAD_BLOCK(2, Z2)
	LOAD_BLOCK(3, Z3)
	LOAD_BLOCK(4, Z4)
	LOAD_BLOCK(5, Z5)
	LOAD_BLOCK(6, Z6)
	LOAD_BLOCK(7, Z7)
	LOAD_BLOCK(8, Z8)
	LOAD_BLOCK(9, Z9)
	LOAD_BLOCK(10, Z10)
	LOAD_BLOCK(11, Z11)
	LOAD_BLOCK(12, Z12)
	LOAD_BLOCK(13, Z13)
	LOAD_BLOCK(14, Z14)
	LOAD_BLOCK(15, Z15)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	TRANSPOSE_WORDS(Z8, Z9, Z10, Z11)
	TRANSPOSE_WORDS(Z12, Z13, Z14, Z15)
	TRANSPOSE_QUARTERS(Z0, Z4, Z8, Z12)
	TRANSPOSE_QUARTERS(Z1, Z5, Z9, Z13)
	TRANSPOSE_QUARTERS(Z2, Z6, Z10, Z14)
	TRANSPOSE_QUARTERS(Z3, Z7, Z11, Z15)
	LEAQ ·roundConstants(SB), BX
	MOVQ $4, CX

rounds:
	ROUND(0, Z0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(1, Z1, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(2, Z2, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(3, Z3, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	ROUND(4, Z4, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(5, Z5, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(6, Z6, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(7, Z7, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	ROUND(8, Z8, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(9, Z9, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(10, Z10, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(11, Z11, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	ROUND(12, Z12, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(13, Z13, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(14, Z14, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(15, Z15, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	DECQ CX
	JZ   finish
	SCHEDULE(Z0, Z1, Z9, Z14)
	SCHEDULE(Z1, Z2, Z10, Z15)
	SCHEDULE(Z2, Z3, Z11, Z0)
	SCHEDULE(Z3, Z4, Z12, Z1)
	SCHEDULE(Z4, Z5, Z13, Z2)
	SCHEDULE(Z5, Z6, Z14, Z3)
	SCHEDULE(Z6, Z7, Z15, Z4)
	SCHEDULE(Z7, Z8, Z0, Z5)
	SCHEDULE(Z8, Z9, Z1, Z6)
	SCHEDULE(Z9, Z10, Z2, Z7)
	SCHEDULE(Z10, Z11, Z3, Z8)
	SCHEDULE(Z11, Z12, Z4, Z9)
	SCHEDULE(Z12, Z13, Z5, Z10)
	SCHEDULE(Z13, Z14, Z6, Z11)
	SCHEDULE(Z14, Z15, Z7, Z12)
	SCHEDULE(Z15, Z0, Z8, Z13)
	ADDQ $64, BX
	JMP  rounds

finish:
	ADD_TO_STATE(0, Z16)
	ADD_TO_STATE(1, Z17)
	ADD_TO_STATE(2, Z18)
	ADD_TO_STATE(3, Z19)
	ADD_TO_STATE(4, Z20)
	ADD_TO_STATE(5, Z21)
	ADD_TO_STATE(6, Z22)
	ADD_TO_STATE(7, Z23)
	INCQ DX
	CMPQ DX, blockCount+8(FP)
	JB   block
	VZEROUPPER
	RET
