package archive

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func indexDebts(b *chain.Block, put func(key, value []byte)) {
	debts := &b.Outcome.Debts
	if debts.Oldest == 0 {
		return
	}
	ended := func(list []chain.Debt, status uint64) {
		for _, d := range list {
			put(key(keyDebt, d.Epoch, uint64(d.Number)), appendNumbers(nil, b.Height, status))
		}
	}
	ended(debts.Paid, abi.Accepted)
	ended(debts.WrittenOff, chain.WrittenOff)
	if len(debts.Paid)+len(b.Outcome.Refunds) > 0 {
		put(key(keyDebtsPaid, debts.Oldest, b.Height), nil)
	}
}

// endOfDebt follows up a withdrawal that its page left owed. It returns the settlement as it is unless the debt has ended by a height.
func (a *Archive) endOfDebt(w Move, owed Settlement, by uint64) (Settlement, error) {
	value, err := a.find(key(keyDebt, w.Epoch, uint64(w.Number)), owed.Height)
	if value == nil {
		return owed, err
	}
	r := wire.NewReader(value)
	if height := readNumber(r); height <= by {
		owed.Height, owed.Status = height, uint32(readNumber(r))
	}
	return owed, err
}

// LastDebtPaid is the last block, from a height on, that may have paid a debt of an epoch or of an earlier one. It is 0 if none has.
func (a *Archive) LastDebtPaid(epoch, since uint64) (last uint64, err error) {
	err = a.scan(since, func(v *view) {
		for k := range v.keys(Range{since, highest}, key(keyDebtsPaid), key(keyDebtsPaid, epoch+1), oldestFirst) {
			r := wire.NewReader(k[1:])
			_, height := readNumber(r), readNumber(r)
			last = max(last, height)
		}
	})
	return last, err
}
