#include "textflag.h"

#define SI_CODE 8
#define SI_VALUE 24
#define SI_TIMER -2
#define SYS_RT_SIGRETURN 139

// func getDeadlineHandler() (handler, restorer uintptr)
TEXT ·getDeadlineHandler(SB), NOSPLIT, $0-16
	MOVD $·handleDeadlineSignal(SB), R0
	MOVD R0, handler+0(FP)
	MOVD $·returnFromSignal(SB), R0
	MOVD R0, restorer+8(FP)
	RET

// The kernel passes the siginfo_t in R1.
TEXT ·handleDeadlineSignal(SB), NOSPLIT|NOFRAME, $0-0
	MOVW SI_CODE(R1), R2
	CMP  $SI_TIMER, R2
	BNE  done
	MOVD SI_VALUE(R1), R2
	MOVD ZR, (R2)

done:
	RET

TEXT ·returnFromSignal(SB), NOSPLIT|NOFRAME, $0-0
	MOVD $SYS_RT_SIGRETURN, R8
	SVC
	RET
