package ledger

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
)

// An appendix lets a block settle and pay the epoch that it closes. The leader offers that epoch to the seats
// before it commits the block, and appends their votes. journal/the-offer.md says why.
//
// An appendix does nothing that the next block could not do, if that were no tick and had no other entry. So it gives
// liars no new power, and a seat that ignores every offer is charged exactly as if none were made.

func checkAppendix(v view, m chain.Appendix) (effect, chain.Reason) {
	switch {
	case m.Height != v.Height()+1 || !v.Played().Has(chain.Appendices):
		return nil, chain.Malformed
	case v.WaryTicks() > 0: // If the wait ends with this block, an owner still has the next in which to repeat a rekey.
		return nil, chain.Early
	}
	return func(d *Draft) {
		d.advance()
		d.used.appendix, d.used.voters, d.used.settled = true, nil, false
	}, chain.OK
}

// appendable is the only epoch that an appendix may concern, or 0 if there is none. This block has closed it,
// and nothing else is owed or changing: all earlier epochs are paid, there are no debts in dollars, and the close has enacted no terms.
func appendable(v view) uint64 {
	open := v.OpenEpoch()
	e, _ := v.Epoch(open - 1)
	if e.ClosedAt != v.Height()+1 || v.PaidEpoch()+1 < e.Number || v.InDebtOf(0) || v.Amended().InForce.Since == open {
		return 0
	}
	return e.Number
}

// checkAppended comes before the usual checks of an entry that follows an appendix.
func checkAppended(v view, used usage, move chain.Move) chain.Reason {
	var epoch uint64
	switch m := move.(type) {
	case chain.Tally:
		epoch = m.Vote.First
	case chain.Settlement:
		epoch = m.Epoch
	case chain.PayPage:
		// The header has already said whether the block is a tick.
		if epoch = m.Epoch; v.Constants().LaneFull(used.laneMoves+1, used.laneBytes+uint64(chain.Size(m))) {
			return chain.Busy
		}
	default:
		return chain.Busy
	}
	if epoch == 0 || epoch != appendable(v) {
		return chain.Early
	}
	return chain.OK
}

// Append returns a block with more entries after those of b, which is a block that BuildAndUndo has returned. The ledger is left as it was.
func (l *Ledger) Append(b *chain.Block, more func(*Draft)) (*chain.Block, error) {
	if b.Height != l.Height()+1 || b.Parent != l.parent() {
		return nil, fmt.Errorf("block %d no longer follows the ledger's last", b.Height)
	}
	d, err := l.redraft(b.Header, b.Entries)
	if err != nil {
		return nil, err
	}
	more(d)
	return d.BuildAndUndo(), nil
}

// NextTickCounts reports whether a closed epoch is unpaid, or the last block has closed one. Replicas listen to the seats only then,
// so any other tick says nothing of them.
func (l *Ledger) NextTickCounts() bool {
	closed, _ := l.Epoch(l.OpenEpoch() - 1)
	return l.PaidEpoch() < closed.Number || closed.Number > 0 && closed.ClosedAt == l.Height()
}
