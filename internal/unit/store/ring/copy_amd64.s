#include "textflag.h"

// func copyNonTemporal(destination, source []byte)
TEXT ·copyNonTemporal(SB), NOSPLIT, $0-48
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

// func prefetchMemory(address *byte)
TEXT ·prefetchMemory(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET
