package daemon

import (
	"context"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Rota runs work that is too long for a turn, one piece at a time. The next piece is that of the host that was served
// longest ago, so a host waits for each other host once at most, however many connections those have. All callers
// that the port does not time count as one host. The zero value is ready to use.
type Rota struct {
	mu      sync.Mutex
	busy    bool
	waiting []*rotaPlace                  // in the order of their arrival; the port's places bound them
	served  *simplelru.LRU[*host, uint64] // the number of each host's last piece
	pieces  uint64
}

type rotaPlace struct {
	host    *host
	granted chan struct{}
}

// Do waits for the caller's place, and then runs work. Call it within Aside.
func (r *Rota) Do(ctx context.Context, work func() error) error {
	place := &rotaPlace{granted: make(chan struct{})}
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		place.host = c.caller.host // It never changes.
	}
	r.change(func() { r.waiting = append(r.waiting, place) })
	defer r.change(func() {
		if i := slices.Index(r.waiting, place); i >= 0 {
			r.waiting = slices.Delete(r.waiting, i, i+1)
		} else {
			r.busy = false
		}
	})
	select {
	case <-place.granted:
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// change makes a change, and then lets the next piece begin if none is running.
func (r *Rota) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if do(); r.busy || len(r.waiting) == 0 {
		return
	}
	if r.served == nil {
		r.served, _ = simplelru.NewLRU[*host, uint64](maxHosts, nil) // Only a size below 1 is refused.
	}
	next, least := 0, r.pieces+1
	for i, place := range r.waiting {
		if last, _ := r.served.Peek(place.host); last < least {
			next, least = i, last
		}
	}
	r.busy, r.pieces = true, r.pieces+1
	r.served.Add(r.waiting[next].host, r.pieces)
	close(r.waiting[next].granted)
	r.waiting = slices.Delete(r.waiting, next, next+1)
}
