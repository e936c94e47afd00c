package intake

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var errNoBarrier = errors.New("the replica has lost touch with its leader")

// linger is how long a call that answers early waits after a decision for the others of the same block.
const linger = 50 * time.Millisecond

// flight is the items of one call that go to the leader. They go to each leader in turn until they are decided.
type flight struct {
	in    *Service
	items []*item

	to       route
	replaced <-chan struct{}
	next     int // The items before this one have gone by that route, or are decided.

	// Any goroutine may add a decision. The first on each item counts.
	decisions []atomic.Pointer[leader.Decision]
	made      atomic.Int64
	news      chan struct{} // It is woken by each decision,
	all       chan struct{} // and this is closed by the last.
}

func (in *Service) newFlight(items []*item) *flight {
	f := &flight{in: in, items: items, decisions: make([]atomic.Pointer[leader.Decision], len(items)), news: make(chan struct{}, 1), all: make(chan struct{})}
	f.to, f.replaced = in.route.Get()
	return f
}

func (f *flight) add(i int, d leader.Decision) {
	if !f.decisions[i].CompareAndSwap(nil, &d) {
		return
	}
	if f.made.Add(1) == int64(len(f.items)) {
		close(f.all)
	} else {
		wait.Wake(f.news)
	}
}

// firstOpen is the first item from i on that has no decision, or else their number.
func (f *flight) firstOpen(i int) int {
	for i < len(f.items) && f.decisions[i].Load() != nil {
		i++
	}
	return i
}

// await returns once all the items are decided, or, if early is set, once there is news. It gives each item its decision so far.
// It gives up when a barrier fails, so that the caller tries another replica.
func (f *flight) await(ctx context.Context, early bool) error {
	if len(f.items) == 0 {
		return nil
	}
	if err := daemon.Park(ctx, heldBy(f.items), func() error { return f.sendAndWait(ctx, early) }); err != nil {
		return err
	}
	for i, it := range f.items {
		if d := f.decisions[i].Load(); d != nil && !it.decided {
			it.Decision, it.decided = *d, true
		}
	}
	return nil
}

func (f *flight) sendAndWait(ctx context.Context, early bool) error {
	failed := f.in.Reads.Failed()
	var news <-chan struct{}
	var lingered <-chan time.Time
	if early {
		news = f.news
	}
	for !f.to.cutOff {
		var arrivals chan<- *leader.Pending
		var p *leader.Pending
		i := f.firstOpen(f.next)
		if i < len(f.items) {
			arrivals, p = f.to.arrivals, leader.NewPending(f.items[i].Submission, func(d leader.Decision) { f.add(i, d) })
		}
		select {
		case arrivals <- p:
			f.items[i].copies++
			f.next = i + 1
		case <-f.replaced:
			if f.next = f.firstOpen(0); f.next == len(f.items) {
				return nil
			}
			f.to, f.replaced = f.in.route.Get()
		case <-f.all:
			return nil
		case <-news:
			news, lingered = nil, time.After(linger)
		case <-lingered:
			return nil
		case <-failed:
			return errNoBarrier
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errCutOff
}

// itemBytes is about what an item holds while it waits, besides its envelope.
const itemBytes = 1 << 10

// heldBy adds the copy of each deployment's image that was decoded from its envelope.
func heldBy(items []*item) (bytes int) {
	for _, f := range items {
		deployment, _ := f.Entries[0].Move.(chain.Deploy)
		bytes += itemBytes + len(deployment.Image)
	}
	return bytes
}
