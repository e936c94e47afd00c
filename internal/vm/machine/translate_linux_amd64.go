package machine

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Translated code keeps these in registers. It computes in rax, rcx and rdx, and the rest hold registers of the guest.
const (
	logReg    = r13 // where the next Access goes
	leftReg   = r14 // the steps that it may still run
	memoryReg = r15 // the guest's address 0, with the hostContext just below
)

var guestRegs = []reg{rbx, rbp, rsi, rdi, r8, r9, r10, r11, r12}

func field(offset uintptr) operand {
	return at(memoryReg, int32(offset)-int32(unsafe.Sizeof(hostContext{})))
}

func registerField(r int) operand {
	return field(unsafe.Offsetof(hostContext{}.registers) + 8*uintptr(r))
}

var (
	leftField, endField    = field(unsafe.Offsetof(hostContext{}.left)), field(unsafe.Offsetof(hostContext{}.end))
	inboxField, logField   = field(unsafe.Offsetof(hostContext{}.inboxBytes)), field(unsafe.Offsetof(hostContext{}.log))
	entryField, tableField = field(unsafe.Offsetof(hostContext{}.entry)), field(unsafe.Offsetof(hostContext{}.table))
	zeroField              = field(unsafe.Offsetof(hostContext{}.zero))
)

// translator compiles a guest to x86-64, a basic block at a time.
//
// A block pays for all its steps as it is entered, which bounds both the time and the log. At anything
// unusual the code returns with that step unstarted, and the interpreter takes it: a halt, a
// message that is not there yet, a jump into the middle of a block, or too few steps left for a whole one.
type translator struct {
	assembler
	code   *Code
	x      [32]operand   // where each of the guest's registers is
	blocks map[int]label // by the number of the first instruction
	exit   label         // It takes the pc in rax.
	cold   []func()      // They emit what seldom runs, after all the rest.
}

// longestBlock bounds the steps that are interpreted at each end of a log.
const longestBlock = 64

// translate returns code that enter can call, and for each instruction the offset of the block that it starts, or zero.
func translate(code *Code) (text []byte, blocks []uintptr) {
	t := &translator{code: code, blocks: make(map[int]label)}
	t.findBlocks()
	t.placeRegisters()
	t.entryAndExit()
	for i := abi.MemoryStart / 4; i < len(code.instructions); {
		i = t.block(i)
	}
	for i := 0; i < len(t.cold); i++ { // It grows meanwhile.
		t.cold[i]()
	}
	t.link()
	blocks = make([]uintptr, len(code.instructions))
	for i, l := range t.blocks {
		blocks[i] = uintptr(t.labels[l])
	}
	return t.text, blocks
}

// target is the number of the instruction to which a jal or a branch goes, or zero.
func (in instruction) target() int {
	if in.op() == opJal || in.op() >= opBeq && in.op() <= opBgeu {
		return int(in.imm() / 4)
	}
	return 0
}

func (t *translator) findBlocks() {
	start := func(i int) {
		if _, known := t.blocks[i]; !known && i >= abi.MemoryStart/4 && i < len(t.code.instructions) && t.code.instructions[i].op() != opHalt {
			t.blocks[i] = t.newLabel()
		}
	}
	for i, in := range t.code.instructions {
		if in.op() == opHalt || in.op() >= opJal && in.op() <= opBgeu || (i+1)%longestBlock == 0 {
			start(i + 1)
		}
		// Code that follows padding has been aligned for a computed jump, as the kernel's handlers are.
		if i > 0 && t.code.instructions[i-1].op() == opNop && in.op() != opNop {
			start(i)
		}
		start(in.target())
	}
}

// placeRegisters gives the host's registers to those of the guest that short loops use most.
func (t *translator) placeRegisters() {
	weights := make([]int, len(t.code.instructions)+1) // as differences
	for i, in := range t.code.instructions {
		if to := in.target(); to > 0 && to <= i && in.rd == 0 {
			weight := mostTranslated / max(i-to, 32)
			weights[to] += weight
			weights[i+1] -= weight
		}
	}
	var uses [32]int
	weight := 1
	for i, in := range t.code.instructions {
		weight += weights[i]
		uses[in.rd] += 2 * weight
		uses[in.rs1()] += weight
		if in.op() >= opAdd {
			uses[in.rs2()] += weight
		}
	}
	t.x[0] = zeroField
	var order []int
	for r := 1; r < len(t.x); r++ {
		t.x[r], order = registerField(r), append(order, r)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(uses[b], uses[a]) })
	for i, host := range guestRegs {
		t.x[order[i]] = inReg(host)
	}
}

func (t *translator) entryAndExit() {
	t.load(leftReg, leftField)
	t.load(logReg, logField)
	for r, p := range t.x {
		if !p.memory {
			t.load(p.base, registerField(r))
		}
	}
	t.jumpTo(entryField)

	t.exit = t.newLabel()
	t.bind(t.exit)
	t.store(registerField(0), rax)
	for r, p := range t.x {
		if !p.memory {
			t.store(registerField(r), p.base)
		}
	}
	t.store(leftField, leftReg)
	t.store(logField, logReg)
	t.bytes(xReturn)
}

func (t *translator) later(emit func()) label {
	l := t.newLabel()
	t.cold = append(t.cold, func() { t.bind(l); emit() })
	return l
}

// leave is a way out before the i'th instruction, which gives back the steps that were paid for and not run.
func (t *translator) leave(i, paid int) label {
	return t.later(func() {
		t.immediate(true, xAdd, inReg(leftReg), int32(paid))
		t.set(false, inReg(rax), int32(4*i))
		t.jump(t.exit)
	})
}

// goTo is the way to the i'th instruction from the end of a block.
func (t *translator) goTo(i int) label {
	if l, ok := t.blocks[i]; ok {
		return l
	}
	return t.leave(i, 0)
}

// block translates the block that starts at an instruction, if one does, and returns where to look for the next.
func (t *translator) block(first int) (end int) {
	code := t.code.instructions
	start, ok := t.blocks[first]
	if !ok {
		return first + 1
	}
	for end = first + 1; end < len(code) && code[end].op() != opHalt; end++ {
		if _, next := t.blocks[end]; next {
			break
		}
	}
	t.bind(start)
	t.immediate(true, xSub, inReg(leftReg), int32(end-first))
	t.jumpIf(ifSign, t.leave(first, end-first))
	for i := first; i < end; i++ {
		t.step(i, end-i)
	}
	if _, next := t.blocks[end]; !next {
		t.jump(t.leave(end, 0))
	}
	return end
}

var conditions = map[op]byte{opBeq: ifZero, opBne: ifNotZero, opBlt: ifLess, opBge: ifNotLess, opBltu: ifBelow, opBgeu: ifNotBelow}

// step translates the i'th instruction. So many steps are paid for and not yet run, its own included.
func (t *translator) step(i, paid int) {
	in := t.code.instructions[i]
	switch o := in.op(); {
	case o == opNop:
	case o == opJal && in.target() == 0:
		t.jump(t.leave(i, paid))
	case o == opJal:
		t.setLink(in)
		t.jump(t.goTo(in.target()))
	case o == opJalr:
		t.indirect(in, t.leave(i, paid))
	case o >= opBeq && o <= opBgeu:
		t.load(rax, t.x[in.rs1()])
		t.op(true, xCmp, rax, t.x[in.rs2()])
		if in.target() == 0 {
			t.jumpIf(conditions[o], t.leave(i, paid))
		} else {
			t.jumpIf(conditions[o], t.goTo(in.target()))
		}
	case o == opLoad || o == opProbe || o == opStore:
		t.checkAddress(in, t.leave(i, paid))
		t.access(in, paid)
	default:
		t.store(t.x[in.rd], t.arithmetic(in))
	}
}

func (t *translator) setLink(in instruction) {
	if in.rd != 0 {
		t.set(true, t.x[in.rd], int32(in.next))
	}
}

// sum puts rs1 + imm in rax.
func (t *translator) sum(in instruction) {
	t.load(rax, t.x[in.rs1()])
	if in.imm() != 0 {
		t.immediate(true, xAdd, inReg(rax), int32(in.imm()))
	}
}

// indirect jumps only to the start of a block.
func (t *translator) indirect(in instruction, leave label) {
	t.sum(in)
	t.bytes(xTestAL, 3)
	t.jumpIf(ifNotZero, leave)
	t.immediate(true, xCmp, inReg(rax), int32(4*len(t.code.instructions)))
	t.jumpIf(ifNotBelow, leave)
	t.load(rcx, tableField)
	t.load(rcx, indexed(rcx, rax, 1, 0))
	t.immediate(true, xCmp, inReg(rcx), 0)
	t.jumpIf(ifZero, leave)
	t.setLink(in)
	t.jumpTo(inReg(rcx))
}

// checkAddress puts the address of a load or a store in rax, or leaves.
func (t *translator) checkAddress(in instruction, leave label) {
	t.sum(in)
	if in.size() > 1 {
		t.bytes(xTestAL, byte(in.size()-1))
		t.jumpIf(ifNotZero, leave)
	}
	lowest, outside, allowed := int32(t.code.program.DataStart), leave, t.newLabel()
	if in.op() != opStore {
		lowest, outside = abi.MemoryStart, t.later(func() {
			t.op(true, xLea, rcx, at(rax, -abi.Inbox))
			t.op(true, xCmp, rcx, inboxField)
			t.jumpIf(ifBelow, allowed)
			t.jump(leave)
		})
	}
	t.op(true, xLea, rcx, at(rax, -lowest))
	t.immediate(true, xCmp, inReg(rcx), abi.MemoryEnd-lowest)
	t.jumpIf(ifNotBelow, outside)
	t.bind(allowed)
	t.immediate(false, xAnd, inReg(rax), int32(flatSize-in.size()))
}

// These are by funct3.
var (
	loadOpcodes  = [7]int{0x0fbe, 0x0fbf, xExtend, xLoad, 0x0fb6, 0x0fb7, xLoad}
	storeOpcodes = [4]int{0x88, xStore, xStore, xStore}
)

// access loads or stores at the address in rax.
func (t *translator) access(in instruction, paid int) {
	funct3, memory := in.packed>>24&7, indexed(memoryReg, rax, 0, 0)
	if in.op() != opStore || in.size() < 8 {
		t.logAccess(paid, false)
	}
	if in.op() == opLoad {
		t.op(!in.unsigned(), loadOpcodes[funct3], rdx, memory)
		t.store(t.x[in.rd], rdx)
	} else if in.op() == opStore {
		t.load(rdx, t.x[in.rs2()])
		if in.size() == 2 {
			t.bytes(x16Bits)
		}
		t.op(in.size() == 8, storeOpcodes[funct3], rdx, memory)
		t.logAccess(paid, true)
	}
}

// logAccess appends an Access for the word that holds the address in rax.
func (t *translator) logAccess(paid int, stored bool) {
	entry := func(offset uintptr) operand { return at(logReg, int32(offset)) }
	t.load(rcx, inReg(rax))
	t.shift(true, xShr, rcx, 3)
	t.load(rdx, indexed(memoryReg, rcx, 3, 0))
	t.store(entry(unsafe.Offsetof(Access{}.Value)), rdx)
	if stored {
		t.immediate(false, xOr, inReg(rcx), math.MinInt32)
	}
	t.op(false, xStore, rcx, entry(unsafe.Offsetof(Access{}.Word)))
	t.load(rcx, endField)
	t.op(true, xSub, rcx, inReg(leftReg))
	t.immediate(true, xSub, inReg(rcx), int32(paid))
	t.op(false, xStore, rcx, entry(unsafe.Offsetof(Access{}.Step)))
	t.immediate(true, xAdd, inReg(logReg), int32(unsafe.Sizeof(Access{})))
}
