package machine

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Scout is the first pass over an epoch. It writes no effects, only logs from which many cores
// can each interpret a part. Nothing that it says is trusted: see Log.
type Scout struct {
	cpu    *CPU
	memory *Overlay
	native *native // It is nil until Translate succeeds.
	log    *Log

	messages []merkle.Hash
	await    func(n int) []merkle.Hash
}

// NewScout starts in a state whose pc is that of the next step. Await returns the
// inbox once it has n messages or is closed. The caller must call Close.
func NewScout(code *Code, start *State, await func(n int) []merkle.Hash) *Scout {
	s := &Scout{cpu: NewCPU(code), memory: NewOverlay(start), await: await}
	s.cpu.setRegisters(&start.registers)
	s.cpu.bus = s
	return s
}

// Close frees what Translate mapped.
func (s *Scout) Close() {
	if s.native != nil {
		s.native.close()
	}
}

// Run executes some frames, or up to the halt, and overwrites a log with what they did.
func (s *Scout) Run(log *Log, frames int) {
	c, end := s.cpu, uint64(frames)*trace.FrameSteps
	s.log, log.Accesses, c.steps = log, log.Accesses[:0], 0
	var unused Frame
	for c.steps < end && !c.halted {
		if s.native == nil {
			c.runFrame(&unused, 0)
		} else if !s.native.run(s, log, end) {
			c.runFrame(&unused, trace.FrameSteps-1) // One step, of any kind that translated code leaves alone.
		}
	}
	log.End, log.Steps = c.registers(), c.steps
}

func (s *Scout) load(word trace.Word) uint64 {
	a := Access{Step: uint32(s.cpu.steps), Word: word}
	if word.IsMemory() {
		a.Value = s.memory.load(word)
	} else {
		if n := int(messageOf(word)) + 1; n > len(s.messages) {
			s.messages = s.await(n)
		}
		a.Value = inboxWord(s.messages, word)
	}
	s.log.Accesses = append(s.log.Accesses, a)
	return a.Value
}

func (s *Scout) store(word trace.Word, value uint64) {
	s.memory.store(word, value)
	s.log.Accesses = append(s.log.Accesses, Access{uint32(s.cpu.steps), word | Stored, value})
}

// messageOf is the number of the message that holds a word of the inbox.
func messageOf(word trace.Word) uint32 { return (8*uint32(word) - abi.Inbox) / abi.MessageSize }

func inboxWord(inbox []merkle.Hash, word trace.Word) uint64 {
	message := Message(inbox, messageOf(word))
	return binary.LittleEndian.Uint64(message[8*word%abi.MessageSize:])
}
