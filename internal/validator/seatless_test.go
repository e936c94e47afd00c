package validator_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// beatTheClaim has a lie win against the claim of validator 0, which is asked for no other move, and so loses its only bond.
func (w *world) beatTheClaim() {
	w.Helper()
	w.state = w.state.Clone()
	w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	c, lie := w.genesis.Constants, overlay.Leaf(w.truth, bits, 1<<bits-1, w.state.Root().Seal())
	claim := strategy.Claim(c, w.closed.Epoch, lie)
	commit := func() {
		time.Sleep(w.timing.Block)
		_, err := w.Commit()
		w.must(err)
	}
	w.offer(firstLiar, claim)
	commit()
	root := chain.Node{Epoch: claim.Epoch, Height: bits, Base: w.closed.Start.Base(), Span: claim.Span}
	w.offer(firstLiar, strategy.Answer(c, strategy.Path(c, root, lie, 1<<bits-1)[0], lie))
	for range 2 * c.Window {
		commit()
	}
	w.Look(func(l *ledger.Ledger) {
		if l.Seated(w.key(0)) {
			w.Fatalf("the validator has kept its seat, and the ledger is %s", l.Standing().Stage)
		}
	})
}

// expectSeatless wants a validator to give a cure, and to say nothing of any game.
func (w *world) expectSeatless(p *sparring.Player, cure string) {
	w.Helper()
	time.Sleep(10 * time.Second)
	if s := p.Status(); s.Ready || s.Agrees || s.Epoch != 0 || s.Span != "" || !strings.Contains(s.Why, cure) {
		w.Fatalf("with no seat it says %v", s)
	}
}

// The block that confirms the lie takes the seat too, so no head tells of it (bug 390).
func TestAValidatorRaisesTheAlarmThoughTheLieHasTakenItsSeat(t *testing.T) {
	for _, was := range []string{"connected", "cut off", "dead"} {
		t.Run(was, func(t *testing.T) {
			play(t, func(w *world) {
				o, dir := w.options()
				var down atomic.Bool
				dial := o.Seat.Dial
				o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					if down.Load() {
						return nil, errors.New("no route")
					}
					return dial(ctx, address)
				}
				p := w.start(o)
				w.closeEpoch()
				w.blockHoldsTheClaim()
				down.Store(was == "cut off")
				if was == "dead" {
					w.must(p.Stop())
				}
				w.beatTheClaim()
				down.Store(false)
				if was == "dead" {
					p = w.start(o)
				}
				w.expectAlarm(p, "epoch 1 ", "after the lie")
				if s := p.Status(); s.Agrees || s.ConfirmedEpoch != 1 || !errors.Is(p.Ready(), validator.ErrFalseConfirmed) {
					w.Fatalf("beside the alarm it says %v", s)
				}

				down.Store(true)
				w.expectAlarm(p, "epoch 1 ", "once the replicas have been stopped")
				w.must(p.Stop())
				p = w.start(o)
				w.expectAlarm(p, "epoch 1 ", "after a restart, with no replica to ask")
				w.must(p.Stop())

				down.Store(false)
				w.must(os.Remove(filepath.Join(dir, "alarm")))
				p = w.start(o)
				w.expectAlarm(p, "", "after the operator has cleared it")
				w.expectSeatless(p, "no seat")
			})
		})
	}
}

// The restored ledger's epoch has the same messages, so the claim and the lie are the same too (bug 427).
func TestAClearedAlarmDoesNotExcuseTheSameLieAfterARestore(t *testing.T) {
	play(t, func(w *world) {
		var board switchboard
		o, dir := w.options()
		o.Seat.Dial = board.dial
		for _, when := range []string{"after the lie", "after the same lie on the restored ledger"} {
			board.connect(w)
			p := w.start(o)
			w.closeEpoch()
			w.blockHoldsTheClaim()
			w.beatTheClaim()
			w.expectAlarm(p, "epoch 1 ", when)
			w.must(p.Stop())
			w.must(os.Remove(filepath.Join(dir, "alarm")))

			next := newWorld(w.T, func(c *chain.Constants) { *c = w.genesis.Constants })
			var err error
			next.Ledger, err = w.Restored(next.genesis)
			w.must(err)
			next.Supply(next.state)
			next.Before = next.step
			w = next
		}
	})
}

// The validator is away for the whole of the second game, so no head shows it that there was one (bug 521).
func TestAClearedAlarmDoesNotExcuseALieThatWonAgainUnseen(t *testing.T) {
	play(t, func(w *world) {
		var board switchboard
		o, dir := w.options()
		o.Seat.Dial = board.dial
		expectAlarmUntilCleared := func(w *world, p *sparring.Player, when string) {
			w.expectAlarm(p, "epoch 1 ", when)
			w.must(p.Stop())
			w.must(os.Remove(filepath.Join(dir, "alarm")))
			p = w.start(o)
			w.expectAlarm(p, "", "once it has been cleared "+when)
			w.expectSeatless(p, "no seat")
			w.must(p.Stop())
		}
		board.connect(w)
		p := w.start(o)
		w.closeEpoch()
		w.blockHoldsTheClaim()
		w.beatTheClaim()
		expectAlarmUntilCleared(w, p, "after the first lie")

		next := newWorld(w.T, func(c *chain.Constants) { *c = w.genesis.Constants })
		var err error
		next.Ledger, err = w.Restored(next.genesis)
		w.must(err)
		next.Supply(next.state)
		next.Before = next.step
		next.closeEpoch()
		next.offer(0, strategy.Claim(next.genesis.Constants, next.closed.Epoch, next.truth)) // The backup held the true claim.
		next.block()
		next.beatTheClaim()
		board.connect(next)
		expectAlarmUntilCleared(next, next.start(o), "after the same lie on the restored ledger")
	})
}

// The replicas no longer have the epoch in any head, nor its messages.
func TestAValidatorWithNoSeatLearnsOfItsDefeatManyEpochsLater(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.closeEpoch()
		w.blockHoldsTheClaim()
		w.must(p.Stop())
		w.beatTheClaim()
		w.payAsAStranger()
		w.Supply(w.state)
		w.until(chain.Resting)
		w.recordEpochs(3, 0)
		w.Prune(4)
		w.expectAlarm(w.start(o), "epoch 1 ", "three epochs after the lie")
	})
}

// A new seat is played by its owner's key, so kestrel bond is only half of the cure (bug 391).
func TestAValidatorThatIsTurnedAwayGivesTheWholeCureAndRaisesNoFalseAlarm(t *testing.T) {
	play(t, func(w *world) {
		playing, bond := w.key(firstUser), w.genesis.Constants.Bond
		w.offer(0, chain.Rekey{Key: playing})
		w.block()
		o, _ := w.options()
		o.Seat.Secret, o.Seat.Owner = w.secrets[firstUser], w.key(0)
		p := w.start(o)
		w.closeEpoch()
		w.win()

		w.offer(0, chain.Unstake{Amount: bond})
		w.block()
		w.expectSeatless(p, "kestrel bond, and then run kestrel playing-key "+playing.String())
		w.offer(0, chain.Stake{Amount: bond})
		w.block()
		w.expectSeatless(p, "have its owner run kestrel playing-key "+playing.String())
		w.expectAlarm(p, "", "though its claim won")
		w.offer(0, chain.Rekey{Key: playing})
		w.block()
		time.Sleep(10 * time.Second)
		w.must(p.Ready())
	})
}

// The true claim has won, and the validator has given up its seat. The four other replicas turn it away, and tell the truth.
func TestAnOldKeyCannotRaiseALastingAlarmInAValidatorWithNoSeat(t *testing.T) { // bug 390
	play(t, func(w *world) {
		p := w.start(w.seatlessBesideAThief(new(atomic.Bool)))
		time.Sleep(30 * time.Second)
		if alarm := p.Status().Alarm; alarm != "" {
			w.Errorf("it says that %s", alarm)
		}
	})
}

// While the thief holds every path, the validator hears just what it would if the lie had won. So it must
// raise the alarm, as the safe side of that doubt, and must end it once another replica can be reached (bug 390).
func TestAnAlarmThatAnOldKeyRaisesOnEveryPathEndsWithTheFirstOtherReplica(t *testing.T) {
	play(t, func(w *world) {
		var cutOff atomic.Bool
		cutOff.Store(true)
		p := w.start(w.seatlessBesideAThief(&cutOff))
		time.Sleep(30 * time.Second)
		if s := p.Status(); s.Alarm == "" || s.Agrees || s.MovesSent > 0 {
			w.Errorf("with only the thief in reach, it says %v", s)
		}
		cutOff.Store(false)
		time.Sleep(30 * time.Second)
		if alarm := p.Status().Alarm; alarm != "" {
			w.Errorf("with the other replicas in reach, it says that %s", alarm)
		}
	})
}

// seatlessBesideAThief returns the options of a validator whose third path leads to the thief of an old key. The others can be cut.
func (w *world) seatlessBesideAThief(cutOff *atomic.Bool) validator.Options {
	stolen, err := w.Rekey(3)
	w.must(err)
	o, _ := w.options()
	p := w.start(o)
	w.closeEpoch()
	forged := seatwire.EpochResult{Outcome: seatwire.Outcome{Inputs: seatwire.Inputs{Start: w.Standing().State, Inbox: w.Standing().Closed}, End: chain.StateRoot{1}}}
	w.win()
	w.offer(0, chain.Unstake{Amount: w.genesis.Constants.Bond})
	w.block()
	w.must(p.Stop())

	host, dial := seatwire.NewHost(w.genesis.ID(), stolen, seatwire.Timing{}), o.Seat.Dial
	host.Rule(1, func(uint64) seatwire.EpochResult { return forged })
	o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != "3" && cutOff.Load() {
			return nil, net.ErrClosed
		}
		if address != "3" {
			return dial(ctx, address)
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			packet := make([]byte, seatwire.MaxFirstPacket)
			size, _ := far.Read(packet)
			_, reply, _ := host.Admit(packet[:size], time.Now())
			_, _ = far.Write(reply) // The validator asks again if this fails.
		}()
		return near, nil
	}
	return o
}
