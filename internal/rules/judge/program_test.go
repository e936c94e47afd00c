package judge_test

import (
	"debug/elf"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Where test programs live.
const (
	codeStart = 0x1_0000
	dataStart = 0x40_0000
)

const (
	nop    = 0x0000_0013
	ecall  = 0x0000_0073
	ebreak = 0x0010_0073
)

func image(code []uint32, data []byte) []byte {
	text, _ := binary.Append(nil, binary.LittleEndian, code)
	segments := []machine.ELFSegment{{Address: codeStart, Flags: elf.PF_R | elf.PF_X, Bytes: text}}
	if data != nil {
		segments = append(segments, machine.ELFSegment{Address: dataStart, Flags: elf.PF_R | elf.PF_W, Bytes: data})
	}
	return machine.BuildELF(codeStart, segments...)
}

// The specification's instruction formats.

func typeR(opcode, funct3, funct7, rd, rs1, rs2 uint32) uint32 {
	return funct7<<25 | rs2<<20 | rs1<<15 | funct3<<12 | rd<<7 | opcode
}

func typeI(opcode, funct3, rd, rs1 uint32, imm int) uint32 {
	return uint32(imm)<<20 | typeR(opcode, funct3, 0, rd, rs1, 0)
}

func lui(rd, value uint32) uint32                    { return value&^0xfff | rd<<7 | 0x37 }
func auipc(rd, value uint32) uint32                  { return value&^0xfff | rd<<7 | 0x17 }
func addi(rd, rs1 uint32, imm int) uint32            { return typeI(0x13, 0, rd, rs1, imm) }
func jalr(rd, rs1 uint32, offset int) uint32         { return typeI(0x67, 0, rd, rs1, offset) }
func load(funct3, rd, rs1 uint32, offset int) uint32 { return typeI(0x03, funct3, rd, rs1, offset) }

func store(funct3, rs2, rs1 uint32, offset int) uint32 {
	return typeR(0x23, funct3, uint32(offset)>>5, uint32(offset)&31, rs1, rs2)
}

func branch(funct3, rs1, rs2 uint32, offset int) uint32 {
	o := uint32(offset)
	return typeR(0x63, funct3, o>>12<<6|o>>5&63, o&30|o>>11&1, rs1, rs2)
}

func jal(rd uint32, offset int) uint32 {
	o := uint32(offset)
	return o>>20<<31 | o&0x7fe<<20 | o&0x800<<9 | o&0xff000 | rd<<7 | 0x6f
}

// funct3 of a load or store of a whole word.
const double = 3

// edges are the values at which arithmetic goes wrong.
var edges = []int64{
	0, 1, 2, -1, -2, 31, 32, 33, 63, 64, 0x7f, 0x80, 0x7fff, 0x8000,
	math.MaxInt32, math.MinInt32, 1 << 31, math.MaxUint32, 1 << 32, -1 << 32, math.MaxInt64, math.MinInt64,
}

// operations lists funct3 and funct7 for each opcode with two source registers.
var operations = func() (all [][3]uint32) {
	for funct3 := range uint32(8) {
		all = append(all, [3]uint32{0x33, funct3, 0}, [3]uint32{0x33, funct3, 1})
	}
	return append(all, [][3]uint32{
		{0x33, 0, 0x20}, {0x33, 5, 0x20}, {0x3b, 0, 0}, {0x3b, 1, 0}, {0x3b, 5, 0}, {0x3b, 0, 0x20}, {0x3b, 5, 0x20},
		{0x3b, 0, 1}, {0x3b, 4, 1}, {0x3b, 5, 1}, {0x3b, 6, 1}, {0x3b, 7, 1},
	}...)
}()

var conditions = []uint32{0, 1, 4, 5, 6, 7}

// A generator writes a program that runs the same on the machine and under
// Linux. It logs every result to its data, and ends by asking Linux to print
// that data, which is where the machine halts.
//
// The data is a page that the program reads and writes at random, a page of
// operands, and the log. Two registers are reserved to point into it.
type generator struct {
	*rand.Rand
	code   []uint32
	data   []byte
	logged int
}

const (
	pageRegister = 30 // the middle of the first page
	logRegister  = 31
	operandStart = dataStart + 0x1000
	logStart     = dataStart + 0x2000
)

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range (logStart - dataStart) / 8 {
		value := g.Uint64()
		if at := i - (operandStart-dataStart)/8; at >= 0 && at < len(edges) {
			value = uint64(edges[at])
		}
		g.data = binary.LittleEndian.AppendUint64(g.data, value)
	}
	g.emit(lui(pageRegister, operandStart), addi(pageRegister, pageRegister, -0x800), lui(logRegister, logStart))
	for r := uint32(1); r < pageRegister; r++ {
		g.operand(r, g.IntN(2*len(edges)))
	}
	return g
}

func (g *generator) emit(code ...uint32) { g.code = append(g.code, code...) }
func (g *generator) register() uint32    { return g.Uint32N(pageRegister) }

// operand sets a register to the i'th edge, or past the edges to a random value.
func (g *generator) operand(rd uint32, i int) {
	if rd != 0 {
		g.emit(lui(rd, operandStart), load(double, rd, rd, 8*i))
	}
}

func (g *generator) log(r uint32) {
	g.emit(store(double, r, logRegister, 0), addi(logRegister, logRegister, 8))
	g.logged++
}

func (g *generator) immediate() int {
	return []int{0, 1, -1, 2047, -2048, g.IntN(4096) - 2048, g.IntN(4096) - 2048}[g.IntN(7)]
}

// offset is an aligned place in the first page. Half are near its middle, so
// that loads often meet stores of the same frame.
func (g *generator) offset(funct3 uint32) int {
	reach := []int{16, 2048}[g.IntN(2)]
	return (g.IntN(2*reach) - reach) &^ (1<<(funct3%4) - 1)
}

// gap is a stretch of code that must be jumped over.
func (g *generator) gap() []uint32 { return make([]uint32, g.IntN(1+[]int{3, 1000}[g.IntN(2)])) }

// instruction adds one random instruction, with what it needs around it.
func (g *generator) instruction() {
	rd, rs1, rs2 := g.register(), g.register(), g.register()
	if g.IntN(2) == 0 {
		g.operand(rs1, g.IntN(2*len(edges)))
		g.operand(rs2, g.IntN(2*len(edges)))
	}
	switch g.IntN(16) {
	default:
		op := operations[g.IntN(len(operations))]
		g.emit(typeR(op[0], op[1], op[2], rd, rs1, rs2))
	case 0, 1:
		op := [][2]uint32{{0x13, 0}, {0x13, 2}, {0x13, 3}, {0x13, 4}, {0x13, 6}, {0x13, 7}, {0x1b, 0}}[g.IntN(7)]
		g.emit(typeI(op[0], op[1], rd, rs1, g.immediate()))
	case 2, 3:
		opcode, width := uint32(0x13), 64
		if g.IntN(2) == 0 {
			opcode, width = 0x1b, 32
		}
		shift := [][2]int{{1, 0}, {5, 0}, {5, 0x400}}[g.IntN(3)]
		g.emit(typeI(opcode, uint32(shift[0]), rd, rs1, shift[1]|g.immediate()&(width-1)))
	case 4, 5:
		funct3 := g.Uint32N(7)
		g.emit(load(funct3, rd, pageRegister, g.offset(funct3)))
	case 6, 7:
		funct3 := g.Uint32N(4)
		g.emit(store(funct3, rs2, pageRegister, g.offset(funct3)))
	case 8:
		g.emit([]uint32{lui(rd, g.Uint32()), auipc(rd, g.Uint32()), 0x0ff0_000f, 0x8330_000f}[g.IntN(4)])
	case 9, 10:
		g.conditional(rd, rs1, rs2)
	case 11:
		g.jump(rd, max(rs1, 1))
	}
	g.log(rd)
}

// conditional branches forwards or backwards over a gap, and changes rd only
// if the branch is not taken.
func (g *generator) conditional(rd, rs1, rs2 uint32) {
	condition, gap := conditions[g.IntN(len(conditions))], g.gap()
	n := 4 * len(gap)
	if g.IntN(2) == 0 {
		g.emit(branch(condition, rs1, rs2, n+12), addi(rd, rd, 1), jal(0, n+4))
		g.emit(gap...)
	} else {
		g.emit(jal(0, n+8), jal(0, n+12))
		g.emit(gap...)
		g.emit(branch(condition, rs1, rs2, -n-4), addi(rd, rd, 1))
	}
}

func (g *generator) jump(rd, rs1 uint32) {
	gap := g.gap()
	n := 4 * len(gap)
	switch g.IntN(3) {
	case 0:
		g.emit(jal(rd, n+4))
		g.emit(gap...)
	case 1:
		g.emit(jal(0, n+8), jal(0, n+8))
		g.emit(gap...)
		g.emit(jal(rd, -n-4))
	case 2: // jalr must drop the target's lowest bit
		g.emit(auipc(rs1, 0x1000), addi(rs1, rs1, -2048), jalr(rd, rs1, n+12+g.IntN(2)-2048))
		g.emit(gap...)
	}
}

// finish logs the registers, and returns the program and the size of its data.
func (g *generator) finish() (program []byte, size int) {
	for r := range uint32(pageRegister) {
		g.log(r)
	}
	const a0, a1, a2, a7, write, exit = 10, 11, 12, 17, 64, 93
	g.emit(addi(a0, 0, 1), lui(a1, dataStart), typeR(0x33, 0, 0x20, a2, logRegister, a1), addi(a7, 0, write), ecall)
	g.emit(addi(a0, 0, 0), addi(a7, 0, exit), ecall)
	data := append(g.data, make([]byte, 8*g.logged)...)
	return image(g.code, data), len(data)
}

func randomProgram(seed uint64, instructions int) (program []byte, size int) {
	g := newGenerator(seed)
	for range instructions {
		g.instruction()
	}
	return g.finish()
}

// edgeProgram applies every operation and condition to the i'th edge and each other.
func edgeProgram(i int) (program []byte, size int) {
	g := newGenerator(0)
	g.operand(1, i)
	for j := range edges {
		g.operand(2, j)
		for _, op := range operations {
			g.emit(typeR(op[0], op[1], op[2], 3, 1, 2))
			g.log(3)
		}
		for _, condition := range conditions {
			g.emit(branch(condition, 1, 2, 8), addi(3, 3, 1))
			g.log(3)
		}
	}
	return g.finish()
}

// farProgram jumps forwards and backwards over each power of two that jal can span.
func farProgram() (program []byte, size int) {
	g := newGenerator(0)
	for n := 4; n < 1<<20; n *= 2 {
		g.emit(jal(1, n+8), jal(2, n+8))
		g.emit(make([]uint32, n/4)...)
		g.emit(jal(3, -n-4))
		g.log(1)
		g.log(2)
		g.log(3)
	}
	return g.finish()
}
