#include "textflag.h"

// Every epoch starts here. The Go runtime never runs, so the stack pointer is
// set by hand, to abi.MemoryEnd. The first instruction declares abi.RefundContract.
TEXT _start(SB),NOSPLIT|NOFRAME,$0
	SLTI	$1, X0, X0
	MOV	$0x10000000, X2
	CALL	main·epoch(SB)
	EBREAK
