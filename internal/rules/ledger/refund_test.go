package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// refunding is a world whose guest declares the contract, and whose states are the real machine's.
type refunding struct {
	*world
	t       *testing.T
	state   *machine.State
	program trace.Program
}

func newRefunding(t *testing.T, elf []byte) *refunding { return newRefundingOn(t, small(), elf) }

func newRefundingOn(t *testing.T, c chain.Constants, elf []byte) *refunding {
	r := &refunding{world: newWorld(t, c), t: t}
	var err error
	r.state, r.program, err = machine.Genesis(elf, r.genesis.Balances(), r.genesis.AssetTable()...)
	if err != nil {
		t.Fatal(err)
	}
	r.genesis.Program = r.program
	r.Ledger = r.fresh()
	return r
}

// confirm saves some moves in one block, closes their epoch, and confirms its true end, as edit leaves it.
func (r *refunding) confirm(edit func(*machine.State), entries ...chain.Entry) (epoch uint64) {
	r.t.Helper()
	b, reasons := r.try(entries...)
	if len(b.Entries) != len(entries) {
		r.t.Fatalf("the moves are answered %v", reasons)
	}
	var inbox []merkle.Hash
	for _, m := range b.Outcome.Messages {
		inbox = append(inbox, m.Chunk())
	}
	if b.Outcome.Closed == nil {
		r.until(closed)
	}
	var err error
	r.state, _, err = machine.Epoch{Start: r.state, Program: r.program, Inbox: inbox, Bits: 20}.Execute(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	if edit != nil {
		edit(r.state)
	}
	r.expect(chain.OK, honest, story{20, r.state.Root()}.claim(b.Outcome.Epoch))
	r.until(confirmed)
	return b.Outcome.Epoch
}

func (r *refunding) page(epoch uint64, number uint32) chain.PayPage {
	page, path := r.state.Page(number)
	return chain.PayPage{Epoch: epoch, Number: number, Page: &page, Path: path}
}

// pay pays an epoch's pages, each after a restart from a snapshot, and returns the refunds.
func (r *refunding) pay(epoch uint64) (refunds []chain.Refund) {
	r.t.Helper()
	for _, number := range r.UnpaidPages(epoch) {
		snapshot := r.Snapshot()
		r.Ledger = r.fresh()
		if err := r.Restore(snapshot); err != nil || !bytes.Equal(r.Snapshot(), snapshot) {
			r.t.Fatalf("a snapshot does not come back as it was: %v", err)
		}
		b := r.expect(chain.OK, honest, r.page(epoch, number))
		if decoded, err := chain.DecodeBlock(b.Encode()); err != nil || !reflect.DeepEqual(decoded.Outcome.Refunds, b.Outcome.Refunds) {
			r.t.Fatalf("the refunds %v do not come back from their block: %v", b.Outcome.Refunds, err)
		}
		refunds = append(refunds, b.Outcome.Refunds...)
		r.expect(chain.Duplicate, honest, r.page(epoch, number))
	}
	if e, _ := r.Epoch(epoch); e.PaidAt == 0 {
		r.t.Fatalf("epoch %d is not paid", epoch)
	}
	return refunds
}

func (r *refunding) deposit(from, to chain.Key, amount uint64) chain.Entry {
	return r.entry(from, chain.Deposit{To: to, Amount: amount})
}

func (r *refunding) call(op guesttest.Op, amount uint64) chain.Entry {
	return r.entry(bob, op.Call(amount, 0))
}

func (r *refunding) expectBacked() {
	r.t.Helper()
	var owed uint64
	for account := range r.Accounts() {
		owed += machine.Balance(r.state, uint32(account))
	}
	if escrow := r.Totals().Escrow; escrow != owed {
		r.t.Fatalf("the escrow holds %d, and Kestrel's balances are %d", escrow, owed)
	}
}

// The first epoch leaves accepted records, for the same sums, where those of the second should be.
func TestADepositThatTheGuestDoesNotReachIsRefundedToItsSender(t *testing.T) {
	for _, op := range []guesttest.Op{guesttest.Fault, guesttest.Spin} {
		r := newRefunding(t, guesttest.Faulty(t, abi.RefundContract))
		if refunds := r.pay(r.confirm(nil, r.deposit(alice, bob, 10), r.deposit(alice, bob, 700))); refunds != nil {
			t.Fatalf("accepted deposits are refunded: %v", refunds)
		}
		epoch := r.confirm(nil, r.deposit(alice, bob, 10), r.call(op, 0), r.deposit(alice, bob, 700))
		before := r.balance(alice)
		want := []chain.Refund{{Epoch: 2, Message: 2, Status: abi.Unanswered, Payee: 0, Amount: 700}}
		if got := r.pay(epoch); !slices.Equal(got, want) || r.balance(alice) != before+700 {
			t.Fatalf("the refunds are %v, and alice gains %d", got, r.balance(alice)-before)
		}
		r.expectBacked()
	}
}

func TestTheEscrowMatchesKestrelWhereverTheGuestStopsOrRejects(t *testing.T) {
	r, random := newRefunding(t, guesttest.Faulty(t, abi.RefundContract)), rand.New(rand.NewPCG(1, 2))
	refunded := map[uint32]int{}
	const never = -1
	for _, c := range []struct{ size, stopAt int }{{1, never}, {700, never}, {700, 100}, {129, 0}, {300, 299}, {3, 1}, {600, 250}, {215, never}} {
		var entries []chain.Entry
		for i := range c.size {
			switch n := random.IntN(10); {
			case i == c.stopAt:
				entries = append(entries, r.call(guesttest.Fault, 0))
			case n == 0:
				entries = append(entries, r.call(guesttest.RejectDeposit, 0))
			case n < 4:
				entries = append(entries, r.entry(bob, chain.Withdraw{To: alice, Amount: 1 + random.Uint64N(9)}))
			default:
				entries = append(entries, r.deposit([]chain.Key{alice, bob}[n%2], bob, 1+random.Uint64N(9)))
			}
		}
		for _, refund := range r.pay(r.confirm(nil, entries...)) {
			refunded[refund.Status]++
			if e := entries[refund.Message]; r.AccountAt(refund.Payee).Key != e.Sender || e.Move.(chain.Deposit).Amount != refund.Amount {
				t.Fatalf("%+v is the refund of %+v", refund, e)
			}
		}
		r.expectBacked()
	}
	if refunded[abi.Unanswered] <= abi.PageRecords || refunded[abi.Invalid] == 0 {
		t.Errorf("the refunds, by their statuses, were only %v", refunded)
	}
}

func TestARecordCannotChooseARefundsPayeeOrSum(t *testing.T) {
	r := newRefunding(t, guesttest.Faulty(t, abi.RefundContract))
	epoch := r.confirm(func(s *machine.State) {
		records := accepted(1, funds).Append(nil, 1)
		records = chain.Record{Status: abi.Overflow, To: 1, Amount: funds}.Append(records, 1)
		records = chain.Record{Status: abi.Invalid, To: 1, Amount: funds}.Append(records, 1) // It has no deposit.
		s.Write(abi.Outbox+abi.FirstDepositRecord*abi.RecordSize, records)
	}, r.deposit(alice, bob, 5), r.deposit(alice, bob, 7))
	for _, number := range []uint32{0, chain.FirstDepositPage - 1, chain.FirstDepositPage + 1} {
		r.expect(chain.Malformed, honest, r.page(epoch, number))
	}
	forged := r.page(epoch, chain.FirstDepositPage)
	forged.Page[0] = abi.Invalid
	r.expect(chain.BadProof, honest, forged)
	if got, want := r.pay(epoch), []chain.Refund{{Epoch: 1, Message: 1, Status: abi.Overflow, Amount: 7}}; !slices.Equal(got, want) || r.balance(bob) != funds {
		t.Fatalf("the refunds are %v, and bob holds %d", got, r.balance(bob))
	}
}

func TestAGuestOfTheFirstContractHasNoRefundsAndNoTopUps(t *testing.T) {
	r := newRefunding(t, guesttest.Faulty(t, abi.FirstContract))
	r.expect(chain.UnsafeKey, alice, chain.Pay{To: chain.Escrow, Amount: 1})
	if m := r.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 5}).Outcome.Messages[0]; m.Seed != 0 {
		t.Errorf("its deposit is %+v", m)
	}
	r = newRefunding(t, guesttest.Faulty(t, abi.FirstContract))
	epoch := r.confirm(nil, r.deposit(alice, bob, 5))
	r.expect(chain.Malformed, honest, r.page(epoch, chain.FirstDepositPage))
	if refunds := r.pay(epoch); refunds != nil {
		t.Errorf("a deposit that it credited is refunded: %v", refunds)
	}
	r.expectBacked()
}

func TestOnlyATopUpCoversAShortfall(t *testing.T) {
	r := newRefunding(t, guesttest.Faulty(t, abi.RefundContract))
	epoch := r.confirm(nil, r.call(guesttest.Mint, 2*funds+10), r.entry(bob, chain.Withdraw{To: bob, Amount: 3*funds + 10}))
	r.expect(chain.OK, alice, chain.Deposit{To: alice, Amount: 500})
	if b := r.expect(chain.OK, honest, r.page(epoch, 0)); len(b.Outcome.Payouts) > 0 || r.Shortfall() != 10 {
		t.Fatalf("the page pays %v, and the escrow lacks %d", b.Outcome.Payouts, r.Shortfall())
	}
	r.expect(chain.Malformed, alice, chain.Pay{To: chain.Escrow})
	r.expect(chain.NoFunds, alice, chain.Pay{To: chain.Escrow, Amount: funds})
	accounts, before := r.Accounts(), r.balance(alice)
	b := r.expect(chain.OK, alice, chain.Pay{To: chain.Escrow, Amount: 9})
	if len(b.Outcome.Messages) > 0 || r.Accounts() != accounts || r.balance(alice) != before-9-small().MoveFee || r.Shortfall() != 1 {
		t.Fatalf("a top-up costs %d, leaves a shortfall of %d, and does %+v", before-r.balance(alice), r.Shortfall(), b.Outcome)
	}
	r.expect(chain.OverEscrow, honest, r.page(epoch, 0))
	r.expect(chain.OK, alice, chain.Pay{To: chain.Escrow, Amount: 1})
	if r.pay(epoch); r.Totals().Escrow != 500 {
		t.Fatalf("the escrow holds %d, and not just the deposit that may yet be refunded", r.Totals().Escrow)
	}
}

// The guest's own withdrawal takes what the refund needs.
func TestARefundThatTheEscrowCannotCoverWaitsForATopUp(t *testing.T) {
	r := newRefunding(t, guesttest.Faulty(t, abi.RefundContract))
	epoch := r.confirm(nil, r.call(guesttest.Mint, 2*funds+30), r.entry(bob, chain.Withdraw{To: bob, Amount: 3*funds + 30}),
		r.call(guesttest.Fault, 0), r.deposit(alice, alice, 100))
	r.expect(chain.OK, honest, r.page(epoch, 0))
	if b := r.expect(chain.OK, honest, r.page(epoch, chain.FirstDepositPage)); len(b.Outcome.Refunds) > 0 || r.Shortfall() != 30 {
		t.Fatalf("the page refunds %v, and the escrow lacks %d", b.Outcome.Refunds, r.Shortfall())
	}
	r.expect(chain.OK, bob, chain.Pay{To: chain.Escrow, Amount: 30})
	if refunds := r.pay(epoch); len(refunds) != 1 || r.Totals().Escrow != 0 {
		t.Fatalf("the refunds are %v, and the escrow holds %d", refunds, r.Totals().Escrow)
	}
}
