package seatport

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// The market has a tenth of the reference's seats and of its link, so each seat has the reference's share.
const (
	marketSeats = 20
	marketLink  = chain.LinkRate / 10
	marketSweep = 20 * time.Millisecond
	marketShare = marketLink * seatwire.DownloadPercent / 100 / marketSeats
)

// path is how one lender and the way to it behave.
type path struct {
	trip   time.Duration // Each order takes this long to come back as a piece.
	behind bool          // The lender borrows the part in turn, from the first.
	wrong  bool          // The lender has other bytes under the part's name.
	forges bool          // It lists the right pieces, and sends others.
}

// plight is a case for a borrower. Seat 0 is honest, and the others borrow as fast as they can.
type plight struct {
	paths  []path // The other peers are silent.
	pulse  bool   // The liars use up their shares at the lenders, and all stop together once a second.
	redial bool   // The liars give each part up after a moment.
}

// market runs the lenders' loops and the borrower's gathering on a simulated clock.
type market struct {
	plight
	ctx     context.Context
	running sync.WaitGroup
	start   time.Time
	id      parts.ID
	packed  []byte

	mu      sync.Mutex
	drained time.Time     // All that has been sent to the borrower has crossed its link by then.
	queue   time.Duration // This is the longest that anything has waited for that link.
}

func (m *market) newLender(way path) *Port {
	packed := m.packed
	if way.wrong {
		packed = slices.Clone(packed)
		slices.Reverse(packed)
	}
	p := &Port{orders: make(chan func(*loop)), stopped: make(chan struct{})}
	p.Peers, p.LinkRate, p.Constants.Seats = 4, marketLink, marketSeats
	p.ReadPart = func(parts.ID) ([]byte, bool) { return packed, true }
	view := new(View)
	view.Replica, view.Wanting = 1, true
	p.told.Store(view)
	l := &loop{Port: p, rounds: round.New(chain.Reference(), marketLink, nil)}
	for i := range marketSeats {
		l.seats = append(l.seats, &seat{Seat: round.Seat{Key: chain.Key{byte(i)}}})
	}
	m.running.Go(func() {
		defer close(p.stopped)
		for sweeps := time.Tick(marketSweep); m.ctx.Err() == nil; {
			select {
			case order := <-p.orders:
				order(l)
			case <-sweeps:
				for _, s := range l.seats[1:] {
					if m.pulse && time.Since(m.start)%time.Second < 700*time.Millisecond {
						s.allowance = -marketShare / 50
					}
				}
				l.serveDownloads(marketSweep)
			}
		}
	})
	return p
}

func (m *market) call(p *Port, way path, what Loan, measured bool) Lender {
	return func(ctx context.Context) (io.ReadWriteCloser, error) {
		ordersIn, ordersOut := io.Pipe()
		answersIn, answersOut := io.Pipe()
		context.AfterFunc(ctx, func() { _ = errors.Join(ordersIn.Close(), answersIn.Close()) })
		sent := 0
		send := func(data []byte) error {
			sent++
			if sent%2 == 0 { // It is a piece, and crosses the link even if it is no longer wanted.
				if way.trip > time.Minute {
					<-ctx.Done()
					return ctx.Err()
				}
				time.Sleep(way.trip)
				if measured {
					m.cross(len(data))
				}
				if way.forges {
					data = make([]byte, len(data))
				}
			}
			_, err := answersOut.Write(data)
			return err
		}
		m.running.Go(func() {
			defer answersOut.Close()
			if way.trip >= orderPatience/2 || wait.For(ctx, way.trip) { // Whoever slows a path lets its offers through at once.
				_ = p.Lend(ctx, what, Offers(ordersIn, send))
			}
		})
		return struct {
			io.Reader
			io.WriteCloser
		}{answersIn, ordersOut}, nil
	}
}

func (m *market) cross(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	waiting := max(time.Until(m.drained), 0) + time.Duration(bytes)*time.Second/marketLink
	m.drained, m.queue = time.Now().Add(waiting), max(m.queue, waiting)
}

func (m *market) newLenders() (lenders []*Port) {
	for _, way := range m.paths {
		p := m.newLender(way)
		if way.behind {
			first := lenders[0]
			p.ReadPart = func(parts.ID) ([]byte, bool) { return nil, false }
			p.Borrow = func(ctx context.Context, what Loan) []byte {
				what.Askers = []uint8{9, 8}
				return p.Gather(ctx, what, map[uint8]Lender{0: m.call(first, way, what, false)})
			}
		}
		lenders = append(lenders, p)
	}
	return lenders
}

// play returns how much of its share the honest seat got, and the longest queue at the borrower's link.
// As at the port, a part stays in hand until it has been sent on, at the seat's share.
func (c plight) play(t *testing.T) (got float64, queue time.Duration) {
	synctest.Test(t, func(t *testing.T) { got, queue = c.simulate(t) })
	return got, queue
}

func (c plight) simulate(t *testing.T) (got float64, queue time.Duration) {
	const warm, span = 2 * time.Second, 6 * time.Second
	ctx, cancel := context.WithCancel(t.Context())
	m := &market{plight: c, ctx: ctx, start: time.Now()}
	m.packed = make([]byte, parts.Span)
	_, _ = rand.NewChaCha8([32]byte{}).Read(m.packed) // It cannot fail.
	m.id = parts.ManifestOf(sha256.Sum256(m.packed))
	lenders, borrower := m.newLenders(), &Port{Config: Config{LinkRate: marketLink}}
	var tabs [marketSeats]tab
	var sent atomic.Int64
	sending := make(chan struct{}, 1)
	for i := range marketSeats * partsInHandIfWanting {
		seat := i / partsInHandIfWanting
		what := Loan{Seat: chain.Key{byte(seat)}, Part: m.id, Askers: []uint8{9}, tab: &tabs[seat]}
		calls := map[uint8]Lender{}
		for n, p := range lenders {
			calls[uint8(n)] = m.call(p, c.paths[n], what, true)
		}
		m.running.Go(func() {
			for ctx.Err() == nil {
				patience := time.Minute
				if seat > 0 && c.redial {
					patience = 300 * time.Millisecond
				}
				loan, giveUp := context.WithTimeout(ctx, patience)
				packed := borrower.Gather(loan, what, calls)
				giveUp()
				if seat > 0 || ctx.Err() != nil {
					continue
				}
				if !slices.Equal(packed, m.packed) {
					t.Errorf("the honest seat got %d bytes that are not the part", len(packed))
					return
				}
				sending <- struct{}{}
				for range len(packed) / 4096 {
					if wait.For(ctx, 4096*time.Second/marketShare) && time.Since(m.start) > warm {
						sent.Add(4096)
					}
				}
				<-sending
			}
		})
	}
	time.Sleep(warm + span)
	cancel()
	m.running.Wait()
	return float64(sent.Load()) / span.Seconds() / marketShare, m.queue
}

var (
	nearby = path{trip: 2 * time.Millisecond}
	held   = path{trip: time.Hour}
)

// A seat is to get nine tenths of what a current follower would give it. A relay fails if the link holds it up for 480 ms.
func TestABorrowerGivesASeatItsShareAndKeepsItsLinkFree(t *testing.T) {
	all := []path{nearby, nearby, nearby, nearby}
	for name, c := range map[string]plight{
		"only one lender answers":       {paths: all[:1]},
		"three send no piece":           {paths: []path{nearby, held, held, held}},
		"one is just too late":          {paths: []path{nearby, {trip: orderPatience + 10*time.Millisecond}}},
		"one is just in time":           {paths: []path{nearby, {trip: orderPatience - 10*time.Millisecond}}},
		"one of three is behind":        {paths: []path{nearby, nearby, {trip: nearby.trip, behind: true}}},
		"liars let go of every lender":  {paths: all, pulse: true},
		"liars give up and start again": {paths: all, redial: true},
	} {
		t.Run(name, func(t *testing.T) {
			got, queue := c.play(t)
			t.Logf("The seat got %.2f of its share, and the longest queue was %v.", got, queue)
			if got < 0.9 || queue > 100*time.Millisecond {
				t.Errorf("the seat got %.2f of its share, and the link had a queue of %v", got, queue)
			}
		})
	}
}

// The sound lender is so far away that each of its pieces is ordered from the other too. It must not be left to rest for that.
func TestALenderThatSendsNothingCannotKeepASlowOneOut(t *testing.T) {
	slow := path{trip: orderPatience + 50*time.Millisecond}
	alone, _ := plight{paths: []path{slow}}.play(t)
	beside, _ := plight{paths: []path{slow, held}}.play(t)
	if alone == 0 || beside < 0.8*alone {
		t.Errorf("the seat got %.2f of its share from the slow lender, and %.2f beside the other", alone, beside)
	}
}

func TestALenderThatHasAPartWrongDoesNotSpoilIt(t *testing.T) {
	for _, other := range []path{{wrong: true}, {forges: true}} {
		if got, _ := (plight{paths: []path{nearby, other}}).play(t); got < 0.5 {
			t.Errorf("beside %+v, the seat got %.2f of its share", other, got)
		}
	}
}

func TestASeatGetsItsShareWhenOneLenderAlsoFeedsAnotherThatIsBehind(t *testing.T) {
	bug := known.Bug(t, 550)
	got, _ := plight{paths: []path{nearby, {trip: nearby.trip, behind: true}}}.play(t)
	if got == 0 {
		t.Fatal("nothing was lent")
	}
	if got < 0.9 {
		bug.Errorf("the seat got %.2f of its share", got)
	}
}
