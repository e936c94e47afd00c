package machine

import (
	"encoding/binary"
	"fmt"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// op is what the interpreter switches on. Most are RISC-V's own mnemonics.
type op uint8

const (
	opHalt     op = iota // ebreak, and every encoding outside RV64IM
	opNop                // fence, and arithmetic into x0
	opConstant           // lui
	opAuipc
	opJ // jal into x0
	opJal
	opJr // jalr into x0
	opJalr
	opBeq
	opBne
	opBlt
	opBge
	opBltu
	opBgeu
	opLb
	opLh
	opLw
	opLd
	opLbu
	opLhu
	opLwu
	opProbe // a load into x0; rs2 holds the load's own op
	opSb
	opSh
	opSw
	opSd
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

// instruction is one instruction, decoded. rd is zero unless it writes a
// register. The imm of jal or a branch is its target, or zero if that is not code.
type instruction struct {
	op           op
	rd, rs1, rs2 uint8
	imm          int32
}

// Code is a program, decoded once. No store can reach code, so it stays valid
// for a whole epoch, and any number of CPUs may share it.
type Code struct {
	program      trace.Program
	instructions []instruction // by address/4; any code past the end is zeros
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
	code := &Code{program: p, instructions: make([]instruction, end/4)}
	for pc := uint64(abi.MemoryStart); pc < end; pc += 4 {
		code.instructions[pc/4] = decode(binary.LittleEndian.Uint32(image[pc:]), pc, p)
	}
	return code, nil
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
	loads    = [8]op{opLb, opLh, opLw, opLd, opLbu, opLhu, opLwu}
	stores   = [8]op{opSb, opSh, opSw, opSd}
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

func decode(word uint32, pc uint64, p trace.Program) instruction {
	major, funct3, signed := word&0x7f, word>>12&7, int32(word)
	in := instruction{rd: uint8(word >> 7 & 31), rs1: uint8(word >> 15 & 31), rs2: uint8(word >> 20 & 31), imm: signed >> 20}
	target := func(offset int32) int32 {
		if address := pc + uint64(offset); p.IsCode(address) {
			return int32(address)
		}
		return 0
	}
	switch {
	case major == majorLoad:
		in.op = loads[funct3]
	case major == majorStore:
		in.op, in.rd, in.imm = stores[funct3], 0, in.imm&^31|int32(in.rd)
	case major == majorBranch:
		offset := signed>>31<<12 | signed>>7&1<<11 | signed>>25&0x3f<<5 | signed>>8&0xf<<1
		in.op, in.rd, in.imm = branches[funct3], 0, target(offset)
	case major == majorJal:
		offset := signed>>31<<20 | signed&0xff000 | signed>>20&1<<11 | signed>>21&0x3ff<<1
		in.op, in.imm = opJal, target(offset)
	case major == majorJalr && funct3 == 0:
		in.op = opJalr
	case major == majorLui:
		in.op, in.imm = opConstant, signed&^0xfff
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
	if in.rd == 0 {
		in = discardResult(in)
	}
	return in
}

// discardResult turns an instruction whose destination is x0 into one that
// produces nothing, so that the interpreter never has to test for x0.
func discardResult(in instruction) instruction {
	switch {
	case in.op == opJal:
		in.op = opJ
	case in.op == opJalr:
		in.op = opJr
	case in.op >= opLb && in.op <= opLwu:
		in.op, in.rs2 = opProbe, uint8(in.op)
	case in.op == opConstant || in.op == opAuipc || in.op >= opAddi:
		in.op = opNop
	}
	return in
}
