// Package bare runs a program by itself, with an empty inbox and no chain
// around it. It is how the author of a guest finds out what the machine makes
// of their code, and that the judge agrees.
package bare

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// ErrNoHalt is the error for a program that uses up its history.
var ErrNoHalt = errors.New("the program has not halted")

// Options says how to run a program.
type Options struct {
	MaxBits  int  // give up after 2^MaxBits leaves
	ProveAll bool // put every leaf before the judge
}

// Report is how a program ended.
type Report struct {
	Steps     uint64          `json:"steps"`     // not counting the instruction that halted
	Registers [32]uint64      `json:"registers"` // x0 to x31
	PC        uint64          `json:"pc"`
	HaltedAt  string          `json:"halted_at"`       // the instruction at the pc
	Fault     string          `json:"fault,omitempty"` // why it stopped, unless that was an ebreak or an ecall
	Root      trace.StateRoot `json:"root"`
	Proved    uint64          `json:"proved"` // leaves that the judge accepted
}

// Run runs the program in an ELF file until it halts. A fault is not an error,
// since the machine halts there too; the report says what it was.
func Run(ctx context.Context, file []byte, options Options) (Report, error) {
	start, program, err := machine.Load(file)
	if err != nil {
		return Report{}, err
	}
	epoch := machine.Epoch{Start: start, Program: program, Bits: options.MaxBits}
	end, steps, err := epoch.Execute(ctx)
	if err != nil {
		return Report{}, err
	}
	registers := end.Registers()
	report := Report{Steps: steps, Registers: registers, PC: registers[0], HaltedAt: "the end of the code", Root: end.Root()}
	report.Registers[0] = 0
	if steps == trace.Steps(options.MaxBits) {
		return Report{}, fmt.Errorf("%w after %d steps, and is at %#x; end it with ebreak", ErrNoHalt, steps, report.PC)
	}
	if program.IsCode(report.PC) {
		report.HaltedAt = disasm.Instruction(report.PC, instructionAt(end, report.PC))
	}
	report.Fault = fault(end, registers, program)
	if options.ProveAll {
		// The shortest history that holds the halt.
		epoch.Bits = trace.FrameBits + bits.Len64(steps/trace.FrameSteps)
		if err := proveAll(ctx, epoch, report.Root); err != nil {
			return Report{}, err
		}
		report.Proved = 1 << epoch.Bits
	}
	return report, nil
}

func proveAll(ctx context.Context, epoch machine.Epoch, end trace.StateRoot) error {
	h, err := history.New(epoch.Start, epoch.Program, history.Options{Bits: epoch.Bits})
	if err != nil {
		return err
	}
	defer h.Close()
	h.CloseInbox()
	if err := h.Prove(ctx, 0, 1<<epoch.Bits); err != nil {
		return err
	}
	if h.Span(1<<epoch.Bits-1, 0) != end.Seal() {
		return errors.New("the history does not end as plain execution does")
	}
	return nil
}
