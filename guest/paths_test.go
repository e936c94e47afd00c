package guest_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// This file proves that no message takes the built kernel more steps than its allowance. Samples cannot show that.
//
// It follows the machine code through one message of which it knows nothing. A branch on a value that it does not know
// is a fork, and the forks make a finite graph. An edge's debt is its steps, less the fuel that the kernel has checked
// to be there on the way. The proof holds if no path from this message to the next has a positive debt.
//
// The interpreter's jump to a handler is a fork too, with a side for each operation.
//
// It assumes three things, which the tests of random images check: no store to an address that it does not know hits the
// kernel's context or stack, the undo log never shrinks below its start, and the byte that chooses a handler has been masked.

func TestNoPathThroughTheBuiltKernelOutrunsItsAllowance(t *testing.T) {
	debt, forks, err := mostDebt(guest.Kernel())
	if t.Logf("among %d forks, the longest path leaves %d steps of its allowance", forks, -debt); err != nil {
		t.Error(err)
	}
}

// Each of these is a constant that some instructions take from the fuel.
// If the kernel skipped any, the proof must fail.
func TestTheBoundOnPathsNoticesAMissingCharge(t *testing.T) {
	for name, weight := range map[string]int32{
		"a call": abi.CallFuel, "a step": appabi.StepFuel, "a constant": appabi.ConstantFuel, "a jump": appabi.JumpFuel,
		"a store to the stack": appabi.StackStoreFuel, "a write": appabi.WriteFuel,
		"a slow instruction": appabi.SlowFuel, "a byte of a result": appabi.ResultByteFuel,
	} {
		file := bytes.Clone(guest.Kernel())
		for word := range slices.Chunk(file, 4) {
			in, _ := appbuild.Instruction(binary.LittleEndian.Uint32(word), 0)
			if in.Op == appabi.AddConstant && in.Constant == -weight && in.Rd != 8*sp {
				binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)%(1<<20))
			}
		}
		if debt, _, err := mostDebt(file); !errors.Is(err, errUnpaidPath) {
			t.Errorf("with no charge for %s, the debt is %d, and the error %v", name, debt, err)
		}
	}
}

const (
	ra, sp = 1, 2

	// These are as in kernel/memory_riscv64.go. The context ends below stackEnd.
	contextAt, stackEnd, stackTop = 0x0100_0100, 0x0100_0200, 0x0100_0400
	logStart, logEntrySize        = appabi.StackEnd, 16

	// undoSteps is set aside when the log grows by an entry, and given back when it shrinks.
	undoSteps = 16

	operations, handlerBits = appabi.InstructionMask&0xff + 1, 7
)

var errUnpaidPath = errors.New("a path takes more steps than it charges")

// value is what is known of a register or a word: nothing, that it is n, or that it is n more than a base.
// One base is the part of the allowance that is not yet known to be spent, which is never negative. Another is the log's top.
// The last two are a byte that has been loaded, and that byte times the size of a handler.
type value struct {
	base base
	n    int64
}

type base int

const (
	unknown base = iota
	constant
	fuel
	logTop
	operation
	handler
)

func (v value) plus(w value) value {
	if v.base == constant {
		v, w = w, v
	}
	if v.base == unknown || w.base != constant {
		return value{}
	}
	return value{v.base, v.n + w.n}
}

// point is what is known at an instruction.
type point struct {
	pc      int64 // an index into the code
	x       [32]value
	memory  map[int64]value // words of the context and the stack
	returns []int64
}

func (p *point) clone() *point {
	return &point{p.pc, p.x, maps.Clone(p.memory), slices.Clone(p.returns)}
}

// each lets a function replace every value.
func (p *point) each(change func(value) value) {
	for i, v := range p.x {
		p.x[i] = change(v)
	}
	for address, v := range p.memory {
		p.memory[address] = change(v)
	}
}

// rebase moves a base to one of its values.
func (p *point) rebase(to value) {
	p.each(func(v value) value {
		if v.base == to.base {
			v.n -= to.n
		}
		return v
	})
}

// name tells forks apart by their place, their callers, and the fuel that is charged but not yet checked.
func (p *point) name() string {
	var unchecked int64
	p.each(func(v value) value {
		if v.base == fuel {
			unchecked = min(unchecked, v.n)
		}
		return v
	})
	return fmt.Sprint(p.pc, p.returns, unchecked)
}

// merge forgets whatever another visit to the same fork knows differently, and reports whether there was any.
func (p *point) merge(q *point) (changed bool) {
	for i, v := range p.x {
		if v != q.x[i] && v != (value{}) {
			p.x[i], changed = value{}, true
		}
	}
	for address, v := range p.memory {
		if v != q.memory[address] && v != (value{}) {
			p.memory[address], changed = value{}, true
		}
	}
	return changed
}

// program is a guest's code. Its first instruction lies at origin.
type program struct {
	code          []appabi.Instruction
	origin, entry int64
}

func decode(file []byte) (program, error) {
	m, err := image.Genesis(file, nil)
	if err != nil {
		return program{}, err
	}
	p := program{origin: int64(m.Segments[0].Address), entry: int64(m.Program.Entry-m.Segments[0].Address) / 4}
	for word := range slices.Chunk(m.Segments[0].Data, 4) {
		in, _ := appbuild.Instruction(binary.LittleEndian.Uint32(word), int32(len(p.code)))
		if in.Op == appabi.AddConstant {
			in.Op = appabi.Add
		}
		p.code = append(p.code, in)
	}
	return p, nil
}

// follow moves p on to the next fork, to the halt, or to the first load of some message, and returns the debt on the way.
func (g program) follow(p *point, message int64) (debt int64, ended bool, _ error) {
	for range 10_000 {
		in := g.code[p.pc]
		a, b, c := p.x[in.Rs1/8], p.x[in.Rs2/8], value{constant, int64(in.Constant)}
		address, next, result := a.plus(c), p.pc+1, value{}
		switch {
		case in.Op == appabi.Trap, in.Op >= appabi.Load && address == value{constant, abi.Inbox + message*abi.MessageSize}:
			return debt, true, nil
		case in.Op >= appabi.Store && in.Rs1 == 8*sp && (address.base != constant || address.n < stackEnd):
			return 0, false, fmt.Errorf("the kernel's stack may overflow at %#x", g.origin+4*p.pc)
		case in.Op >= appabi.Store:
			debt += p.store(address, b, in.Op == appabi.Store+3)
		case in.Op == appabi.Load+4:
			result = value{operation, 0}
		case in.Op >= appabi.Load:
			result = p.load(address, in.Op == appabi.Load+3)
		case in.Op == appabi.Jal:
			result, p.returns, next = value{constant, g.origin + 4*next}, append(p.returns, next), c.n
		case in.Op == appabi.Jalr && address.base == handler && in.Rd == 0:
			return debt, false, nil
		case in.Op == appabi.Jalr:
			next = (address.n - g.origin) / 4
			depth := slices.Index(p.returns, next)
			if address.base != constant || depth < 0 {
				return 0, false, fmt.Errorf("the jump at %#x is no return", g.origin+4*p.pc)
			}
			p.returns = p.returns[:depth]
		case in.Op >= appabi.Beq:
			if a.base != constant || b.base != constant {
				return debt, false, nil
			}
			if isTaken(in.Op, a.n, b.n) {
				next = c.n
			}
		default:
			result = compute(in.Op, a, b.plus(c))
		}
		if in.Rd != 0 {
			p.x[in.Rd/8] = result
		}
		p.pc, debt = next, debt+1
	}
	return 0, false, errUnpaidPath
}

func (p *point) load(address value, isWord bool) value {
	switch {
	case address == value{constant, abi.Inbox + 4}:
		return value{fuel, abi.BasicAllowance} // Every message has that much, so paths start with it to their credit.
	case address.base == constant && isWord:
		return p.memory[address.n]
	}
	return value{}
}

// store returns the steps that it sets aside for undoing.
func (p *point) store(address, v value, isWord bool) (debt int64) {
	if address.base != constant || address.n < contextAt || address.n >= stackTop {
		return 0
	}
	switch inContext := address.n < stackEnd; {
	case !isWord:
		v = value{}
	case inContext && v == value{constant, logStart}:
		v = value{logTop, 0}
	case inContext && p.memory[address.n].base == logTop && v.base == logTop:
		p.rebase(v)
		v, debt = value{logTop, 0}, v.n/logEntrySize*undoSteps
	}
	p.memory[address.n&^7] = v
	return debt
}

func compute(op uint8, a, b value) value {
	if op == appabi.Add {
		return a.plus(b)
	} else if op == appabi.Sll && a == (value{operation, 0}) && b == (value{constant, handlerBits}) {
		return value{handler, 0}
	}
	known := map[uint8]int64{
		appabi.Addw: int64(int32(a.n + b.n)), appabi.Sub: a.n - b.n, appabi.And: a.n & b.n, appabi.Or: a.n | b.n,
		appabi.Sll: a.n << (b.n & 63), appabi.Srl: int64(uint64(a.n) >> (b.n & 63)),
	}
	if n, ok := known[op]; ok && a.base == constant && b.base == constant {
		return value{constant, n}
	}
	return value{}
}

func isTaken(op uint8, a, b int64) bool {
	return map[uint8]bool{
		appabi.Beq: a == b, appabi.Bne: a != b, appabi.Blt: a < b, appabi.Bge: a >= b,
		appabi.Bltu: uint64(a) < uint64(b), appabi.Bgeu: uint64(a) >= uint64(b),
	}[op]
}

func (g program) sides(fork *point) int {
	if g.code[fork.pc].Op == appabi.Jalr {
		return operations
	}
	return 2
}

// branch takes one side of the fork at p. If that shows some fuel to be there, the debt falls by as much.
func (g program) branch(p *point, side int) (debt int64) {
	in, taken := g.code[p.pc], side == 1
	if first := p.x[in.Rs1/8]; in.Op == appabi.Jalr {
		if first.base != handler {
			panic("two ways to one jump disagree on where the handlers lie")
		}
		p.pc = (first.n + int64(in.Constant) + int64(side)<<handlerBits - g.origin) / 4
		return 1
	}
	if p.pc++; taken {
		p.pc = int64(in.Constant)
	}
	left := p.x[in.Rs1/8]
	isThere := in.Op == appabi.Bge && taken || in.Op == appabi.Blt && !taken
	if isThere && in.Rs2 == 0 && left.base == fuel && left.n < 0 {
		p.rebase(left)
		return 1 + left.n
	}
	return 1
}

type edge struct {
	to   string // a fork's name, or theEnd
	debt int64
}

const theEnd = ""

// explore returns the edges out of each fork, and the one into the first.
func (g program) explore() (edges map[string][]edge, first edge, err error) {
	forks, edges := map[string]*point{}, map[string][]edge{}
	var unexplored []string
	reach := func(p *point, debt int64) (edge, error) {
		more, ended, err := g.follow(p, 1)
		if ended || err != nil {
			return edge{theEnd, debt + more}, err
		}
		name := p.name()
		if forks[name] == nil {
			forks[name], unexplored = p, append(unexplored, name)
		} else if forks[name].merge(p) {
			unexplored = append(unexplored, name)
		}
		return edge{name, debt + more}, nil
	}
	start := &point{pc: g.entry, x: [32]value{{constant, 0}}, memory: map[int64]value{}}
	if steps, arrived, err := g.follow(start, 0); !arrived || steps > abi.EpochOverhead-abi.BasicAllowance {
		return nil, first, errors.Join(fmt.Errorf("the epoch's start takes %d steps, or forks", steps), err)
	}
	first, err = reach(start, -abi.BasicAllowance)
	for ; err == nil && len(unexplored) > 0; unexplored = unexplored[1:] {
		if len(forks) > 100_000 {
			return nil, first, errors.New("it charges in a loop, and never checks")
		}
		name := unexplored[0]
		out := make([]edge, g.sides(forks[name]))
		for side := 0; side < len(out) && err == nil; side++ {
			p := forks[name].clone()
			out[side], err = reach(p, g.branch(p, side))
		}
		edges[name] = out
	}
	return edges, first, err
}

// mostDebt finds the longest path as Bellman and Ford find the shortest.
func mostDebt(file []byte) (debt int64, forks int, _ error) {
	g, err := decode(file)
	if err != nil {
		return 0, 0, err
	}
	edges, first, err := g.explore()
	if err != nil {
		return 0, len(edges), err
	}
	most, cameFrom, last := map[string]int64{first.to: first.debt}, map[string]string{}, theEnd
	for range len(edges) + 1 {
		settled := true
		for from, out := range edges {
			for _, e := range out {
				before, reached := most[from]
				if old, known := most[e.to]; reached && (!known || before+e.debt > old) {
					most[e.to], cameFrom[e.to], last, settled = before+e.debt, from, e.to, false
				}
			}
		}
		if settled && most[theEnd] > 0 {
			return most[theEnd], len(edges), fmt.Errorf("%w: %q", errUnpaidPath, wayTo(theEnd, cameFrom))
		} else if settled {
			return most[theEnd], len(edges), nil
		}
	}
	return 0, len(edges), fmt.Errorf("%w, in a loop: %q", errUnpaidPath, wayTo(last, cameFrom))
}

// wayTo lists the forks that lead to one, back to the first or until they repeat.
func wayTo(fork string, cameFrom map[string]string) (way []string) {
	for known := true; known && !slices.Contains(way, fork); fork, known = cameFrom[fork] {
		way = append(way, fork)
	}
	slices.Reverse(way)
	return way
}
