#include "textflag.h"

#define SI_CODE 8
#define SI_VALUE 24
#define SI_TIMER -2
#define SYS_RT_SIGRETURN 15

// func getDeadlineHandler() (handler, restorer uintptr)
TEXT ·getDeadlineHandler(SB), NOSPLIT, $0-16
	LEAQ ·handleDeadlineSignal(SB), AX
	MOVQ AX, handler+0(FP)
	LEAQ ·returnFromSignal(SB), AX
	MOVQ AX, restorer+8(FP)
	RET

// The kernel passes the siginfo_t in SI.
TEXT ·handleDeadlineSignal(SB), NOSPLIT|NOFRAME, $0-0
	CMPL SI_CODE(SI), $SI_TIMER
	JNE  done
	MOVQ SI_VALUE(SI), AX
	MOVQ $0, (AX)

done:
	RET

TEXT ·returnFromSignal(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ $SYS_RT_SIGRETURN, AX
	SYSCALL
	RET
