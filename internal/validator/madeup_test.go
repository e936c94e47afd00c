package validator_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// madeUpEpochs returns heads that put some epochs of one false message in dispute, each for two seconds. The first starts from a state.
func (w *world) madeUpEpochs(start *machine.State, first, last uint64) (heads []seatwire.Head) {
	for epoch := first; epoch <= last; epoch++ {
		open := chain.Inbox{Epoch: epoch + 1, Root: merkle.Root(nil, trace.InboxHeight)}
		s := chain.Standing{State: start.Root(), Stage: chain.Disputing, Closed: falseInbox(epoch), Open: open}
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Height: 1000 + epoch, Standing: s}
		heads = append(heads, slices.Repeat([]seatwire.Head{head}, int(2*time.Second/w.timing.Head))...)
		var err error
		start, _, err = machine.Epoch{Start: start, Program: w.genesis.Program, Inbox: []chain.Hash{falseMessage}, Bits: bits}.Execute(w.Context())
		w.must(err)
	}
	return heads
}

// cuttable returns a switch that has all of a validator's calls fail.
func cuttable(o *validator.Options) *atomic.Bool {
	cut, dial := new(atomic.Bool), o.Seat.Dial
	o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if cut.Load() {
			return nil, net.ErrClosed
		}
		return dial(ctx, address)
	}
	return cut
}

// A lie takes the seat while the validator can call nobody. It then reaches only the thief of an old key, and executes what he makes up (bug 545).
func TestEpochsThatAThiefMakesUpDoNotHideThatALieBeatTheTrueClaim(t *testing.T) {
	for name, c := range map[string]struct {
		first, last uint64
		restarts    bool
	}{
		"the same epoch":                {1, 1, false},
		"the same epoch, and a restart": {1, 1, true},
		"many epochs":                   {2, 12, false},
		"many epochs, and a restart":    {2, 12, true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				start := w.state
				w.closeEpoch()
				if c.first == 2 {
					start = w.state
				}
				o, dir := w.options()
				cut := cuttable(&o)
				var thiefAway atomic.Bool
				thiefAway.Store(true)
				w.oldHolder(&o, w.Credentials(3), &thiefAway, w.madeUpEpochs(start, c.first, c.last)...)
				p := w.start(o)
				w.blockHoldsTheClaim()
				trueSpan := p.Status().Span
				cut.Store(true)
				w.beatTheClaim()
				_, err := w.Rekey(3)
				w.must(err)
				w.block() // The stand-ins tell inquirers of a new key from the next block on.

				thiefAway.Store(false)
				time.Sleep(30 * time.Second)
				if s := p.Status(); s.Alarm != "" || s.Epoch != c.last || s.Span == "" || s.Span == trueSpan {
					w.Fatalf("it has not executed the thief's epochs: %v", s)
				}
				thiefAway.Store(true)
				if c.restarts {
					w.must(p.Stop())
					p = w.start(o)
				}
				cut.Store(false)
				w.expectAlarm(p, "epoch 1 ", "once it reaches the true replicas")

				w.must(p.Stop())
				w.must(os.Remove(filepath.Join(dir, "alarm")))
				p = w.start(o)
				w.expectAlarm(p, "", "after the operator has cleared it")
			})
		})
	}
}

// The only replica that it ever heard was honest, and has had its key replaced since. So a claim that rests on a replaced key must still count.
func TestAClaimCountsThoughTheOnlyKeyThatNamedItHasBeenReplaced(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		only, dial := o, o.Seat.Dial
		only.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address != "1" {
				return nil, net.ErrClosed
			}
			return dial(ctx, address)
		}
		p := w.start(only)
		w.closeEpoch()
		w.blockHoldsTheClaim()
		w.must(p.Stop())
		w.beatTheClaim()
		_, err := w.Rekey(1)
		w.must(err)
		w.block()
		p = w.start(o)
		w.expectAlarm(p, "epoch 1 ", "after the new key")
	})
}
