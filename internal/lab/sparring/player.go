package sparring

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// Player is a running validator.
type Player struct {
	*validator.Validator
	// Stop stops it, and returns what its Run returned.
	Stop func() error

	stopped chan struct{}
}

// Start runs a validator.
func Start(ctx context.Context, o validator.Options) *Player {
	ctx, cancel := context.WithCancel(ctx)
	p := &Player{Validator: validator.New(o), stopped: make(chan struct{})}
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

// AwaitReady waits until the validator says that it is ready.
func (p *Player) AwaitReady(ctx context.Context) error {
	for p.Ready() != nil {
		select {
		case <-time.After(time.Millisecond):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), p.Ready())
		case <-p.stopped:
			return errors.Join(errors.New("the validator stopped"), p.Stop())
		}
	}
	return nil
}
