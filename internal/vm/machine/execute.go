package machine

import (
	"encoding/binary"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// execute runs the steps of a frame from the i'th, and returns the number of
// the first that it did not run. It stops at the seal, or at a step that needs
// assist, which it leaves unstarted.
func (c *CPU) execute(frame *Frame, i uint) uint {
	for jumped := true; jumped && int(c.pc/4) < len(c.code.instructions); {
		code := c.code.instructions[c.pc/4:]
		var ran uint
		ran, jumped = c.straight(code[:min(uint(len(code)), trace.FrameSteps-i)], frame[i:])
		i += ran
		if !jumped {
			c.pc += 4 * uint32(ran)
		}
	}
	return i
}

// straight runs instructions until it jumps, needs assist, or comes to their
// end. It returns how many it ran, and whether the last was a jump.
//
// Every step of every epoch passes through this loop, so it is one flat switch
// in which everything is inlined: one call would move its variables to the stack.
func (c *CPU) straight(code []instruction, effects []trace.Effect) (i uint, jumped bool) {
	effects = effects[:len(code)]
	x := &c.x
	for ; i < uint(len(code)); i++ {
		in, e := code[i], &effects[i]
		switch in.op() {
		case opNop:
			x.put(e, in, 0)
		case opLui:
			x.put(e, in, in.imm())
		case opAuipc:
			x.put(e, in, uint64(in.next)-4+in.imm())
		case opJal:
			return c.jump(e, in, in.imm(), i)
		case opJalr:
			if target := (x.a(in) + in.imm()) &^ 1; c.code.program.IsCode(target) {
				return c.jump(e, in, target, i)
			}
			return i, false
		case opBeq:
			if x.a(in) == x.b(in) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opBne:
			if x.a(in) != x.b(in) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opBlt:
			if int64(x.a(in)) < int64(x.b(in)) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opBge:
			if int64(x.a(in)) >= int64(x.b(in)) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opBltu:
			if x.a(in) < x.b(in) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opBgeu:
			if x.a(in) >= x.b(in) {
				return c.jump(e, in, in.imm(), i)
			}
			x.put(e, in, 0)
		case opLoad:
			address := x.a(in) + in.imm()
			tile := c.tiles[TileOf(address)]
			if tile == nil || !aligned(address, in.size()) {
				return i, false
			}
			x.put(e, in, extract(in, binary.LittleEndian.Uint64(tile[address&(TileSize-8):]), address))
		case opStore:
			address := x.a(in) + in.imm()
			tile := c.tiles[TileOf(address)]
			if tile == nil || tile == &zeroTile || !aligned(address, in.size()) || address < c.code.program.DataStart {
				return i, false
			}
			word := tile[address&(TileSize-8):]
			value := insert(in, binary.LittleEndian.Uint64(word), address, x.b(in))
			binary.LittleEndian.PutUint64(word, value)
			*e, c.stored = trace.Effect{PC: in.next, Word: trace.Word(address / 8), Value: value}, true
		case opRotate:
			a := x.a(in)
			right, left := a>>(in.imm()&63), a<<(-in.imm()&63)
			x.put(e, in, right)
			if last := i + 2; last < uint(len(code)) {
				x.put(&effects[last-1], code[last-1], left)
				x.put(&effects[last], code[last], left|right)
				i = last
			}
		case opAddi:
			x.put(e, in, x.a(in)+in.imm())
		case opSlti:
			x.put(e, in, bit(int64(x.a(in)) < int64(in.imm())))
		case opSltiu:
			x.put(e, in, bit(x.a(in) < in.imm()))
		case opXori:
			x.put(e, in, x.a(in)^in.imm())
		case opOri:
			x.put(e, in, x.a(in)|in.imm())
		case opAndi:
			x.put(e, in, x.a(in)&in.imm())
		case opSlli:
			x.put(e, in, x.a(in)<<(in.imm()&63))
		case opSrli:
			x.put(e, in, x.a(in)>>(in.imm()&63))
		case opSrai:
			x.put(e, in, uint64(int64(x.a(in))>>(in.imm()&63)))
		case opAddiw:
			x.put(e, in, low(x.a(in)+in.imm()))
		case opSlliw:
			x.put(e, in, low(x.a(in)<<(in.imm()&31)))
		case opSrliw:
			x.put(e, in, low(uint64(uint32(x.a(in))>>(in.imm()&31))))
		case opSraiw:
			x.put(e, in, uint64(int32(x.a(in))>>(in.imm()&31)))
		case opAdd:
			x.put(e, in, x.a(in)+x.b(in))
		case opSub:
			x.put(e, in, x.a(in)-x.b(in))
		case opSll:
			x.put(e, in, x.a(in)<<(x.b(in)&63))
		case opSlt:
			x.put(e, in, bit(int64(x.a(in)) < int64(x.b(in))))
		case opSltu:
			x.put(e, in, bit(x.a(in) < x.b(in)))
		case opXor:
			x.put(e, in, x.a(in)^x.b(in))
		case opSrl:
			x.put(e, in, x.a(in)>>(x.b(in)&63))
		case opSra:
			x.put(e, in, uint64(int64(x.a(in))>>(x.b(in)&63)))
		case opOr:
			x.put(e, in, x.a(in)|x.b(in))
		case opAnd:
			x.put(e, in, x.a(in)&x.b(in))
		case opAddw:
			x.put(e, in, low(x.a(in)+x.b(in)))
		case opSubw:
			x.put(e, in, low(x.a(in)-x.b(in)))
		case opSllw:
			x.put(e, in, low(x.a(in)<<(x.b(in)&31)))
		case opSrlw:
			x.put(e, in, low(uint64(uint32(x.a(in))>>(x.b(in)&31))))
		case opSraw:
			x.put(e, in, uint64(int32(x.a(in))>>(x.b(in)&31)))
		case opMul:
			x.put(e, in, x.a(in)*x.b(in))
		case opMulh:
			x.put(e, in, high(x.a(in), x.b(in))-ifNegative(x.a(in), x.b(in))-ifNegative(x.b(in), x.a(in)))
		case opMulhsu:
			x.put(e, in, high(x.a(in), x.b(in))-ifNegative(x.a(in), x.b(in)))
		case opMulhu:
			x.put(e, in, high(x.a(in), x.b(in)))
		case opMulw:
			x.put(e, in, low(x.a(in)*x.b(in)))
		case opDiv:
			x.put(e, in, uint64(quotient(int64(x.a(in)), int64(x.b(in)))))
		case opDivu:
			x.put(e, in, quotient(x.a(in), x.b(in)))
		case opRem:
			x.put(e, in, uint64(remainder(int64(x.a(in)), int64(x.b(in)))))
		case opRemu:
			x.put(e, in, remainder(x.a(in), x.b(in)))
		case opDivw:
			x.put(e, in, uint64(quotient(int32(x.a(in)), int32(x.b(in)))))
		case opDivuw:
			x.put(e, in, low(uint64(quotient(uint32(x.a(in)), uint32(x.b(in))))))
		case opRemw:
			x.put(e, in, uint64(remainder(int32(x.a(in)), int32(x.b(in)))))
		case opRemuw:
			x.put(e, in, low(uint64(remainder(uint32(x.a(in)), uint32(x.b(in))))))
		default:
			return i, false
		}
	}
	return i, false
}

// registerFile uses only 32 places, but a byte indexes 256 without a bounds check.
type registerFile [256]uint64

// a and b are an instruction's source registers.
func (x *registerFile) a(in instruction) uint64 { return x[in.rs1()] }
func (x *registerFile) b(in instruction) uint64 { return x[in.rs2()] }

// put ends a step that goes on to the next instruction. If rd is x0, value must be zero.
func (x *registerFile) put(e *trace.Effect, in instruction, value uint64) {
	x[uint8(in.rd)] = value
	*e = trace.Effect{PC: in.next, Word: in.rd, Value: value}
}

// jump ends straight with its i'th step, which jumps. A target of zero is not code.
func (c *CPU) jump(e *trace.Effect, in instruction, target uint64, i uint) (ran uint, jumped bool) {
	if target == 0 {
		return i, false
	}
	link := uint64(in.next) * bit(in.rd != 0)
	c.x[uint8(in.rd)], c.pc = link, uint32(target)
	*e = trace.Effect{PC: c.pc, Word: in.rd, Value: link}
	return i + 1, true
}

// extract is what a load from address makes of the word that holds it.
func extract(load instruction, word, address uint64) uint64 {
	unused := (64 - 8*load.size()) & 63
	word = word >> (address % 8 * 8) << unused
	if load.unsigned() {
		return word >> unused
	}
	return uint64(int64(word) >> unused)
}

// insert is what a store to address makes of the word that holds it.
func insert(store instruction, word, address, value uint64) uint64 {
	shift := address % 8 * 8
	mask := ^uint64(0) >> ((64 - 8*store.size()) & 63) << shift
	return word&^mask | value<<shift&mask
}

// aligned reports whether address is a multiple of size and below the end of memory.
func aligned(address, size uint64) bool { return address&^(abi.MemoryEnd-size) == 0 }

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// low sign-extends the low 32 bits of v.
func low(v uint64) uint64 { return uint64(int32(v)) }

// high is the upper half of the unsigned product.
func high(a, b uint64) uint64 {
	hi, _ := bits.Mul64(a, b)
	return hi
}

// ifNegative is v if sign is negative, and otherwise zero.
func ifNegative(sign, v uint64) uint64 { return uint64(int64(sign)>>63) & v }

type integer interface {
	int32 | uint32 | int64 | uint64
}

// quotient and remainder differ from Go's only in dividing by zero. Both
// languages let the most negative number over -1 wrap.
func quotient[T integer](a, b T) T {
	if b == 0 {
		return ^T(0)
	}
	return a / b
}

func remainder[T integer](a, b T) T {
	if b == 0 {
		return a
	}
	return a % b
}
