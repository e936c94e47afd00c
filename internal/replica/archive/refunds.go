package archive

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func indexRefunds(b *chain.Block, put func(key, value []byte)) {
	var w wire.Writer
	for _, r := range b.Outcome.Refunds {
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
	if !deposit.refundable {
		return Refund{}, nil
	}
	value, err := a.find(key(keyRefund, deposit.Epoch, uint64(deposit.Message)), deposit.Height)
	r := wire.NewReader(value)
	return Refund{true, r.U64(), r.U32()}, err
}
