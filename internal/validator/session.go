package validator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// errFellBehind ends a session that was still executing an epoch when others had
// it confirmed. Its history is then of no use, and the state is cheaper to get.
var errFellBehind = errors.New("an epoch was confirmed before it was executed here")

// session is one attempt to follow the ledger. It starts with a survey, and ends
// at the first error, after which Run starts another.
//
// Only its loop touches the mirror and the agenda, and the loop never waits for
// anything but the next event. Other goroutines do the slow work, and hand it what
// they found with runOnLoop.
type session struct {
	*Validator
	ctx   context.Context
	end   context.CancelCauseFunc
	tasks sync.WaitGroup

	events    chan func()
	inboxes   wait.Latest[inboxes]
	recovered chan struct{} // closed once every move that was due has been sent

	// Only the loop uses the rest.
	mirror    *mirror
	heard     time.Time      // when the last block arrived
	state     *machine.State // after the last confirmed epoch; nil until restored
	truth     *truth         // of the epoch under dispute; nil until derived
	outboxes  map[uint64]outbox
	agenda    strategy.Agenda
	offered   offered
	unoffered int // answers that have been worked out since the last offer
	lastOffer time.Time
	caughtUp  bool // recovered is closed
	diverged  bool // the confirmed state is false
	liesNoted int
}

// runSession follows the ledger until ctx ends or something goes wrong.
func (v *Validator) runSession(ctx context.Context) error {
	survey, err := v.Ledger.Survey(ctx)
	if err != nil {
		return fmt.Errorf("asking how the ledger stands: %w", err)
	}
	if survey.Chain != v.chain {
		return fmt.Errorf("%w: the replicas keep chain %s, but it is of chain %s", errBadGenesis, survey.Chain, v.chain)
	}
	s := &session{
		Validator: v, events: make(chan func(), 4*v.Cores), recovered: make(chan struct{}),
		mirror: newMirror(v.Genesis.Constants, survey), heard: time.Now(), outboxes: map[uint64]outbox{},
	}
	s.ctx, s.end = context.WithCancelCause(ctx)
	defer func() {
		if s.caughtUp {
			v.replays.restart()
		}
	}()
	defer s.tasks.Wait()
	defer s.end(nil)
	defer v.view.Set(view{height: survey.Height})
	if v.Seat != nil {
		defer v.Seat.Owe(0, nil)
	}
	v.Log.Info("following the ledger", "height", survey.Height, "confirmed_epoch", s.mirror.confirmed(), "disputed", survey.Game != nil)

	p := s.position()
	s.store.moveTo(p)
	s.inboxes.Set(s.mirror.inboxes)
	s.spawn(func() error { return s.execute(s.ctx, p) })
	blocks := make(chan *chain.Block, 8)
	s.spawn(func() error { return s.follow(survey.Height+1, blocks) })
	s.publish()
	return s.loop(blocks)
}

// spawn runs a task whose failure ends the session.
func (s *session) spawn(task func() error) {
	s.tasks.Go(func() {
		if err := task(); errors.Is(err, ErrFalseConfirmed) {
			s.runAndReplan(func() { s.diverge(err) })
		} else if err != nil {
			s.end(err)
		}
	})
}

// runAndReplan has the loop call a function, and then draw up the agenda afresh.
func (s *session) runAndReplan(event func()) {
	s.runOnLoop(func() {
		event()
		s.plan()
		s.publish()
	})
}

// runOnLoop has the loop call a function.
func (s *session) runOnLoop(event func()) {
	select {
	case s.events <- event:
	case <-s.ctx.Done():
	}
}

func (s *session) follow(from uint64, blocks chan<- *chain.Block) error {
	for b, err := range s.Ledger.Follow(s.ctx, from) {
		if err != nil {
			return fmt.Errorf("following the ledger: %w", err)
		}
		select {
		case blocks <- b:
		case <-s.ctx.Done():
		}
	}
	return nil
}

func (s *session) loop(blocks <-chan *chain.Block) error {
	// While moves are being worked out, those that are ready are offered at this pace.
	pace := time.Duration(s.Genesis.Constants.BlockTime) / 16
	pacer := time.NewTimer(pace)
	defer pacer.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case b := <-blocks:
			if err := s.advance(b, blocks); err != nil {
				return err
			}
		case event := <-s.events:
			event()
		case <-pacer.C:
		}
		s.work()
		if s.unoffered == 0 {
			continue
		}
		if wait := pace - time.Since(s.lastOffer); s.agenda.Working() > 0 && wait > 0 {
			pacer.Reset(wait)
		} else {
			s.offer()
			s.publish()
		}
	}
}

// advance takes a block and all that are waiting behind it, and then plans.
func (s *session) advance(b *chain.Block, blocks <-chan *chain.Block) error {
	for {
		if err := s.apply(b); err != nil {
			return err
		}
		if len(blocks) == 0 {
			break
		}
		b = <-blocks
	}
	s.heard = time.Now()
	s.inboxes.Set(s.mirror.inboxes)
	s.plan()
	if b.Outcome.Tick {
		s.noteMissed()
	}
	s.publish()
	return nil
}

func (s *session) apply(b *chain.Block) error {
	if err := s.mirror.follow(b); err != nil {
		return err
	}
	if c := b.Outcome.Confirmed; c != nil {
		if err := s.confirm(*c, b.Height); err != nil {
			return err
		}
	}
	held := len(s.outboxes)
	maps.DeleteFunc(s.outboxes, func(epoch uint64, _ outbox) bool { return s.mirror.unpaid[epoch] == nil })
	if b.Outcome.Confirmed != nil || len(s.outboxes) < held {
		s.store.moveTo(s.position())
	}
	return nil
}

func (s *session) position() position {
	return position{s.mirror.confirmed(), s.mirror.unpaidEpochs()}
}

func (s *session) confirm(c chain.Confirmation, height uint64) error {
	t := s.truth
	s.truth, s.liesNoted = nil, 0
	switch {
	case s.diverged:
		return nil
	case t == nil:
		return errFellBehind
	case c.End != t.claim.End:
		s.diverge(falseEnd(c, t.claim.End))
		return nil
	case c.Span != t.claim.Span:
		s.raiseAlarm(fmt.Errorf("%w: epoch %d ends in the true state, but %s claimed a false history", ErrFalseConfirmed, c.Epoch, c.Claimant))
	default:
		s.Log.Info("the true claim is confirmed", "epoch", c.Epoch, "height", height, "pages", len(t.outbox))
	}
	s.state, s.outboxes[c.Epoch] = t.end, t.outbox
	return nil
}

// diverge gives up every epoch from a false one on. The ledger goes on from a
// state that no execution leads to, so there is no true claim left to make.
func (s *session) diverge(err error) {
	if !s.diverged {
		s.diverged, s.state, s.truth = true, nil, nil
		s.raiseAlarm(err)
	}
}

func (v *Validator) raiseAlarm(err error) {
	v.Log.Error("ALARM: the bridge's promises no longer hold; see the runbook", "error", err)
	v.alarm.Set(err.Error())
}
