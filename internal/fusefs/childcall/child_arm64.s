#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 220
#define SYS_exit 93

// func runChild(flags uintptr, c *Caller) (child int)
// The child shares the stack, so it writes only to c.
TEXT ·runChild(SB), NOSPLIT, $0-24
	MOVD c+8(FP), R9
	MOVD flags+0(FP), R0
	MOVD ZR, R1
	ADD  $Caller_childID, R9, R2
	MOVD ZR, R3
	MOVD ZR, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, inChild
	MOVD R0, child+16(FP)
	RET

inChild:
	ADD $Caller_calls, R9, R10

nextCall:
	MOVD call_number(R10), R8
	MOVD (call_arguments+0)(R10), R0
	MOVD (call_arguments+8)(R10), R1
	MOVD (call_arguments+16)(R10), R2
	MOVD (call_arguments+24)(R10), R3
	MOVD (call_arguments+32)(R10), R4
	SVC
	MOVD R0, Caller_result(R9)
	MOVD Caller_remainingCount(R9), R11
	SUB  $1, R11
	MOVD R11, Caller_remainingCount(R9)
	CBZ  R11, exit
	ADD  $call__size, R10
	CBZ  R0, nextCall

exit:
	MOVD ZR, R0
	MOVD $SYS_exit, R8
	SVC
	B    exit
