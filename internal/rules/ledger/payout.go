package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// pageSet has a bit for each page of an epoch. It is a string, so that no copy of
// an Epoch can be used to change the ledger's.
type pageSet string

func allPages(n uint32) pageSet {
	bits := make([]byte, (n+7)/8)
	for page := range n {
		bits[page/8] |= 1 << (page % 8)
	}
	return pageSet(bits)
}

func (s pageSet) has(page uint32) bool { return int(page/8) < len(s) && s[page/8]>>(page%8)&1 == 1 }

func (s pageSet) without(page uint32) pageSet {
	bits := []byte(s)
	bits[page/8] &^= 1 << (page % 8)
	return pageSet(bits)
}

// UnpaidPages lists the pages of a confirmed epoch that are still to be paid.
func (l *Ledger) UnpaidPages(epoch uint64) []uint32 {
	e, _ := l.Epoch(epoch)
	var pages []uint32
	for number := range chain.Pages(e.Withdrawals) {
		if e.unpaid.has(number) {
			pages = append(pages, number)
		}
	}
	return pages
}

// canPay makes the checks of a page that need only its number.
func canPay(v view, epoch uint64, number uint32) chain.Reason {
	switch e, _ := v.Epoch(epoch); {
	case epoch == 0:
		return chain.Malformed
	case e.ConfirmedAt == 0:
		return chain.Early
	case number >= chain.Pages(e.Withdrawals):
		// Memory past the epoch's own records still holds older epochs' records.
		return chain.Malformed
	case !e.unpaid.has(number):
		return chain.Duplicate
	}
	return chain.OK
}

// CheckPage says whether a page is unpaid, and proves its records against the confirmed state.
func (l *Ledger) CheckPage(m chain.PayPage) chain.Reason { return checkPage(l, m) }

func checkPage(v view, m chain.PayPage) chain.Reason {
	if reason := canPay(v, m.Epoch, m.Number); reason != chain.OK {
		return reason
	}
	if e, _ := v.Epoch(m.Epoch); trace.SealWithPage(m.Number, m.Page, &m.Path) != e.End {
		return chain.BadProof
	}
	return chain.OK
}

// checkPayout lets a page be paid whole or not at all.
func checkPayout(v view, m chain.PayPage) (effect, chain.Reason) {
	if reason := checkPage(v, m); reason != chain.OK {
		return nil, reason
	}
	payouts, escrow := payoutsOf(v, m), v.Totals().Escrow
	for _, p := range payouts {
		if !p.Paid() {
			continue
		}
		if p.Amount > escrow {
			return nil, chain.OverEscrow
		}
		escrow -= p.Amount
	}
	return func(d *Draft) {
		for _, p := range payouts {
			if p.Paid() {
				d.credit(p.Payee, p.Amount)
			}
			d.closeOffer(withdrawalID{p.Epoch, p.Number})
		}
		d.l.totals.Escrow = escrow
		d.outcome.Payouts = append(d.outcome.Payouts, payouts...)
		d.markPaid(m.Epoch, m.Number)
	}, chain.OK
}

// payoutsOf reads the records of a page that belong to its epoch.
func payoutsOf(v view, m chain.PayPage) []chain.Payout {
	e, _ := v.Epoch(m.Epoch)
	first := m.Number * abi.PageRecords
	payouts := make([]chain.Payout, min(abi.PageRecords, e.Withdrawals-first))
	for i := range payouts {
		record := chain.RecordAt(m.Page, i)
		if record.Status == abi.Accepted && int(record.To) >= v.Accounts() {
			record.Status = abi.Invalid
		}
		id := withdrawalID{e.Number, first + uint32(i)}
		payouts[i] = chain.Payout{Epoch: id.epoch, Number: id.number, Record: record, Payee: v.payee(id, record)}
	}
	return payouts
}

func (d *Draft) markPaid(epoch uint64, number uint32) {
	e := d.remember(epoch)
	e.unpaid = e.unpaid.without(number)
	e.PagesLeft--
	if e.PagesLeft == 0 {
		e.PaidAt, e.unpaid = d.height, ""
	}
}
