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
	return e.Unfunded - min(e.Unfunded, l.escrowAfter(0, e.Number))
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
	case e.unfunded.has(number) && e.Unfunded > v.escrowAfter(0, epoch) && !v.KeepsDebts():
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

// checkPayout lets each asset's records on a page be paid all or not at all. Those that its escrow cannot cover become debts.
// On an older edition the page stays unpaid, but its first proof is not refused. Every replica then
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
	sums := sumByAsset(v, payouts, refunds)
	short := map[chain.AssetNumber]bool{}
	for asset, sum := range sums {
		short[asset] = !covers(v, m, asset, sum)
	}
	switch {
	case short[0] && used.appendix: // This block has dealt with its debts, so the page waits for the next.
		return nil, chain.Early
	case short[0] && !v.KeepsDebts():
		return func(d *Draft) {
			e := d.remember(m.Epoch)
			e.Unfunded, e.unfunded = saturatingAdd(e.Unfunded, sums[0]), e.unfunded.with(m.Number)
		}, chain.OK
	}
	return func(d *Draft) {
		d.payOrOwe(payouts, refunds, short)
		d.notePage(m)
		d.markPaid(m.Epoch, m.Number, sums[0])
	}, chain.OK
}

// sumByAsset is what a page asks of each escrow. It always has dollars.
func sumByAsset(v view, payouts []chain.Payout, refunds []chain.Refund) map[chain.AssetNumber]uint64 {
	sums := map[chain.AssetNumber]uint64{0: 0}
	add := func(payee chain.Account, amount uint64) {
		asset := v.assetOf(payee)
		sums[asset] = saturatingAdd(sums[asset], amount)
	}
	for _, r := range refunds {
		add(r.Payee, r.Amount)
	}
	for _, p := range payouts {
		if p.Paid() {
			add(p.Payee, p.Amount)
		}
	}
	return sums
}

// payOrOwe takes a page's records. Those of the assets that are short become debts.
func (d *Draft) payOrOwe(payouts []chain.Payout, refunds []chain.Refund, short map[chain.AssetNumber]bool) {
	for _, p := range payouts {
		switch {
		case !p.Paid():
		case short[d.l.assetOf(p.Payee)]:
			d.owe(chain.Debt{Epoch: p.Epoch, Number: p.Number, Status: p.Status, Payee: p.Payee, Amount: p.Amount})
			p.Status = chain.Owed
		default:
			d.payOut(p.Payee, p.Amount)
		}
		d.outcome.Payouts = append(d.outcome.Payouts, p)
	}
	for _, r := range refunds {
		if short[d.l.assetOf(r.Payee)] {
			d.owe(chain.Debt{Epoch: r.Epoch, Number: r.Message, Status: r.Status, Payee: r.Payee, Amount: r.Amount})
		} else {
			d.payOut(r.Payee, r.Amount)
			d.outcome.Refunds = append(d.outcome.Refunds, r)
		}
	}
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
