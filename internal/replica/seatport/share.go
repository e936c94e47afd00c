package seatport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// quantum is what a share is given at a time: 31 KB of a gigabit link.
	quantum = 250 * time.Microsecond
	// burst is how much unused time a limiter saves up.
	burst = 100 * time.Millisecond
)

// limiter hands out the time of one thing, such as a link or a core. Those who
// wait get a quantum each in turn. So a lone caller has it all, and among 200
// each is sure of a two-hundredth. It favours nobody for having been quiet: the
// liars could be quiet until the honest seat is halfway through a download.
type limiter struct {
	serving chan struct{} // held by the share that is being served

	mu   sync.Mutex
	paid time.Time // when all that was handed out will have passed
}

func newLimiter() *limiter { return &limiter{serving: make(chan struct{}, 1)} }

// spend hands out some time, and returns how far ahead the limiter is.
func (l *limiter) spend(d time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-burst); l.paid.Before(earliest) {
		l.paid = earliest
	}
	l.paid = l.paid.Add(d)
	return l.paid.Sub(now)
}

// share is one holder's place at a limiter.
type share struct {
	limiter *limiter
	paying  chan struct{} // held by the one call that pays, and guards credit
	credit  time.Duration
	owed    atomic.Int64 // for work that is done, to be paid with the next
	quanta  atomic.Int64 // that it has been given
}

// given is all the time that the holder has had so far.
func (s *share) given() time.Duration { return time.Duration(s.quanta.Load()) * quantum }

func (l *limiter) share() *share { return &share{limiter: l, paying: make(chan struct{}, 1)} }

// pay waits until the holder has been given price. A debt outlasts a call that gives up.
func (s *share) pay(ctx context.Context, price time.Duration) error {
	return wait.Holding(ctx, s.paying, func() error { return s.charge(ctx, price) })
}

// buy is pay for something that is not done if the call gives up, and so leaves no debt.
// It is for calls that anyone can make in the holder's name.
func (s *share) buy(ctx context.Context, price time.Duration) error {
	return wait.Holding(ctx, s.paying, func() error {
		err := s.charge(ctx, price)
		if err != nil {
			s.credit = min(s.credit+price, 0)
		}
		return err
	})
}

// charge is called with the share's turn.
func (s *share) charge(ctx context.Context, price time.Duration) error {
	for s.credit -= price + time.Duration(s.owed.Swap(0)); s.credit < 0; s.credit += quantum {
		err := wait.Holding(ctx, s.limiter.serving, func() error {
			time.Sleep(s.limiter.spend(quantum))
			return nil
		})
		if err != nil {
			return err
		}
		s.quanta.Add(1)
	}
	return nil
}
