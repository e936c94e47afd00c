package ledger

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The outbox is never cleared, and a record has only 24 bits to say which epoch wrote it. Epochs of 4 s use those
// up in two years, and a guest that then skipped a record could have an old one paid again.
//
// So what the guest copies to a record is the epoch's stamp, which is its number until the bits wrap. From then
// on the ledger skips every stamp that a record in the outbox still bears. It knows them, since each page that
// an epoch writes is proved whole. The outbox has 2^22 records, so most stamps are always free.

// Stamp is the seed of the epoch's messages that get records, and what chain.RecordAt needs to read those.
func (e Epoch) Stamp() uint64 { return e.Number + e.skipped }

// notePage remembers the stamps on a page that is being paid.
func (d *Draft) notePage(m chain.PayPage) {
	if d.l.constants.Continuous() {
		rememberEntry(d, d.l.stamps, m.Number)
		d.l.stamps[m.Number] = chain.StampsOn(m.Page)
	}
}

// stampAfter picks the stamp of the next epoch. Those of the unpaid epochs are not on any noted page yet, but they are the last few that were picked.
func (l *Ledger) stampAfter(last uint64) uint64 {
	next := last + 1
	if next < chain.Stamps || !l.constants.Continuous() {
		return next
	}
	borne := map[uint32]bool{}
	for _, stamps := range l.stamps {
		for _, s := range stamps {
			borne[s] = true
		}
	}
	for next%chain.Stamps < l.firstNoted || borne[uint32(next%chain.Stamps)] {
		next++
	}
	return next
}

func (l *Ledger) writeStamps(w *wire.Writer) {
	wire.WriteList(w, slices.Sorted(maps.Keys(l.stamps)), func(page uint32, w *wire.Writer) {
		w.U32(page)
		wire.WriteList(w, l.stamps[page], func(stamp uint32, w *wire.Writer) { w.U32(stamp) })
	})
}

func (l *Ledger) readStamps(r *wire.Reader) {
	for range r.Len(4 + 4) {
		page := r.U32()
		l.stamps[page] = wire.ReadList(r, 4, (*wire.Reader).U32)
	}
}
