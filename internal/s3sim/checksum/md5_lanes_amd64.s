#include "go_asm.h"
#include "textflag.h"

// AX: block, BX: constants, CX: length, DX: offset in the inputs. SI and DI: two aligned matrices of 16 x 16 words.
// Z0 to Z3: the state. Z4 to Z7: the state before this block. Z12 and Z13: constants.interleaving.

#define LOAD_ROW(lane) \
	MOVQ      (laneBlock_inputs+8*(lane))(AX), R8; \
	VMOVDQU32 (R8)(DX*1), Z8; \
	VMOVDQA32 Z8, (64*(lane))(SI)

#define LOAD_ROWS(lane) LOAD_ROW(lane); LOAD_ROW(lane+1); LOAD_ROW(lane+2); LOAD_ROW(lane+3)

#define INTERLEAVE_PAIR(source, target, row) \
	VMOVDQA32 (64*(row))(source), Z8; \
	VMOVDQA32 Z8, Z9; \
	VPERMT2D  (64*(row+8))(source), Z12, Z8; \
	VPERMT2D  (64*(row+8))(source), Z13, Z9; \
	VMOVDQA32 Z8, (128*(row))(target); \
	VMOVDQA32 Z9, (128*(row)+64)(target)

// INTERLEAVE rotates the 8-bit index of each word by one bit, so four of them transpose the matrix.
#define INTERLEAVE(source, target) \
	INTERLEAVE_PAIR(source, target, 0); INTERLEAVE_PAIR(source, target, 1); \
	INTERLEAVE_PAIR(source, target, 2); INTERLEAVE_PAIR(source, target, 3); \
	INTERLEAVE_PAIR(source, target, 4); INTERLEAVE_PAIR(source, target, 5); \
	INTERLEAVE_PAIR(source, target, 6); INTERLEAVE_PAIR(source, target, 7)

// STEP is step number step of RFC 1321. It adds the word (stride*step + first) mod 16 of the block.
// table is the truth table of the round's function, with d, b and c from the highest bit of its index.
#define STEP(a, b, c, d, step, table, stride, first, shift) \
	VPADDD      (64*((stride*(step)+first)&15))(SI), a, a; \
	VPADDD.BCST (laneConstants_sines+4*(step))(BX), a, a; \
	VMOVDQA32   d, Z8; \
	VPTERNLOGD  $table, c, b, Z8; \
	VPADDD      Z8, a, a; \
	VPROLD      $shift, a, a; \
	VPADDD      b, a, a

#define FOUR_STEPS(step, table, stride, first, shift0, shift1, shift2, shift3) \
	STEP(Z0, Z1, Z2, Z3, step, table, stride, first, shift0); \
	STEP(Z3, Z0, Z1, Z2, step+1, table, stride, first, shift1); \
	STEP(Z2, Z3, Z0, Z1, step+2, table, stride, first, shift2); \
	STEP(Z1, Z2, Z3, Z0, step+3, table, stride, first, shift3)

#define ROUND(step, table, stride, first, shift0, shift1, shift2, shift3) \
	FOUR_STEPS(step, table, stride, first, shift0, shift1, shift2, shift3); \
	FOUR_STEPS(step+4, table, stride, first, shift0, shift1, shift2, shift3); \
	FOUR_STEPS(step+8, table, stride, first, shift0, shift1, shift2, shift3); \
	FOUR_STEPS(step+12, table, stride, first, shift0, shift1, shift2, shift3)

// func hashLanes(block *laneBlock, constants *laneConstants, length int)
TEXT ·hashLanes(SB), 0, $2112-24
	MOVQ      block+0(FP), AX
	MOVQ      constants+8(FP), BX
	MOVQ      length+16(FP), CX
	XORQ      DX, DX
	LEAQ      63(SP), SI
	ANDQ      $-64, SI
	LEAQ      1024(SI), DI
	VMOVDQU32 laneConstants_interleaving(BX), Z12
	VMOVDQU32 (laneConstants_interleaving+64)(BX), Z13
	VMOVDQU32 laneBlock_state(AX), Z0
	VMOVDQU32 (laneBlock_state+64)(AX), Z1
	VMOVDQU32 (laneBlock_state+128)(AX), Z2
	VMOVDQU32 (laneBlock_state+192)(AX), Z3

loop:
	LOAD_ROWS(0); LOAD_ROWS(4); LOAD_ROWS(8); LOAD_ROWS(12)
	INTERLEAVE(SI, DI); INTERLEAVE(DI, SI); INTERLEAVE(SI, DI); INTERLEAVE(DI, SI)
	VMOVDQA32 Z0, Z4
	VMOVDQA32 Z1, Z5
	VMOVDQA32 Z2, Z6
	VMOVDQA32 Z3, Z7
	ROUND(0, 0xb8, 1, 0, 7, 12, 17, 22)
	ROUND(16, 0xca, 5, 1, 5, 9, 14, 20)
	ROUND(32, 0x96, 3, 5, 4, 11, 16, 23)
	ROUND(48, 0x65, 7, 0, 6, 10, 15, 21)
	VPADDD    Z4, Z0, Z0
	VPADDD    Z5, Z1, Z1
	VPADDD    Z6, Z2, Z2
	VPADDD    Z7, Z3, Z3
	ADDQ      $64, DX
	CMPQ      DX, CX
	JB        loop

	VMOVDQU32 Z0, laneBlock_state(AX)
	VMOVDQU32 Z1, (laneBlock_state+64)(AX)
	VMOVDQU32 Z2, (laneBlock_state+128)(AX)
	VMOVDQU32 Z3, (laneBlock_state+192)(AX)
	VZEROUPPER
	RET
