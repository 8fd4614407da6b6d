#include "textflag.h"

// func prefetchMemory(address unsafe.Pointer, length int)
TEXT ·prefetchMemory(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ length+8(FP), CX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	SUBQ       $64, CX
	JG         loop
	RET
