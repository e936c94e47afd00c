package machine

import (
	"context"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Epoch is everything that decides how an epoch ends.
type Epoch struct {
	Start   *State
	Program trace.Program
	Inbox   []merkle.Hash // whole: it is zero past its end
	Bits    int           // the history would have 2^Bits leaves
}

// MaxBits bounds Epoch.Bits.
const MaxBits = 32

// CheckBits returns an error unless a history can have 2^bits leaves.
func CheckBits(bits int) error {
	if bits < trace.FrameBits || bits > MaxBits {
		return fmt.Errorf("a history has 2^%d to 2^%d leaves, not 2^%d", trace.FrameBits, MaxBits, bits)
	}
	return nil
}

// Execute runs the epoch on one core, to its halt or its last leaf, and returns
// the state under its last seal and the steps it took. It makes no history,
// and so needs less than a tenth of the work.
func (e Epoch) Execute(ctx context.Context) (end *State, steps uint64, err error) {
	if err := CheckBits(e.Bits); err != nil {
		return nil, 0, err
	}
	code, err := Decode(e.Start, e.Program)
	if err != nil {
		return nil, 0, err
	}
	registers := e.Start.registers
	registers[0] = e.Program.Entry
	cpu := NewCPU(code)
	cpu.Reset(Start{Registers: registers, Tile: e.Start.ReadTile, Message: func(index uint32) merkle.Hash {
		return Message(e.Inbox, index)
	}})
	var tape Tape
	for left := 1 << (e.Bits - trace.FrameBits); left > 0 && !cpu.halted; left -= len(tape.Frames) {
		if err := ctx.Err(); err != nil {
			return nil, 0, err
		}
		tape.Reset()
		cpu.Run(&tape, min(left, 64))
		registers = tape.Registers[len(tape.Frames)-1]
	}
	return cpu.state(e.Start, registers), cpu.steps, nil
}

// state is the state that a CPU has reached from start. It takes over the CPU's
// tiles, so the CPU must not run again.
func (c *CPU) state(start *State, registers trace.Registers) *State {
	end := &State{registers: registers, memory: start.memory}
	for _, id := range c.used {
		if tile := c.tiles[id]; *tile != *end.memory.find(id) {
			end.memory = end.memory.with(TreeHeight, id, tile)
		}
	}
	return end
}

// Message is the index'th chunk of an inbox, which is zero past its end.
func Message(inbox []merkle.Hash, index uint32) merkle.Hash {
	if int(index) >= len(inbox) {
		return merkle.Hash{}
	}
	return inbox[index]
}
