#include "textflag.h"
#include "go_asm.h"

// Each of the 64 operations has a handler of 128 bytes, in the order of their numbers. A handler does its
// work, pays for it, and jumps straight to the next instruction's. The function stage has masked every
// instruction, so its first byte names a handler, and its next three are offsets of real registers.

#define IP        X10 // the address of the instruction in the heap
#define FUEL      X11
#define REGISTERS X12 // the application's
#define CODE      X13 // the address of its first instruction
#define COUNT     X14 // of its instructions
#define LOW       X15 // The call has reached the stack from here,
#define TOP       X16 // up to here.
#define HANDLERS  X17
#define ORIGIN    X18 // appabi.Text
#define A         X5
#define B         X6
#define T         X7

// These are the fields of an appabi.Instruction.
#define RS1(to)      MOVBU 2(IP), to; ADD REGISTERS, to; MOV (to), to
#define RS2(to)      MOVBU 3(IP), to; ADD REGISTERS, to; MOV (to), to
#define SET_RD(from) MOVBU 1(IP), T; ADD REGISTERS, T; MOV from, (T)
#define CONSTANT(to) MOVW 4(IP), to

#define HANDLER  PCALIGN $128
#define DISPATCH MOVBU (IP), T; SLL $7, T; ADD HANDLERS, T; JMP (T)

#define PAY(fuel)  ADD $-fuel, FUEL; BLT FUEL, ZERO, out; DISPATCH
#define NEXT(fuel) ADD $8, IP; PAY(fuel)

// GO_TO takes the index of an instruction in A.
#define GO_TO(fuel) BGEU A, COUNT, out; SLL $3, A; ADD CODE, A, IP; PAY(fuel)

// LINK gives Rd the address by which the application knows the next instruction, unless Rd is x0.
#define LINK MOVBU 1(IP), T; BEQ T, ZERO, 7(PC); SUB CODE, IP, B; SRL $1, B; ADD ORIGIN, B; ADD $4, B; ADD REGISTERS, T; MOV B, (T)

// IN_STACK puts a load's or a store's address in A. It leaves the loop unless that is aligned, and in the stack.
#define IN_STACK(size) RS1(A); CONSTANT(T); ADD T, A; BLTU A, LOW, out; BGEU A, TOP, out; AND $(size-1), A, T; BNE T, ZERO, out

#define COMPUTE(op)     HANDLER; RS1(A); RS2(B); CONSTANT(T); ADD T, B; op B, A, A; SET_RD(A); NEXT(const_stepFuel)
#define BRANCH(taken)   HANDLER; RS1(A); RS2(B); taken A, B, 8(PC); NEXT(const_constantFuel); CONSTANT(A); GO_TO(const_stepFuel)
#define LOAD(op, size)  HANDLER; IN_STACK(size); op (A), A; SET_RD(A); NEXT(const_stepFuel)
#define STORE(op, size) HANDLER; IN_STACK(size); RS2(B); op B, (A); NEXT(const_stackStoreFuel)
#define LEAVE           HANDLER; JMP out

TEXT ·interpret(SB),NOSPLIT|NOFRAME,$0
	MOV	$const_registersAt, REGISTERS
	MOV	(const_contextOffset+context_pc)(REGISTERS), IP
	MOV	(const_contextOffset+context_fuel)(REGISTERS), FUEL
	MOV	(const_contextOffset+context_stackLow)(REGISTERS), LOW
	MOV	(const_contextOffset+context_header)(REGISTERS), CODE
	MOVWU	(CODE), COUNT
	ADD	$const_cellSize, CODE
	MOV	$const_stackEnd, TOP
	MOV	$const_text, ORIGIN
	// The code is moved after it is linked, so it can hold no address. A jump's link gives one, and the first handler lies 128 bytes
	// after this function's start.
	JAL	HANDLERS, 1(PC)
	ADD	$(128-10*4), HANDLERS
	DISPATCH

out:
	MOV	IP, (const_contextOffset+context_pc)(REGISTERS)
	MOV	FUEL, (const_contextOffset+context_fuel)(REGISTERS)
	RET

	COMPUTE(ADD);  COMPUTE(SLL);    COMPUTE(SRL);   COMPUTE(AND);  COMPUTE(OR);   COMPUTE(XOR);  COMPUTE(ADDW); COMPUTE(SUB)
	COMPUTE(SRA);  COMPUTE(SLT);    COMPUTE(SLTU);  COMPUTE(SUBW); COMPUTE(SLLW); COMPUTE(SRLW); COMPUTE(SRAW); COMPUTE(MUL)
	COMPUTE(MULH); COMPUTE(MULHSU); COMPUTE(MULHU); COMPUTE(MULW); COMPUTE(DIV);  COMPUTE(DIVU); COMPUTE(REM);  COMPUTE(REMU)
	COMPUTE(DIVW); COMPUTE(DIVUW);  COMPUTE(REMW);  COMPUTE(REMUW)

	HANDLER // AddConstant
	RS1(A); CONSTANT(T); ADD T, A; SET_RD(A); NEXT(const_constantFuel)
	LEAVE; LEAVE; LEAVE

	BRANCH(BEQ); BRANCH(BNE); BRANCH(BLT); BRANCH(BGE); BRANCH(BLTU); BRANCH(BGEU)

	HANDLER // Jal
	CONSTANT(A); LINK; GO_TO(const_jumpFuel)

	HANDLER // Jalr
	RS1(A); CONSTANT(T); ADD T, A; SUB ORIGIN, A; SRL $2, A; LINK; GO_TO(const_jumpFuel)

	LOAD(MOVB, 1);  LOAD(MOVH, 2);  LOAD(MOVW, 4);  LOAD(MOV, 8); LOAD(MOVBU, 1); LOAD(MOVHU, 2); LOAD(MOVWU, 4); LOAD(MOV, 8)
	STORE(MOVB, 1); STORE(MOVH, 2); STORE(MOVW, 4); STORE(MOV, 8); LEAVE; LEAVE; LEAVE; LEAVE

	LEAVE; LEAVE; LEAVE; LEAVE; LEAVE; LEAVE; LEAVE; LEAVE // Sys, Trap, and six that mean nothing
