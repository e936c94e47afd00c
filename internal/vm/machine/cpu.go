package machine

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Frame is the effects of one frame's steps. The last place, the seal's, is unused.
type Frame [trace.FrameLeaves]trace.Effect

// Store is one write to memory.
type Store struct {
	Frame uint32 // counted from the start of the tape
	Word  trace.Word
	Value uint64
}

// Tape is the record of some consecutive frames.
type Tape struct {
	Frames    []Frame
	Registers []trace.Registers // at the end of each frame
	Stores    []Store           // in the order in which they happened
}

// Reset empties the tape and keeps its space.
func (t *Tape) Reset() { t.Frames, t.Registers, t.Stores = t.Frames[:0], t.Registers[:0], t.Stores[:0] }

// Start is a point between two frames from which a CPU can run.
type Start struct {
	Registers trace.Registers                // the pc must be that of the next step
	Tile      func(id TileID, into *Tile)    // called once for each tile, when it is first touched
	Message   func(index uint32) merkle.Hash // called for each load from the inbox; may block
}

// CPU is the interpreter. It serves one goroutine at a time.
type CPU struct {
	x      registerFile
	pc     uint32
	code   Code
	steps  uint64
	halted bool

	stored bool // in the current frame

	bus   bus // If there is one, the CPU has no tiles.
	start Start
	tiles *[Tiles]*Tile // nil until touched, and &zeroTile while one of zeros has only been read
	used  []TileID
	spare []*Tile
}

// bus takes a CPU's loads and stores, as whole words. Their addresses have been checked.
type bus interface {
	load(word trace.Word) uint64
	store(word trace.Word, value uint64)
}

// noTiles is shared by the CPUs that were never Reset, and stays empty.
var noTiles [Tiles]*Tile

// NewCPU is a CPU for code. It must be Reset before it runs.
func NewCPU(code *Code) *CPU { return &CPU{code: *code, tiles: &noTiles} }

// SetCode gives the CPU another program. It must be Reset before it runs.
func (c *CPU) SetCode(code *Code) { c.code = *code }

// mostSpare bounds the tiles that a CPU keeps for its next run.
const mostSpare = 1 << 10

// Reset forgets everything, and moves the CPU to start.
func (c *CPU) Reset(start Start) {
	if c.tiles == &noTiles {
		c.tiles = new([Tiles]*Tile)
	}
	for _, id := range c.used {
		if c.tiles[id] != &zeroTile && len(c.spare) < mostSpare {
			c.spare = append(c.spare, c.tiles[id])
		}
		c.tiles[id] = nil
	}
	c.setRegisters(&start.Registers)
	c.start, c.used, c.steps, c.halted = start, c.used[:0], 0, false
}

func (c *CPU) setRegisters(r *trace.Registers) {
	copy(c.x[1:], r[1:])
	c.pc = uint32(r[0])
}

// Steps is how many instructions have completed since Reset.
func (c *CPU) Steps() uint64 { return c.steps }

// Tile is one of the CPU's own, or nil if it has not touched it. The caller must not change it.
func (c *CPU) Tile(id TileID) *Tile { return c.tiles[id] }

// Halted reports whether a step has halted since Reset.
func (c *CPU) Halted() bool { return c.halted }

// Run adds the next frames to the tape, halted or not.
func (c *CPU) Run(t *Tape, frames int) {
	first, end := len(t.Frames), len(t.Frames)+frames
	t.Frames = slices.Grow(t.Frames, frames)[:end]
	t.Registers = slices.Grow(t.Registers, frames)[:end]
	for f := first; f < end; f++ {
		frame := &t.Frames[f]
		c.runFrame(frame, 0)
		if c.stored {
			for _, effect := range frame[:trace.FrameSteps] {
				if effect.Word.IsMemory() {
					t.Stores = append(t.Stores, Store{Frame: uint32(f), Word: effect.Word, Value: effect.Value})
				}
			}
		}
		copy(t.Registers[f][:], c.x[:])
		t.Registers[f][0] = uint64(c.pc)
	}
}

func (c *CPU) registers() trace.Registers {
	registers := trace.Registers(c.x[:32])
	registers[0] = uint64(c.pc)
	return registers
}

// End hashes the state that c has reached from start. That takes over its tiles, so it must not run again.
func (c *CPU) End(start *State) *State {
	end := &State{registers: c.registers(), memory: start.memory}
	slices.Sort(c.used)
	end.SetTiles(c.used, func(id TileID) *Tile { return c.tiles[id] })
	return end
}

// runTo runs until so many steps have completed in all, or to the halt.
func (c *CPU) runTo(steps uint64) {
	var unused Frame
	for c.steps < steps && !c.halted {
		c.runFrame(&unused, trace.FrameSteps-uint(min(steps-c.steps, trace.FrameSteps)))
	}
}

// runFrame runs the steps of a frame from the i'th.
func (c *CPU) runFrame(frame *Frame, i uint) {
	c.stored = false
	before := c.steps - uint64(i)
	for !c.halted {
		i = c.execute(frame, i)
		c.steps = before + uint64(i)
		if i == trace.FrameSteps {
			return
		}
		switch c.assist(&frame[i]) {
		case completed:
			i++
		case halted:
			c.halted = true
		case retry:
		}
	}
	for ; i < trace.FrameSteps; i++ {
		frame[i] = trace.Effect{PC: c.pc}
	}
}

type outcome int

const (
	halted outcome = iota
	completed
	retry
)

// assist takes over a step that execute gave up on. That is a halt, unless the
// step touches a new tile, is the first to store to one of zeros, loads from the
// inbox, loads into x0, or goes to the bus.
func (c *CPU) assist(effect *trace.Effect) outcome {
	if int(c.pc/4) >= len(c.code.instructions) {
		return halted
	}
	in := c.code.instructions[c.pc/4]
	address := c.x.a(in) + in.imm()
	isLoad := in.op() == opLoad || in.op() == opProbe
	if !isLoad && in.op() != opStore || address%in.size() != 0 {
		return halted
	}
	lowest := c.code.program.DataStart
	if isLoad {
		lowest = abi.MemoryStart
	}
	var value uint64
	inInbox := isLoad && address >= abi.Inbox && address < abi.InboxEnd
	switch inMemory := address >= lowest && address < abi.MemoryEnd; {
	case !inMemory && !inInbox:
		return halted
	case c.bus != nil:
		c.useBus(effect, in, address)
		return completed
	case inMemory && in.op() != opProbe:
		c.touch(TileOf(address), isLoad)
		return retry
	case inInbox:
		message := c.start.Message(uint32((address - abi.Inbox) / abi.MessageSize))
		if in.op() == opLoad {
			value = extract(in, binary.LittleEndian.Uint64(message[address&(abi.MessageSize-8):]), address)
		}
	}
	c.x.put(effect, in, value)
	c.pc = in.next
	return completed
}

func (c *CPU) useBus(effect *trace.Effect, in instruction, address uint64) {
	word, value := trace.Word(address/8), uint64(0)
	if in.op() != opStore || in.size() < 8 {
		value = c.bus.load(word)
	}
	switch in.op() {
	case opStore:
		value = insert(in, value, address, c.x.b(in))
		c.bus.store(word, value)
		*effect = trace.Effect{PC: in.next, Word: word, Value: value}
	case opLoad:
		c.x.put(effect, in, extract(in, value, address))
	default:
		c.x.put(effect, in, 0)
	}
	c.pc = in.next
}

// touch gives the CPU its own copy of a tile. It keeps none of zeros that are
// only read, since a guest that looks all over a sparse table reads thousands of those.
func (c *CPU) touch(id TileID, isLoad bool) {
	if len(c.spare) == 0 {
		c.spare = append(c.spare, new(Tile))
	}
	last := len(c.spare) - 1
	tile := c.spare[last]
	if c.tiles[id] == &zeroTile {
		*tile = zeroTile
	} else {
		c.start.Tile(id, tile)
		c.used = append(c.used, id)
	}
	if isLoad && *tile == zeroTile {
		c.tiles[id] = &zeroTile
	} else {
		c.tiles[id], c.spare = tile, c.spare[:last]
	}
}
