package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"weak"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// op is what the interpreter switches on. Most are RISC-V's own mnemonics.
type op uint8

const (
	opHalt op = iota // ebreak, and every encoding outside RV64IM
	opNop            // fence, and arithmetic into x0
	opJal
	opJalr
	opBeq
	opBne
	opBlt
	opBge
	opBltu
	opBgeu
	opLoad
	opProbe // a load into x0
	opStore
	opLui // this and all after it are arithmetic
	opAuipc
	opRotate // an srli that starts a rotation; see isRotation
	opAddi
	opSlti
	opSltiu
	opXori
	opOri
	opAndi
	opSlli
	opSrli
	opSrai
	opAddiw
	opSlliw
	opSrliw
	opSraiw
	opAdd
	opSub
	opSll
	opSlt
	opSltu
	opXor
	opSrl
	opSra
	opOr
	opAnd
	opAddw
	opSubw
	opSllw
	opSrlw
	opSraw
	opMul
	opMulh
	opMulhsu
	opMulhu
	opMulw
	opDiv
	opDivu
	opRem
	opRemu
	opDivw
	opDivuw
	opRemw
	opRemuw
)

// fields is one instruction, decoded.
type fields struct {
	op           op
	rd, rs1, rs2 uint8 // rd is zero unless it writes a register
	funct3       uint8
	imm          int32 // for jal or a branch the target, or zero if that is not code
}

// instruction is fields as the interpreter wants them: in so few words that
// they stay in registers, and with the first half of the step's effect ready.
type instruction struct {
	packed uint64
	next   uint32 // its address, plus 4
	rd     trace.Word
}

func (f fields) pack(pc uint64) instruction {
	packed := uint64(f.op) | uint64(f.rs1)<<8 | uint64(f.rs2)<<16 | uint64(f.funct3)<<24 | uint64(f.imm)<<32
	return instruction{packed: packed, next: uint32(pc + 4), rd: trace.Word(f.rd)}
}

func (in instruction) op() op      { return op(in.packed) }
func (in instruction) rs1() uint8  { return uint8(in.packed >> 8) }
func (in instruction) rs2() uint8  { return uint8(in.packed >> 16) }
func (in instruction) imm() uint64 { return uint64(int64(in.packed) >> 32) }

// size and unsigned describe a load or a store.
func (in instruction) size() uint64   { return 1 << (in.packed >> 24 & 3) }
func (in instruction) unsigned() bool { return in.packed>>24&4 != 0 }

// Code is a program, decoded once. No store can reach code, so it stays valid
// for a whole epoch, and any number of CPUs may share it.
type Code struct {
	program      trace.Program
	instructions []instruction // by address/4; any code past the end is zeros
}

// decoded finds each Code that is in use. It takes four times the size of its program, so the epochs of one guest share it.
var decoded sync.Map // from codeName to weak.Pointer[Code]

type codeName struct {
	program trace.Program
	image   [sha256.Size]byte
}

// Decode decodes the code that s holds.
func Decode(s *State, p trace.Program) (*Code, error) {
	if p.DataStart%4 != 0 || p.DataStart > abi.MemoryEnd || !p.IsCode(p.Entry) {
		return nil, fmt.Errorf("no program has its entry point at %#x and its data from %#x", p.Entry, p.DataStart)
	}
	var end uint64
	for id := range s.TileRoots() {
		if id.Address() >= p.DataStart {
			break
		}
		end = min(id.Address()+TileSize, p.DataStart)
	}
	image := make([]byte, end)
	s.Read(0, image)
	name := codeName{p, sha256.Sum256(image)}
	if known, ok := decoded.Load(name); ok {
		if code := known.(weak.Pointer[Code]).Value(); code != nil {
			return code, nil
		}
	}
	code := &Code{program: p, instructions: make([]instruction, end/4)}
	var next, afterNext fields
	for pc := end - 4; end > 0 && pc >= abi.MemoryStart; pc -= 4 {
		in := decode(binary.LittleEndian.Uint32(image[pc:]), pc, p)
		if isRotation(in, next, afterNext) {
			in.op = opRotate
		}
		code.instructions[pc/4], next, afterNext = in.pack(pc), in, next
	}
	pointer := weak.Make(code)
	decoded.Store(name, pointer)
	runtime.AddCleanup(code, func(name codeName) { decoded.CompareAndDelete(name, pointer) }, name)
	return code, nil
}

// isRotation reports whether three instructions in a row rotate a register.
// RV64IM has no instruction for that, and hashing is mostly rotations. The three
// remain three steps; the interpreter only saves on dispatching the last two.
func isRotation(right, left, or fields) bool {
	shifts := right.op == opSrli && left.op == opSlli && right.imm+left.imm == 64
	oneSource := right.rs1 == left.rs1 && right.rd != right.rs1
	joined := or.rs1 == right.rd && or.rs2 == left.rd || or.rs1 == left.rd && or.rs2 == right.rd
	return shifts && oneSource && or.op == opOr && joined && right.rd != left.rd
}

// Major opcodes.
const (
	majorLoad   = 0x03
	majorFence  = 0x0f
	majorImm    = 0x13
	majorAuipc  = 0x17
	majorImm32  = 0x1b
	majorStore  = 0x23
	majorReg    = 0x33
	majorLui    = 0x37
	majorReg32  = 0x3b
	majorBranch = 0x63
	majorJalr   = 0x67
	majorJal    = 0x6f
)

// Ops by funct3. A gap is opHalt.
var (
	branches = [8]op{opBeq, opBne, 4: opBlt, opBge, opBltu, opBgeu}
	withImm  = [8]op{opAddi, 2: opSlti, opSltiu, opXori, 6: opOri, opAndi}
	withImmW = [8]op{opAddiw}
)

// Ops by major opcode and funct7, and then by funct3.
var withFunct7 = map[[2]uint32][8]op{
	{majorImm, 0x00}:   {1: opSlli, 5: opSrli},
	{majorImm, 0x01}:   {1: opSlli, 5: opSrli}, // by 32 or more
	{majorImm, 0x20}:   {5: opSrai},
	{majorImm, 0x21}:   {5: opSrai},
	{majorImm32, 0x00}: {1: opSlliw, 5: opSrliw},
	{majorImm32, 0x20}: {5: opSraiw},
	{majorReg, 0x00}:   {opAdd, opSll, opSlt, opSltu, opXor, opSrl, opOr, opAnd},
	{majorReg, 0x01}:   {opMul, opMulh, opMulhsu, opMulhu, opDiv, opDivu, opRem, opRemu},
	{majorReg, 0x20}:   {opSub, 5: opSra},
	{majorReg32, 0x00}: {opAddw, opSllw, 5: opSrlw},
	{majorReg32, 0x01}: {opMulw, 4: opDivw, opDivuw, opRemw, opRemuw},
	{majorReg32, 0x20}: {opSubw, 5: opSraw},
}

func decode(word uint32, pc uint64, p trace.Program) fields {
	major, funct3, signed := word&0x7f, word>>12&7, int32(word)
	in := fields{rd: uint8(word >> 7 & 31), rs1: uint8(word >> 15 & 31), rs2: uint8(word >> 20 & 31), funct3: uint8(funct3), imm: signed >> 20}
	target := func(offset int32) int32 {
		if address := pc + uint64(offset); p.IsCode(address) {
			return int32(address)
		}
		return 0
	}
	switch {
	case major == majorLoad && funct3 < 7:
		in.op = opLoad
	case major == majorStore && funct3 < 4:
		in.op, in.rd, in.imm = opStore, 0, in.imm&^31|int32(in.rd)
	case major == majorBranch:
		offset := signed>>31<<12 | signed>>7&1<<11 | signed>>25&0x3f<<5 | signed>>8&0xf<<1
		in.op, in.rd, in.imm = branches[funct3], 0, target(offset)
	case major == majorJal:
		offset := signed>>31<<20 | signed&0xff000 | signed>>20&1<<11 | signed>>21&0x3ff<<1
		in.op, in.imm = opJal, target(offset)
	case major == majorJalr && funct3 == 0:
		in.op = opJalr
	case major == majorLui:
		in.op, in.imm = opLui, signed&^0xfff
	case major == majorAuipc:
		in.op, in.imm = opAuipc, signed&^0xfff
	case major == majorFence && funct3 == 0:
		in.op, in.rd = opNop, 0
	case major == majorImm && funct3&3 != 1:
		in.op = withImm[funct3]
	case major == majorImm32 && funct3&3 != 1:
		in.op = withImmW[funct3]
	default:
		in.op = withFunct7[[2]uint32{major, word >> 25}][funct3]
	}
	// Whatever would write x0 gets an op of its own, so that no step has to test for it.
	if in.rd == 0 && in.op >= opLui {
		in.op = opNop
	} else if in.rd == 0 && in.op == opLoad {
		in.op = opProbe
	}
	return in
}
