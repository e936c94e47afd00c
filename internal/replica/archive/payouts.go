package archive

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Settlement is what a page did at a withdrawal's place. Its height is 0 until the page is paid.
// The page of a false state can pay any amount to anyone, whatever the withdrawal asked for.
type Settlement struct {
	Height uint64
	Status uint32 // abi.Accepted and so on
	Payee  chain.Account
	Amount uint64 // It moved only if the status is abi.Accepted.
}

// keyPayees has, for an epoch and a page, each record's payee and amount. An index of the same version
// may lack it, since building an index anew would keep every replica from answering after an upgrade.
const keyPayees = 'o'

// indexPayouts gives each page two keys. A page is paid whole, so its payouts lie together.
func indexPayouts(b *chain.Block, put func(key, value []byte)) {
	var statuses, payees wire.Writer
	for rest := b.Outcome.Payouts; len(rest) > 0; {
		epoch, page := rest[0].Epoch, uint64(rest[0].Number/abi.PageRecords)
		statuses, payees = statuses[:0], payees[:0]
		statuses.U64(b.Height)
		for first := true; len(rest) > 0 && (first || rest[0].Number%abi.PageRecords != 0); first = false {
			statuses.U32(rest[0].Status)
			payees.U32(uint32(rest[0].Payee))
			payees.U64(rest[0].Amount)
			rest = rest[1:]
		}
		put(key(keyPage, epoch, page), statuses)
		put(key(keyPayees, epoch, page), payees)
	}
}

// Settlement finds how a withdrawal ended.
func (a *Archive) Settlement(w Move) (Settlement, error) {
	place := int(w.Number % abi.PageRecords)
	statuses, err := a.find(key(keyPage, w.Epoch, uint64(w.Page())), w.Height)
	if err != nil || len(statuses) < 8+4*(place+1) {
		return Settlement{}, err
	}
	s := Settlement{Height: wire.NewReader(statuses).U64(), Status: wire.NewReader(statuses[8+4*place:]).U32()}
	payees, err := a.find(key(keyPayees, w.Epoch, uint64(w.Page())), w.Height)
	if err != nil {
		return Settlement{}, err
	}
	if len(payees) < 12*(place+1) {
		return a.settlementInBlock(s.Height, w.Serial)
	}
	r := wire.NewReader(payees[12*place:])
	s.Payee, s.Amount = chain.Account(r.U32()), r.U64()
	return s, nil
}

// settlementInBlock is for a page that was indexed without its payees.
func (a *Archive) settlementInBlock(height uint64, w Serial) (Settlement, error) {
	b, err := a.Block(height)
	if err != nil {
		return Settlement{}, err
	}
	for _, p := range b.Outcome.Payouts {
		if p.Epoch == w.Epoch && p.Number == w.Number {
			return Settlement{height, p.Status, p.Payee, p.Amount}, nil
		}
	}
	return Settlement{}, fmt.Errorf("the index says that block %d pays withdrawal %d of epoch %d, but it does not", height, w.Number, w.Epoch)
}
