package intake

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A follower's barriers travel on Raft's streams, and its moves on another connection. So it can be
// in touch with its leader and still unable to forward. It is then cut off: it says that it
// is not ready, turns away whoever brings a move, and tells the leader, which counts such followers.

var (
	errCutOff        = errors.New("the replica hears its leader, but cannot forward moves to it")
	errLeaderRefused = errors.New("the leader takes no moves now")
)

// retryPause spaces the attempts to reach one leader.
const retryPause = 20 * time.Millisecond

// trouble judges a follower's attempts to forward to one leader. It reads no clock.
type trouble struct {
	// patience is how long the attempts may fail. It outlasts the election that follows a leader's death.
	patience time.Duration
	since    time.Time // Every attempt has failed since then. It is zero if the last did not.
	cutOff   bool
}

// proof is how long a stream must last to show that it works. One that loses all but its first bytes ends sooner.
func (t *trouble) proof() time.Duration { return 2 * t.patience }

func (t *trouble) proved() { t.since, t.cutOff = time.Time{}, false }

// ended takes the error that ended an attempt.
func (t *trouble) ended(err error, now time.Time) {
	switch {
	case errors.Is(err, errLeaderRefused): // The leader has answered, so the path is not at fault.
		t.since = time.Time{}
	case t.since.IsZero():
		t.since = now
	case now.Sub(t.since) >= t.patience:
		t.cutOff = true
	}
}

// keepForwarding opens one stream after another to a view's leader, until ctx ends.
func (in *Service) keepForwarding(ctx context.Context, view consensus.View) {
	t := trouble{patience: in.Member.Patience()}
	var offered route
	offer := func(arrivals chan<- *leader.Pending) {
		if t.cutOff {
			arrivals = nil
		}
		// Each change wakes every call that waits, so an attempt that reaches no leader makes none.
		if next := (route{arrivals: arrivals, cutOff: t.cutOff}); next != offered {
			offered = next
			in.route.Set(next)
		}
		in.Member.SetForwarding(view.Term, !t.cutOff)
	}
	for ; ctx.Err() == nil; wait.For(ctx, retryPause) {
		f, wasCutOff := newForwarder(), t.cutOff
		offer(nil)
		attempt, end := context.WithCancel(ctx)
		var proving sync.WaitGroup
		proving.Go(func() {
			select {
			case <-f.opened:
				offer(f.arrivals)
			case <-attempt.Done():
			}
			if wait.For(attempt, t.proof()) {
				t.proved()
				if wasCutOff {
					in.Log.Info("forwarding again", "leader", view.Leader)
					offer(f.arrivals)
				}
			}
		})
		err := f.run(attempt, in.Member.Peers().Client, view.Leader.URL())
		end()
		proving.Wait()
		if ctx.Err() != nil {
			return
		}
		in.Log.Debug("the way to the leader closed", "leader", view.Leader, "term", view.Term, "error", err)
		t.ended(err, time.Now())
		if t.cutOff && !wasCutOff {
			in.Log.Warn("not serving", "why", errCutOff, "error", err)
		}
		offer(nil)
	}
}

// Ready is nil if the replica can do all that a client may ask of it. Otherwise it says why not.
func (in *Service) Ready() error {
	if err := in.Reads.InTouch(); err != nil {
		return err
	}
	if to, _ := in.route.Get(); to.cutOff {
		return errCutOff
	}
	return nil
}
