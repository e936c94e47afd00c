package validator

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A validator that has heard no block for this many block times, and for this
// long, no longer calls itself ready.
const (
	silentBlocks = 5
	silentLeast  = 3 * time.Second
)

// view is what the loop shows to other goroutines. Nothing in it changes.
type view struct {
	height, epoch, confirmed     uint64
	heard                        time.Time
	caughtUp, diverged, gameOpen bool

	state    *machine.State // after the confirmed epoch, or nil
	outboxes map[uint64]outbox
	inboxes  inboxes

	span *chain.Span // of the true history, if it is known
	standing
	workload
}

// publish shows the session as it is now, and logs what has changed.
func (s *session) publish() {
	m := s.mirror
	w := view{
		height: m.height, epoch: m.confirmed() + 1, confirmed: m.confirmed(), heard: s.heard, diverged: s.diverged, gameOpen: m.game != nil,
		inboxes: m.inboxes, state: s.state, outboxes: maps.Clone(s.outboxes), standing: standing{leads: true},
		workload: workload{onOffer: len(s.offered), pending: s.agenda.Unanswered() + s.unoffered},
	}
	switch {
	case s.truth != nil:
		span := s.truth.claim.Span // a copy, or the view would keep the history alive
		w.span, w.standing = &span, standingOf(m.game, span)
	case m.game != nil:
		w.falseTotal = standingOf(m.game, chain.Span{}).falseTotal
	}
	if w.falseClaims > s.liesNoted {
		s.Log.Warn("ALARM: false claims", "epoch", w.epoch, "new", w.falseClaims-s.liesNoted, "all", w.falseClaims, "true_claim_made", w.claimed)
		s.liesNoted = w.falseClaims
	}
	if !s.caughtUp && s.state != nil && (m.game == nil || s.truth != nil) && w.pending == 0 {
		s.caughtUp = true
		close(s.recovered)
		s.recoveredAt.CompareAndSwap(0, max(s.height(), 1))
		s.Log.Info("caught up", "height", s.height(), "moves_offered", w.onOffer, "since_start", since(s.started))
	}
	w.caughtUp = s.caughtUp
	s.view.Set(w)
}

// Ready returns nil if the validator has caught up and hears the ledger.
func (v *Validator) Ready() error {
	w, _ := v.view.Get()
	return v.readiness(w)
}

func (v *Validator) readiness(w view) error {
	switch silence, seatErr := time.Since(w.heard), v.seatErr(); {
	case errors.Is(seatErr, chain.Unbonded):
		return errors.New("its key has no seat; take one with kestrel bond")
	case w.heard.IsZero() && seatErr != nil:
		return fmt.Errorf("waiting for the ledger: %w", seatErr)
	case w.heard.IsZero():
		return errors.New("waiting for the ledger")
	case w.diverged:
		return ErrFalseConfirmed
	case w.state == nil:
		return fmt.Errorf("restoring the state after epoch %d", w.confirmed)
	case !w.caughtUp, w.gameOpen && w.span == nil:
		return fmt.Errorf("rebuilding the history of epoch %d", w.epoch)
	case silence > max(silentBlocks*time.Duration(v.Genesis.Constants.BlockTime), silentLeast):
		return fmt.Errorf("no block for %s", silence.Round(time.Second))
	}
	return nil
}

func (v *Validator) seatErr() error {
	if v.Seat == nil {
		return nil
	}
	return v.Seat.Err()
}

// Status describes the validator to its operator.
func (v *Validator) Status() *api.WatcherStatus {
	w, _ := v.view.Get()
	window := v.Genesis.Constants.Window
	status := &api.WatcherStatus{
		Height: w.height, Epoch: w.epoch, ConfirmedEpoch: w.confirmed, Ready: true, Version: daemon.Version(),
		Agrees: !w.diverged && (w.leads || w.heard.IsZero()), FalseClaims: uint32(w.falseClaims), TicksLeft: window - min(w.falseTotal, window),
		MovesDue: uint32(w.onOffer + w.pending), MovesInFlight: uint32(w.onOffer), MovesPending: uint32(w.pending),
		MovesSent: v.sent.Load(), MovesMissed: v.missed.Load(),
		RecoveredHeight: v.recoveredAt.Load(), ReplayedEpochs: v.replays.highest(),
	}
	status.Alarm, _ = v.alarm.Get()
	if err := v.readiness(w); err != nil {
		status.Ready, status.Why = false, err.Error()
	}
	if v.Secret != nil {
		status.Key = chain.KeyOf(v.Secret).String()
	}
	if w.span != nil {
		status.Span = w.span.String()
	}
	if progress, _ := v.progress.Get(); w.caughtUp || w.span != nil {
		status.Rebuild = 1
	} else if progress != nil {
		status.Rebuild = progress()
	}
	return status
}

// Rebuilding says what keeps the validator from its first moves, if anything
// does, and how much of that is done.
func (v *Validator) Rebuilding() (label string, share float64) {
	if w, _ := v.view.Get(); w.caughtUp || w.diverged {
		return "", 1
	}
	status := v.Status()
	return status.Why, status.Rebuild
}
