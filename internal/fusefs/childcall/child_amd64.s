#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60

// func runChild(flags uintptr, c *Caller) (child int)
// The child shares the stack, so it writes only to c.
TEXT ·runChild(SB), NOSPLIT, $0-24
	MOVQ  c+8(FP), BX
	MOVQ  flags+0(FP), DI
	XORL  SI, SI
	LEAQ  Caller_childID(BX), DX
	XORL  R10, R10
	XORL  R8, R8
	MOVL  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   inChild
	MOVQ  AX, child+16(FP)
	RET

inChild:
	LEAQ Caller_calls(BX), R12

nextCall:
	MOVQ  call_number(R12), AX
	MOVQ  (call_arguments+0)(R12), DI
	MOVQ  (call_arguments+8)(R12), SI
	MOVQ  (call_arguments+16)(R12), DX
	MOVQ  (call_arguments+24)(R12), R10
	MOVQ  (call_arguments+32)(R12), R8
	SYSCALL
	MOVQ  AX, Caller_result(BX)
	DECQ  Caller_remainingCount(BX)
	JEQ   exit
	ADDQ  $call__size, R12
	TESTQ AX, AX
	JEQ   nextCall

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL
	JMP  exit
