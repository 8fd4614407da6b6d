//go:build !purego

#include "textflag.h"

// A Z register holds four blocks, and a Y register two, one in each 128-bit lane.

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// The first dword of each lane is the lane's index. That of a fifth lane is the step.
DATA laneIndexes<>+16(SB)/4, $1
DATA laneIndexes<>+32(SB)/4, $2
DATA laneIndexes<>+48(SB)/4, $3
DATA laneIndexes<>+64(SB)/4, $4
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $80

// The terms x^127 + x^126 + x^121 of the POLYVAL polynomial, divided by x^64.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $8

// EXPAND_ROUND replaces the round key in X0 with the next one, and stores that.
#define EXPAND_ROUND(roundConstant, offset) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;          \
	VPSLLDQ          $4, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPSLLDQ          $8, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPXOR            X1, X0, X0;             \
	VMOVDQU          X0, offset(AX)

// func expandKey(keys *roundKeys)
TEXT ·expandKey(SB), NOSPLIT, $0-8
	MOVQ    keys+0(FP), AX
	VMOVDQU (AX), X0
	EXPAND_ROUND(0x01, 16)
	EXPAND_ROUND(0x02, 32)
	EXPAND_ROUND(0x04, 48)
	EXPAND_ROUND(0x08, 64)
	EXPAND_ROUND(0x10, 80)
	EXPAND_ROUND(0x20, 96)
	EXPAND_ROUND(0x40, 112)
	EXPAND_ROUND(0x80, 128)
	EXPAND_ROUND(0x1b, 144)
	EXPAND_ROUND(0x36, 160)
	RET

// START_BLOCKS sets state to the next four counter blocks plus the first round key.
#define START_BLOCKS(state) \
	VPSHUFB Z4, Z5, state;     \
	VPADDD  Z6, Z5, Z5;        \
	VPXORQ  Z16, state, state

#define ENCRYPT_ROUND(key) \
	VAESENC key, Z0, Z0; \
	VAESENC key, Z1, Z1; \
	VAESENC key, Z2, Z2; \
	VAESENC key, Z3, Z3

#define FINISH_BLOCKS(state, offset) \
	VAESENCLAST Z26, state, state;        \
	VPXORQ      offset(SI), state, state; \
	VMOVDQU64   state, offset(DI)

// func xorKeyStreamAVX512(keys *roundKeys, counter *block, destination, source []byte)
//
// Z0-Z3 are the states, Z4 is byteReversal, Z5 four byte-reversed counter blocks, Z6 their step, and Z16-Z26 the round keys.
TEXT ·xorKeyStreamAVX512(SB), NOSPLIT, $0-64
	MOVQ keys+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ destination_base+16(FP), DI
	MOVQ source_base+40(FP), SI
	MOVQ source_len+48(FP), CX

	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 byteReversal<>(SB), Z4
	VBROADCASTI32X4 laneIndexes<>+64(SB), Z6
	VBROADCASTI32X4 (BX), Z5
	VPSHUFB         Z4, Z5, Z5
	VPADDD          laneIndexes<>(SB), Z5, Z5
	JMP             check

loop:
	START_BLOCKS(Z0)
	START_BLOCKS(Z1)
	START_BLOCKS(Z2)
	START_BLOCKS(Z3)
	ENCRYPT_ROUND(Z17)
	ENCRYPT_ROUND(Z18)
	ENCRYPT_ROUND(Z19)
	ENCRYPT_ROUND(Z20)
	ENCRYPT_ROUND(Z21)
	ENCRYPT_ROUND(Z22)
	ENCRYPT_ROUND(Z23)
	ENCRYPT_ROUND(Z24)
	ENCRYPT_ROUND(Z25)
	FINISH_BLOCKS(Z0, 0)
	FINISH_BLOCKS(Z1, 64)
	FINISH_BLOCKS(Z2, 128)
	FINISH_BLOCKS(Z3, 192)
	ADDQ $256, SI
	ADDQ $256, DI

check:
	SUBQ $256, CX
	JGE  loop
	VZEROUPPER
	RET

#define LOAD_BLOCKS(offset) \
	VMOVDQU64 offset(SI), Z6; \
	VPSHUFB   Z4, Z6, Z6

// ADD_PRODUCT adds Z6 times key to the unreduced sum Z1 + Z2 x^64 + Z3 x^128. 0x96 is a XOR of three operands.
#define ADD_PRODUCT(key) \
	VPCLMULQDQ $0x00, key, Z6, Z7;  \
	VPCLMULQDQ $0x01, key, Z6, Z8;  \
	VPCLMULQDQ $0x10, key, Z6, Z9;  \
	VPCLMULQDQ $0x11, key, Z6, Z10; \
	VPXORQ     Z7, Z1, Z1;          \
	VPTERNLOGD $0x96, Z8, Z9, Z2;   \
	VPXORQ     Z10, Z3, Z3

// REDUCE cancels the low 64 bits of lower with a multiple of the polynomial, and adds the rest, divided by x^64, to upper.
#define REDUCE(lower, upper) \
	VPCLMULQDQ $0x00, Z5, lower, Z7; \
	VPSHUFD    $0x4e, lower, lower;  \
	VPTERNLOGD $0x96, Z7, lower, upper

// func hashAVX512(keys *hashKeys, state *block, data []byte)
//
// Z0 is the byte-reversed state, followed by three zero lanes. Z4 is byteReversal, Z5 the polynomial, and Z16-Z19 the keys.
TEXT ·hashAVX512(SB), NOSPLIT, $0-40
	MOVQ keys+0(FP), AX
	MOVQ state+8(FP), BX
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX

	VMOVDQU64       0(AX), Z16
	VMOVDQU64       64(AX), Z17
	VMOVDQU64       128(AX), Z18
	VMOVDQU64       192(AX), Z19
	VBROADCASTI32X4 byteReversal<>(SB), Z4
	VPBROADCASTQ    polynomial<>(SB), Z5
	VMOVDQU         (BX), X0
	VPSHUFB         X4, X0, X0
	JMP             check

loop:
	VPXORQ Z1, Z1, Z1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	LOAD_BLOCKS(64)
	ADD_PRODUCT(Z17)
	LOAD_BLOCKS(128)
	ADD_PRODUCT(Z18)
	LOAD_BLOCKS(192)
	ADD_PRODUCT(Z19)

	// Only this product depends on the previous group, so it comes last.
	LOAD_BLOCKS(0)
	VPXORQ Z0, Z6, Z6
	ADD_PRODUCT(Z16)
	REDUCE(Z1, Z2)
	REDUCE(Z2, Z3)

	// The new state is the sum of the four lanes.
	VEXTRACTI64X4 $1, Z3, Y7
	VPXOR         Y7, Y3, Y3
	VEXTRACTI128  $1, Y3, X7
	VPXOR         X7, X3, X0
	ADDQ          $256, SI

check:
	SUBQ    $256, CX
	JGE     loop
	VPSHUFB X4, X0, X0
	VMOVDQU X0, (BX)
	VZEROUPPER
	RET

#define START_BLOCKS_AVX2(state) \
	VPSHUFB Y8, Y9, state; \
	VPADDD  Y10, Y9, Y9;   \
	VPXOR   Y11, state, state

#define APPLY_KEY_AVX2(instruction, offset) \
	VBROADCASTI128 offset(AX), Y12; \
	instruction    Y12, Y0, Y0; \
	instruction    Y12, Y1, Y1; \
	instruction    Y12, Y2, Y2; \
	instruction    Y12, Y3, Y3; \
	instruction    Y12, Y4, Y4; \
	instruction    Y12, Y5, Y5; \
	instruction    Y12, Y6, Y6; \
	instruction    Y12, Y7, Y7

#define FINISH_BLOCKS_AVX2(state, offset) \
	VPXOR   offset(SI), state, state; \
	VMOVDQU state, offset(DI)

// func xorKeyStreamAVX2(keys *roundKeys, counter *block, destination, source []byte)
//
// Y0-Y7 are the states, Y8 is byteReversal, Y9 two byte-reversed counter blocks, Y10 their step, and Y11 the first round key.
TEXT ·xorKeyStreamAVX2(SB), NOSPLIT, $0-64
	MOVQ keys+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ destination_base+16(FP), DI
	MOVQ source_base+40(FP), SI
	MOVQ source_len+48(FP), CX

	VBROADCASTI128 byteReversal<>(SB), Y8
	VBROADCASTI128 (BX), Y9
	VBROADCASTI128 laneIndexes<>+32(SB), Y10
	VBROADCASTI128 (AX), Y11
	VPSHUFB        Y8, Y9, Y9
	VPADDD         laneIndexes<>(SB), Y9, Y9
	JMP            check

loop:
	START_BLOCKS_AVX2(Y0)
	START_BLOCKS_AVX2(Y1)
	START_BLOCKS_AVX2(Y2)
	START_BLOCKS_AVX2(Y3)
	START_BLOCKS_AVX2(Y4)
	START_BLOCKS_AVX2(Y5)
	START_BLOCKS_AVX2(Y6)
	START_BLOCKS_AVX2(Y7)
	APPLY_KEY_AVX2(VAESENC, 16)
	APPLY_KEY_AVX2(VAESENC, 32)
	APPLY_KEY_AVX2(VAESENC, 48)
	APPLY_KEY_AVX2(VAESENC, 64)
	APPLY_KEY_AVX2(VAESENC, 80)
	APPLY_KEY_AVX2(VAESENC, 96)
	APPLY_KEY_AVX2(VAESENC, 112)
	APPLY_KEY_AVX2(VAESENC, 128)
	APPLY_KEY_AVX2(VAESENC, 144)
	APPLY_KEY_AVX2(VAESENCLAST, 160)
	FINISH_BLOCKS_AVX2(Y0, 0)
	FINISH_BLOCKS_AVX2(Y1, 32)
	FINISH_BLOCKS_AVX2(Y2, 64)
	FINISH_BLOCKS_AVX2(Y3, 96)
	FINISH_BLOCKS_AVX2(Y4, 128)
	FINISH_BLOCKS_AVX2(Y5, 160)
	FINISH_BLOCKS_AVX2(Y6, 192)
	FINISH_BLOCKS_AVX2(Y7, 224)
	ADDQ $256, SI
	ADDQ $256, DI

check:
	SUBQ $256, CX
	JGE  loop
	VZEROUPPER
	RET

#define LOAD_BLOCKS_AVX2(offset) \
	VMOVDQU offset(SI), Y6;  \
	VMOVDQU offset(AX), Y11; \
	VPSHUFB Y4, Y6, Y6

#define ADD_PRODUCT_AVX2 \
	VPCLMULQDQ $0x00, Y11, Y6, Y7;  \
	VPCLMULQDQ $0x01, Y11, Y6, Y8;  \
	VPCLMULQDQ $0x10, Y11, Y6, Y9;  \
	VPCLMULQDQ $0x11, Y11, Y6, Y10; \
	VPXOR      Y7, Y1, Y1;          \
	VPXOR      Y8, Y9, Y9;          \
	VPXOR      Y9, Y2, Y2;          \
	VPXOR      Y10, Y3, Y3

#define ADD_BLOCKS_AVX2(offset) \
	LOAD_BLOCKS_AVX2(offset); \
	ADD_PRODUCT_AVX2

#define REDUCE_AVX2(lower, upper) \
	VPCLMULQDQ $0x00, Y5, lower, Y7; \
	VPSHUFD    $0x4e, lower, lower;  \
	VPXOR      lower, upper, upper;  \
	VPXOR      Y7, upper, upper

// func hashAVX2(keys *hashKeys, state *block, data []byte)
//
// It has the steps and the registers of hashAVX512, except that it loads each key into Y11.
TEXT ·hashAVX2(SB), NOSPLIT, $0-40
	MOVQ keys+0(FP), AX
	MOVQ state+8(FP), BX
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX

	VBROADCASTI128 byteReversal<>(SB), Y4
	VPBROADCASTQ   polynomial<>(SB), Y5
	VMOVDQU        (BX), X0
	VPSHUFB        X4, X0, X0
	JMP            check

loop:
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	ADD_BLOCKS_AVX2(32)
	ADD_BLOCKS_AVX2(64)
	ADD_BLOCKS_AVX2(96)
	ADD_BLOCKS_AVX2(128)
	ADD_BLOCKS_AVX2(160)
	ADD_BLOCKS_AVX2(192)
	ADD_BLOCKS_AVX2(224)
	LOAD_BLOCKS_AVX2(0)
	VPXOR Y0, Y6, Y6
	ADD_PRODUCT_AVX2
	REDUCE_AVX2(Y1, Y2)
	REDUCE_AVX2(Y2, Y3)
	VEXTRACTI128 $1, Y3, X7
	VPXOR        X7, X3, X0
	ADDQ         $256, SI

check:
	SUBQ    $256, CX
	JGE     loop
	VPSHUFB X4, X0, X0
	VMOVDQU X0, (BX)
	VZEROUPPER
	RET
