package ledger

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// pageSet has a bit for each page of an epoch. It is a string, so that no copy of
// an Epoch can be used to change the ledger's.
type pageSet string

// pageSetOf takes pages in rising order.
func pageSetOf(pages []uint32) pageSet {
	if len(pages) == 0 {
		return ""
	}
	bits := make([]byte, pages[len(pages)-1]/8+1)
	for _, page := range pages {
		bits[page/8] |= 1 << (page % 8)
	}
	return pageSet(bits)
}

func (s pageSet) has(page uint32) bool { return int(page/8) < len(s) && s[page/8]>>(page%8)&1 == 1 }

func (s pageSet) with(page uint32) pageSet {
	bits := make([]byte, max(len(s), int(page/8)+1))
	copy(bits, s)
	bits[page/8] |= 1 << (page % 8)
	return pageSet(bits)
}

func (s pageSet) without(page uint32) pageSet {
	bits := []byte(s)
	bits[page/8] &^= 1 << (page % 8)
	return pageSet(bits)
}

func (e Epoch) hasPage(number uint32) bool {
	if number >= chain.FirstDepositPage {
		return number-chain.FirstDepositPage < chain.Pages(e.Deposits)
	}
	return number < chain.Pages(e.Withdrawals)
}

// UnpaidPages lists the pages of a confirmed epoch that can be paid now.
func (l *Ledger) UnpaidPages(epoch uint64) []uint32 {
	e, _ := l.Epoch(epoch)
	if e.PagesLeft == 0 {
		return nil
	}
	var pages []uint32
	for _, number := range chain.PagesOf(e.Withdrawals, e.Deposits) {
		if canPay(l, epoch, number) == chain.OK {
			pages = append(pages, number)
		}
	}
	return pages
}

// Shortfall is how much the escrow lacks to pay the oldest unpaid epoch, as far as
// its pages have been proved. No later epoch is paid until that one is. It is 0 on a ledger that KeepsDebts; see Lacking.
func (l *Ledger) Shortfall() uint64 {
	if l.KeepsDebts() {
		return 0
	}
	e := l.epoch(l.PaidEpoch() + 1)
	return e.Unfunded - min(e.Unfunded, l.escrowFor(e.Number))
}

// canPay makes the checks of a page that need only its number.
func canPay(v view, epoch uint64, number uint32) chain.Reason {
	switch e, kept := v.Epoch(epoch); {
	case epoch == 0:
		return chain.Malformed
	case !kept && epoch <= v.PaidEpoch():
		return chain.Duplicate
	case e.ConfirmedAt == 0, epoch > v.PaidEpoch()+1:
		// Later pages would take each top-up ahead of an unfunded one, and a record could drop the state that proves it.
		return chain.Early
	case !e.hasPage(number):
		// Memory past the epoch's own records still holds older epochs' records.
		return chain.Malformed
	case !e.unpaid.has(number):
		return chain.Duplicate
	case e.unfunded.has(number) && e.Unfunded > v.escrowFor(epoch) && !v.KeepsDebts():
		return chain.OverEscrow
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

// checkPayout lets a page be paid whole or not at all. One that the escrow cannot cover becomes debts.
// On an older edition it stays unpaid, but its first proof is not refused. Every replica then
// knows why it is unpaid, and no validator is asked for it again in vain.
func checkPayout(v view, used usage, m chain.PayPage) (effect, chain.Reason) {
	if reason := checkPage(v, m); reason != chain.OK {
		return nil, reason
	}
	var payouts []chain.Payout
	var refunds []chain.Refund
	if m.Number < chain.FirstDepositPage {
		payouts = payoutsOf(v, m)
	} else {
		refunds = v.refundsOf(m)
	}
	var sum uint64
	for _, r := range refunds {
		sum += r.Amount
	}
	for _, p := range payouts {
		if p.Paid() {
			sum = saturatingAdd(sum, p.Amount)
		}
	}
	switch {
	case covers(v, m, sum):
	case used.appendix: // This block has dealt with its debts, so the page waits for the next.
		return nil, chain.Early
	case v.KeepsDebts():
		return func(d *Draft) {
			d.owe(payouts, refunds)
			d.notePage(m)
			d.markPaid(m.Epoch, m.Number, sum)
		}, chain.OK
	default:
		return func(d *Draft) {
			e := d.remember(m.Epoch)
			e.Unfunded, e.unfunded = saturatingAdd(e.Unfunded, sum), e.unfunded.with(m.Number)
		}, chain.OK
	}
	return func(d *Draft) {
		for _, p := range payouts {
			if p.Paid() {
				d.credit(p.Payee, p.Amount)
			}
		}
		for _, r := range refunds {
			d.credit(r.Payee, r.Amount)
		}
		d.l.totals.Escrow -= sum
		d.outcome.Refunds = append(d.outcome.Refunds, refunds...)
		d.outcome.Payouts = append(d.outcome.Payouts, payouts...)
		d.notePage(m)
		d.markPaid(m.Epoch, m.Number, sum)
	}, chain.OK
}

// saturatingAdd stops at the largest uint64, which is more than all the money there is.
func saturatingAdd(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// payoutsOf reads the records of a page that belong to its epoch.
func payoutsOf(v view, m chain.PayPage) []chain.Payout {
	e, _ := v.Epoch(m.Epoch)
	first := m.Number * abi.PageRecords
	payouts := make([]chain.Payout, min(abi.PageRecords, e.Withdrawals-first))
	for i := range payouts {
		record := chain.RecordAt(m.Page, i, e.Stamp())
		if record.Status == abi.Accepted && uint32(record.To) >= e.accounts {
			record.Status = abi.Invalid
		}
		number := first + uint32(i)
		payouts[i] = chain.Payout{Epoch: e.Number, Number: number, Record: record, Payee: v.payee(e.Number, number, record)}
	}
	return payouts
}

func (d *Draft) markPaid(epoch uint64, number uint32, sum uint64) {
	e := d.remember(epoch)
	if e.unfunded.has(number) {
		e.Unfunded, e.unfunded = left(e.Unfunded, sum), e.unfunded.without(number)
	}
	e.unpaid = e.unpaid.without(number)
	e.PagesLeft--
	d.endPaid()
}

// endPaid marks as paid each confirmed epoch that has no page left, nor an unpaid epoch before it.
func (d *Draft) endPaid() {
	l := d.l
	for number := l.PaidEpoch() + 1; number <= l.ConfirmedEpoch() && l.epoch(number).PagesLeft == 0; number++ {
		e := d.remember(number)
		e.PaidAt, e.unpaid, e.sales, e.spent = d.height, "", nil, nil
		e.deposits, e.held = nil, 0
		d.returnPlaces(e)
	}
}
