package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Place orders all payments. Within a block, the payouts come first, then the
// sales, and then the moves that pay.
type Place struct{ Height, Index uint64 }

// PaymentKind says how money reached an account.
type PaymentKind uint8

// The kinds of payment.
const (
	Paid    PaymentKind = iota // by another account
	PaidOut                    // by the escrow
	Sold                       // by the buyer of a withdrawal
)

// Payment is money that reached an account on the ledger.
type Payment struct {
	Place
	Kind   PaymentKind
	Amount uint64
	Move   Move // the payment itself, or the withdrawal

	serial Serial // until Move is looked up
}

// Sale is the purchase of a withdrawal, as in a chain.Sale. It is zero if there was none.
type Sale struct {
	Buyer          chain.Account
	Price, Arrived uint64
}

// A block names the recipient of a payment by its key, and that of a payout or a
// sale by its index. So an account's payments lie under two prefixes.
func paidPrefix(to chain.Key) []byte         { return append([]byte{keyPaid}, to[:]...) }
func creditedPrefix(to chain.Account) []byte { return key(keyCredited, uint64(to)) }

func placeKey(prefix []byte, p Place) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clip(prefix), p.Height), p.Index)
}

func indexPayments(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	out, at := &b.Outcome, Place{Height: b.Height}
	var w wire.Writer
	credit := func(to chain.Account, kind PaymentKind, s Serial, amount uint64) {
		w = w[:0]
		w.U8(uint8(kind))
		w.U64(amount)
		w.U64(s.Epoch)
		w.U32(s.Number)
		put(key(keyCredited, uint64(to), at.Height, at.Index), w)
		at.Index++
	}
	for _, p := range out.Payouts {
		if p.Paid() {
			credit(p.Payee, PaidOut, Serial{p.Epoch, p.Number}, p.Amount)
		}
	}
	for _, s := range out.Sales {
		credit(s.To, Sold, Serial{s.Epoch, s.Number}, s.Arrived)
	}
	for _, e := range b.Entries {
		if pay, ok := e.Move.(chain.Pay); ok {
			id := e.ID(chainID)
			w = w[:0]
			w.U8(uint8(Paid))
			w.U64(pay.Amount)
			w.B32(id)
			put(placeKey(paidPrefix(pay.To), at), w)
			at.Index++
		}
	}
}

// Payments lists at most limit of those that an account received from a place
// on, and up to a height, oldest first.
func (a *Archive) Payments(to chain.Key, index chain.Account, from Place, height uint64, limit int) ([]Payment, error) {
	if from.Height > height {
		return nil, nil
	}
	var list []Payment
	for _, prefix := range [][]byte{paidPrefix(to), creditedPrefix(index)} {
		err := a.scan(from.Height, placeKey(prefix, from), placeKey(prefix, Place{Height: height + 1}), func(it *pebble.Iterator) {
			for n, valid := 0, it.First(); valid && n < limit; n, valid = n+1, it.Next() {
				list = append(list, readPayment(it.Key()[len(prefix):], it.Value()))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(list, func(p, q Payment) int {
		return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Index, q.Index))
	})
	list = list[:min(len(list), limit)]
	for i := range list {
		if err := a.findMoveOf(&list[i]); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func readPayment(place, value []byte) Payment {
	r := wire.NewReader(value)
	p := Payment{Place: Place{binary.BigEndian.Uint64(place), binary.BigEndian.Uint64(place[8:])}, Kind: PaymentKind(r.U8()), Amount: r.U64()}
	if p.Kind == Paid {
		p.Move.ID = r.B32()
	} else {
		p.serial = Serial{r.U64(), r.U32()}
	}
	return p
}

func (a *Archive) findMoveOf(p *Payment) (err error) {
	id := p.Move.ID
	if p.Kind != Paid {
		value, err := a.find(key(keyWithdrawal, p.serial.Epoch, uint64(p.serial.Number)), 1)
		if err != nil {
			return err
		}
		id = wire.NewReader(value).B32()
	}
	var found bool
	if p.Move, found, err = a.Move(id, 1); err == nil && !found {
		err = fmt.Errorf("the index lacks the move behind a payment in block %d", p.Height)
	}
	return err
}
