#include "textflag.h"

// func copyNonTemporalAVX512(destination, source []byte)
TEXT ·copyNonTemporalAVX512(SB), NOSPLIT, $0-48
	MOVQ destination_base+0(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX

loop:
	VMOVDQU64 (SI), Z16 // Registers above 15 need no VZEROUPPER.
	VMOVNTDQ  Z16, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $64, CX
	JG        loop
	RET

// func copyNonTemporalSSE2(destination, source []byte)
TEXT ·copyNonTemporalSSE2(SB), NOSPLIT, $0-48
	MOVQ destination_base+0(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX

loop:
	MOVOU  0(SI), X0
	MOVOU  16(SI), X1
	MOVOU  32(SI), X2
	MOVOU  48(SI), X3
	MOVNTO X0, 0(DI)
	MOVNTO X1, 16(DI)
	MOVNTO X2, 32(DI)
	MOVNTO X3, 48(DI)
	ADDQ   $64, SI
	ADDQ   $64, DI
	SUBQ   $64, CX
	JG     loop
	RET

// func fenceNonTemporalStores()
TEXT ·fenceNonTemporalStores(SB), NOSPLIT, $0-0
	SFENCE
	RET
