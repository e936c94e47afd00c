package partstore

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/door"
	"github.com/kestrel-bridge/kestrel/internal/parts"
)

// Seats share the rate at which a replica sends parts, parts.ServingRate. They
// take turns at it. A turn buys the same number of bytes for each seat, however
// many connections that has, and is over before anything is written to a socket.
// So each seat is sure of an equal share, whatever the others do.
//
// A seat may download a whole state from each replica at that rate, though a
// recovery takes only a share from each. The allowance comes back in refillTime.
// Seats that have used theirs take turns at the lower spareRate as well. So a
// flood that lasts costs the replica little, and leaves most of the rate free.
const (
	leastBurst = 32 // turns
	refillTime = 10 * time.Minute
	spareRate  = parts.ServingRate / 8

	// A validator asks what a replica lacks up to four times a second, and
	// downloads the largest state in 128 calls.
	callRate, callBurst = 8, 256
	// Uploads that end in a false part, or in one that someone else sent first.
	wasteRate, wasteBurst = 1, 32
)

// allowances is safe for concurrent use.
type allowances struct {
	store          *Store
	serving, spare *rate.Limiter // each grants in the order of asking

	mu          sync.Mutex
	seats       map[chain.Key]*allowance // those that have called within refillTime
	connections map[string]*connection   // by far address, those that have a call
}

// allowance is one seat's.
type allowance struct {
	calls, waste *rate.Limiter
	used         time.Time // allowances.mu guards it

	// turn is held by the seat's one download that waits for a part, and guards the rest.
	turn      chan struct{}
	downloads *rate.Limiter // of turns
	credit    int           // bytes that are left of the last turn
}

type connection struct {
	busy  chan struct{}
	calls int // allowances.mu guards it
}

func newAllowances(s *Store) *allowances {
	return &allowances{
		store: s, serving: rate.NewLimiter(parts.ServingRate, parts.ServingRate/32), spare: rate.NewLimiter(spareRate, spareRate/8),
		seats: map[chain.Key]*allowance{}, connections: map[string]*connection{},
	}
}

func (a *allowances) of(ctx context.Context) *allowance {
	key, _ := door.SeatOf(ctx)
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	seat := a.seats[key]
	if seat == nil {
		maps.DeleteFunc(a.seats, func(_ chain.Key, old *allowance) bool { return now.Sub(old.used) > refillTime })
		seat = &allowance{
			calls: rate.NewLimiter(callRate, callBurst), waste: rate.NewLimiter(wasteRate, wasteBurst),
			turn: make(chan struct{}, 1), downloads: new(rate.Limiter),
		}
		a.seats[key] = seat
	}
	seat.used = now
	return seat
}

// admit lets each connection make one call at a time, which bounds the memory
// that a seat can hold to a part for each of its connections. The limit is not
// the seat's, or a call on a dead connection would block its restarted validator.
func (a *allowances) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		busy := a.countCall(r.RemoteAddr, +1)
		defer a.countCall(r.RemoteAddr, -1)
		err := holding(r.Context(), busy, func() error {
			err := a.of(r.Context()).calls.Wait(r.Context())
			if err == nil {
				next.ServeHTTP(w, r)
			}
			return err
		})
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (a *allowances) countCall(addr string, change int) (busy chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.connections[addr]
	if c == nil {
		c = &connection{busy: make(chan struct{}, 1)}
		a.connections[addr] = c
	}
	if c.calls += change; c.calls == 0 {
		delete(a.connections, addr)
	}
	return c.busy
}

// holding calls f once it has the one place in a channel.
func holding(ctx context.Context, place chan struct{}, f func() error) error {
	select {
	case place <- struct{}{}:
		defer func() { <-place }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitDownload returns when the caller's seat may be sent a part of some size.
func (a *allowances) awaitDownload(ctx context.Context, size int) error {
	seat, cost := a.of(ctx), size+parts.ServingOverhead
	return holding(ctx, seat.turn, func() error {
		for ; seat.credit < cost; seat.credit += parts.Span {
			a.takeTurn(seat)
		}
		seat.credit -= cost
		return nil
	})
}

// takeTurn cannot be cut short, or a seat could hang up and queue a second time.
// It takes a second or so at most, since each seat has one place in each queue.
func (a *allowances) takeTurn(seat *allowance) {
	// A state that has grown by much renews the allowance, since the seat may need all of it.
	if need := max(leastBurst, a.store.largest()/parts.Span); need > seat.downloads.Burst() {
		burst := need + need/8
		seat.downloads = rate.NewLimiter(rate.Limit(float64(burst)/refillTime.Seconds()), burst)
	}
	if !seat.downloads.Allow() {
		time.Sleep(a.spare.Reserve().Delay())
	}
	time.Sleep(a.serving.Reserve().Delay())
}

// awaitUpload returns when the caller's seat has paid for its useless uploads.
func (a *allowances) awaitUpload(ctx context.Context) error { return a.of(ctx).waste.WaitN(ctx, 0) }

func (a *allowances) chargeWaste(ctx context.Context) { a.of(ctx).waste.Reserve() }
