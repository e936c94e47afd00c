package ledger

import (
	"cmp"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Epoch is what the ledger keeps of an epoch. A height is 0 until it happens.
type Epoch struct {
	Number                                  uint64
	OpenedAt, ClosedAt, ConfirmedAt, PaidAt uint64
	RecordedAt                              uint64 // of its end state, or of a later one
	Messages, Withdrawals                   uint32
	Deposits                                uint32 // those that have records
	Contract                                uint32 // of the guest that executes it

	Start chain.StateRoot // from when it is closed, and the one before it is confirmed
	Inbox chain.Hash      // from the close

	Span      chain.Span
	End       chain.StateRoot // from the confirmation
	Claimant  chain.Key
	Claims    uint32 // the winner and all that lost
	accounts  uint32 // how many there were; a record for a later one is invalid, so no page's sum ever changes
	PagesLeft uint32
	unpaid    pageSet // empty unless PagesLeft is positive

	EpochHeader, Before chain.Hash // of its own epoch header and of the one before, from the confirmation

	// Unfunded is the sum of the pages that were proved when the escrow could not cover
	// them. It is 0 unless the guest has made money, or a false claim was confirmed.
	Unfunded uint64
	unfunded pageSet // those pages, which are all unpaid

	// sales are in the order of their withdrawals, and are kept until the last page is paid.
	// A draft only appends to them, so putting back the slice undoes it.
	sales []chain.Sale
	spent map[chain.Account]uint64 // the sum of their prices for each buyer, which no rule reads

	// deposits are those that have records, in their order. They are kept and undone as sales are.
	deposits []deposit
	held     uint64 // their sum

	// These are 0 on an hourly chain.
	steps        uint64 // the sum of its allowances, from the close
	weight       uint64 // that of its messages so far, if the chain is Rolling
	skipped      uint64 // See Stamp.
	unrefundable uint64 // the sum of its other deposits, until it is confirmed; no rule reads it

	// These are zero unless the chain is pipelined. The lists are undone as sales are.
	serials uint64          // how many claims have been made in it, until it is confirmed
	movers  []chain.Account // the seats that have moved a bond into it, until then too
	losers  []chain.Account // the seat of each bond that was burnt while it was open, until it is paid

	repeaters []chain.Account // as losers, for each repeated move of a bond
}

// Claimed reports whether a pending epoch of a pipelined chain has had a claim, even one that has lost with its parent.
func (e Epoch) Claimed() bool { return e.serials > 0 }

// DueAt is the last block that the epoch is scheduled to run.
func (e Epoch) DueAt(c chain.Constants) uint64 {
	return e.OpenedAt + cmp.Or(c.CloseBlocks, c.EpochBlocks) - 1
}

// Epoch finds an epoch that has opened, and is not pruned.
func (l *Ledger) Epoch(number uint64) (Epoch, bool) {
	if number < l.epochs[0].Number || number > l.OpenEpoch() {
		return Epoch{}, false
	}
	e := *l.epoch(number)
	e.sales, e.spent, e.deposits, e.movers, e.losers, e.repeaters = nil, nil, nil, nil, nil, nil // or the caller could change the ledger's
	return e, true
}

// OpenEpoch is the number of the epoch that takes messages.
func (l *Ledger) OpenEpoch() uint64 { return l.open().Number }

// ConfirmedEpoch is the number of the last confirmed epoch, or 0.
func (l *Ledger) ConfirmedEpoch() uint64 {
	return l.newest(func(e *Epoch) bool { return e.ConfirmedAt > 0 })
}

// PaidEpoch is the number of the last epoch that is paid in full, or 0.
func (l *Ledger) PaidEpoch() uint64 { return l.newest(func(e *Epoch) bool { return e.PaidAt > 0 }) }

func (l *Ledger) newest(is func(*Epoch) bool) uint64 {
	for i := len(l.epochs) - 1; i >= 0; i-- {
		if is(&l.epochs[i]) {
			return l.epochs[i].Number
		}
	}
	return 0
}

func (l *Ledger) epoch(number uint64) *Epoch { return &l.epochs[number-l.epochs[0].Number] }

// after lists the epochs that follow one, the open one included.
func (l *Ledger) after(number uint64) []Epoch { return l.epochs[number+1-l.epochs[0].Number:] }

func (l *Ledger) open() *Epoch { return &l.epochs[len(l.epochs)-1] }

// remember makes changes to an epoch's fields undoable, and returns it.
func (d *Draft) remember(number uint64) *Epoch {
	l, old := d.l, *d.l.epoch(number)
	d.onUndo(func() { *l.epoch(number) = old })
	return l.epoch(number)
}

// mayClose spaces the pending epochs out, if there may be more than one, and likewise the last few that may go
// unrecorded. Beyond that only the count of epochs holds up a close, and never what they hold.
func (l *Ledger) mayClose(height uint64) bool {
	c, open, closed := l.constants, l.open(), l.OpenEpoch()-1
	switch due := height >= open.DueAt(c) || c.NearlyFull(open.Messages); {
	case !due || open.Messages == 0:
		return false
	case l.drains():
		return l.RecordedEpoch() == closed
	}
	nonePending, spaced := l.ConfirmedEpoch() == closed, c.Pipelined() && l.sinceClose >= c.PipelineTicks
	if c.Has(chain.RepairPassesLimits) && l.Shortfall() > 0 && l.guestIsDue() {
		// Neither count falls in a shortfall. This passes each by one at most, since the next epoch drains.
		return nonePending || spaced
	}
	closesLeft := left(c.MostUnrecorded(), closed-l.RecordedEpoch())
	atOnce := nonePending && closesLeft > c.SpacedCloses()
	return (atOnce || spaced) && closesLeft > 0 && closed-l.PaidEpoch() < l.mostUnpaid()
}

// mostUnpaid keeps the last place for the close that enacts a repair, while the escrow is
// short. Otherwise any traffic during its notice would use up all places, and keep the broken guest.
func (l *Ledger) mostUnpaid() uint64 {
	if l.constants.Has(chain.PlaceForRepair) && l.Shortfall() > 0 && !l.noticeIsOver() {
		return chain.MaxUnpaid - 1
	}
	return chain.MaxUnpaid
}

func (d *Draft) close() {
	l, e := d.l, d.l.open()
	e.ClosedAt, e.Inbox, l.sinceClose = d.height, l.inbox.tree.Root(trace.InboxHeight), 0
	if l.ConfirmedEpoch() == e.Number-1 {
		e.Start = l.state
	}
	d.outcome.Closed = &chain.Close{
		Epoch: e.Number, Start: e.Start, Inbox: e.Inbox, Messages: e.Messages, Withdrawals: e.Withdrawals,
	}
	if l.constants.Continuous() {
		e.steps = l.inbox.steps
	}
	if l.constants.DormantTicks != l.Played().DormantTicks {
		d.wakeSeats()
	}
	d.resizeBuckets()
	d.enact(e.Number + 1)
	next := Epoch{Number: e.Number + 1, OpenedAt: d.height + 1, Contract: l.Terms().Program.Contract}
	next.skipped = l.stampAfter(e.Stamp()) - next.Number
	epochs := l.epochs
	d.onUndo(func() { l.epochs = epochs })
	l.epochs = append(l.epochs, next)
	l.inbox = inbox{}
}
