package machine

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Log is what a PreExecutor says that some frames did. Two checks together prove it, given that all earlier logs were true:
//
//   - Overlay.Apply finds that each load gives what was last stored there.
//   - A Verifier finds that the interpreter, given those loads, makes exactly these accesses and ends in the same way.
//
// At the first wrong entry the interpreter's state is still true. So a wrong value
// loaded from memory fails the first check, and anything else fails the second.
type Log struct {
	Accesses []Access
	Steps    uint64 // If these do not fill the frames, the next one halted.
	End      trace.Registers
}

// Access is a load or a store of a whole word. A store of less is one of each.
type Access struct {
	Step  uint32     // counted from the start of the log
	Word  trace.Word // address/8, in the inbox too, plus Stored for a store
	Value uint64
}

// Stored marks the Word of a store.
const Stored trace.Word = 1 << 31

const accessesPerStep = 2

// Verifier interprets the frames of a log, and needs no memory for it.
type Verifier struct {
	*CPU
	log   *Log
	rest  []Access
	inbox []merkle.Hash
	read  int
	wrong bool
}

// NewVerifier is a Verifier for code. It must Begin before it runs.
func NewVerifier(code *Code) *Verifier {
	v := &Verifier{CPU: NewCPU(code)}
	v.bus = v
	return v
}

// Begin moves to the start of a log, where the registers are as given.
func (v *Verifier) Begin(from *trace.Registers, log *Log, inbox []merkle.Hash) {
	*v = Verifier{CPU: v.CPU, log: log, rest: log.Accesses, inbox: inbox}
	v.setRegisters(from)
	v.steps, v.halted = 0, false
}

// MessagesRead says that every load from the inbox since Begin was from its first so many messages.
func (v *Verifier) MessagesRead() int { return v.read }

// Agrees reports whether the frames since Begin did all that the log says, and nothing else.
func (v *Verifier) Agrees() bool {
	return !v.wrong && len(v.rest) == 0 && v.steps == v.log.Steps && v.registers() == v.log.End
}

// next is the value of the log's next access, which should be this step's, to a word.
func (v *Verifier) next(word trace.Word) uint64 {
	if len(v.rest) == 0 || v.rest[0].Word != word || uint64(v.rest[0].Step) != v.steps {
		v.wrong = true
		return 0
	}
	value := v.rest[0].Value
	v.rest = v.rest[1:]
	return value
}

func (v *Verifier) load(word trace.Word) uint64 {
	value := v.next(word)
	if !word.IsMemory() {
		v.read = max(v.read, int(messageOf(word))+1)
		v.wrong = v.wrong || value != inboxWord(v.inbox, word)
	}
	return value
}

func (v *Verifier) store(word trace.Word, value uint64) {
	if v.next(word|Stored) != value {
		v.wrong = true
	}
}
