package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// appointment is something that a scenario does at a given time after the users have started.
type appointment struct {
	at chain.Duration
	// start is called with the run's lock held, so it leaves any waiting to a goroutine of run.busy.
	start func()
}

// timetable lists all that goes by the clock. A new kind of timed action needs only a loop here.
func (d *director) timetable() (all []appointment) {
	for _, c := range d.Censors {
		if c.On == scenario.Clock {
			all = append(all, appointment{c.At, func() { d.censorship.start(c) }})
		}
	}
	for i, f := range d.Faults {
		if f.On == scenario.Clock {
			all = append(all, appointment{f.At, func() { d.injector.start(i) }})
		}
	}
	for i, f := range d.Floods {
		if f.On == scenario.Clock {
			all = append(all, appointment{f.Begins, func() { d.flooder.start(i, f) }})
		}
	}
	for i, a := range d.Amends {
		all = append(all, appointment{a.At, func() { d.busy.Go(func() { d.fail(d.amend(i)) }) }})
	}
	for i, l := range d.Listings {
		all = append(all, appointment{l.At, func() { d.startListing(i) }})
	}
	for i, r := range d.Rolls {
		all = append(all, appointment{r.At, func() { d.roller.start(i%2 == 1) }})
	}
	for _, seats := range d.StandIns {
		if last := max(seats.Join, seats.Leave); last > 0 { // The attacker sends those moves, and the run must last until they are in a block.
			all = append(all, appointment{last + 5*d.Chain.BlockTime, func() {}})
		}
	}
	slices.SortStableFunc(all, func(a, b appointment) int { return cmp.Compare(a.at, b.at) })
	return all
}

// keepTime returns once it has started all that the timetable holds.
func (d *director) keepTime() error {
	for _, a := range d.timetable() {
		d.clock.Await(d.ctx, time.Duration(a.at))
		d.mu.Lock()
		if d.ctx.Err() == nil {
			a.start()
		}
		d.mu.Unlock()
	}
	return nil
}
