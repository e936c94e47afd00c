package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// No rule reads an epoch header. The ledger links them since every replica must name the same, whichever epochs it has seen.

const epochHeadersSection = 7

// EpochHeader finds that of a confirmed epoch which is not pruned.
func (l *Ledger) EpochHeader(number uint64) (_ chain.EpochHeader, found bool) {
	if e, _ := l.Epoch(number); e.ConfirmedAt > 0 {
		return e.Inputs(), true
	}
	return chain.EpochHeader{}, false
}

// Inputs is the epoch header of an epoch that is confirmed.
func (e *Epoch) Inputs() chain.EpochHeader {
	return chain.EpochHeader{Start: e.Start, Inbox: e.inbox(), Before: e.Before}
}

// link follows an epoch's confirmation.
func (l *Ledger) link(e *Epoch) {
	if e.Number > l.epochs[0].Number {
		e.Before = l.epoch(e.Number - 1).EpochHeader
	}
	e.EpochHeader = e.Inputs().Hash()
}

// conclude puts in the block what the ledger will forget of an epoch that it has just confirmed.
func (d *Draft) conclude(e *Epoch) {
	if d.l.link(e); d.l.constants.RecordEpochs > 0 {
		d.outcome.Conclusions = append(d.outcome.Conclusions, chain.Conclusion{
			EpochHeader: e.Inputs(), OpenedAt: e.OpenedAt, ClosedAt: e.ClosedAt, Withdrawals: e.Withdrawals, Claims: e.Claims,
		})
	}
}

// writeEpochHeaders writes nothing until an epoch has been pruned.
func (l *Ledger) writeEpochHeaders(w *wire.Writer) {
	if len(l.epochs) > 0 && l.epochs[0].Number > 1 {
		w.B32(l.epochs[0].Before)
		wire.WriteList(w, l.retired, Epoch.write)
	}
}

func (l *Ledger) readEpochHeaders(r *wire.Reader) {
	if before := r.B32(); len(l.epochs) > 0 && l.epochs[0].Number > 1 {
		l.epochs[0].Before, l.retired = before, wire.ReadList(r, 200, readEpoch)
	} else {
		r.Fail()
	}
}

// linkAll follows the loading of a snapshot.
func (l *Ledger) linkAll() {
	var before chain.Hash
	for i := range l.retired {
		e := &l.retired[i]
		e.Before = before
		e.EpochHeader = e.Inputs().Hash()
		before = e.EpochHeader
	}
	for i := 0; i < len(l.epochs) && l.epochs[i].ConfirmedAt > 0; i++ {
		l.link(&l.epochs[i])
	}
}

// retire keeps those of some pruned epochs that came before RecordEpochs was set, since no block concludes them.
func (l *Ledger) retire(pruned []Epoch) {
	for _, e := range pruned {
		if l.TermsOf(e.Number).Constants.RecordEpochs == 0 {
			e.steps, e.skipped = 0, 0 // A snapshot leaves these out.
			l.retired = append(l.retired, e)
		}
	}
}

// Recall is Epoch for a reader of the past. It reports whether only the blocks know that epoch.
func (l *Ledger) Recall(number uint64) (_ Epoch, pruned bool) {
	if number-1 < uint64(len(l.retired)) {
		return l.retired[number-1], false
	}
	e, _ := l.Epoch(number)
	return e, number > 0 && number < l.epochs[0].Number
}
