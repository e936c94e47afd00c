package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	now     time.Time
	owner   chain.Key
	keys    seat.Keys
	process *api.ValidatorStatus
}

func (v *Validator) look() outlook {
	news, _ := v.seat.News()
	held, _ := v.held.Get()
	return outlook{news, held, time.Now(), v.options.Seat.Seat(), v.seat.Keys(), v.describeProcess()}
}

// fresh allows for three heads to be lost, and on a chain with quick blocks for a busy machine too.
func (o outlook) fresh(heard time.Time) bool {
	return !heard.IsZero() && o.now.Sub(heard) <= max(4*seatwire.TimingOf(o.Newest.BlockTime).Head, time.Second)
}

func (o outlook) agenda() agenda { return agendaOf(o.Newest) }

// truth returns the history of the oldest pending epoch, or nil.
func (o outlook) truth() *truth { return o.truths[o.Newest.Settlement.Confirmed+1] }

// gameOpen leaves out a continuous chain's game for as long as an agreement takes. Readiness would otherwise come and go with every epoch.
func (o outlook) gameOpen() bool {
	const agreementBlocks = 3
	young := o.constants != nil && o.constants.Continuous() && o.now.Sub(o.contestedAt) < agreementBlocks*o.Newest.BlockTime
	return len(o.Newest.Settlement.Pending) > 0 && !o.seatless() && (!young || len(o.Newest.Settlement.Pending) > 1)
}

// seatless reports whether the replicas turn its key away. No newer head will then come, so it says nothing of any game.
func (o outlook) seatless() bool { return !o.fresh(o.NewestAt) && o.Refusal != nil }

// whySeatless gives every step of the cure. A new seat is played by its owner's key, whichever played the last one.
func (o outlook) whySeatless() error {
	switch {
	case errors.Is(o.Refusal, seatwire.Unproved):
		return fmt.Errorf("%w If its owner has named another key, give this validator that one as "+NextKeyFile+". If this key should play, and has not been copied, have its owner run kestrel playing-key %s", o.Refusal, o.keys.Own)
	case o.owner == o.keys.Own:
		return errors.New("its owner has no seat; check the setting owner, or take one with kestrel bond")
	}
	return fmt.Errorf("its owner has no seat; check the setting owner, or take one with kestrel bond, and then run kestrel playing-key %s", o.keys.Own)
}

// readiness returns nil if the validator would answer whatever is due.
func (o outlook) readiness() error {
	a := o.agenda()
	switch {
	case o.alarm != nil:
		return ErrFalseConfirmed
	case o.seatless():
		return o.whySeatless()
	case !o.fresh(o.NewestAt) && o.Trouble != nil:
		return fmt.Errorf("waiting for the ledger: %w", o.Trouble)
	case !o.fresh(o.NewestAt):
		return errors.New("waiting for the ledger")
	case !o.keys.Filed:
		return fmt.Errorf("it plays with %s, which is in neither of its key files; if a restore has brought that key back, have its owner replace it again", o.keys.Playing)
	case o.tooOld != nil && a.NextTerms == chain.Hash{}:
		return o.tooOld
	case o.states[a.recorded] == nil:
		return fmt.Errorf("fetching the state after epoch %d", a.recorded)
	case o.states[a.Confirmed] == nil:
		return fmt.Errorf("executing epoch %d", a.Confirmed)
	case o.gameOpen() && len(o.lineage(a)) < max(len(a.Pending)-1, 1): // The newest of several has only just closed.
		return fmt.Errorf("executing epoch %d", a.Confirmed+1+uint64(len(o.lineage(a))))
	case o.gameOpen():
		return cmp.Or(o.cannotClaim(), o.defence(), o.keptOut())
	}
	return o.cannotClaim()
}

// cannotClaim says why the ledger would refuse the seat's next claim, if it would.
func (o outlook) cannotClaim() error {
	if o.unbonded() == nil && slices.Contains(o.Newest.Settlement.OverQuota, seatwire.OwnerPrefix(o.owner)) {
		return fmt.Errorf("burnt bonds have taken its seat's quota, so it can make no claim until their epochs are paid: %w", chain.OverQuota)
	}
	return o.unbonded()
}

var errUnbonded = errors.New("its seat is unbonded: its owner has resigned, or the stake is below the bond, so it can make no claim; " +
	"to keep the seat, have its owner run kestrel bond with the amount that the stake lacks, or kestrel bond 0.01 if it lacks nothing")

// unbonded returns nil if the seat's stake covers the bond of the open epoch.
func (o outlook) unbonded() error {
	if !o.seatless() && slices.Contains(o.Newest.Settlement.Unbonded, seatwire.OwnerPrefix(o.owner)) {
		return errUnbonded
	}
	return nil
}

// owesAHistory reports whether the validator has yet to execute a pending epoch.
func (o outlook) owesAHistory() bool {
	return !o.seatless() && len(o.lineage(o.agenda())) < len(o.Newest.Settlement.Pending)
}

// keptOut returns an error while the true claim has lost more ticks in a row than all the moves of a path should cost it.
func (o outlook) keptOut() error {
	if o.constants == nil || !o.showsBacking() {
		return nil
	}
	if c := o.constants; uint64(o.Losing) > c.PathMoves()*c.TicksPerMove {
		return fmt.Errorf("its moves are not reaching the ledger: the true claim has lost the last %d ticks", o.Losing)
	}
	return nil
}

// showsBacking reports whether a fresh head about the open game has shown the seat's backing.
func (o outlook) showsBacking() bool {
	const lag = 2 // Someone on its path could otherwise hold its heads back, to hide how the game goes.
	current := o.fresh(o.BackedAt) && o.Backed.Height+lag >= o.Newest.Height
	return o.gameOpen() && current && o.Backed.Settlement.Oldest() == o.Newest.Settlement.Oldest()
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
	t := o.truth()
	about := func(h seatwire.Head) bool {
		e := h.Settlement.Oldest()
		return t != nil && t.inputs == inputs{e.Start, e.Inbox, e.Terms}
	}
	switch {
	case !about(o.Newest):
		return fmt.Errorf("it has no history of epoch %d to back", o.Newest.Settlement.Confirmed+1)
	case !o.fresh(o.LeaderAt):
		return errors.New("a game is open, and it does not hear the leader")
	case !o.Leader.Backed || !about(o.Leader):
		return errors.New("a game is open, and the leader does not show its backing")
	case o.Leader.Refusal != 0:
		return fmt.Errorf("the leader will not take its claim: %w", o.Leader.Refusal)
	}
	return nil
}

// defending reports whether it is being asked for the moves of the open game or, on a continuous chain, is ready for the next.
func (o outlook) defending() bool {
	if o.gameOpen() {
		return o.cannotClaim() == nil && o.defence() == nil
	}
	return o.constants != nil && o.constants.Continuous() && o.readiness() == nil
}

// silentTicks is the most ticks in a row for which the seat may have been late with a vote, or listed as absent. That is the
// ledger's last count, and the block times since the last head or else since a start. Before any head it assumes the reference's blocks.
func (o outlook) silentTicks(started time.Time) uint64 {
	if o.constants != nil && !o.constants.Continuous() {
		return 0
	}
	unheard := o.now.Sub(cmp.Or(o.NewestAt, started)) / cmp.Or(o.Newest.BlockTime, time.Duration(chain.Reference().BlockTime))
	return uint64(o.timeliness().LateTicks) + uint64(unheard)
}

// timeliness is the replicas' last word on the seat's votes. It is zero unless the chain has votes, and the seat is the validator's.
func (o outlook) timeliness() seatwire.Timeliness {
	if !o.Newest.Settlement.Voting || o.seatless() {
		return seatwire.Timeliness{}
	}
	return o.Timeliness
}

// stakeShort reports whether the seat's stake is below the bond that is in force, or one that has been announced.
func (o outlook) stakeShort() bool {
	return o.unbonded() != nil || slices.Contains(o.Newest.Settlement.Short, seatwire.OwnerPrefix(o.owner))
}

// lieAhead reports whether ticks have passed while the true claim is not even in the game, or its moves are being kept out.
func (o outlook) lieAhead() bool {
	h := o.game()
	return h.Backed && h.Rival > 0 && (!h.Claimed || o.keptOut() != nil)
}

// ticksLeft is the fewest ticks after which another claim could be confirmed.
func (o outlook) ticksLeft() uint64 {
	if o.constants == nil {
		return 0
	}
	window := o.constants.Window
	return window - min(uint64(o.game().Rival), window)
}

// Ready returns nil if the validator would answer whatever is due. While a game
// is open, that takes the leader's word.
func (v *Validator) Ready() error { return v.look().readiness() }

// Status describes the validator to its operator.
func (v *Validator) Status() *api.WatcherStatus { return v.status(v.look()) }

func (v *Validator) status(o outlook) *api.WatcherStatus {
	status := &api.WatcherStatus{
		Height: o.Newest.Height, Ready: true, Key: v.options.Seat.Seat().String(), Version: daemon.Version(), Trial: o.Newest.Trial,
		Agrees: o.alarm == nil && !o.lieAhead() && !o.seatless(), TicksLeft: o.ticksLeft(),
		MovesSent: v.movesSent.Load(), Rebuild: 1, RecoveredHeight: v.recoveredAt.Load(), ReplayedEpochs: o.mostReplayed,
		Doubt:     "it is a validator, and does not check what the guest does with the money; ask a watcher",
		Validator: o.process,
	}
	if a := o.agenda(); o.Newest.Serving {
		status.ConfirmedEpoch, status.Epoch, status.TrustedEpoch = a.Confirmed, a.Confirmed+1, a.recorded
		if _, ok := o.confirmed(a, a.recorded); ok {
			status.TrustedEpoch = o.trusted(a.recorded)
		}
		status.Checking = status.TrustedEpoch > 0 && !o.checkedAll
	}
	if o.fresh(o.LeaderAt) {
		status.MovesDue = o.Leader.Due
	}
	if t := o.truth(); t != nil {
		status.Span = t.claim.Span.String()
	}
	for _, r := range o.EpochResults {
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

func (v *Validator) describeProcess() *api.ValidatorStatus {
	keys := v.seat.Keys()
	playing, next := keys.Playing, keys.Next
	sound, all := v.seat.Paths()
	s := &api.ValidatorStatus{Process: v.process, PlayingKey: playing.String(), Paths: uint32(sound), Replicas: uint32(all)}
	if next != (chain.Key{}) {
		s.NextKey = next.String()
	}
	return s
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
	var seatless, short, unbonded bool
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
		if err := o.unbonded(); err != nil && !unbonded {
			v.log.Error("ALARM: " + err.Error())
		} else if o.stakeShort() && !short {
			v.log.Error("ALARM: an amendment will raise the bond above this seat's stake; add to that with kestrel bond")
		}
		seatless, short, unbonded = o.seatless(), o.stakeShort(), o.unbonded() != nil
		if epoch := o.Newest.Settlement.Oldest().Inbox.Epoch; o.game().Backed && o.game().Rival > 0 && epoch > disputed {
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
