package main

import (
	"context"
	"fmt"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

type machineCmd struct {
	Run machineRunCmd `cmd:"" help:"Run a bare RV64IM program until it halts."`
}

type machineRunCmd struct {
	File string `arg:"" type:"existingfile" help:"A static ELF file; docs/machine.md has the memory map."`

	// ProveAll shows that the judge accepts every leaf of the program's history. It is off by default because it makes and checks a
	// witness for each. Turn it on for a short program, after a change to the machine or the judge. The gain was not measured, and no
	// journal entry covers it.
	ProveAll bool `help:"Put every leaf of the program's history before the judge."`

	StepsLog2 int `name:"steps-log2" default:"32" help:"Give up after 2^this leaves."`
	jsonFlag
}

func (c *machineRunCmd) Run(ctx context.Context) error {
	file, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	r, err := bare.Run(ctx, file, bare.Options{MaxBits: c.StepsLog2, ProveAll: c.ProveAll})
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if c.JSON {
		err = printJSON(r)
	} else {
		c.print(r)
	}
	if r.Fault != "" {
		return fmt.Errorf("%s: fault at %#x: %s", c.File, r.PC, r.Fault)
	}
	return err
}

func (c *machineRunCmd) print(r bare.Report) {
	ending := "halted"
	if r.Fault != "" {
		ending = "faulted"
	}
	fmt.Printf("%s after %d steps, at %#x: %s\n", ending, r.Steps, r.PC, r.HaltedAt)
	for i, value := range r.Registers {
		fmt.Printf("x%-2d %016x%s", i, value, []string{"   ", "   ", "   ", "\n"}[i%4])
	}
	if c.ProveAll {
		fmt.Printf("the judge accepted all %d leaves\n", r.Proved)
	}
}
