// Package tracer runs a guest and watches its stores, to learn which balances it changed.
// A watcher needs that for the calls of applications, and for every message of a raw guest.
package tracer

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Delta is a rise or a fall. At most one of the two is positive.
type Delta struct{ Gain, Loss uint64 }

// Between is the change from one balance to another.
func Between(before, after uint64) Delta { return Delta{less(after, before), less(before, after)} }

// Plus returns the sum of two changes to one balance.
func (d Delta) Plus(next Delta) Delta {
	return Between(less(d.Loss, next.Gain)+less(next.Loss, d.Gain), less(d.Gain, next.Loss)+less(next.Gain, d.Loss))
}

// Tracer runs a guest and says how the balances changed in each run.
type Tracer struct {
	live   *machine.Live
	start  func(chain.Account) uint64
	since  map[chain.Account]uint64 // It has the balances that have been stored to since the start.
	Deltas map[chain.Account]Delta  // It is of the last run.
	// These say whether the last run stored the newest message's verdict, and a result's length. Otherwise memory holds older ones.
	GaveVerdict, GaveResult bool
}

// New returns a tracer of a guest, given each balance as it is now.
func New(live *machine.Live, start func(chain.Account) uint64) *Tracer {
	return &Tracer{live: live, start: start, since: map[chain.Account]uint64{}}
}

// Run has the guest catch up with its inbox.
func (t *Tracer) Run(ctx context.Context) error {
	return t.Watch(func() error { return t.live.CatchUp(ctx) })
}

// Watch is Run for a function that has the guest catch up.
func (t *Tracer) Watch(catchUp func() error) error {
	t.Deltas = map[chain.Account]Delta{}
	t.live.OnBalance = func(account uint32) { t.Deltas[chain.Account(account)] = Delta{} }
	t.GaveVerdict, t.GaveResult = false, false
	verdictWord := (abi.Verdicts + uint64(t.live.Messages()) - 1) &^ 7
	t.live.OnAnswer = func(address uint64) {
		t.GaveVerdict, t.GaveResult = t.GaveVerdict || address == verdictWord, t.GaveResult || address == abi.Result
	}
	err := catchUp()
	for account := range t.Deltas {
		before, stored := t.since[account]
		if !stored {
			before = t.start(account)
		}
		t.since[account] = machine.Balance(t.live, uint32(account))
		t.Deltas[account] = Between(before, t.since[account])
	}
	return err
}

func less(a, b uint64) uint64 { return a - min(a, b) }
