package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/bench"
)

type benchCmd struct {
	Commit benchCommitCmd `cmd:"" help:"Time executing an epoch and hashing its history."`
	Defend benchDefendCmd `cmd:"" help:"Time a validator that comes back in the middle of a dispute."`
}

type benchCommitCmd struct {
	Rules     *uint64 `help:"The edition of the rules, if not that of a new chain. From 2, frames are streamed."`
	StepsLog2 int     `name:"steps-log2" default:"28" help:"The history has 2^this leaves; 32 is a real epoch."`
	Cores     int     `default:"8" help:"Cores to use."`
	Accounts  int     `default:"3000000" help:"Funded accounts."`

	// Worst measures the costliest epoch, whose history kept 776 MiB where an ordinary one kept 181. It is off by default so that the
	// figures are an ordinary epoch's. Turn it on to size a validator's machine. See journal/history.md and journal/guest.md.
	Worst bool `help:"Use the epoch that costs the most to hash."`

	Kernel bool   `help:"Run the kernel with a full heap, and give all its fuel to a hostile application."`
	App    string `default:"every-handler" env:"-" help:"With --kernel, that application. The default takes the most time, and scattered-stores-undone the most memory."`

	Seed uint64 `default:"1" help:"Seed of the accounts and messages."`
	jsonFlag
}

func (c *benchCommitCmd) Run(ctx context.Context) error {
	w := bench.Workload{Bits: c.StepsLog2, Accounts: c.Accounts, Seed: c.Seed, Worst: c.Worst, Rules: *cmp.Or(c.Rules, new(uint64(chain.DefaultRules)))}
	if c.Kernel {
		w.App = c.App
	}
	r, err := bench.Commit(ctx, w, c.Cores)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(r)
	}
	fmt.Printf("steps       %d\n", r.Steps)
	fmt.Printf("one hash    %.1f ns by the stock routine, and %.1f by the one used\n", r.HashNs, r.UsedHashNs)
	fmt.Printf("executing   %.2f ns a step (%.3f stock hashes)\n", r.ExecNsPerStep, r.ExecNsPerStep/r.HashNs)
	fmt.Printf("catching up %.2f s on %d cores\n", r.CatchUpS, r.Cores)
	fmt.Printf("committing  %.2f ns a step (%.3f stock hashes), and %.2f s on %d cores\n", r.CommitNsPerStep, r.CommitNsPerStep/r.HashNs, r.WallS, r.Cores)
	fmt.Printf("one lie     %.2f ms\n", r.LieMs)
	fmt.Printf("kept        %.0f MiB\n", r.KeptMiB)
	return nil
}

type benchDefendCmd struct {
	Lies  int `default:"3184" help:"False claims, each wrong at a step of its own."`
	Cores int `default:"8" help:"The validator's cores. Setting up uses all."`

	// Cold and Worst measure a harder return. An earlier validator was ready in 1.3 and 1.7 s with its disk, in 35.5 s with Cold, and
	// in 67.3 s with both and another setting of the collector. They are off by default so that the figures are an ordinary restart's.
	// Turn them on to check a machine against the absence budget. See journal/old/validator.md.
	Cold  bool `help:"Start from an empty disk."`
	Worst bool `help:"Use the epoch that costs the most to hash."`

	StepsLog2 int    `name:"steps-log2" default:"32" help:"The history has 2^this leaves."`
	Accounts  int    `default:"3000000" help:"Funded accounts."`
	Seed      uint64 `default:"1" help:"Seed of the accounts, messages and lies."`
	jsonFlag
}

func (c *benchDefendCmd) Run(ctx context.Context) error {
	r, err := bench.Defend(ctx, bench.Defence{
		Workload: bench.Workload{Bits: c.StepsLog2, Accounts: c.Accounts, Seed: c.Seed, Worst: c.Worst},
		Lies:     c.Lies, Cores: c.Cores, Cold: c.Cold,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(r)
	}
	fmt.Printf("ready       %.2f s after its start, with %d moves due\n", r.ReadyS, r.Due)
	fmt.Printf("answering   %.0f moves a second on %d cores\n", r.MovesPerS, r.Cores)
	fmt.Printf("one lie     %.2f ms of CPU\n", r.LieCPUMs)
	fmt.Printf("the game    %d honest moves, %d of them proofs; the true claim won\n", r.HonestMoves, r.Proofs)
	fmt.Printf("memory      %.0f MiB, of which the ledger and the liars held %.0f\n", r.RSSMiB, r.HarnessMiB)
	return nil
}
