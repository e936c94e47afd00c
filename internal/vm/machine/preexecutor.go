package machine

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// PreExecutor is the first pass over an epoch. It writes no effects, only logs from which many cores
// can each interpret a part. Nothing that it says is trusted: see Log.
type PreExecutor struct {
	cpu    *CPU
	memory *Overlay
	native *native // It is nil until Translate succeeds.
	log    *Log

	messages []merkle.Hash
	await    func(n int) []merkle.Hash
	stops    bool // It stops before a load from a later message, in place of waiting. Only a translated one can.
	copied   int  // So many of the messages are in the flat memory.
}

// NewPreExecutor starts in a state whose pc is that of the next step. Await returns the
// inbox once it has n messages or is closed. The caller must call Close.
func NewPreExecutor(code *Code, start *State, await func(n int) []merkle.Hash) *PreExecutor {
	s := &PreExecutor{cpu: NewCPU(code), memory: NewOverlay(start), await: await}
	s.cpu.setRegisters(&start.registers)
	s.cpu.bus = s
	return s
}

// crashed makes Translate fail.
var crashed atomic.Bool

// LearnFromCrash is given what the Go runtime printed as an earlier process died. If that was in translated
// code, which is the only code that the runtime does not know, it reports true, and this process only interprets.
func LearnFromCrash(report []byte) bool {
	crashed.Store(bytes.Contains(report, []byte("unknown pc")))
	return crashed.Load()
}

// Close frees what Translate mapped.
func (s *PreExecutor) Close() {
	if s.native != nil {
		s.native.close()
	}
}

// resume moves s to another point, perhaps of another epoch, with the memory that it has.
func (s *PreExecutor) resume(from *trace.Registers, inbox []merkle.Hash, open bool) {
	s.cpu.setRegisters(from)
	s.cpu.halted, s.messages, s.stops = false, inbox, open
}

// Run executes some steps, or up to the halt, and overwrites a log with what they did.
func (s *PreExecutor) Run(log *Log, steps uint64) {
	c := s.cpu
	s.log, log.Accesses, c.steps = log, log.Accesses[:0], 0
	if s.native == nil {
		c.runTo(steps)
	}
	for c.steps < steps && !c.halted {
		if s.stops && (c.loadsPast(len(s.messages), opLoad) || c.loadsPast(len(s.messages), opProbe)) {
			break
		}
		if !s.native.run(s, log, steps) {
			c.runTo(c.steps + 1)
		}
	}
	log.End, log.Steps = c.registers(), c.steps
}

func (s *PreExecutor) load(word trace.Word) uint64 {
	a := Access{Step: uint32(s.cpu.steps), Word: word}
	if word.IsMemory() {
		a.Value = s.memory.load(word)
	} else {
		if n := int(messageOf(word)) + 1; n > len(s.messages) && s.await != nil {
			s.messages = s.await(n)
		}
		a.Value = inboxWord(s.messages, word)
	}
	s.log.Accesses = append(s.log.Accesses, a)
	return a.Value
}

func (s *PreExecutor) store(word trace.Word, value uint64) {
	s.memory.store(word, value)
	s.log.Accesses = append(s.log.Accesses, Access{uint32(s.cpu.steps), word | Stored, value})
}

// messageOf is the number of the message that holds a word of the inbox.
func messageOf(word trace.Word) uint32 { return (8*uint32(word) - abi.Inbox) / abi.MessageSize }

func inboxWord(inbox []merkle.Hash, word trace.Word) uint64 {
	message := Message(inbox, messageOf(word))
	return binary.LittleEndian.Uint64(message[8*word%abi.MessageSize:])
}
