package replica

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/consensus"
)

// A replica that is cut off looks, from inside, just like a ledger on which
// nothing happens. So it passes a read barrier several times a block, and is
// in touch only while those succeed.

// touch is the result of the latest such barrier.
type touch struct {
	passed bool
	at     time.Time // of the latest that passed
}

func (t touch) lost() bool { return !t.passed }

// touchTimeout is how long a barrier may take before clients are sent elsewhere.
func (r *Replica) touchTimeout() time.Duration { return max(r.blockTime*3/4, 500*time.Millisecond) }

// callTimeout is how long a call waits for a replica that is out of touch. It
// covers an election, for callers that know no other replica.
func (r *Replica) callTimeout() time.Duration { return max(2*r.blockTime, 4*time.Second) }

func (r *Replica) keepInTouch(ctx context.Context) error {
	var t touch
	for ctx.Err() == nil {
		limited, cancel := context.WithTimeout(ctx, r.touchTimeout())
		err := r.node.Barrier(limited)
		cancel()
		switch {
		case err == nil && t.lost():
			r.log.Info("serving", "height", r.state.height())
		case err != nil && !t.lost() && ctx.Err() == nil:
			r.log.Warn("not serving", "why", r.whyNot())
		}
		if t.passed = err == nil; t.passed {
			t.at = time.Now()
		}
		r.touch.set(t)
		if time.Since(t.at) > r.callTimeout() {
			r.lobby.dismiss()
		}
		pause := r.touchTimeout() / 6
		if t.lost() {
			pause = 10 * time.Millisecond
		}
		_ = sleep(ctx, pause) // the loop's condition sees the end
	}
	return nil
}

// ready is nil while the replica is in touch.
func (r *Replica) ready() error {
	// The age matters to a process that has just been paused.
	if t, _ := r.touch.get(); t.lost() || time.Since(t.at) > 2*r.touchTimeout() {
		return errors.New(r.whyNot())
	}
	return nil
}

func (r *Replica) whyNot() string {
	switch status := r.node.Status(); {
	case !status.Open:
		return "the boot gate is shut: " + status.Waiting
	case status.Leader == 0:
		return "the replica knows no leader: an election is under way, or it cannot reach a majority"
	case status.Applied < status.Committed:
		return "the replica is catching up with its leader"
	}
	return "the replica has not lately heard from a majority through its leader"
}

func (r *Replica) unavailable() error {
	return connect.NewError(connect.CodeUnavailable, errors.New(r.whyNot()))
}

// barrier returns once the state holds every block that was committed before the call.
func (r *Replica) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.callTimeout())
	defer cancel()
	switch err := r.node.Barrier(ctx); {
	case errors.Is(err, consensus.ErrStopped):
		return connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		return r.unavailable()
	}
	return nil
}
