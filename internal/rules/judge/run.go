package judge

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// No verdict depends on this file. It lets a replica, which has no other interpreter, try a guest on a message.

// Sparse is a memory or an inbox, by chunk. It is zero wherever nothing has been written.
type Sparse map[uint32]*merkle.Hash

// Chunk returns a chunk, which may be written.
func (s Sparse) Chunk(index uint32) *merkle.Hash {
	if s[index] == nil {
		s[index] = new(merkle.Hash)
	}
	return s[index]
}

// copyOnUse leaves the memory under it as it was.
type copyOnUse struct {
	under func(index uint32) merkle.Hash
	used  Sparse
}

func (c copyOnUse) Chunk(index uint32) *merkle.Hash {
	if c.used[index] == nil {
		c.used[index] = new(c.under(index))
	}
	return c.used.Chunk(index)
}

// Run executes a program from fresh registers until it halts, for at most so many steps.
// It returns the address that each step led to, and the last value of each word of memory that was written.
func Run(p trace.Program, memory func(chunk uint32) merkle.Hash, inbox Sparse, steps int) (path []uint32, written map[trace.Word]uint64) {
	m := &machine{program: p, registers: trace.FreshRegisters(), memory: copyOnUse{memory, Sparse{}}, inbox: inbox}
	m.registers[0], written = p.Entry, map[trace.Word]uint64{}
	for range steps {
		e := m.step()
		if e == (trace.Effect{PC: uint32(m.pc())}) {
			break
		}
		if m.registers.Apply(e); e.Word.IsMemory() {
			binary.LittleEndian.PutUint64(m.memory.Chunk(uint32(e.Word / 4))[e.Word%4*8:], e.Value)
			written[e.Word] = e.Value
		}
		path = append(path, e.PC)
	}
	return path, written
}
