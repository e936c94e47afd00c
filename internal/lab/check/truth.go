package check

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// truth is what correct execution of an epoch gives.
type truth struct {
	span  chain.Span
	end   chain.StateRoot
	steps uint64
}

// execute runs each closed epoch from the genesis on, trusting no claim. The
// end state alone would be far cheaper, but a lie can have the right end.
// It checks the balances too, unless watchCalls does.
func (c *checker) execute(ctx context.Context, epochs []*epoch) ([]truth, error) {
	bank := c.newBank(nil)
	state, program, err := machine.Genesis(c.Genesis.Guest, bank.founded, c.Genesis.AssetTable()...)
	if err != nil {
		return nil, err
	}
	if state.Root() != c.Genesis.Start || program != c.Genesis.Program {
		return nil, fmt.Errorf("the genesis names the start state %s, but its guest and accounts give %s", c.Genesis.Start, state.Root())
	}
	var truths []truth
	for _, e := range epochs {
		if e.closed == 0 {
			break
		}
		var t truth
		t, state, err = c.executeEpoch(ctx, state, e)
		if err != nil {
			return nil, fmt.Errorf("executing epoch %d: %w", e.number, err)
		}
		if truths = append(truths, t); c.hasCalls() {
			continue
		}
		for m := range e.messages {
			bank.handle(m)
		}
		c.compareBalances(e, state, bank)
	}
	return truths, nil
}

func (c *checker) executeEpoch(ctx context.Context, start *machine.State, e *epoch) (truth, *machine.State, error) {
	bits := e.terms.Constants.TraceBits
	h, err := history.New(start, e.terms.Program, history.Options{Bits: bits, Streamed: streamed(e.terms.Constants), Image: e.terms.installedBy(e.number), Cores: runtime.GOMAXPROCS(0)})
	if err != nil {
		return truth{}, nil, err
	}
	defer h.Close()
	var inbox []chain.Hash
	for m := range e.messages {
		inbox = append(inbox, m.Chunk())
	}
	h.Append(inbox)
	h.CloseInbox()
	if err := h.Wait(ctx); err != nil {
		return truth{}, nil, err
	}
	end := h.End()
	return truth{h.Span(0, bits), end.Root(), h.Steps()}, end, nil
}

// compareBalances finds a guest's mistake before any withdrawal shows it.
func (c *checker) compareBalances(e *epoch, state *machine.State, bank *bank) {
	accounts := len(bank.founded)
	for a := range bank.later {
		accounts = max(accounts, min(int(a)+1, abi.MaxAccounts))
	}
	var table [8 << 10]byte
	for first := 0; first < accounts; first += len(table) / 8 {
		some := table[:min(len(table), 8*(accounts-first))]
		state.Read(abi.Balances+8*uint64(first), some)
		for i := range len(some) / 8 {
			a := chain.Account(first + i)
			if got, want := binary.LittleEndian.Uint64(some[8*i:]), bank.balance(a); got != want {
				c.report(WrongBalance, e.closed, "after epoch %d the guest gives account %d a balance of %d, not %d", e.number, a, got, want)
			}
		}
	}
}

func (c *checker) checkConfirmed(e *epoch, t truth) {
	if got := e.confirmation; got != nil && (got.Span != t.span && !got.Settled() || got.End != t.end) {
		c.report(FalseClaim, e.confirmed, "epoch %d confirmed the claim of %s, with span %s and end %s; execution gives span %s and end %s",
			e.number, got.Claimant, got.Span, got.End, t.span, t.end)
	}
}

// checkGame sorts a game's claims into the true one and the lies. A total
// never falls, so a lie's last is its highest.
func (c *checker) checkGame(e *epoch, g *game, t truth, f *Figures) {
	f.HonestBondsPeak = g.honestPeak
	for _, claim := range g.claims {
		switch {
		case claim.Span != t.span:
			f.FalseClaims++
			f.FalseTimerMax = max(f.FalseTimerMax, claim.root.total)
		case claim.root.refuted:
			c.report(TrueRefuted, e.closed, "in the game of epoch %d, a rival of one of the true claim's leaves was proved", e.number)
		}
	}
}

// sortGames returns each epoch's game that builds on true claims alone, and counts the claims of all the others.
func (f *Continuity) sortGames(games map[uint64]*game, truths []truth) (line []*game) {
	for _, g := range games {
		f.FalseParentClaims += len(g.claims)
	}
	for g := games[1]; g != nil && len(line) < len(truths); {
		index := slices.IndexFunc(g.claims, func(c *claim) bool { return c.Span == truths[len(line)].span })
		line = append(line, g)
		f.FalseParentClaims -= len(g.claims)
		if index > 0 {
			f.OutrunEpochs++
		}
		if g.settled && g.won.End == truths[len(line)-1].end {
			g = games[g.won.serial*serialUnit+g.epoch+1]
			continue
		}
		if index < 0 || g.claims[index].lost {
			break
		}
		g = games[g.claims[index].serial*serialUnit+g.epoch+1]
	}
	return line
}
