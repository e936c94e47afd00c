package ledger_test

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// toldEpoch is an epoch as its blocks tell it.
type toldEpoch struct {
	ledger.Epoch
	accounts chain.Account   // at the confirmation
	waiting  []chain.PayPage // that the escrow could not cover
	claims   []uint64        // the game of each so far
	stamp    uint64          // on its messages that get records
	serial   uint32          // of the claim that was confirmed
	spans    []chain.Span    // of those
	unpaid   []uint32
	deposits []uint64 // the amounts of those that have records
}

// checkEpochs follows a block, and compares the ledger's account of every epoch
// with the blocks'. It does so again after a snapshot is restored.
func (w *world) checkEpochs(b *chain.Block) {
	w.t.Helper()
	parent := chain.Hash(w.genesis.ID())
	if w.head.Height > 0 {
		parent = w.head.Hash()
	}
	if w.head = b.Header; b.Parent != parent || b.Verify() != nil {
		w.t.Fatalf("block %d does not follow its parent, or does not match its header", b.Height)
	}
	w.tell(b)
	restored, snapshot := w.fresh(), w.Snapshot()
	if err := restored.Restore(snapshot); err != nil || restored.Head() != b.Header || ledger.SnapshotHead(snapshot) != b.Header {
		w.t.Fatalf("the snapshot after block %d has another head: %v", b.Height, err)
	}
	if err := restored.CheckInvariants(); err != nil || !bytes.Equal(restored.Snapshot(), snapshot) {
		w.t.Fatalf("the snapshot after block %d does not come back: %v", b.Height, err)
	}
	snapshot[0]++
	if !errors.Is(restored.Restore(snapshot), wire.ErrVersion) {
		w.t.Fatalf("a snapshot of the next version is not refused as such")
	}
	for _, l := range []*ledger.Ledger{w.Ledger, restored} {
		for number := range uint64(len(w.epochs)) + 3 {
			var want toldEpoch
			pruned := w.Constants().RecordEpochs > 0 && number < w.OldestKept()
			if number > 0 && number <= uint64(len(w.epochs)) && !pruned {
				want = w.epochs[number-1]
			}
			got, ok := l.Epoch(number)
			if live, _ := w.Epoch(number); !reflect.DeepEqual(got, live) {
				w.t.Fatalf("after block %d a snapshot gives\n%+v, and not\n%+v", b.Height, got, live)
			}
			if number > 1 && want.Number > 0 && w.epochs[number-2].PaidAt == 0 {
				want.unpaid = nil // Its pages wait their turn.
			}
			if l.KeepsDebts() {
				want.waiting = nil // No page waits for the escrow.
			}
			if ok != (want.Number > 0) || !sameExportedFields(got, want.Epoch) || !slices.Equal(l.UnpaidPages(number), want.payable(b.Outcome.Escrow-w.depositedAfter(number))) {
				w.t.Fatalf("after block %d the ledger has\n%+v, and the blocks tell\n%+v", b.Height, got, want)
			}
		}
	}
}

func sameExportedFields(a, b ledger.Epoch) bool {
	first, second := reflect.ValueOf(a), reflect.ValueOf(b)
	for i := range first.NumField() {
		if field := first.Field(i); field.CanInterface() && !field.Equal(second.Field(i)) {
			return false
		}
	}
	return true
}

func (w *world) depositedAfter(epoch uint64) (sum uint64) {
	for _, e := range w.epochs {
		for _, amount := range e.deposits {
			if e.Number > epoch {
				sum += amount
			}
		}
	}
	return sum
}

// refunds is what a page of deposits must give back.
func (e *toldEpoch) refunds(m chain.PayPage) (sum uint64) {
	for n, amount := range e.deposits {
		if chain.FirstDepositPage+n/abi.PageRecords == int(m.Number) && chain.RecordAt(m.Page, n%abi.PageRecords, e.stamp).Status != abi.Accepted {
			sum += amount
		}
	}
	return sum
}

// tellPage notes that a page is paid, or else that it waits for the escrow.
func (e *toldEpoch) tellPage(m chain.PayPage, o *chain.Outcome, keepsDebts bool) {
	refunded := m.Number >= chain.FirstDepositPage && (e.refunds(m) == 0 || len(o.Refunds) > 0 || keepsDebts)
	if refunded || slices.ContainsFunc(o.Payouts, func(p chain.Payout) bool { return p.Epoch == m.Epoch && p.Number/abi.PageRecords == m.Number }) {
		e.unpaid = slices.DeleteFunc(e.unpaid, func(number uint32) bool { return number == m.Number })
		e.waiting = slices.DeleteFunc(e.waiting, func(page chain.PayPage) bool { return page.Number == m.Number })
	} else {
		e.waiting = append(e.waiting, m)
	}
	e.Unfunded = 0
	for _, page := range e.waiting {
		if page.Number >= chain.FirstDepositPage {
			e.Unfunded += e.refunds(page)
			continue
		}
		for i := range min(abi.PageRecords, e.Withdrawals-page.Number*abi.PageRecords) {
			if r := chain.RecordAt(page.Page, int(i), e.stamp); r.Status == abi.Accepted && r.To < e.accounts {
				e.Unfunded += min(r.Amount, math.MaxUint64-e.Unfunded)
			}
		}
	}
}

func (e toldEpoch) payable(escrow uint64) []uint32 {
	return slices.DeleteFunc(slices.Clone(e.unpaid), func(number uint32) bool {
		return e.Unfunded > escrow && slices.ContainsFunc(e.waiting, func(page chain.PayPage) bool { return page.Number == number })
	})
}

func (w *world) tell(b *chain.Block) {
	if b.Height == 1 {
		w.epochs = []toldEpoch{{Epoch: ledger.Epoch{Number: 1, OpenedAt: 1, Contract: w.genesis.Program.Contract}}}
	}
	epoch := func(number uint64) *toldEpoch { return &w.epochs[number-1] }
	o, open := b.Outcome, epoch(b.Outcome.Epoch)
	if o.FirstMessage != open.Messages || o.FirstWithdrawal != open.Withdrawals || w.Totals() != (ledger.Totals{Escrow: o.Escrow, Fees: o.Fees, Burnt: o.Burnt}) {
		w.t.Fatalf("block %d does not start where the last ended, or does not end in the ledger's totals: %+v", b.Height, o)
	}
	for _, m := range o.Messages {
		if m.Kind == abi.Withdraw || m.Refundable() {
			if open.stamp = m.Seed; m.Seed != open.Number && (m.Seed < chain.Stamps || !w.Constants().Continuous()) {
				w.t.Fatalf("a message of epoch %d has the seed %d", open.Number, m.Seed)
			}
		}
		if open.Messages++; m.Kind == abi.Withdraw {
			open.Withdrawals++
		}
		if m.Kind == abi.Deposit && open.Contract >= abi.RefundContract {
			open.Deposits, open.deposits = open.Deposits+1, append(open.deposits, m.Amount)
		}
	}
	for _, entry := range b.Entries {
		if m, ok := entry.Move.(chain.Claim); ok {
			e := epoch(chain.EpochOf(m.Epoch))
			e.claims, e.spans = append(e.claims, m.Epoch), append(e.spans, m.Span)
		}
	}
	if c := o.Closed; c != nil {
		if c.Messages != open.Messages || c.Withdrawals != open.Withdrawals {
			w.t.Fatalf("the close is %+v, and the blocks tell %+v", c, open)
		}
		open.ClosedAt, open.Start, open.Inbox = b.Height, c.Start, c.Inbox
		program := w.genesis.Program
		if o.Amended.InForce.Since > 1 { // The blocks name amended terms only by their hash.
			program = w.TermsOf(c.Epoch + 1).Program
		}
		w.epochs = append(w.epochs, toldEpoch{Epoch: ledger.Epoch{Number: c.Epoch + 1, OpenedAt: b.Height + 1, Contract: program.Contract}})
	}
	for _, c := range o.Confirmations() {
		e, game := epoch(c.Epoch), c.Epoch
		if c.Epoch > 1 && w.TermsOf(c.Epoch-1).Constants.Pipelined() {
			game = chain.GameID(c.Epoch, epoch(c.Epoch-1).serial)
		}
		e.serial = uint32(len(e.claims)) // That is so if it was settled with no claim.
		for serial, id := range e.claims {
			if id == game {
				e.Claims++
			}
			if id == game && (e.spans[serial] == c.Span || c.Settled()) {
				e.serial = uint32(serial)
			}
		}
		if next := epoch(c.Epoch + 1); next.ClosedAt > 0 && next.ClosedAt < b.Height { // A close in this block says that itself.
			next.Start = c.End
		}
		e.accounts = chain.Account(w.Accounts())
		e.ConfirmedAt, e.Span, e.End, e.Claimant = b.Height, c.Span, c.End, c.Claimant
		if c.Epoch > 1 {
			e.Before = epoch(c.Epoch - 1).EpochHeader
		}
		e.EpochHeader = chain.EpochHeader{Start: e.Start, Inbox: chain.Inbox{Epoch: c.Epoch, Messages: e.Messages, Root: e.Inbox}, Before: e.Before}.Hash()
		for first := uint32(0); first < e.Withdrawals; first += abi.PageRecords {
			e.unpaid = append(e.unpaid, first/abi.PageRecords)
		}
		for first := uint32(0); first < e.Deposits; first += abi.PageRecords {
			e.unpaid = append(e.unpaid, (abi.FirstDepositRecord+first)/abi.PageRecords)
		}
	}
	for _, entry := range b.Entries { // A page can follow its epoch's settlement in one block.
		if m, ok := entry.Move.(chain.PayPage); ok {
			epoch(m.Epoch).tellPage(m, &o, w.KeepsDebts())
		}
	}
	for i := range w.epochs[:b.Recorded] {
		w.epochs[i].RecordedAt = cmp.Or(w.epochs[i].RecordedAt, b.Height)
	}
	for i := range w.epochs {
		e := &w.epochs[i]
		if e.PagesLeft = uint32(len(e.unpaid)); e.ConfirmedAt > 0 && e.PagesLeft == 0 && (i == 0 || w.epochs[i-1].PaidAt > 0) {
			e.PaidAt = cmp.Or(e.PaidAt, b.Height)
		}
	}
}
