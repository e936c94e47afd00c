package round

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// ticksUnderBursts plays 100 blocks on a link that the probes do not cross. It is full for so long in every 2 s. The seat acts in each sweep.
func (b *table) ticksUnderBursts(burst time.Duration, seat func()) (ticks int) {
	const blocks, sweep, blockTime = 100, 20 * time.Millisecond, 2 * time.Second
	var gauge Gauge
	var received uint64
	began := time.Unix(1, 0)
	due := began.Add(blockTime)
	for now := began; now.Sub(began) < blocks*blockTime; now = now.Add(sweep) {
		if phase := now.Sub(began) % blockTime; phase > 20*sweep && phase <= 20*sweep+burst {
			received += uint64(b.linkRate * sweep.Seconds())
		}
		b.BeginTurns(b.seats)
		seat()
		b.Swept(sweep, 0)
		if b.Jammed(&gauge, now, 0, func() uint64 { return received }) {
			b.Jam()
			b.Doubt()
		}
		if build, tick := b.Cut(now.Sub(due)); build {
			if tick {
				ticks++
			}
			due = NextDue(due, now, blockTime)
			b.Applied(b.standing)
		}
	}
	return ticks
}

func TestABurstThatNoProbeCrossedMakesATickOnlyIfEverySeatWasHeard(t *testing.T) {
	for name, c := range map[string]struct {
		seat  func(*table, *Line)
		ticks bool
	}{
		"its answers arrive": {ticks: true, seat: func(b *table, l *Line) {
			for range b.Ask(l).Questions {
				b.answer(l, good, nil)
			}
		}},
		"its answers are lost": {seat: func(b *table, l *Line) { b.Ask(l) }},
		"it has lost its line": {seat: func(_ *table, l *Line) { l.Disconnect() }},
		"its backing is lost":  {seat: func(_ *table, l *Line) { l.backing.Epoch++ }},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t, chain.KindProve, 1)
			line := b.newSeat()
			b.seats = append(b.seats, new(Seat)) // Nobody has ever played this one.
			ticks := b.ticksUnderBursts(200*time.Millisecond, func() { c.seat(b, line) })
			if c.ticks && ticks < 90 || !c.ticks && ticks > 0 {
				t.Errorf("%d ticks were made", ticks)
			}
		})
	}
}

// The bursts are too short for the counter, and lose each answer. A chain that is no trial, and names
// neither a beacon nor the exception, has its leader call the roll (bug 112).
func TestAFloodOfOneUplinkHelpsNoLieOnALedgerWithNoBeacon(t *testing.T) {
	b := newTable(t, chain.KindProve, 1)
	line := b.newSeat()
	if ticks := b.ticksUnderBursts(140*time.Millisecond, func() { b.CallRoll(); b.Ask(line) }); ticks > 0 {
		t.Errorf("%d ticks were made without the honest seat's move", ticks)
	}
}

// A call that began in a flood fails only after 4 s, and is made again a second later. So the seat is
// away for 5 s after the flood, in which the link is free. A seat that never returns must not stop the ticks for good.
func TestNoTickLeavesOutASeatThatIsStillRecoveringFromAFloodThatNoProbeCrossed(t *testing.T) {
	const sweep, blockTime, flood, recovery = 20 * time.Millisecond, 2 * time.Second, 4 * time.Second, 5 * time.Second
	for start := blockTime; start < 2*blockTime; start += 5 * sweep {
		b := newTable(t, chain.KindProve, 1)
		line := b.newSeat()
		var gauge Gauge
		var received uint64
		var early, later int
		began := time.Unix(1, 0)
		due := began.Add(blockTime)
		for at := time.Duration(0); at < start+flood+recovery+3*blockTime; at += sweep {
			now := began.Add(at)
			if at == start {
				line.Disconnect()
			}
			if at >= start && at < start+flood {
				received += uint64(b.linkRate * sweep.Seconds())
			}
			b.BeginTurns(b.seats)
			b.Swept(sweep, 0)
			if b.Jammed(&gauge, now, 0, func() uint64 { return received }) {
				b.Jam()
				b.Doubt()
			}
			build, tick := b.Cut(now.Sub(due))
			switch {
			case tick && at >= start+flood+recovery:
				later++
			case tick && at >= start+flood:
				early++
			}
			if build {
				due = NextDue(due, now, blockTime)
				b.Applied(b.standing)
			}
		}
		if early > 0 || later == 0 {
			t.Errorf("after a flood that began at %v, %d ticks came before the seat could be back, and %d later", start, early, later)
		}
	}
}

// Nothing beyond the uplink is probed, and no counter shows a flood. Another seat always plays its turn.
func TestWithNoBeaconARoundIsATickOnlyIfEverySeatWasHeard(t *testing.T) {
	answerAll := func(b *table, l *Line) {
		for range b.Ask(l).Questions {
			b.answer(l, nil, nil)
		}
	}
	for name, c := range map[string]struct {
		seat   func(*table, *Line)
		absent bool
		ticks  bool
	}{
		"its answers arrive":       {seat: answerAll, ticks: true},
		"its answers are lost":     {seat: func(b *table, l *Line) { b.Ask(l) }},
		"it has lost its line":     {seat: func(_ *table, l *Line) { l.Disconnect() }},
		"its backing is lost":      {seat: func(_ *table, l *Line) { l.backing.Epoch++ }},
		"a third has never called": {seat: answerAll, absent: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t, chain.KindProve, 1)
			other, line := b.newSeat(), b.newSeat()
			if c.absent {
				b.seats = append(b.seats, new(Seat))
			}
			ticks := b.ticksUnderBursts(0, func() {
				answerAll(b, other)
				c.seat(b, line)
				b.CallRoll()
			})
			if c.ticks && ticks < 99 || !c.ticks && ticks > 0 {
				t.Errorf("%d ticks were made", ticks)
			}
		})
	}
}
