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

// Run executes a program from fresh registers until it halts, for at most so many steps. It returns the address that each step led to.
func Run(p trace.Program, memory, inbox Sparse, steps int) (path []uint32) {
	m := &machine{program: p, registers: trace.FreshRegisters(), memory: memory, inbox: inbox}
	m.registers[0] = p.Entry
	for range steps {
		e := m.step()
		if e == (trace.Effect{PC: uint32(m.pc())}) {
			break
		}
		if m.registers.Apply(e); e.Word.IsMemory() {
			binary.LittleEndian.PutUint64(memory.Chunk(uint32(e.Word / 4))[e.Word%4*8:], e.Value)
		}
		path = append(path, e.PC)
	}
	return path
}
