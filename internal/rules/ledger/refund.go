package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A deposit is refunded unless the guest accepts it, if the epoch's guest declares abi.RefundContract.
// The epoch's n'th deposit has the n'th record in the second half of the outbox, and those pages are
// proved as the withdrawals' are. The ledger reads only whether a record says "accepted in this epoch".
// A refund's payee and sum come from its own list, so no state can refund more than was deposited.

// deposit is one that may have to be refunded.
type deposit struct {
	message uint32
	from    chain.Account
	amount  uint64
}

const depositSize = 4 + 4 + 8

// refunds reports whether the epoch's deposits have records.
func (e Epoch) refunds() bool { return e.Contract >= abi.RefundContract }

// addDeposit takes one of the open epoch's.
func (d *Draft) addDeposit(added deposit) {
	l, open := d.l, d.l.open()
	open.deposits = append(open.deposits, added)
	if asset := l.assetOf(added.from); asset == 0 {
		open.held += added.amount
	} else {
		d.books(asset).hold(open.Number, l.PaidEpoch(), added.amount)
	}
}

// refundsOf lists the deposits on a page that their records do not accept.
func (l *Ledger) refundsOf(m chain.PayPage) (refunds []chain.Refund) {
	e := l.epoch(m.Epoch)
	rest := e.deposits[(m.Number-chain.FirstDepositPage)*abi.PageRecords:]
	for i, d := range rest[:min(len(rest), abi.PageRecords)] {
		if status := chain.RecordAt(m.Page, i, e.Stamp()).Status; status != abi.Accepted {
			refunds = append(refunds, chain.Refund{Epoch: m.Epoch, Message: d.message, Status: status, Payee: d.from, Amount: d.amount})
		}
	}
	return refunds
}

// isTopUp reports whether a payment goes into the escrow. That is how a shortfall is covered. It needs no
// place in the inbox, which may have filled while the shortfall kept the open epoch from closing.
func isTopUp(v view, m chain.Pay) bool {
	open, _ := v.Epoch(v.OpenEpoch())
	return m.To == chain.Escrow && (open.refunds() || v.Constants().Continuous() || v.KeepsDebts())
}

// depositsSize is the length of the section that writeDeposits writes. A chain whose guests have all had the first contract has none.
func (l *Ledger) depositsSize() int {
	if !slices.ContainsFunc(l.epochs, Epoch.refunds) {
		return 0
	}
	size := 1 + 4
	for _, e := range l.epochs {
		size += 3*4 + depositSize*len(e.deposits)
	}
	return size
}

func (l *Ledger) writeDeposits(w *wire.Writer) {
	for _, e := range l.epochs {
		w.U32(e.Contract)
		w.U32(e.Deposits)
		wire.WriteList(w, e.deposits, func(d deposit, w *wire.Writer) { w.U32(d.message); w.U32(uint32(d.from)); w.U64(d.amount) })
	}
}

// readDeposits leaves their sums to sumDeposits.
func (l *Ledger) readDeposits(r *wire.Reader) {
	for i := range l.epochs {
		e := &l.epochs[i]
		e.Contract, e.Deposits = r.U32(), r.U32()
		for range r.Len(depositSize) {
			e.deposits = append(e.deposits, deposit{r.U32(), chain.Account(r.U32()), r.U64()})
		}
		if e.PaidAt == 0 && len(e.deposits) != int(e.Deposits) {
			r.Fail()
		}
	}
}
