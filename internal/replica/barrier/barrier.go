// Package barrier keeps a replica from giving an old answer as if it were current.
//
// A replica cannot tell by waiting whether it is cut off, or whether nothing is
// happening. So several times a block it passes a read barrier: it has its leader
// confirm with a majority how far the log is committed, and applies it that far.
// It serves clients only while those barriers succeed.
package barrier

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Log is the replicated log, as a [consensus.Member] gives it.
type Log interface {
	Barrier(context.Context) error
	Status() consensus.Status
}

// Reader passes the barriers. It is safe for concurrent use.
type Reader struct {
	// GateOpen says that the boot gate has opened. Until its owner sets it, every call fails at once.
	GateOpen atomic.Bool

	member      Log
	applied     *applied.Chain
	blockTime   time.Duration
	log         *slog.Logger
	lastBarrier wait.Latest[lastBarrier]

	// The barriers are numbered, so that one can serve every call that came
	// before it began. Thousands of calls then never contend with the log.
	wanted         chan struct{}
	begun          atomic.Uint64
	passed, failed wait.Latest[uint64]
}

// New makes a reader, which passes no barrier until it is run.
func New(member Log, chain *applied.Chain, blockTime time.Duration, log *slog.Logger) *Reader {
	return &Reader{member: member, applied: chain, blockTime: blockTime, log: log, wanted: make(chan struct{}, 1)}
}

// Serving is false while a barrier is overdue. The channel is closed when that begins, and several times in a block otherwise.
func (r *Reader) Serving() (bool, <-chan struct{}) {
	last, checked := r.lastBarrier.Get()
	return !last.lost(), checked
}

// HasPassed reports whether any barrier has passed since the start.
func (r *Reader) HasPassed() bool {
	number, _ := r.passed.Get()
	return number > 0
}

// Failed returns a channel that is closed when a barrier next fails.
func (r *Reader) Failed() <-chan struct{} {
	_, next := r.failed.Get()
	return next
}

// lastBarrier is when such a barrier last passed, or zero once one is overdue.
type lastBarrier struct{ at time.Time }

func (last lastBarrier) lost() bool { return last.at.IsZero() }

// barrierTimeout is how long a barrier may take before clients are sent elsewhere.
func (r *Reader) barrierTimeout() time.Duration { return max(r.blockTime*3/4, 500*time.Millisecond) }

// CallTimeout is how long a call waits for a replica whose barriers fail. It
// covers an election, for callers that know no other replica.
func (r *Reader) CallTimeout() time.Duration { return max(2*r.blockTime, 4*time.Second) }

// Run passes one barrier after another: at once for the calls that
// wait, and otherwise at the pace of heartbeats.
func (r *Reader) Run(ctx context.Context) error {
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
		case <-r.wanted:
			announce = false
		case <-ctx.Done():
			return nil
		}
	}
}

// passBarrier reports whether a barrier passed in time. One that passes late
// still frees the calls that waited for it.
func (r *Reader) passBarrier(ctx context.Context) bool {
	late := time.AfterFunc(r.barrierTimeout(), func() {
		if last, _ := r.lastBarrier.Get(); !last.lost() {
			r.log.Warn("not serving", "why", r.whyNot())
			r.lastBarrier.Set(lastBarrier{})
		}
	})
	defer late.Stop()
	ctx, cancel := context.WithTimeout(ctx, r.CallTimeout())
	defer cancel()
	number := r.begun.Add(1)
	if r.member.Barrier(ctx) != nil {
		r.failed.Set(number)
		return false
	}
	r.passed.Set(number)
	return late.Stop()
}

// InTouch is nil if a barrier has passed lately. Otherwise it says why none has.
func (r *Reader) InTouch() error {
	// The age matters to a process that has just been paused.
	if last, _ := r.lastBarrier.Get(); time.Since(last.at) > 2*r.barrierTimeout() {
		return errors.New(r.whyNot())
	}
	return nil
}

func (r *Reader) whyNot() string {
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

// Unavailable tells a client why the replica does not serve.
func (r *Reader) Unavailable() error {
	return connect.NewError(connect.CodeUnavailable, errors.New(r.whyNot()))
}

// Barrier returns once the ledger holds every block that was committed before the call.
func (r *Reader) Barrier(ctx context.Context) error {
	if !r.GateOpen.Load() {
		return r.Unavailable()
	}
	ctx, cancel := context.WithTimeout(ctx, r.CallTimeout())
	defer cancel()
	next := r.begun.Load() + 1
	wait.Wake(r.wanted)
	passed := func(number uint64) bool { return number >= next }
	if daemon.Aside(ctx, func() error { return r.passed.Await(ctx, passed) }) != nil {
		return r.Unavailable()
	}
	return nil
}

// Read calls look with a ledger that holds every block committed before the
// call, and returns once the archive holds them too. No block is applied
// during look, so it must not wait for the disk.
func (r *Reader) Read(ctx context.Context, look func(*ledger.Ledger)) error {
	if err := r.Barrier(ctx); err != nil {
		return err
	}
	return r.Reach(ctx, r.applied.Look(look))
}

// Reach waits for a block that is known to be committed. It gives up like a barrier, since the
// replica may be cut off before it hears of that block, or its disk may hang.
func (r *Reader) Reach(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, r.CallTimeout())
	defer cancel()
	if r.applied.Reach(ctx, height) != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the replica has fallen behind its leader, or its disk hangs"))
	}
	return nil
}
