package round

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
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

// The bursts are too short for the counter, and lose each answer. On real processes that is NEAR=1 in tools/repro/flooded-link.sh.
func TestAFloodOfOneUplinkBeforeMostReplicasHelpsNoLie(t *testing.T) {
	bug := known.Bug(t, 112)
	b := newTable(t, chain.KindProve, 1)
	line := b.newSeat()
	if ticks := b.ticksUnderBursts(140*time.Millisecond, func() { b.Ask(line) }); ticks > 0 {
		bug.Errorf("%d ticks were made without the honest seat's move", ticks)
	}
}
