package machine

// recipe is how an arithmetic op is done: by an opcode or by a kind of shift, on 64 or 32 bits.
type recipe struct {
	opcode    int
	shift     reg
	wide, imm bool
}

var recipes = map[op]recipe{
	opAddi: {xAdd, 0, true, true}, opXori: {xXor, 0, true, true}, opOri: {xOr, 0, true, true}, opAndi: {xAnd, 0, true, true},
	opAddiw: {xAdd, 0, false, true}, opRotate: {0, xShr, true, true},
	opSlli: {0, xShl, true, true}, opSrli: {0, xShr, true, true}, opSrai: {0, xSar, true, true},
	opSlliw: {0, xShl, false, true}, opSrliw: {0, xShr, false, true}, opSraiw: {0, xSar, false, true},
	opAdd: {xAdd, 0, true, false}, opSub: {xSub, 0, true, false}, opXor: {xXor, 0, true, false},
	opOr: {xOr, 0, true, false}, opAnd: {xAnd, 0, true, false}, opMul: {xMul, 0, true, false},
	opAddw: {xAdd, 0, false, false}, opSubw: {xSub, 0, false, false}, opMulw: {xMul, 0, false, false},
	opSll: {0, xShl, true, false}, opSrl: {0, xShr, true, false}, opSra: {0, xSar, true, false},
	opSllw: {0, xShl, false, false}, opSrlw: {0, xShr, false, false}, opSraw: {0, xSar, false, false},
}

// arithmetic returns the register in which it leaves the result.
func (t *translator) arithmetic(in instruction) reg {
	a, b, d, imm, o := t.x[in.rs1()], t.x[in.rs2()], t.x[in.rd], int32(in.imm()), in.op()
	if how, ok := recipes[o]; ok {
		if !how.imm && how.opcode != 0 && how.opcode != xSub && d == b {
			a, b = b, a
		}
		r := rax
		if !d.memory && (how.imm || d != b || d == a) {
			r = d.base
		}
		t.load(r, a)
		switch {
		case how.shift != 0 && how.imm:
			t.shift(how.wide, how.shift, r, imm&63)
		case how.shift != 0:
			t.load(rcx, b)
			t.op(how.wide, 0xd3, how.shift, inReg(r))
		case !how.imm:
			t.op(how.wide, how.opcode, r, b)
		case imm != 0 || how.opcode == xAnd:
			t.immediate(how.wide, how.opcode, inReg(r), imm)
		}
		if !how.wide {
			t.op(true, xExtend, r, inReg(r))
		}
		return r
	}
	switch o {
	case opLui, opAuipc:
		t.set(true, inReg(rax), imm)
		if o == opAuipc {
			t.immediate(true, xAdd, inReg(rax), int32(in.next-4))
		}
		return rax
	case opSlt, opSltu, opSlti, opSltiu:
		if t.load(rax, a); o == opSlt || o == opSltu {
			t.op(true, xCmp, rax, b)
		} else {
			t.immediate(true, xCmp, inReg(rax), imm)
		}
		condition := ifBelow
		if o == opSlt || o == opSlti {
			condition = ifLess
		}
		t.op(false, 0x0f90|condition, 0, inReg(rax))
		t.op(false, 0x0fb6, rax, inReg(rax))
		return rax
	case opMulh, opMulhu, opMulhsu:
		t.load(rax, a)
		t.op(true, 0xf7, 4+reg(bit(o == opMulh)), b)
		if o == opMulhsu {
			t.load(rax, a)
			t.shift(true, xSar, rax, 63)
			t.op(true, xAnd, rax, b)
			t.op(true, xSub, rdx, inReg(rax))
		}
		return rdx
	}
	return t.divide(o, a, b)
}

// divide steers round the two divisions at which the host would trap.
func (t *translator) divide(o op, a, b operand) reg {
	wide, signed, rest := o < opDivw, (o-opDiv)%2 == 0, (o-opDiv)%4 >= 2
	done := t.newLabel()
	t.load(rax, a)
	t.load(rcx, b)
	t.immediate(wide, xCmp, inReg(rcx), 0)
	t.jumpIf(ifZero, t.later(func() {
		t.load(rdx, inReg(rax))
		t.set(true, inReg(rax), -1)
		t.jump(done)
	}))
	t.set(false, inReg(rdx), 0)
	if signed {
		t.immediate(wide, xCmp, inReg(rcx), -1)
		t.jumpIf(ifZero, t.later(func() { t.op(true, 0xf7, 3, inReg(rax)); t.jump(done) }))
		t.bytes(0x40|byte(bit(wide))<<3, 0x99) // extend rax's sign into rdx
	}
	t.op(wide, 0xf7, 6+reg(bit(signed)), inReg(rcx))
	t.bind(done)
	result := rax
	if rest {
		result = rdx
	}
	if !wide {
		t.op(true, xExtend, result, inReg(result))
	}
	return result
}
