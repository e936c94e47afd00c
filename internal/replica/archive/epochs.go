package archive

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// indexEpochs makes keys only on chains whose ledger prunes its epochs.
func indexEpochs(b *chain.Block, put func(key, value []byte)) {
	if b.Outcome.Progress == (chain.Progress{}) {
		return
	}
	put(key(keyPaid, b.Outcome.Progress.Paid, b.Height), nil)
	put(key(keyRecorded, b.Recorded, b.Height), nil)
	confirmed := b.Outcome.Confirmations()
	for i, c := range b.Outcome.Conclusions {
		var w wire.Writer
		w.U64(b.Height)
		c.Write(&w)
		w.B32(confirmed[i].Span)
		w.B32(confirmed[i].End)
		w.B32(confirmed[i].Claimant)
		put(key(keyEpoch, c.Inbox.Epoch), w)
	}
}

// Epoch is one that the ledger has pruned.
type Epoch struct {
	chain.Conclusion
	chain.Confirmation
	ConfirmedAt, PaidAt, RecordedAt uint64
}

// Epoch finds an epoch that the ledger has pruned.
func (a *Archive) Epoch(number uint64) (Epoch, error) {
	value, err := a.find(key(keyEpoch, number), 1)
	if err != nil {
		return Epoch{}, err
	}
	r := wire.NewReader(value)
	e := Epoch{
		ConfirmedAt: r.U64(), Conclusion: chain.ReadConclusion(r),
		Confirmation: chain.Confirmation{Epoch: number, Span: r.B32(), End: r.B32(), Claimant: r.B32()},
	}
	if err := r.Done(); err != nil {
		return Epoch{}, fmt.Errorf("reading epoch %d from the index: %w", number, err)
	}
	e.PaidAt, err = a.PaidAt(number, e.ConfirmedAt)
	if err == nil {
		e.RecordedAt, err = a.firstToReach(keyRecorded, number, e.ConfirmedAt)
	}
	return e, err
}

// PaidAt is the first block, from a height on, after which an epoch was paid. It is 0 if there is none.
func (a *Archive) PaidAt(epoch, since uint64) (uint64, error) {
	return a.firstToReach(keyPaid, epoch, since)
}

// firstToReach is the first block after which an epoch was paid, or recorded. None before since can be.
func (a *Archive) firstToReach(kind byte, epoch, since uint64) (height uint64, err error) {
	err = a.scan(since, func(v *view) {
		for k := range v.keys(Range{since, highest}, key(kind, epoch), key(kind+1), oldestFirst) {
			r := wire.NewReader(k[1:])
			_, height = readNumber(r), readNumber(r)
			return
		}
	})
	return height, err
}
