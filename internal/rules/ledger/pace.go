package ledger

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// pace is the counters of continuous settlement. An hourly chain's snapshots leave them out, since there they follow from its epochs.
type pace struct {
	period    uint64 // See Period.
	periodAge uint64 // in blocks
	drawn     uint64 // the steps that are missing from a full bucket
	wary      uint64 // See WaryTicks.
}

// hourlyPace is the pace of a ledger that has only ever been hourly.
func (l *Ledger) hourlyPace() pace { return pace{period: l.OpenEpoch()} }

// Period counts the chances for a free withdrawal and a free rekey. On an hourly chain it is the open epoch.
// On a continuous one it rises every EpochBlocks, or there would be hundreds of times as many.
func (l *Ledger) Period() uint64 { return l.period }

// keepPace ends a block, after any close.
func (d *Draft) keepPace() {
	l, c := d.l, d.l.constants
	if !c.Continuous() {
		l.pace = l.hourlyPace()
		return
	}
	l.drawn -= min(l.drawn, c.StepRate())
	if l.periodAge++; l.periodAge >= c.EpochBlocks {
		l.period, l.periodAge = l.period+1, 0
	}
}

func (p *pace) fields() []*uint64 { return []*uint64{&p.period, &p.periodAge, &p.drawn, &p.wary} }

func (s *Seat) paceFields() []*uint64 { return []*uint64{&s.Silent, &s.Unbonded} }

func (l *Ledger) writePace(w *wire.Writer) {
	writeFields(w, l.pace.fields())
	for _, seat := range l.Seats() {
		writeFields(w, seat.paceFields())
	}
}

func (l *Ledger) readPace(r *wire.Reader) {
	readFields(r, l.pace.fields())
	for _, seat := range l.Seats() {
		readFields(r, seat.paceFields())
		l.seats[seat.Account] = seat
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
