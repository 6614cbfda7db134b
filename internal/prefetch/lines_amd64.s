#include "textflag.h"

// func Lines(address unsafe.Pointer, lineCount int)
TEXT ·Lines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ lineCount+8(FP), CX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JNZ        next
	RET

// func loadExclusive(address unsafe.Pointer, lineCount int)
TEXT ·loadExclusive(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ lineCount+8(FP), CX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $64, AX
	DECQ CX
	JNZ  next
	RET
