package archive

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Only chains that refund deposits have these keys, so the indexes of the others stay as they are.
const (
	keyDeposit = 'd' // epoch, message: the id of a refundable deposit
	keyRefund  = 'f' // epoch, message: the height that refunded it, and its record's status
)

func indexRefunds(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	out, number := &b.Outcome, uint32(0)
	for _, e := range b.Entries {
		if !e.Move.Kind().Message() {
			continue
		}
		number += uint32(chain.DataMessages(e.Move))
		if out.Messages[number].Refundable() {
			id := e.ID(chainID)
			put(key(keyDeposit, out.Epoch, uint64(out.FirstMessage+number)), id[:])
		}
		number++
	}
	var w wire.Writer
	for _, r := range out.Refunds {
		w = w[:0]
		w.U64(b.Height)
		w.U32(r.Status)
		put(key(keyRefund, r.Epoch, uint64(r.Message)), w)
	}
}

// Refund is what became of a deposit.
type Refund struct {
	Refundable bool
	Height     uint64 // It is 0 unless the deposit has been refunded.
	Status     uint32
}

// Refund finds whether a deposit may be refunded, and whether it has been.
func (a *Archive) Refund(deposit Move) (Refund, error) {
	id, err := a.find(key(keyDeposit, deposit.Epoch, uint64(deposit.Message)), deposit.Height)
	if err != nil || id == nil {
		return Refund{}, err
	}
	value, err := a.find(key(keyRefund, deposit.Epoch, uint64(deposit.Message)), deposit.Height)
	r := wire.NewReader(value)
	return Refund{true, r.U64(), r.U32()}, err
}
