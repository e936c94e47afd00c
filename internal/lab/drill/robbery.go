package drill

import (
	"crypto/ed25519"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// This file plays those who make the escrow short before a repair, and the operator who covers it afterwards.

const theThieves = "the thieves and the operator"

// The greedy thief's debt is written off. The modest one's is covered.
const (
	greedyThief = iota
	modestThief
	operator
)

// mintSeed asks the guest of guest/guesttest/testdata/faulty.c to credit a call's argument out of nothing.
const mintSeed = 7

func (s *stage) robber(role int) ed25519.PrivateKey { return s.secretOf("party to a robbery", role) }

func (s *stage) fundRobbery() (accounts []genesis.Account) {
	if s.Robbed() < 0 {
		return nil
	}
	for role, cents := range []uint64{greedyThief: 1000_00, modestThief: 1000_00, operator: 1 << 50} {
		accounts = append(accounts, genesis.Account{Key: chain.KeyOf(s.robber(role)), Ledger: cents})
	}
	return accounts
}

// followDebts takes the next block. It is called with the lock held.
func (d *director) followDebts(b *chain.Block) {
	before := d.owed
	if d.owed = b.Outcome.Debts.Sum; before == 0 && d.owed > 0 {
		d.narrator.say(b.Height, ledger, "the escrow is short, and withdrawals become debts")
		d.fire(cue{1, scenario.FirstDebt})
	} else if before > 0 && d.owed == 0 {
		d.narrator.say(b.Height, ledger, "the last debt is paid")
	}
}

func (d *director) debts() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.owed
}

func (d *director) robAndCover() error {
	for !d.hasEnacted(uint64(d.Robbed())) {
		if !wait.For(d.ctx, pollTime) {
			return nil
		}
	}
	var loot uint64 // It is twice the escrow, so that no deposits can cover it.
	for _, balance := range d.genesis.Balances() {
		loot += 2 * balance
	}
	for thief, sum := range []uint64{greedyThief: 1 << 62, modestThief: loot} {
		for _, move := range []chain.Move{chain.Call{Allowance: 256, Argument: sum, Seed: mintSeed}, chain.Withdraw{To: chain.KeyOf(d.robber(thief)), Amount: sum}} {
			if err := d.insist(d.robber(thief), move); err != nil {
				return err
			}
		}
	}
	for !d.hasEnacted(uint64(d.Robbed() + 1)) { // The switch needs a close, and so a message.
		if err := d.insist(d.robber(operator), chain.Transfer{To: chain.KeyOf(d.robber(operator)), Amount: 1}); err != nil {
			return err
		}
	}
	if err := d.insist(d.robber(operator), chain.Pay{To: chain.Escrow, Amount: loot}); err != nil {
		return err
	}
	for d.debts() > 0 && wait.For(d.ctx, pollTime) {
	}
	return nil
}

// insist sends a move until it is saved. It signs it anew only once it has expired.
func (d *director) insist(secret ed25519.PrivateKey, move chain.Move) error {
	for {
		e, err := d.direct.Sign(d.ctx, secret, move)
		if err != nil {
			return err
		}
		for reason := chain.Busy; reason != chain.Expired; wait.For(d.ctx, pollTime) {
			receipt, err := d.submit(d.ctx, d.direct, e)
			if err != nil || receipt.Saved() {
				return err
			}
			if reason = receipt.Reason; reason != chain.Busy && reason != chain.Expired && reason != chain.RepairDue {
				return fmt.Errorf("a %s: %w", move.Kind(), reason)
			}
		}
	}
}
