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

// Seats share one thing: the rate at which a replica sends parts, which is
// parts.ServingRate. They take turns at it, one part for each seat however many
// connections that has, and a turn is over before the part is written to the
// socket. So each seat is sure of an equal share, whatever the others do.
//
// Everything else is an allowance of the seat's own, which no other can use up.
// A seat may download a whole state from each replica at once, and another every
// refillTime, though a recovery takes only a share from each. Seats that download
// without end soon have only the refill, and leave most of the rate to the others.
const (
	leastBurst = 256 // parts; those of a small state are short, and cost little
	refillTime = 3 * time.Minute

	// A validator asks what a replica lacks up to four times a second, and
	// downloads the largest state in 128 calls.
	callRate, callBurst = 8, 256
	// Uploads that end in a false part, or in one that someone else sent first.
	wasteRate, wasteBurst = 1, 32
)

// allowances is safe for concurrent use.
type allowances struct {
	store   *Store
	serving *rate.Limiter // it grants in the order of asking

	mu          sync.Mutex
	seats       map[chain.Key]*allowance // those that have called within refillTime
	connections map[string]*connection   // by far address, those that have a call
}

type allowance struct {
	calls, downloads, waste *rate.Limiter
	turn                    chan struct{} // held by the seat's one download that waits for a part
	used                    time.Time     // allowances.mu guards it
}

type connection struct {
	busy  chan struct{}
	calls int // allowances.mu guards it
}

func newAllowances(s *Store) *allowances {
	return &allowances{
		store: s, serving: rate.NewLimiter(parts.ServingRate, parts.ServingRate/32),
		seats: map[chain.Key]*allowance{}, connections: map[string]*connection{},
	}
}

func (a *allowances) of(ctx context.Context) *allowance {
	key, _ := door.SeatOf(ctx)
	now, burst := time.Now(), max(leastBurst, a.store.largest())
	refill := rate.Limit(float64(burst) / refillTime.Seconds())
	a.mu.Lock()
	defer a.mu.Unlock()
	seat := a.seats[key]
	if seat == nil {
		maps.DeleteFunc(a.seats, func(_ chain.Key, old *allowance) bool { return now.Sub(old.used) > refillTime })
		seat = &allowance{
			calls: rate.NewLimiter(callRate, callBurst), waste: rate.NewLimiter(wasteRate, wasteBurst),
			turn: make(chan struct{}, 1), downloads: rate.NewLimiter(refill, burst),
		}
		a.seats[key] = seat
	}
	if seat.used = now; burst > seat.downloads.Burst() {
		// The state has grown, and the seat may need all of it at once.
		seat.downloads = rate.NewLimiter(refill, burst)
	}
	snapshot := *seat
	return &snapshot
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

// awaitDownload returns when the caller's seat may be sent one more part.
func (a *allowances) awaitDownload(ctx context.Context) error {
	seat := a.of(ctx)
	return holding(ctx, seat.turn, func() error {
		if err := seat.downloads.Wait(ctx); err != nil {
			return err
		}
		// A caller that hangs up must not free its seat to queue a second time.
		return a.serving.Wait(context.WithoutCancel(ctx))
	})
}

// awaitUpload returns when the caller's seat has paid for its useless uploads.
func (a *allowances) awaitUpload(ctx context.Context) error { return a.of(ctx).waste.WaitN(ctx, 0) }

func (a *allowances) chargeWaste(ctx context.Context) { a.of(ctx).waste.Reserve() }
