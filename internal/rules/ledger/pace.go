package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// pace is the counters of continuous settlement. An hourly chain's snapshots leave them out, since there they follow from its epochs.
type pace struct {
	period    uint64 // See Period.
	periodAge uint64 // in blocks
	drawn     uint64 // the steps that are missing from a full bucket
	wary      uint64 // See WaryTicks.

	target     uint64 // See TargetEpoch.
	previous   uint64 // the epoch that was recorded before the newest
	keeping    uint64 // Its state is kept for so many more ticks.
	firstNoted uint64 // Earlier epochs were hourly, and their stamps may be on any page.

	sinceClose uint64 // in ticks
	serial     uint64 // of the last confirmed claim

	rolling
}

// hourlyPace is the pace of a ledger that has only ever been hourly.
func (l *Ledger) hourlyPace() pace {
	return pace{period: l.OpenEpoch(), target: l.PaidEpoch(), firstNoted: l.OpenEpoch()}
}

// Period counts the chances for a free withdrawal and a free rekey. On an hourly chain it is the open epoch.
// On a continuous one it rises every EpochBlocks, or there would be hundreds of times as many.
func (l *Ledger) Period() uint64 { return l.period }

// keepPace ends a block, after any close.
func (d *Draft) keepPace() {
	l, c := d.l, d.before.constants
	if l.sumBacklog(); l.constants.Rolling() {
		l.refillGuard()
	}
	l.holdPlaces(d.height)
	if !c.Continuous() {
		l.pace = l.hourlyPace()
		return
	}
	l.drawn -= min(l.drawn, c.StepRate())
	if l.periodAge++; l.periodAge >= c.EpochBlocks {
		l.period, l.periodAge = l.period+1, 0
	}
}

func (p *pace) paceFields() []*uint64 {
	return []*uint64{&p.period, &p.periodAge, &p.drawn, &p.wary, &p.target, &p.previous, &p.keeping, &p.firstNoted, &p.sinceClose, &p.serial}
}

func (e *Epoch) paceFields() []*uint64 { return []*uint64{&e.steps, &e.skipped, &e.serials} }

func (s *Seat) paceFields() []*uint64 { return []*uint64{&s.Silent, &s.Unbonded, &s.Lost} }

func (l *Ledger) writePace(w *wire.Writer) {
	writeFields(w, l.paceFields())
	for _, seat := range l.Seats() {
		writeFields(w, seat.paceFields())
	}
	for i := range l.epochs {
		writeFields(w, l.epochs[i].paceFields())
		wire.WriteList(w, l.epochs[i].movers, chain.Account.Write)
		wire.WriteList(w, l.epochs[i].losers, chain.Account.Write)
	}
	l.writeStamps(w)
}

func (l *Ledger) readPace(r *wire.Reader) {
	readFields(r, l.paceFields())
	for _, seat := range l.Seats() {
		readFields(r, seat.paceFields())
		l.seats[seat.Account] = seat
	}
	for i := range l.epochs {
		e := &l.epochs[i]
		readFields(r, e.paceFields())
		e.movers, e.losers = wire.ReadList(r, 4, chain.ReadAccount), wire.ReadList(r, 4, chain.ReadAccount)
	}
	l.readStamps(r)
	if l.target < l.RecordedEpoch() || l.target > l.PaidEpoch() || l.previous > l.RecordedEpoch() {
		r.Fail()
	}
}

func writeFields(w *wire.Writer, fields []*uint64) {
	for _, f := range fields {
		w.U64(*f)
	}
}

func readFields(r *wire.Reader, fields []*uint64) {
	for _, f := range fields {
		*f = r.U64()
	}
}
