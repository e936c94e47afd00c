package judge

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Description is what a witness says about its leaf, for people to read.
type Description struct {
	Seal        bool            // the leaf is a seal, and runs no instruction
	Registers   trace.Registers // as the leaf finds them, the pc first
	Instruction uint32          // at the pc; zero for a seal, or if the pc is not code
	Leaf        trace.Span      // the true leaf, in a frame that is not streamed; trace.ParseEffect reads a step's
}

// Describe reads the witness for the leaf at a position. It checks no hash, so
// the description is true only of a witness that Check has accepted.
func Describe(p trace.Program, at uint64, witness []byte) (Description, error) {
	w, err := parse(p, at, witness)
	if err != nil {
		return Description{}, err
	}
	m, _ := replay(p, at, w)
	d := Description{Seal: trace.IsSeal(at), Registers: m.registers, Leaf: decide(p, at, w, false)}
	if !d.Seal {
		in, _ := m.fetch()
		d.Instruction = uint32(in)
	}
	return d, nil
}
