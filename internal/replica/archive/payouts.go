package archive

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Settlement is what a page did at a withdrawal's place. Its height is 0 until the page is paid.
// The page of a false state can pay any amount to anyone, whatever the withdrawal asked for.
type Settlement struct {
	Height uint64
	Status uint32 // abi.Accepted and so on, or chain.Owed or chain.WrittenOff
	Payee  chain.Account
	Amount uint64 // It moved only if the status is abi.Accepted.
}

// settlementSize is the room for a record's status, payee and amount.
const settlementSize = 4 + 4 + 8

// indexPayouts says which block paid each page, and keeps its records. A page is paid whole, so its payouts lie together.
func indexPayouts(b *chain.Block, put func(key, value []byte)) {
	var w wire.Writer
	for rest := b.Outcome.Payouts; len(rest) > 0; {
		epoch, page := rest[0].Epoch, uint64(rest[0].Number/abi.PageRecords)
		w = w[:0]
		for first := true; len(rest) > 0 && (first || rest[0].Number%abi.PageRecords != 0); first = false {
			w.U32(rest[0].Status)
			w.U32(uint32(rest[0].Payee))
			w.U64(rest[0].Amount)
			rest = rest[1:]
		}
		put(key(keyPage, epoch, page), appendNumbers(nil, b.Height))
		put(bulkKey(b.Height, bulkPage, epoch, page), w)
	}
}

// PaidPage is a page of the outbox as a block paid it. It is zero if none has.
type PaidPage struct {
	Height  uint64
	records []byte
}

// Settlement finds what had become of a withdrawal by a height.
func (a *Archive) Settlement(w Move, by uint64) (Settlement, error) {
	page, err := a.PageOf(w, by)
	if err != nil {
		return Settlement{}, err
	}
	return a.SettlementOn(page, w, by)
}

// PageOf finds a withdrawal's page, if that had been paid by a height.
func (a *Archive) PageOf(w Move, by uint64) (PaidPage, error) {
	var height uint64
	var page []byte
	_, err := a.search(w.Height, func(v *view) bool {
		height = readNumber(wire.NewReader(v.find(key(keyPage, w.Epoch, uint64(w.Page())), Range{w.Height, highest})))
		page = v.get(height, bulkKey(height, bulkPage, w.Epoch, uint64(w.Page())))
		return page != nil
	})
	if err != nil || page == nil || height > by {
		return PaidPage{}, err
	}
	return PaidPage{height, page}, nil
}

// SettlementOn is Settlement for a caller that has the page. It reads the disk only for a debt.
func (a *Archive) SettlementOn(page PaidPage, w Move, by uint64) (Settlement, error) {
	at := settlementSize * int(w.Number%abi.PageRecords)
	if len(page.records) < at+settlementSize {
		return Settlement{}, nil
	}
	r := wire.NewReader(page.records[at:])
	s := Settlement{page.Height, r.U32(), chain.Account(r.U32()), r.U64()}
	if s.Status == chain.Owed {
		return a.endOfDebt(w, s, by)
	}
	return s, nil
}
