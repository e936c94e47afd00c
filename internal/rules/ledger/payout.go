package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// UnpaidPages lists the pages of a confirmed epoch that are still to be paid.
func (l *Ledger) UnpaidPages(epoch uint64) []uint32 {
	e, _ := l.Epoch(epoch)
	var pages []uint32
	for number, paid := range e.paid {
		if !paid {
			pages = append(pages, uint32(number))
		}
	}
	return pages
}

// canPay makes the checks of a page that need only its number.
func (l *Ledger) canPay(epoch uint64, number uint32) chain.Reason {
	switch e, _ := l.Epoch(epoch); {
	case epoch == 0:
		return chain.Malformed
	case e.ConfirmedAt == 0:
		return chain.Early
	case number >= chain.Pages(e.Withdrawals):
		// Memory past the epoch's own records still holds older epochs' records.
		return chain.Malformed
	case e.PagesLeft == 0 || e.paid[number]:
		return chain.Duplicate
	}
	return chain.OK
}

// CheckPage says whether a page is unpaid, and proves its records against the confirmed state.
func (l *Ledger) CheckPage(m chain.PayPage) chain.Reason {
	if reason := l.canPay(m.Epoch, m.Number); reason != chain.OK {
		return reason
	}
	if e, _ := l.Epoch(m.Epoch); trace.SealWithPage(m.Number, m.Page, &m.Path) != e.End {
		return chain.BadProof
	}
	return chain.OK
}

func (d *Draft) payPage(m chain.PayPage) chain.Reason {
	l := d.l
	if reason := l.CheckPage(m); reason != chain.OK {
		return reason
	}
	e, _ := l.Epoch(m.Epoch)
	payouts, escrow := l.payouts(e, m), l.totals.Escrow
	for _, p := range payouts {
		if !p.Paid() {
			continue
		}
		if p.Amount > escrow {
			return chain.OverEscrow
		}
		escrow -= p.Amount
	}
	for _, p := range payouts {
		if p.Paid() {
			d.credit(p.Payee, p.Amount)
		}
		d.closeOffer(withdrawalID{p.Epoch, p.Number})
	}
	l.totals.Escrow = escrow
	d.outcome.Payouts = append(d.outcome.Payouts, payouts...)
	d.markPaid(m.Epoch, m.Number)
	return chain.OK
}

// payouts reads the records of a page that belong to its epoch.
func (l *Ledger) payouts(e Epoch, m chain.PayPage) []chain.Payout {
	first := m.Number * abi.PageRecords
	payouts := make([]chain.Payout, min(abi.PageRecords, e.Withdrawals-first))
	for i := range payouts {
		record := chain.RecordAt(m.Page, i)
		if record.Status == abi.Accepted && int(record.To) >= l.Accounts() {
			record.Status = abi.Invalid
		}
		id := withdrawalID{e.Number, first + uint32(i)}
		payouts[i] = chain.Payout{Epoch: id.epoch, Number: id.number, Record: record, Payee: l.payee(id, record)}
	}
	return payouts
}

func (d *Draft) markPaid(epoch uint64, number uint32) {
	e := d.remember(epoch)
	paid := e.paid
	paid[number] = true
	d.onUndo(func() { paid[number] = false })
	if e.PagesLeft--; e.PagesLeft == 0 {
		e.PaidAt, e.paid = d.height, nil
	}
}
