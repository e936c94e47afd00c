package ledger_test

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The real machine's true end state is confirmed in each epoch. From the second on,
// the guest stops before it has read a message, and leaves the first's record in the outbox.
func TestAGuestThatStopsEarlyPaysNothingAgain(t *testing.T) {
	for name, instruction := range map[string]uint32{"faults": 0, "never halts": 0x6f} {
		w := newWorld(t, small())
		state, program, err := machine.Genesis(guest.ELF(), w.genesis.Balances())
		if err != nil {
			t.Fatal(err)
		}
		for epoch := uint64(1); epoch <= 3; epoch++ {
			sender, amount, want := alice, uint64(funds), accepted(0, funds)
			if epoch > 1 {
				sender, amount, want = bob, 1, chain.Record{Status: abi.Unanswered}
				state.Write(program.Entry, binary.LittleEndian.AppendUint32(nil, instruction))
			}
			b := w.expect(chain.OK, sender, chain.Withdraw{To: sender, Amount: amount})
			inbox := []merkle.Hash{b.Outcome.Messages[0].Chunk()}
			if b.Outcome.Closed == nil {
				w.until(closed)
			}
			state, _, err = machine.Epoch{Start: state, Program: program, Inbox: inbox, Bits: 20}.Execute(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			w.expect(chain.OK, honest, story{20, state.Root()}.claim(epoch))
			w.until(confirmed)
			page, path := state.Page(0)
			got := w.expect(chain.OK, honest, chain.PayPage{Epoch: epoch, Page: &page, Path: path}).Outcome.Payouts[0].Record
			if got != want || w.balance(alice) != 2*funds {
				t.Fatalf("a guest that %s: epoch %d settles %+v, and alice holds %d", name, epoch, got, w.balance(alice))
			}
		}
	}
}

func TestAPageThatTheEscrowCannotCoverWaitsUntilItCan(t *testing.T) {
	w := disputing(t, small(), 2)
	const nextAccount = 5 // which does not exist, so its record adds nothing, even once it is opened
	minted, page := outbox(1, accepted(1, 3*funds+10), accepted(nextAccount, 7))
	w.expect(chain.OK, honest, minted.claim(1))
	w.until(confirmed)
	expectShortfall := func(want uint64, pagesDue int) {
		t.Helper()
		if got, due := w.Shortfall(), w.UnpaidPages(1); got != want || len(due) != pagesDue {
			t.Fatalf("the escrow lacks %d and pages %v are due, want %d and %d pages", got, due, want, pagesDue)
		}
	}
	expectShortfall(0, 1)
	w.expect(chain.OK, honest, page)
	expectShortfall(10, 0)
	w.expect(chain.OK, alice, chain.Pay{To: stranger, Amount: 1, MaxAccountFee: 100})
	w.expect(chain.OK, alice, chain.Deposit{To: alice, Amount: 9})
	w.expect(chain.OverEscrow, honest, page)
	expectShortfall(1, 0)
	w.expect(chain.OK, alice, chain.Deposit{To: alice, Amount: 1})
	expectShortfall(0, 1)
	w.expect(chain.OK, honest, page)
	expectShortfall(0, 0)
	if w.balance(bob) != 4*funds+10 || w.Totals().Escrow != 0 {
		t.Fatalf("bob holds %d, and the escrow %d", w.balance(bob), w.Totals().Escrow)
	}
}
