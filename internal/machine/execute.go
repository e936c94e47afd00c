package machine

import (
	"encoding/binary"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// execute runs the steps of a frame from the i'th, and returns the number of
// the first that it did not run. It stops at the seal, or at a step that needs
// assist, which it leaves unstarted.
//
// Every step of every epoch passes through this loop, so it is one flat switch
// that calls nothing: a single call would move its variables out of registers.
func (c *CPU) execute(frame *Frame, i uint) uint {
	code, pc := c.code.instructions, uint(c.pc)
steps:
	for ; i < trace.FrameSteps && pc/4 < uint(len(code)); i++ {
		in := &code[pc/4]
		a, imm := c.x[in.rs1], uint64(in.imm)
		var v uint64
		switch in.op {
		case opNop:
		case opConstant:
			v = imm
		case opAuipc:
			v = uint64(pc) + imm
		case opJ:
			goto jump
		case opJal:
			v = uint64(pc) + 4
			goto jump
		case opJalr:
			v = uint64(pc) + 4
			fallthrough
		case opJr:
			if imm = (a + imm) &^ 1; !c.code.program.IsCode(imm) {
				break steps
			}
			goto jump
		case opBeq:
			if a == c.x[in.rs2] {
				goto jump
			}
		case opBne:
			if a != c.x[in.rs2] {
				goto jump
			}
		case opBlt:
			if int64(a) < int64(c.x[in.rs2]) {
				goto jump
			}
		case opBge:
			if int64(a) >= int64(c.x[in.rs2]) {
				goto jump
			}
		case opBltu:
			if a < c.x[in.rs2] {
				goto jump
			}
		case opBgeu:
			if a >= c.x[in.rs2] {
				goto jump
			}
		case opLb:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 1) {
				break steps
			}
			v = uint64(int8(t[(a+imm)%TileSize]))
		case opLh:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 2) {
				break steps
			}
			v = uint64(int16(binary.LittleEndian.Uint16(t[(a+imm)&(TileSize-2):])))
		case opLw:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 4) {
				break steps
			}
			v = uint64(int32(binary.LittleEndian.Uint32(t[(a+imm)&(TileSize-4):])))
		case opLd:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 8) {
				break steps
			}
			v = binary.LittleEndian.Uint64(t[(a+imm)&(TileSize-8):])
		case opLbu:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 1) {
				break steps
			}
			v = uint64(t[(a+imm)%TileSize])
		case opLhu:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 2) {
				break steps
			}
			v = uint64(binary.LittleEndian.Uint16(t[(a+imm)&(TileSize-2):]))
		case opLwu:
			t := c.tiles[TileOf(a+imm)]
			if t == nil || !aligned(a+imm, 4) {
				break steps
			}
			v = uint64(binary.LittleEndian.Uint32(t[(a+imm)&(TileSize-4):]))
		case opSb, opSh, opSw, opSd:
			a += imm
			t, size := c.tiles[TileOf(a)], uint64(1)<<((in.op-opSb)&3)
			if t == nil || !aligned(a, size) || a < c.code.program.DataStart {
				break steps
			}
			word, shift := t[a&(TileSize-8):], a%8*8
			v = binary.LittleEndian.Uint64(word)
			v ^= (v ^ c.x[in.rs2]<<shift) & (^uint64(0) >> ((64 - 8*size) & 63) << shift)
			binary.LittleEndian.PutUint64(word, v)
			c.stored[c.numStored%trace.FrameLeaves] = uint8(i)
			c.numStored++
			pc += 4
			frame[i] = trace.Effect{PC: uint32(pc), Word: trace.Word(a / 8), Value: v}
			continue
		case opAddi:
			v = a + imm
		case opSlti:
			v = bit(int64(a) < int64(imm))
		case opSltiu:
			v = bit(a < imm)
		case opXori:
			v = a ^ imm
		case opOri:
			v = a | imm
		case opAndi:
			v = a & imm
		case opSlli:
			v = a << (imm & 63)
		case opSrli:
			v = a >> (imm & 63)
		case opSrai:
			v = uint64(int64(a) >> (imm & 63))
		case opAddiw:
			v = low(a + imm)
		case opSlliw:
			v = low(a << (imm & 31))
		case opSrliw:
			v = low(uint64(uint32(a) >> (imm & 31)))
		case opSraiw:
			v = uint64(int32(a) >> (imm & 31))
		case opAdd:
			v = a + c.x[in.rs2]
		case opSub:
			v = a - c.x[in.rs2]
		case opSll:
			v = a << (c.x[in.rs2] & 63)
		case opSlt:
			v = bit(int64(a) < int64(c.x[in.rs2]))
		case opSltu:
			v = bit(a < c.x[in.rs2])
		case opXor:
			v = a ^ c.x[in.rs2]
		case opSrl:
			v = a >> (c.x[in.rs2] & 63)
		case opSra:
			v = uint64(int64(a) >> (c.x[in.rs2] & 63))
		case opOr:
			v = a | c.x[in.rs2]
		case opAnd:
			v = a & c.x[in.rs2]
		case opAddw:
			v = low(a + c.x[in.rs2])
		case opSubw:
			v = low(a - c.x[in.rs2])
		case opSllw:
			v = low(a << (c.x[in.rs2] & 31))
		case opSrlw:
			v = low(uint64(uint32(a) >> (c.x[in.rs2] & 31)))
		case opSraw:
			v = uint64(int32(a) >> (c.x[in.rs2] & 31))
		case opMul:
			v = a * c.x[in.rs2]
		case opMulh:
			v = high(a, c.x[in.rs2]) - ifNegative(a, c.x[in.rs2]) - ifNegative(c.x[in.rs2], a)
		case opMulhsu:
			v = high(a, c.x[in.rs2]) - ifNegative(a, c.x[in.rs2])
		case opMulhu:
			v = high(a, c.x[in.rs2])
		case opMulw:
			v = low(a * c.x[in.rs2])
		case opDiv:
			v = uint64(quotient(int64(a), int64(c.x[in.rs2])))
		case opDivu:
			v = quotient(a, c.x[in.rs2])
		case opRem:
			v = uint64(remainder(int64(a), int64(c.x[in.rs2])))
		case opRemu:
			v = remainder(a, c.x[in.rs2])
		case opDivw:
			v = uint64(quotient(int32(a), int32(c.x[in.rs2])))
		case opDivuw:
			v = low(uint64(quotient(uint32(a), uint32(c.x[in.rs2]))))
		case opRemw:
			v = uint64(remainder(int32(a), int32(c.x[in.rs2])))
		case opRemuw:
			v = low(uint64(remainder(uint32(a), uint32(c.x[in.rs2]))))
		default:
			break steps
		}
		pc += 4
		c.x[in.rd] = v
		frame[i] = trace.Effect{PC: uint32(pc), Word: trace.Word(in.rd), Value: v}
		continue
	jump:
		if imm == 0 {
			break
		}
		pc = uint(imm)
		c.x[in.rd] = v
		frame[i] = trace.Effect{PC: uint32(pc), Word: trace.Word(in.rd), Value: v}
	}
	c.pc = uint32(pc)
	return i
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
