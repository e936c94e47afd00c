#include "textflag.h"

// SHA-256 of many messages of one length, by FIPS 180-4. R11 is that length, and R12 what is left of it.
// The block that pads a message of 64 bytes is always the same, so its schedule is a table.

// With AVX-512, a register holds one word of 16 messages. Two such groups take turns, since one would
// wait for its own results. Their states are Z0-Z7 and Z8-Z15, and their schedules alternate on the stack.

// DEAL shares the words of two registers between them, as Z29 and Z30 say. Rounds of it transpose.
#define DEAL(a, b) VMOVDQA32 a, Z16; VPERMT2D b, Z29, a; VPERMT2D Z16, Z30, b
#define DEAL4(a, b, c, d, e, f, g, h) DEAL(a, b); DEAL(c, d); DEAL(e, f); DEAL(g, h)

#define EACH8(F, i, a, b, c, d, e, f, g, h) F(i, a); F(i+1, b); F(i+2, c); F(i+3, d); F(i+4, e); F(i+5, f); F(i+6, g); F(i+7, h)
#define EACH(F) EACH8(F, 0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); EACH8(F, 8, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)

#define READ(i, z) VMOVDQU32 (R10), z; ADDQ R11, R10; VPSHUFB Z31, z, z
#define WRITE(i, z) VPSHUFB Z31, z, z; VMOVDQU32 z, ((i)*64)(DI)
#define TO_SCHEDULE(i, z) VMOVDQA32 z, ((i)*128)(AX)
#define INITIAL(i, z) VPBROADCASTD (((i)&7)*4)(R9), z
#define RESTORE(i, z) VMOVDQA32 (8192+(i)*64)(R8), z
#define SAVE(i, z) VMOVDQA32 z, (8192+(i)*64)(R8)
#define ADD_SAVED(i, z) VPADDD (8192+(i)*64)(R8), z, z

// SIGMA puts the XOR of two rotations of x, and a third or a shift, in Z16.
#define SIGMA(x, p, q, LAST, r) VPRORD $p, x, Z16; VPRORD $q, x, Z17; LAST $r, x, Z18; VPTERNLOGD $0x96, Z18, Z17, Z16

#define ROUND(i, group, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (i*4)(BX), h, h; \
	VMOVDQA32 e, Z19; VPTERNLOGD $0xca, g, f, Z19; VPADDD Z19, h, h; \
	SIGMA(e, 6, 11, VPRORD, 25); VPADDD Z16, h, h; \
	VPADDD h, d, d; \
	VMOVDQA32 a, Z19; VPTERNLOGD $0xe8, c, b, Z19; \
	SIGMA(a, 2, 13, VPRORD, 22); VPADDD Z16, Z19, Z19; VPADDD Z19, h, h

#define W(i, group) ((i)*128+group*64)(AX)

#define LATE_ROUND(i, group, a, b, c, d, e, f, g, h) VPADDD W(i, group), h, h; ROUND(i, group, a, b, c, d, e, f, g, h)

// EARLY_ROUND also extends the schedule, 16 words ahead.
#define EARLY_ROUND(i, group, a, b, c, d, e, f, g, h) \
	LATE_ROUND(i, group, a, b, c, d, e, f, g, h); \
	VMOVDQA32 W(i+1, group), Z20; SIGMA(Z20, 7, 18, VPSRLD, 3); VPADDD W(i, group), Z16, Z21; VPADDD W(i+9, group), Z21, Z21; \
	VMOVDQA32 W(i+14, group), Z20; SIGMA(Z20, 17, 19, VPSRLD, 10); VPADDD Z16, Z21, Z21; \
	VMOVDQA32 Z21, W(i+16, group)

#define ROUNDS8(R) \
	R(0, 0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); R(0, 1, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15); \
	R(1, 0, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); R(1, 1, Z15, Z8, Z9, Z10, Z11, Z12, Z13, Z14); \
	R(2, 0, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); R(2, 1, Z14, Z15, Z8, Z9, Z10, Z11, Z12, Z13); \
	R(3, 0, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); R(3, 1, Z13, Z14, Z15, Z8, Z9, Z10, Z11, Z12); \
	R(4, 0, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); R(4, 1, Z12, Z13, Z14, Z15, Z8, Z9, Z10, Z11); \
	R(5, 0, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); R(5, 1, Z11, Z12, Z13, Z14, Z15, Z8, Z9, Z10); \
	R(6, 0, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); R(6, 1, Z10, Z11, Z12, Z13, Z14, Z15, Z8, Z9); \
	R(7, 0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); R(7, 1, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z8); \
	ADDQ $(8*128), AX; ADDQ $(8*4), BX; DECQ DX

// func hashWide(digests, messages *merkle.Hash, n, blocks int, pad bool)
TEXT ·hashWide(SB), 0, $9280-33
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ blocks+24(FP), R11
	SHLQ $6, R11
	LEAQ 63(SP), R8
	ANDQ $~63, R8
	LEAQ ·initial(SB), R9
	VBROADCASTI32X4 ·byteSwap(SB), Z31

next:
	VMOVDQU32 ·deals+0(SB), Z29
	VMOVDQU32 ·deals+64(SB), Z30
	EACH(INITIAL)
	MOVQ R11, R12

block:
	EACH(SAVE)
	MOVQ SI, R10
	MOVQ R8, AX
	MOVQ $2, DX

transpose:
	EACH(READ)
	DEAL4(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); DEAL4(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	DEAL4(Z0, Z2, Z1, Z3, Z4, Z6, Z5, Z7); DEAL4(Z8, Z10, Z9, Z11, Z12, Z14, Z13, Z15)
	DEAL4(Z0, Z4, Z1, Z5, Z2, Z6, Z3, Z7); DEAL4(Z8, Z12, Z9, Z13, Z10, Z14, Z11, Z15)
	DEAL4(Z0, Z8, Z1, Z9, Z2, Z10, Z3, Z11); DEAL4(Z4, Z12, Z5, Z13, Z6, Z14, Z7, Z15)
	EACH(TO_SCHEDULE)
	ADDQ $64, AX
	DECQ DX
	JNZ  transpose

	EACH(RESTORE)
	MOVQ R8, AX
	LEAQ ·constants(SB), BX
	MOVQ $6, DX

early:
	ROUNDS8(EARLY_ROUND)
	JNZ  early
	MOVQ $2, DX

late:
	ROUNDS8(LATE_ROUND)
	JNZ  late
	EACH(ADD_SAVED)
	ADDQ $64, SI
	SUBQ $64, R12
	JNZ  block
	LEAQ 64(R10), SI
	SUBQ R11, SI
	CMPB pad+32(FP), $0
	JEQ  write

	EACH(SAVE)
	LEAQ ·padding(SB), BX
	MOVQ $8, DX

padding:
	ROUNDS8(ROUND)
	JNZ padding
	EACH(ADD_SAVED)

write:
	VMOVDQU32 ·deals+128(SB), Z29
	VMOVDQU32 ·deals+192(SB), Z30
	DEAL4(Z0, Z4, Z1, Z5, Z2, Z6, Z3, Z7); DEAL4(Z8, Z12, Z9, Z13, Z10, Z14, Z11, Z15)
	DEAL4(Z0, Z2, Z1, Z3, Z4, Z6, Z5, Z7); DEAL4(Z8, Z10, Z9, Z11, Z12, Z14, Z13, Z15)
	DEAL4(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); DEAL4(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	EACH(WRITE)
	ADDQ $1024, DI
	SUBQ $32, CX
	JNZ  next
	VZEROUPPER
	RET

// With the SHA extensions, two messages take turns. Their states are X1-X2 and X3-X4, and their schedules X5-X8 and X9-X12.

#define ROUNDS4(i, w, abef, cdgh) \
	VPADDD (i*16)(BX), w, X0; SHA256RNDS2 X0, abef, cdgh; VPSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

#define BOTH(i, w, v) ROUNDS4(i, w, X1, X2); ROUNDS4(i, v, X3, X4)

// EXTEND replaces the oldest four words of a schedule by the next four.
#define EXTEND(a, b, c, d) SHA256MSG1 b, a; VPALIGNR $4, c, d, X13; VPADDD X13, a, a; SHA256MSG2 d, a

#define PAD4(i) \
	VMOVQ (i*16)(BX), X0; SHA256RNDS2 X0, X1, X2; SHA256RNDS2 X0, X3, X4; \
	VMOVQ (i*16+8)(BX), X0; SHA256RNDS2 X0, X2, X1; SHA256RNDS2 X0, X4, X3

#define READ4(at, x, y) VMOVDQU at(SI), x; VPSHUFB X14, x, x; VMOVDQU at(SI)(R11*1), y; VPSHUFB X14, y, y
#define SAVE_BOTH VMOVDQU X1, 0(SP); VMOVDQU X2, 16(SP); VMOVDQU X3, 32(SP); VMOVDQU X4, 48(SP)
#define ADD_BOTH VPADDD 0(SP), X1, X1; VPADDD 16(SP), X2, X2; VPADDD 32(SP), X3, X3; VPADDD 48(SP), X4, X4

#define DIGEST(at, abef, cdgh) \
	VSHUFPS $0xbb, cdgh, abef, X13; VPSHUFB X14, X13, X13; VMOVDQU X13, at(DI); \
	VSHUFPS $0x11, cdgh, abef, X13; VPSHUFB X14, X13, X13; VMOVDQU X13, (at+16)(DI)

// func hashNarrow(digests, messages *merkle.Hash, n, blocks int, pad bool)
TEXT ·hashNarrow(SB), NOSPLIT, $64-33
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ blocks+24(FP), R11
	SHLQ $6, R11
	VMOVDQU ·byteSwap(SB), X14

next:
	VMOVDQU ·initial+16(SB), X13
	VSHUFPS $0x11, ·initial(SB), X13, X1
	VSHUFPS $0xbb, ·initial(SB), X13, X2
	VMOVDQA X1, X3
	VMOVDQA X2, X4
	MOVQ R11, R12

block:
	SAVE_BOTH
	READ4(0, X5, X9); READ4(16, X6, X10); READ4(32, X7, X11); READ4(48, X8, X12)
	LEAQ ·constants(SB), BX
	MOVQ $3, DX

early:
	BOTH(0, X5, X9); EXTEND(X5, X6, X7, X8); EXTEND(X9, X10, X11, X12)
	BOTH(1, X6, X10); EXTEND(X6, X7, X8, X5); EXTEND(X10, X11, X12, X9)
	BOTH(2, X7, X11); EXTEND(X7, X8, X5, X6); EXTEND(X11, X12, X9, X10)
	BOTH(3, X8, X12); EXTEND(X8, X5, X6, X7); EXTEND(X12, X9, X10, X11)
	ADDQ $64, BX
	DECQ DX
	JNZ  early

	BOTH(0, X5, X9); BOTH(1, X6, X10); BOTH(2, X7, X11); BOTH(3, X8, X12)
	ADD_BOTH
	ADDQ $64, SI
	SUBQ $64, R12
	JNZ  block
	CMPB pad+32(FP), $0
	JEQ  write

	SAVE_BOTH
	LEAQ ·padding(SB), BX
	MOVQ $4, DX

padding:
	PAD4(0); PAD4(1); PAD4(2); PAD4(3)
	ADDQ $64, BX
	DECQ DX
	JNZ  padding
	ADD_BOTH

write:
	DIGEST(0, X1, X2); DIGEST(32, X3, X4)
	ADDQ R11, SI
	ADDQ $64, DI
	SUBQ $2, CX
	JNZ  next
	RET
