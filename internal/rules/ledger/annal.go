package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// No rule reads an annal. The ledger links them since every replica must name the same, whichever epochs it has seen.

const annalsSection = 7

// Annal finds that of a confirmed epoch which is not pruned.
func (l *Ledger) Annal(number uint64) (_ chain.Annal, found bool) {
	if e, _ := l.Epoch(number); e.ConfirmedAt > 0 {
		return l.annalOf(&e), true
	}
	return chain.Annal{}, false
}

func (l *Ledger) annalOf(e *Epoch) chain.Annal {
	return chain.Annal{Start: e.Start, Inbox: e.inbox(), Before: e.before}
}

// link follows an epoch's confirmation.
func (l *Ledger) link(e *Epoch) {
	if e.Number > l.epochs[0].Number {
		e.before = l.epoch(e.Number - 1).Annal
	}
	e.Annal = l.annalOf(e).Hash()
}

// conclude puts in the block what the ledger will forget of an epoch that it has just confirmed.
func (d *Draft) conclude(e *Epoch) {
	if d.l.link(e); d.l.constants.RecordEpochs > 0 {
		d.outcome.Conclusions = append(d.outcome.Conclusions, chain.Conclusion{
			Annal: d.l.annalOf(e), OpenedAt: e.OpenedAt, ClosedAt: e.ClosedAt, Withdrawals: e.Withdrawals, Claims: e.Claims,
		})
	}
}

// writeAnnals writes nothing until an epoch has been pruned.
func (l *Ledger) writeAnnals(w *wire.Writer) {
	if len(l.epochs) > 0 && l.epochs[0].Number > 1 {
		w.B32(l.epochs[0].before)
	}
}

func (l *Ledger) readAnnals(r *wire.Reader) {
	if before := r.B32(); len(l.epochs) > 0 && l.epochs[0].Number > 1 {
		l.epochs[0].before = before
	} else {
		r.Fail()
	}
}

// linkAll follows the loading of a snapshot.
func (l *Ledger) linkAll() {
	for i := 0; i < len(l.epochs) && l.epochs[i].ConfirmedAt > 0; i++ {
		l.link(&l.epochs[i])
	}
}
