#include "textflag.h"

// func copyLinesNonTemporal(destination, source *byte, length int)
TEXT ·copyLinesNonTemporal(SB), NOSPLIT, $0-24
	MOVQ destination+0(FP), DI
	MOVQ source+8(FP), SI
	MOVQ length+16(FP), CX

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

	// Non-temporal stores are weakly ordered, and the index must not point at a record before it is complete.
	SFENCE
	RET
