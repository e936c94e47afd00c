package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A replica cannot tell by waiting whether it is cut off, or whether nothing is
// happening. So several times a block it passes a read barrier: it has its leader
// confirm with a majority how far the log is committed, and applies it that far.
// It serves clients only while those barriers succeed.

// lastBarrier is when such a barrier last passed, or zero once one is overdue.
type lastBarrier struct{ at time.Time }

func (last lastBarrier) lost() bool { return last.at.IsZero() }

// barrierTimeout is how long a barrier may take before clients are sent elsewhere.
func (r *Replica) barrierTimeout() time.Duration { return max(r.blockTime*3/4, 500*time.Millisecond) }

// callTimeout is how long a call waits for a replica whose barriers fail. It
// covers an election, for callers that know no other replica.
func (r *Replica) callTimeout() time.Duration { return max(2*r.blockTime, 4*time.Second) }

// keepPassingBarriers passes one barrier after another: at once for the calls that
// wait, and otherwise at the pace of heartbeats.
func (r *Replica) keepPassingBarriers(ctx context.Context) error {
	beat := time.NewTicker(r.barrierTimeout() / 6)
	defer beat.Stop()
	for announce := true; ; {
		if r.passBarrier(ctx) {
			if last, _ := r.lastBarrier.Get(); last.lost() {
				r.log.Info("serving", "height", r.applied.Height())
				announce = true
			}
			if announce {
				r.lastBarrier.Set(lastBarrier{time.Now()})
			}
		}
		select {
		case <-beat.C:
			announce = true
		case <-r.barriers.wanted:
			announce = false
		case <-ctx.Done():
			return nil
		}
	}
}

// passBarrier reports whether a barrier passed in time. One that passes late
// still frees the calls that waited for it.
func (r *Replica) passBarrier(ctx context.Context) bool {
	late := time.AfterFunc(r.barrierTimeout(), func() {
		if last, _ := r.lastBarrier.Get(); !last.lost() {
			r.log.Warn("not serving", "why", r.whyNot())
			r.lastBarrier.Set(lastBarrier{})
		}
	})
	defer late.Stop()
	ctx, cancel := context.WithTimeout(ctx, r.callTimeout())
	defer cancel()
	number := r.barriers.begun.Add(1)
	if r.member.Barrier(ctx) != nil {
		r.barriers.failed.Set(number)
		return false
	}
	r.barriers.passed.Set(number)
	return late.Stop()
}

// inTouch is nil if a barrier has passed lately. Otherwise it says why none has.
func (r *Replica) inTouch() error {
	// The age matters to a process that has just been paused.
	if last, _ := r.lastBarrier.Get(); time.Since(last.at) > 2*r.barrierTimeout() {
		return errors.New(r.whyNot())
	}
	return nil
}

func (r *Replica) whyNot() string {
	switch status := r.member.Status(); {
	case status.Hang != nil:
		return "the replica's disk hangs: " + status.Hang.Error()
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

// barriers numbers the barriers, so that one can serve every call that came
// before it began. Thousands of calls then never contend with the log.
type barriers struct {
	wanted chan struct{}
	begun  atomic.Uint64
	passed wait.Latest[uint64]
	failed wait.Latest[uint64] // Each failure ends the calls that wait for the leader.
}

// barrier returns once the ledger holds every block that was committed before the call.
func (r *Replica) barrier(ctx context.Context) error {
	b := &r.barriers
	if !r.gateOpen.Load() {
		return r.unavailable()
	}
	ctx, cancel := context.WithTimeout(ctx, r.callTimeout())
	defer cancel()
	next := b.begun.Load() + 1
	wait.Wake(b.wanted)
	passed := func(number uint64) bool { return number >= next }
	if daemon.Aside(ctx, func() error { return b.passed.Await(ctx, passed) }) != nil {
		return r.unavailable()
	}
	return nil
}
