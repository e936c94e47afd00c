package chain

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Appendix is the leader's entry that brings the end of its block forward: the tick, the games, the record and the close come at once.
// The entries after it may then settle and pay the epoch that the block itself has closed.
type Appendix struct {
	Height uint64 // of its block
}

// Kind implements Move.
func (Appendix) Kind() Kind { return KindAppendix }

func (m Appendix) write(w *wire.Writer) { w.U64(m.Height) }

// SettlesOwn reports whether the block's appendix has confirmed the epoch that the block closed.
// That is then its last confirmation, and the payouts and refunds of that epoch come after all others.
func (o *Outcome) SettlesOwn() bool {
	return o.Closed != nil && slices.ContainsFunc(o.Confirmations(), func(c Confirmation) bool { return c.Epoch == o.Epoch })
}

// SplitPayouts parts the payouts of earlier epochs from those of the block's own, which follow its users' moves.
func (o *Outcome) SplitPayouts() (earlier, own []Payout) {
	i := len(o.Payouts)
	for i > 0 && o.Payouts[i-1].Epoch == o.Epoch {
		i--
	}
	return o.Payouts[:i], o.Payouts[i:]
}
