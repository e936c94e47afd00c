#include "textflag.h"
#include "go_asm.h"

// Every epoch starts here. The Go runtime never runs, so the stack pointer is
// set by hand. The first instruction declares abi.KernelContract.
TEXT _start(SB),NOSPLIT|NOFRAME,$0
	SLTI	$2, X0, X0
	MOV	$const_stackTop, X2
	CALL	main·epoch(SB)
	EBREAK

// enter and leave are C's setjmp and longjmp. Go keeps no variable in a register
// across a call, so the return address and the stack pointer are all that they need.
TEXT ·enter(SB),NOSPLIT|NOFRAME,$0
	MOV	$const_contextAt, X5
	MOV	X1, context_returnAddress(X5)
	MOV	X2, context_stackPointer(X5)
	JMP	·run(SB)

TEXT ·leave(SB),NOSPLIT|NOFRAME,$0
	MOV	$const_contextAt, X5
	MOV	context_returnAddress(X5), X1
	MOV	context_stackPointer(X5), X2
	RET
