#include "textflag.h"

// func enter(text, memory *byte)
//
// It has a frame so that the assembler saves BP. Go's own wrapper restores R14.
TEXT ·enter(SB), 0, $16-16
	MOVQ text+0(FP), AX
	MOVQ memory+8(FP), R15
	CALL AX
	RET
