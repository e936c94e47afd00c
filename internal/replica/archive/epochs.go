package archive

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Only chains whose ledger prunes its epochs have these keys, so the indexes of the others stay as they are.
const (
	keyEpoch    = 'E' // epoch: the height that confirmed it, and the rest of an Epoch
	keyPaid     = 'P' // the newest paid epoch, height
	keyRecorded = 'R' // the recorded epoch, height
)

func indexEpochs(b *chain.Block, put func(key, value []byte)) {
	if b.Outcome.Progress == (chain.Progress{}) {
		return
	}
	put(key(keyPaid, b.Outcome.Progress.Paid, b.Height), []byte{0})
	put(key(keyRecorded, b.Recorded, b.Height), []byte{0})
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
	e.PaidAt, err = a.firstToReach(keyPaid, number, e.ConfirmedAt)
	if err == nil {
		e.RecordedAt, err = a.firstToReach(keyRecorded, number, e.ConfirmedAt)
	}
	return e, err
}

// firstToReach is the first block after which an epoch was paid, or recorded. None before since can be.
func (a *Archive) firstToReach(kind byte, epoch, since uint64) (height uint64, err error) {
	err = a.scan(since, key(kind, epoch), key(kind+1), func(it *pebble.Iterator) {
		if it.First() {
			height = binary.BigEndian.Uint64(it.Key()[1+8:])
		}
	})
	return height, err
}
