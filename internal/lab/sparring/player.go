package sparring

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// Player is a running validator.
type Player struct {
	*validator.Validator
	// Stop stops it, and returns what its Run returned.
	Stop func() error

	ledger  *Ledger
	stopped chan struct{}
}

// Start runs a validator. Its options' Ledger must lead to l.
func (l *Ledger) Start(ctx context.Context, o validator.Options) *Player {
	ctx, cancel := context.WithCancel(ctx)
	if o.Secret != nil && o.Seat == nil {
		o.Seat = l.Seat(chain.KeyOf(o.Secret))
	}
	p := &Player{Validator: validator.New(o), ledger: l, stopped: make(chan struct{})}
	var err error
	go func() {
		defer close(p.stopped)
		err = p.Run(ctx)
	}()
	p.Stop = sync.OnceValue(func() error {
		cancel()
		<-p.stopped
		return err
	})
	return p
}

// Await waits until the validator's status satisfies a condition.
func (p *Player) Await(ctx context.Context, condition func(*api.WatcherStatus) bool) error {
	for pause := 20 * time.Microsecond; !condition(p.Status()); pause = min(2*pause, time.Millisecond) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		case <-p.stopped:
			return errors.Join(errors.New("the validator stopped"), p.Stop())
		}
	}
	return nil
}

// Idle reports whether the validator has seen the last block, and offered all that
// it owes after it.
func (p *Player) Idle(s *api.WatcherStatus) bool {
	disputed := false
	p.ledger.Look(func(rules *ledger.Ledger) { disputed = rules.Game() != nil })
	return s.RecoveredHeight > 0 && s.Rebuild == 1 && s.Height == p.ledger.Height() && (s.Span != "" || !disputed) && s.MovesPending == 0
}

// Settle waits until the validator is idle.
func (p *Player) Settle(ctx context.Context) error { return p.Await(ctx, p.Idle) }
