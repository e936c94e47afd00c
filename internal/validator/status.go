package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// outlook is the newest heads and the holdings at one moment. Everything that the
// validator says of itself is a function of one, so nothing can go on saying "ready".
type outlook struct {
	seat.News
	holdings
	now            time.Time
	owner, playing chain.Key
}

func (v *Validator) look() outlook {
	news, _ := v.seat.News()
	held, _ := v.held.Get()
	return outlook{news, held, time.Now(), v.options.Seat.Seat(), v.playing}
}

// fresh allows for three heads to be lost, and on a chain with quick blocks for a busy machine too.
func (o outlook) fresh(heard time.Time) bool {
	return !heard.IsZero() && o.now.Sub(heard) <= max(4*seatwire.TimingOf(o.Newest.BlockTime).Head, time.Second)
}

func (o outlook) gameOpen() bool { return o.Newest.Standing.Stage == chain.Disputing && !o.seatless() }

// seatless reports whether the replicas turn its key away. No newer head will then come, so it says nothing of any game.
func (o outlook) seatless() bool { return !o.fresh(o.NewestAt) && o.Refusal != nil }

// whySeatless gives every step of the cure. A new seat is played by its owner's key, whichever played the last one.
func (o outlook) whySeatless() error {
	switch {
	case errors.Is(o.Refusal, seatwire.Unproved):
		return fmt.Errorf("%w If this key should play, have its owner run kestrel playing-key %s", o.Refusal, o.playing)
	case o.owner == o.playing:
		return errors.New("its owner has no seat; check the setting owner, or take one with kestrel bond")
	}
	return fmt.Errorf("its owner has no seat; check the setting owner, or take one with kestrel bond, and then run kestrel playing-key %s", o.playing)
}

// readiness returns nil if the validator would answer whatever is due.
func (o outlook) readiness() error {
	s := o.Newest.Standing
	switch {
	case o.alarm != nil:
		return ErrFalseConfirmed
	case o.seatless():
		return o.whySeatless()
	case !o.fresh(o.NewestAt) && o.Trouble != nil:
		return fmt.Errorf("waiting for the ledger: %w", o.Trouble)
	case !o.fresh(o.NewestAt):
		return errors.New("waiting for the ledger")
	case o.states[s.RecordedEpoch()] == nil:
		return fmt.Errorf("fetching the state after epoch %d", s.RecordedEpoch())
	case s.Stage != chain.Resting && o.states[s.Closed.Epoch] == nil:
		return fmt.Errorf("executing epoch %d", s.Closed.Epoch)
	case o.gameOpen():
		return cmp.Or(o.defence(), o.keptOut())
	}
	return nil
}

// owesAHistory reports whether a game is open, and the validator has yet to execute its epoch.
func (o outlook) owesAHistory() bool { return o.gameOpen() && o.truth == nil }

// keptOut returns an error while the true claim has lost more ticks in a row than all the moves of a path should cost it.
func (o outlook) keptOut() error {
	if o.manifest == nil || !o.showsBacking() {
		return nil
	}
	if c := o.manifest.Constants; uint64(o.Losing) > c.PathMoves()*c.TicksPerMove {
		return fmt.Errorf("its moves are not reaching the ledger: the true claim has lost the last %d ticks", o.Losing)
	}
	return nil
}

// showsBacking reports whether a fresh head about the open game has shown the seat's backing.
func (o outlook) showsBacking() bool {
	const lag = 2 // Someone on its path could otherwise hold its heads back, to hide how the game goes.
	current := o.fresh(o.BackedAt) && o.Backed.Height+lag >= o.Newest.Height
	return o.gameOpen() && current && o.Backed.Standing.Closed == o.Newest.Standing.Closed
}

// game is the head that best tells how the game stands. One from a replica that lacks the backing takes the true claim for a rival.
func (o outlook) game() seatwire.Head {
	switch {
	case o.seatless():
		return seatwire.Head{}
	case !o.showsBacking():
		return o.Newest
	}
	return o.Backed
}

// defence returns nil if the leader says that it is asking this seat for the moves of the open game.
func (o outlook) defence() error {
	s := o.Newest.Standing
	switch {
	case o.truth == nil || !o.truth.backing.About(s):
		return fmt.Errorf("it has no history of epoch %d to back", s.Closed.Epoch)
	case !o.fresh(o.LeaderAt):
		return errors.New("a game is open, and it does not hear the leader")
	case !o.Leader.Backed || !o.truth.backing.About(o.Leader.Standing):
		return errors.New("a game is open, and the leader does not show its backing")
	case o.Leader.Refusal != 0:
		return fmt.Errorf("the leader will not take its claim: %w", o.Leader.Refusal)
	}
	return nil
}

// lieAhead reports whether ticks have passed while the true claim is not even in the game, or its moves are being kept out.
func (o outlook) lieAhead() bool {
	h := o.game()
	return h.Backed && h.Rival > 0 && (!h.Claimed || o.keptOut() != nil)
}

// ticksLeft is the fewest ticks after which another claim could be confirmed.
func (o outlook) ticksLeft() uint64 {
	if o.manifest == nil {
		return 0
	}
	window := o.manifest.Constants.Window
	return window - min(uint64(o.game().Rival), window)
}

// Ready returns nil if the validator would answer whatever is due. While a game
// is open, that takes the leader's word.
func (v *Validator) Ready() error { return v.look().readiness() }

// Status describes the validator to its operator.
func (v *Validator) Status() *api.WatcherStatus { return v.status(v.look()) }

func (v *Validator) status(o outlook) *api.WatcherStatus {
	status := &api.WatcherStatus{
		Height: o.Newest.Height, Ready: true, Key: v.options.Seat.Seat().String(), Version: daemon.Version(),
		Agrees: o.alarm == nil && !o.lieAhead() && !o.seatless(), TicksLeft: o.ticksLeft(),
		MovesSent: v.movesSent.Load(), Rebuild: 1, RecoveredHeight: v.recoveredAt.Load(), ReplayedEpochs: o.mostReplayed,
	}
	status.Trial = o.manifest != nil && o.manifest.Trial
	if s := o.Newest.Standing; o.Newest.Serving {
		status.ConfirmedEpoch = s.Open.Epoch - 1
		if s.Stage == chain.Disputing {
			status.ConfirmedEpoch--
		}
		status.Epoch, status.TrustedEpoch = status.ConfirmedEpoch+1, s.RecordedEpoch()
		if held, ok := o.confirmed(s, s.RecordedEpoch()); ok {
			status.TrustedEpoch = held.trusted
		}
	}
	if o.fresh(o.LeaderAt) {
		status.MovesDue = o.Leader.Due
	}
	// The heads name the next epoch a moment before the last one's history is dropped.
	if o.truth != nil && (status.Epoch == 0 || o.truth.claim.Epoch == status.Epoch) {
		status.Span = o.truth.claim.Span.String()
	}
	for _, r := range o.Rulings {
		status.ConfirmedEpoch = max(status.ConfirmedEpoch, r.Outcome.Inbox.Epoch)
	}
	if o.seatless() {
		status.Epoch, status.Span = 0, ""
	}
	if o.alarm != nil {
		status.Alarm = o.alarm.Error()
	}
	if err := o.readiness(); err != nil {
		status.Ready, status.Why, status.Rebuild = false, err.Error(), 0
		if o.progress != nil {
			status.Rebuild = o.progress()
		}
	}
	return status
}

// Rebuilding says what keeps the validator from being ready for the first time,
// if anything does, and how much of that is done.
func (v *Validator) Rebuilding() (label string, share float64) {
	status := v.Status()
	if status.RecoveredHeight > 0 || status.Alarm != "" {
		return "", 1
	}
	return status.Why, status.Rebuild
}

// narrate logs what an operator should know, whenever that changes.
func (v *Validator) narrate(ctx context.Context) {
	var seatless bool
	var disputed uint64
	for ctx.Err() == nil {
		_, heard := v.seat.News()
		_, changed := v.held.Get()
		o := v.look()
		if o.readiness() == nil && v.recoveredAt.CompareAndSwap(0, max(o.Newest.Height, 1)) {
			v.log.Info("caught up", "height", o.Newest.Height, "since_start", since(v.started))
		}
		if o.seatless() && !seatless {
			v.log.Error(o.whySeatless().Error())
		}
		seatless = o.seatless()
		if epoch := o.Newest.Standing.Closed.Epoch; o.game().Backed && o.game().Rival > 0 && epoch > disputed {
			disputed = epoch
			v.log.Warn("ALARM: a false claim has been made", "epoch", epoch, "ticks_left", o.ticksLeft())
		}
		select {
		case <-heard:
		case <-changed:
		case <-ctx.Done():
		}
	}
}
