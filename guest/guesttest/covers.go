package guesttest

import (
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// coverBits gives the epochs of Covers more steps than their messages allow.
const coverBits = 24

// Covers checks the promise on which providers pay for withdrawals that they have not
// executed. Only an account's own messages lower its balance, a transfer or a withdrawal
// by at most its amount, and every withdrawal that the balance covers is accepted.
//
// It looks after each message, as a provider would, and at accounts that no message names
// too. It asks no more than that, so it also serves for a guest whose calls move money.
func Covers(elf []byte) error {
	start, program, err := machine.Genesis(elf, slices.Repeat([]uint64{1000}, 16))
	if err != nil {
		return err
	}
	live, err := machine.NewLive(start, program, coverBits)
	if err != nil {
		return err
	}
	w := watch{live: live, held: map[chain.Account]uint64{abi.ScratchWords: 0, abi.MaxAccounts - 1: 0}}
	for account := range chain.Account(16) {
		w.held[account] = 1000
	}
	for epoch := uint64(1); epoch <= 3; epoch++ {
		var withdrawals uint64
		for i, m := range Messages(epoch, 500) {
			if m.Kind == abi.Withdraw {
				m.Seed = epoch
				if i%4 == 0 {
					m.Amount = w.held[m.From] // The last cent is where a guest is likeliest to be wrong.
				}
				withdrawals++
			}
			if err := w.take(m, withdrawals); err != nil {
				return fmt.Errorf("given %+v, %w", m, err)
			}
		}
		live.CloseInbox()
		if err := w.run(chain.Message{}); err != nil {
			return fmt.Errorf("at the end of an epoch, %w", err)
		}
		live.NextEpoch()
	}
	return nil
}

// watch is a running guest, and what some accounts held when it last waited for a message.
type watch struct {
	live *machine.Live
	held map[chain.Account]uint64
}

// take executes a message, with which the epoch has so many withdrawals.
func (w watch) take(m chain.Message, withdrawals uint64) error {
	held, watched := w.held[m.From]
	w.live.Append(m.Chunk())
	if err := w.run(m); err != nil || m.Kind != abi.Withdraw || !watched || m.Amount > held {
		return err
	}
	var page chain.Page
	w.live.Read(abi.Outbox+(withdrawals-1)*abi.RecordSize, page[:abi.RecordSize])
	if got := chain.RecordAt(&page, 0, m.Seed); got != (chain.Record{Status: abi.Accepted, To: m.To, Amount: m.Amount}) {
		return fmt.Errorf("a withdrawal that a balance of %d covers has the record %+v", held, got)
	}
	return nil
}

// run lets the guest catch up, and fails if a balance falls by more than a message allows.
func (w watch) run(m chain.Message) error {
	w.live.Run(trace.Steps(coverBits))
	for account, before := range w.held {
		var allowed uint64
		switch {
		case account != m.From:
		case m.Kind == abi.Transfer, m.Kind == abi.Withdraw:
			allowed = m.Amount
		case m.Kind == abi.Call:
			allowed = math.MaxUint64
		}
		after := machine.Balance(w.live, uint32(account))
		if after < before && before-after > allowed {
			return fmt.Errorf("the balance of account %d fell from %d to %d", account, before, after)
		}
		w.held[account] = after
	}
	return nil
}
