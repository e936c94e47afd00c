#include "textflag.h"

// Arithmetic modulo 2^255 - 19 on eight numbers at once; see elements in field.go.
// Every routine takes limbs below 2^52, and gives limbs below 2^51 + 2^15. Its result may be one of its arguments.

#define LOAD(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(p), r0; VMOVDQU64 64(p), r1; VMOVDQU64 128(p), r2; VMOVDQU64 192(p), r3; VMOVDQU64 256(p), r4

#define STORE(r0, r1, r2, r3, r4, p) \
	VMOVDQU64 r0, 0(p); VMOVDQU64 r1, 64(p); VMOVDQU64 r2, 128(p); VMOVDQU64 r3, 192(p); VMOVDQU64 r4, 256(p)

// The ten columns of a product are in Z10 to Z19. Column k has the weight 2^(51k).
#define ZERO(r) VPXORQ r, r, r
#define TWICE(r) VPADDQ r, r, r
#define COLUMNS(do) do(Z10); do(Z11); do(Z12); do(Z13); do(Z14); do(Z15); do(Z16); do(Z17); do(Z18); do(Z19)

// LOW adds bits 0 to 51 of a product to a column, and HIGH bits 52 to 103. The latter belong in the next column, doubled.
#define LOW(a, b, column) VPMADD52LUQ a, b, column
#define HIGH(a, b, column) VPMADD52HUQ a, b, column

// ROW multiplies one limb by the five in Z5 to Z9.
#define ROW(half, a, c0, c1, c2, c3, c4) \
	half(a, Z5, c0); half(a, Z6, c1); half(a, Z7, c2); half(a, Z8, c3); half(a, Z9, c4)

// FOLD adds 19 times a column to the one five below it, since 2^255 is 19. A column is below 15 * 2^52, so the sum is below 2^61.
#define FOLD(high, low) \
	VPADDQ high, low, low; TWICE(high); VPADDQ high, low, low; VPSLLQ $3, high, high; VPADDQ high, low, low

#define FOLD_ALL FOLD(Z15, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13); FOLD(Z19, Z14)

// CARRY moves what each of Z10 to Z14 has above 51 bits to the next. That is below 2^10, so 19 times it is below 2^15.
#define CARRY \
	VPBROADCASTQ limbMask<>(SB), Z20; \
	VPSRLQ $51, Z10, Z0; VPSRLQ $51, Z11, Z1; VPSRLQ $51, Z12, Z2; VPSRLQ $51, Z13, Z3; VPSRLQ $51, Z14, Z4; \
	VPANDQ Z20, Z10, Z10; VPANDQ Z20, Z11, Z11; VPANDQ Z20, Z12, Z12; VPANDQ Z20, Z13, Z13; VPANDQ Z20, Z14, Z14; \
	VPMADD52LUQ.BCST nineteen<>(SB), Z4, Z10; \
	VPADDQ Z0, Z11, Z11; VPADDQ Z1, Z12, Z12; VPADDQ Z2, Z13, Z13; VPADDQ Z3, Z14, Z14

#define FINISH(p) CARRY; STORE(Z10, Z11, Z12, Z13, Z14, p); VZEROUPPER

DATA limbMask<>+0(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA, $8

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA, $8

// These are the first limb of four times the modulus, and each of its others.
DATA fourP<>+0(SB)/8, $0x1fffffffffffb4
DATA fourP<>+8(SB)/8, $0x1ffffffffffffc
GLOBL fourP<>(SB), RODATA, $16

// func mul(out, a, b *elements)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	COLUMNS(ZERO)
	ROW(HIGH, Z0, Z11, Z12, Z13, Z14, Z15)
	ROW(HIGH, Z1, Z12, Z13, Z14, Z15, Z16)
	ROW(HIGH, Z2, Z13, Z14, Z15, Z16, Z17)
	ROW(HIGH, Z3, Z14, Z15, Z16, Z17, Z18)
	ROW(HIGH, Z4, Z15, Z16, Z17, Z18, Z19)
	COLUMNS(TWICE)
	ROW(LOW, Z0, Z10, Z11, Z12, Z13, Z14)
	ROW(LOW, Z1, Z11, Z12, Z13, Z14, Z15)
	ROW(LOW, Z2, Z12, Z13, Z14, Z15, Z16)
	ROW(LOW, Z3, Z13, Z14, Z15, Z16, Z17)
	ROW(LOW, Z4, Z14, Z15, Z16, Z17, Z18)
	FOLD_ALL
	FINISH(DI)
	RET

// CROSS multiplies each two different limbs of Z0 to Z4, and DIAGONAL each by itself. The arguments are the columns in which those fall.
#define CROSS(half, c1, c2, c3, c4, c5, c6, c7) \
	half(Z0, Z1, c1); half(Z0, Z2, c2); half(Z0, Z3, c3); half(Z0, Z4, c4); \
	half(Z1, Z2, c3); half(Z1, Z3, c4); half(Z1, Z4, c5); \
	half(Z2, Z3, c5); half(Z2, Z4, c6); \
	half(Z3, Z4, c7)

#define DIAGONAL(half, c0, c2, c4, c6, c8) \
	half(Z0, Z0, c0); half(Z1, Z1, c2); half(Z2, Z2, c4); half(Z3, Z3, c6); half(Z4, Z4, c8)

// func square(out, a *elements)
TEXT ·square(SB), NOSPLIT, $0-16
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	COLUMNS(ZERO)
	CROSS(HIGH, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	COLUMNS(TWICE)
	CROSS(LOW, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	DIAGONAL(HIGH, Z11, Z13, Z15, Z17, Z19)
	COLUMNS(TWICE)
	DIAGONAL(LOW, Z10, Z12, Z14, Z16, Z18)
	FOLD_ALL
	FINISH(DI)
	RET

// func add(out, a, b *elements)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z10, Z11, Z12, Z13, Z14)
	VPADDQ 0(BX), Z10, Z10
	VPADDQ 64(BX), Z11, Z11
	VPADDQ 128(BX), Z12, Z12
	VPADDQ 192(BX), Z13, Z13
	VPADDQ 256(BX), Z14, Z14
	FINISH(DI)
	RET

// MINUS adds a limb of four times the modulus first, so that no limb becomes negative.
#define MINUS(b, modulus, r) VPADDQ.BCST modulus, r, r; VPSUBQ b, r, r

// func sub(out, a, b *elements)
TEXT ·sub(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z10, Z11, Z12, Z13, Z14)
	MINUS(0(BX), fourP<>+0(SB), Z10)
	MINUS(64(BX), fourP<>+8(SB), Z11)
	MINUS(128(BX), fourP<>+8(SB), Z12)
	MINUS(192(BX), fourP<>+8(SB), Z13)
	MINUS(256(BX), fourP<>+8(SB), Z14)
	FINISH(DI)
	RET

#define LOAD_CHOSEN(at, r0, r1, r2, r3, r4) \
	VMOVDQU64 (at+0)(AX), K1, r0; VMOVDQU64 (at+64)(AX), K1, r1; VMOVDQU64 (at+128)(AX), K1, r2; \
	VMOVDQU64 (at+192)(AX), K1, r3; VMOVDQU64 (at+256)(AX), K1, r4

// func pick(out *addends, table *multiples, digits *[Lanes]uint8)
TEXT ·pick(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ table+8(FP), SI
	MOVQ digits+16(FP), BX
	VPMOVZXBQ (BX), Z30
	XORQ CX, CX

	// Each turn loads the entry that one lane asks for, into all the lanes that ask for it.
lane:
	MOVBQZX (BX)(CX*1), AX
	VPBROADCASTQ AX, Z31
	VPCMPEQQ Z30, Z31, K1
	ANDQ $15, AX
	IMULQ $1280, AX
	ADDQ SI, AX
	LOAD_CHOSEN(0, Z0, Z1, Z2, Z3, Z4)
	LOAD_CHOSEN(320, Z5, Z6, Z7, Z8, Z9)
	LOAD_CHOSEN(640, Z10, Z11, Z12, Z13, Z14)
	LOAD_CHOSEN(960, Z16, Z17, Z18, Z19, Z20)
	INCQ CX
	CMPQ CX, $8
	JB   lane

	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	ADDQ $320, DI
	STORE(Z5, Z6, Z7, Z8, Z9, DI)
	ADDQ $320, DI
	STORE(Z10, Z11, Z12, Z13, Z14, DI)
	ADDQ $320, DI
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	VZEROUPPER
	RET
