package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

type amendCmd struct {
	Propose  amendProposeCmd  `cmd:"" help:"Write a proposal to change the constants, the guest, the council or the defenders."`
	Cancel   amendCancelCmd   `cmd:"" help:"Write a proposal that cancels the pending amendment. It is signed and announced like any other."`
	Show     amendShowCmd     `cmd:"" help:"Check a proposal and put it in plain words, with no network."`
	Sign     amendSignCmd     `cmd:"" help:"Add a council member's signature to a proposal, with no network."`
	Announce amendAnnounceCmd `cmd:"" help:"Send a signed proposal to the ledger, which begins its notice."`
}

type amendFlags struct {
	councilFlags
	Watchers []string `placeholder:"ADDR" help:"Watchers. Before a move to the kernel, one must say that the escrow covers every balance."`
}

// checkBalances asks the watchers whatever the proposal needs of them.
func (f amendFlags) checkBalances(ctx context.Context, ledger *client.Client, p *council.Proposal) error {
	trust, err := client.WithCAFile(f.CA)
	if err != nil {
		return err
	}
	return p.CheckBalances(ctx, ledger, dialEach(f.Watchers, client.DialWatcher, trust, client.WithChainOf(ledger)))
}

// propose writes the chain's next amendment, as change makes it.
func (f amendFlags) propose(ctx context.Context, change func(context.Context, *client.Client, *council.Proposal) error) error {
	if err := f.refuseExisting(); err != nil {
		return err
	}
	return f.withLedger(ctx, func(ctx context.Context, ledger *client.Client) error {
		p, err := council.Begin(ctx, ledger)
		if err != nil {
			return err
		}
		replica, err := ledger.Replica(ctx)
		if err != nil {
			return fmt.Errorf("asking how many replicas there are: %w", err)
		}
		p.Replicas = int(replica.Replicas)
		if err := change(ctx, ledger, p); err != nil {
			return err
		}
		seats, err := p.ShortSeats(ctx, ledger)
		if err != nil {
			return err
		}
		if err := f.save(p); err != nil {
			return err
		}
		for _, short := range slices.Concat(seats, p.ShortReplicas(ctx, ledger)) {
			fmt.Println("Warning ", short)
		}
		return nil
	})
}

type amendProposeCmd struct {
	amendFlags
	Preset    chain.Preset      `env:"-" placeholder:"continuous" help:"Make an hourly chain continuous, with the newest rules."`
	Constants []byte            `env:"-" type:"filecontent" placeholder:"FILE" help:"A TOML file of the constants that change."`
	Set       map[string]string `env:"-" placeholder:"KEY=VALUE" help:"One constant, as that file would have it, with money in cents."`
	Replace   bool              `env:"-" help:"Drop the pending amendment, and announce this one in its place."`

	Guest        []byte `env:"-" xor:"guest" type:"filecontent" placeholder:"FILE.elf" help:"A new guest."`
	BuiltInGuest bool   `env:"-" xor:"guest" help:"Install the built-in guest, which has no applications."`
	Kernel       bool   `env:"-" xor:"guest" help:"Install this release's kernel, on which anyone can deploy applications. It follows only the built-in guest or a kernel, and there is no way back. The first kernel also raises trace_bits to 32, except on a trial."`
	Scratch      string `env:"-" enum:",keep,clear" default:"" placeholder:"keep|clear" help:"Keep the application's state for its next version, or clear it for another application. After the built-in guest it is always cleared."`
	timedGuestFlag
	callDataFlag

	WriteOff []chain.Key `env:"-" placeholder:"ADDRESS" help:"Payees whose debts are never to be paid, such as a thief. See kestrel debts."`

	Council []chain.Key `env:"-" placeholder:"ADDRESS" help:"The keys of a new council."`
	Quorum  *int        `env:"-" placeholder:"N" help:"How many of the council must sign."`

	Defenders   []chain.Key `env:"-" xor:"defenders" placeholder:"ADDRESS" help:"All the owners for whom seats are kept. A seat is added for each that is new."`
	NoDefenders bool        `env:"-" xor:"defenders" help:"Keep seats for nobody."`
	Stipend     string      `env:"-" placeholder:"DOLLARS" help:"What each defender earns in a block, out of the fees."`
}

func (c *amendProposeCmd) Run(ctx context.Context) error {
	return c.propose(ctx, func(ctx context.Context, ledger *client.Client, p *council.Proposal) error {
		if p.Replaces != nil && !c.Replace {
			return fmt.Errorf("amendment %d is pending, and this one would drop it. kestrel status shows it. Wait until it is in force, or add --replace", p.Serial-1)
		}
		unchanged := p.Terms.Hash()
		window, voted := p.Terms.Constants.Window, p.Terms.Constants.Voting()
		if err := c.change(p.Terms, p.Genesis.Trial); err != nil {
			return err
		}
		if err := p.CheckEdition(); err != nil {
			return err
		}
		if next := p.Terms.Constants; next.Window < window && next.RecordEpochs > 0 {
			p.Terms = p.Terms.Upgraded() // In older editions, closes could then stop for the old window.
		}
		if err := c.install(p); err != nil {
			return err
		}
		p.GuardKeptGuest()
		p.SkipOldEditions()
		if err := p.KeepDebts(ctx, ledger); err != nil {
			return err
		}
		if !voted && !p.IsRepair() {
			if err := c.keepGrace(&p.Terms.Constants, p.Genesis.Trial); err != nil {
				return err
			}
		}
		if p.Terms.Hash() == unchanged {
			return errors.New("that changes nothing; kestrel amend propose --help lists what can change")
		}
		if err := p.Check(); err != nil {
			return err
		}
		return cmp.Or(p.CheckPace(), p.CheckBudget(), c.checkBalances(ctx, ledger, p))
	})
}

func (c *amendProposeCmd) install(p *council.Proposal) (err error) {
	if c.BuiltInGuest {
		c.Guest = guest.ELF()
	}
	if c.Guest == nil && c.Scratch != "" {
		return errors.New("--scratch needs --guest")
	}
	if c.Guest == nil && c.CallData != nil {
		return errors.New("--call-data and --no-call-data need --guest")
	}
	if c.Kernel {
		return p.InstallKernel()
	}
	if c.Guest == nil {
		return nil
	}
	if err := p.Install(c.Guest); err != nil {
		return fmt.Errorf("--guest: %w", err)
	}
	switch c.Scratch {
	case "keep":
		err = p.KeepScratch()
	case "clear":
		p.ClearScratch()
	default:
		err = p.ClearScratchUnasked()
	}
	return cmp.Or(err, p.ApproveData(c.CallData))
}

func (c *amendProposeCmd) change(t *chain.Terms, trial bool) (err error) {
	if c.Council != nil && c.Quorum == nil {
		return errors.New("--council needs --quorum")
	}
	t.WriteOff = c.WriteOff
	if c.Council != nil {
		t.Council = c.Council
	}
	if c.Quorum != nil {
		t.Quorum = *c.Quorum
	}
	if c.Defenders != nil || c.NoDefenders {
		t.Constants.Seats += uint64(len(slices.DeleteFunc(slices.Clone(c.Defenders), t.Defends)))
		t.Defenders = c.Defenders
	}
	if c.Stipend != "" {
		if t.Stipend, err = phrase.ParseDollars(c.Stipend); err != nil {
			return fmt.Errorf("--stipend: %w", err)
		}
		if t.Stipend > 0 && len(t.Defenders) == 0 {
			return errors.New("--stipend would pay nobody; add --defenders")
		}
	}
	typed, old := chainFlags{Constants: c.Constants, Set: c.Set}, t.Constants
	if c.Kernel && !old.Kernel() {
		// No later amendment can lengthen the history. A trial's is short to suit its quick blocks, so it stays unless a length is typed.
		wanted := old
		if !trial {
			wanted.TraceBits = chain.MaxTraceBits
		}
		if err := typed.override(&wanted); err != nil {
			return err
		}
		t.Constants = old.WithLongerHistory(wanted.TraceBits)
	}
	preset := c.Preset
	if c.Kernel && !old.Continuous() {
		preset = chain.Continuous
	}
	if preset == chain.Continuous {
		t.Constants.Rules = max(t.Constants.Rules, chain.DefaultRules)
	}
	if c.Kernel {
		t.Constants.Rules = max(t.Constants.Rules, chain.KernelRules)
	}
	if err := typed.override(&t.Constants); err != nil {
		return err
	}
	// The preset follows from what was typed, and does not change any of that, even a 0.
	fuel := t.Constants.BlockFuel
	t.Constants = preset.Fill(t.Constants).FitWindow()
	if !old.Voting() {
		t.Constants = t.Constants.WithWindowForVotes()
	}
	if c.Kernel && !old.Kernel() {
		t.Constants = t.Constants.WithKernel()
	} else if most := t.Constants.MostBlockFuel(); fuel > most && most > 0 { // A longer window leaves less for each block.
		t.Constants.BlockFuel = most
	}
	return typed.override(&t.Constants)
}

type amendCancelCmd struct{ amendFlags }

func (c *amendCancelCmd) Run(ctx context.Context) error {
	return c.propose(ctx, func(_ context.Context, _ *client.Client, p *council.Proposal) error {
		p.Terms = nil
		return nil
	})
}

type amendShowCmd struct{ proposalArg }

func (c *amendShowCmd) Run() error {
	p, err := council.Read(c.File)
	if err == nil {
		fmt.Print(p.Describe())
	}
	return err
}

type amendSignCmd struct{ memberFlags }

func (c *amendSignCmd) Run(ctx context.Context) error {
	p, err := council.Read(c.File)
	if err != nil {
		return err
	}
	return c.sign(ctx, p)
}

type amendAnnounceCmd struct {
	amendFlags
	Wait bool `env:"-" help:"Return only once the notice has run out."`
}

func (c *amendAnnounceCmd) Run(unlimited context.Context) error {
	p, err := council.Read(c.File)
	if err != nil {
		return err
	}
	return c.withLedger(unlimited, func(ctx context.Context, ledger *client.Client) error {
		if short := p.ShortReplicas(ctx, ledger); len(short) > 0 {
			return fmt.Errorf("nothing was sent, since a replica that lacks the new rules would stop. %s", strings.Join(short, " "))
		}
		if err := cmp.Or(p.CheckBudget(), c.checkBalances(ctx, ledger, p)); err != nil {
			return fmt.Errorf("nothing was sent, since %w", err)
		}
		if err := p.Announce(ctx, ledger); err != nil {
			return err
		}
		fmt.Printf("Amendment %d is on the ledger. kestrel status shows what is pending.\n", p.Serial)
		if err := awaitWitnessed(ctx, ledger, hasAmendment(p.Serial)); err != nil {
			return err
		}
		seats, err := p.ShortSeats(ctx, ledger)
		for _, short := range seats {
			fmt.Println("Warning ", short)
		}
		if err != nil || !c.Wait {
			return err
		}
		return p.AwaitNotice(unlimited, ledger)
	})
}
