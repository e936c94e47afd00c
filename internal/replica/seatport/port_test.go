package seatport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull/pulltest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixture is a port on a real socket, with no replica behind it. Every key holds a seat.
type fixture struct {
	*testing.T
	*Port
	ctx       context.Context
	addr      string
	authority chain.Key
	unseated  atomic.Bool
	stall     sync.RWMutex // while it is locked, the port cannot write a Status
}

func newFixture(t *testing.T, blockTime time.Duration) *fixture {
	t.Parallel()
	credentials := must(consensus.NewCredentials(1))[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	f := &fixture{T: t, ctx: ctx, authority: must(credentials.Authority())}
	c := chain.Reference()
	c.BlockTime = chain.Duration(blockTime)
	f.Port = New(Config{
		TLS: must(door.ReplicaTLS(credentials.Cert, credentials.Key)), Authority: f.authority, Constants: c, Rate: 125e6, Log: slog.New(slog.DiscardHandler),
		Status: func() door.Status {
			f.stall.RLock()
			defer f.stall.RUnlock()
			return door.Status{}
		},
		Seated:  func(chain.Key) (uint64, bool) { return 1, !f.unseated.Load() },
		Part:    func(uint64, int) ([]byte, uint32, error) { return make([]byte, 16<<20), 0, nil },
		Barrier: func(context.Context) error { return nil },
	})
	l, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	f.addr = l.Addr().String()
	go func() { served <- f.Serve(ctx, l, http.NotFoundHandler()) }()
	t.Cleanup(func() {
		if cancel(); <-served != nil {
			t.Error("the port failed")
		}
	})
	return f
}

type seatConn struct{ *tls.Conn }

func (f *fixture) dial(seat byte) seatConn {
	secret := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seat}, ed25519.SeedSize))
	conn := must(tls.Dial("tcp", f.addr, must(door.SeatTLS(secret, f.authority, door.Protocol))))
	context.AfterFunc(f.ctx, func() { conn.NetConn().Close() })
	return seatConn{conn}
}

// connect returns once the port has the line.
func (f *fixture) connect(seat byte) seatConn {
	c := f.dial(seat)
	must(await[door.Status](c))
	return c
}

func (c seatConn) send(frames ...door.Frame) { _ = door.Write(c, frames...) }

// await skips frames of other types.
func await[F door.Frame](c seatConn) (want F, err error) {
	for {
		f, err := door.Read(c, door.MaxFromReplica)
		if want, ok := f.(F); ok || err != nil {
			return want, err
		}
	}
}

// built closes its channel once the term's block may be built.
func (f *fixture) built(term *Term) <-chan struct{} {
	built := make(chan struct{})
	go func() {
		if _, err := term.Await(f.ctx, time.Now()); err == nil {
			close(built)
		}
	}()
	return built
}

func (f *fixture) awaitBuilt(term *Term) {
	if _, err := term.Await(f.ctx, time.Now()); err != nil {
		f.Fatal("the block waits for ever")
	}
}

// The offer is in the leader's socket, and the leader cannot write the request
// for far longer than all the seat's time. The test passes whatever the load.
func TestTheBlockWaitsWhileTheLeaderIsTheSlowOne(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, lane := f.connect(0), pulltest.NewLane(8)
	f.stall.Lock()
	term := f.Lead(0, lane)
	// The body goes ahead of its request, so that this side's speed plays no part.
	c.send(door.Join{}, door.Offer{Names: pulltest.Names(0, 2)}, door.Body{Move: pulltest.Good(0)})
	built := f.built(term)
	select {
	case <-built:
		t.Error("the block was built while the leader owed the seat a request")
	case <-time.After(2 * time.Second):
	}
	c.send(door.Body{Number: 1, Move: pulltest.Good(1)})
	f.stall.Unlock()
	<-built
	term.Committed([]byte{7}, nil, pulltest.NewLane(8))
	if got := must(await[door.Receipts](c)); got.Height != 1 || !slices.Equal(got.Reasons, []chain.Reason{chain.OK, chain.OK}) {
		t.Errorf("got %+v", got)
	}
	if got := must(await[door.Block](c)); !slices.Equal(got.Encoded, []byte{7}) {
		t.Errorf("got %+v", got)
	}
}

func TestNoSeatHoldsUpABlockForEver(t *testing.T) {
	offer := door.Offer{Names: pulltest.Names(0, door.MaxOffers)}
	for name, behave := range map[string]func(seatConn){
		"silent":    func(seatConn) {},
		"deaf":      func(c seatConn) { c.send(door.Join{}) },
		"withholds": func(c seatConn) { c.send(door.Join{HeightsOnly: true}, offer) },
		"dribbles": func(c seatConn) {
			c.send(door.Join{HeightsOnly: true})
			for _, b := range door.Append(nil, offer) {
				if _, err := c.Write([]byte{b}); err != nil {
					return
				}
				time.Sleep(500 * time.Microsecond)
			}
		},
		"chatters": func(c seatConn) {
			c.send(door.Join{HeightsOnly: true})
			for chatter := slices.Repeat([]door.Frame{door.Seen{}}, 1000); door.Write(c, chatter...) == nil; {
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 50*time.Millisecond)
			c, term := f.connect(0), f.Lead(0, pulltest.NewLane(8))
			go behave(c)
			for range 3 {
				totals, err := term.Await(f.ctx, time.Now())
				if err != nil || totals.Bytes > 2<<20 {
					t.Fatalf("read %d bytes: %v", totals.Bytes, err)
				}
				term.Committed(make([]byte, 8<<20), nil, pulltest.NewLane(8))
			}
		})
	}
}

func TestANewConnectionReplacesTheLongestSilent(t *testing.T) {
	f := newFixture(t, time.Second)
	other, oldest := f.connect(1), f.connect(0)
	for range door.MaxConnections {
		f.connect(0)
	}
	if _, err := await[door.Block](oldest); errors.Is(err, net.ErrClosed) {
		t.Error("a seat has too many connections")
	}
	for range 3 {
		if _, err := await[door.Status](other); err != nil {
			t.Fatalf("another seat lost its connection: %v", err)
		}
	}
}

func TestAKeyThatLeavesItsSeatLosesItsConnection(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c := f.connect(0)
	f.unseated.Store(true)
	if _, err := await[door.Block](c); errors.Is(err, net.ErrClosed) {
		t.Fatal("the connection stayed open")
	}
	if got := must(await[door.Refusal](f.dial(0))); got.Reason != chain.Unbonded {
		t.Errorf("got %+v", got)
	}
}

func TestATermHangsUpOnlyOnThoseWhoJoined(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	joined, standing, term := f.connect(0), f.connect(1), f.Lead(0, pulltest.NewLane(8))
	joined.send(door.Join{}, door.Offer{Names: pulltest.Names(0, 1)})
	must(await[door.Request](joined))
	f.awaitBuilt(term)
	term.End()
	if _, err := await[door.Block](joined); errors.Is(err, net.ErrClosed) {
		t.Fatal("a seat was left waiting for its receipts")
	}
	f.Lead(0, pulltest.NewLane(8))
	standing.send(door.Join{}, door.Offer{Names: pulltest.Names(0, 1)})
	must(await[door.Request](standing))
}

func TestAFloodOfHandshakesPushesOutItsOwnFirst(t *testing.T) {
	table, dropped := newHandshakes(8), map[byte]int{}
	begin := func(host byte) { table.begin(netip.AddrFrom4([4]byte{10, 0, 0, host}), func() { dropped[host]++ }) }
	begin(0)
	for i := range 1000 {
		begin(1 + byte(i%3))
	}
	if dropped[0] != 0 || table.count != 8 {
		t.Errorf("dropped %v, leaving %d", dropped, table.count)
	}
}

func TestASeatGetsInFromAnyHostWhateverStrangersDo(t *testing.T) {
	f := newFixture(t, time.Second)
	f.strangers.cpu.serving <- struct{}{} // no stranger's handshake can go on
	f.connect(0)
}

func TestAKnockCountsOnlyIfASeatSignedItForThisChain(t *testing.T) {
	f := newFixture(t, time.Second)
	answers := func(authority chain.Key) bool {
		config := must(door.SeatTLS(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), authority, door.Protocol))
		return f.answerKnock(&tls.ClientHelloInfo{SupportedProtos: config.NextProtos}, new(knocked)) != nil
	}
	if !answers(f.authority) || answers(chain.Key{1}) {
		t.Error("the knock's signature does not decide")
	}
	if f.unseated.Store(true); answers(f.authority) {
		t.Error("a key without a seat was given an account")
	}
}

func TestRepeatsOfAKnockNeverPushItOut(t *testing.T) {
	var table knocks
	for time := range uint64(5) {
		pushedOut := false
		table.add(&knocked{time, func() { pushedOut = true }})
		for i := range uint64(10 * maxKnocks) {
			table.add(&knocked{i % (time + 1), func() {}})
		}
		if pushedOut || len(table) != maxKnocks {
			t.Fatalf("knock %d: pushed out %v, leaving %d", time, pushedOut, len(table))
		}
	}
}

// A seat can run up any debt, and so make its own download wait for as long as it likes.
func TestNoBlockWaitsForASeatsLastDownload(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, term := f.connect(0), f.Lead(10, pulltest.NewLane(8))
	f.locked(func() {
		for _, s := range f.seats {
			s.cpu.owed.Add(int64(time.Hour))
		}
	})
	c.send(door.Join{From: 10 - joinBlocks})
	f.awaitLine(func(l *line) bool { return l.joined && l.next == l.liveFrom })
	for range 3 {
		f.awaitBuilt(term)
		term.Committed([]byte{7}, nil, pulltest.NewLane(8))
	}
}

func TestNoBlockWaitsForAReaderThatWaitsForItsWriter(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, term := f.connect(0), f.Lead(10, pulltest.NewLane(8))
	c.send(door.Join{From: 1})
	// Reading a little shows that the leader is in the midst of a write that no socket can hold.
	must(io.CopyN(io.Discard, c, 1<<20))
	brokenRecord := append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)
	must(c.NetConn().Write(brokenRecord))
	for range 3 {
		f.awaitBuilt(term)
		term.Committed([]byte{7}, nil, pulltest.NewLane(8))
	}
}

func TestAWaitCountsThoughItEndsWithAFrameThatDrawsARequest(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.connect(0)
	term := f.Lead(0, pulltest.NewLane(8))
	l := f.awaitLine(func(l *line) bool { return !l.writing })
	for range time.Hour / f.slice() {
		f.locked(func() { l.writing, l.flushed = false, time.Time{} })
		l.endWait(interval{time.Now(), time.Now().Add(f.slice())})
		f.locked(func() { l.writing = true })
		l.foundEmpty()
	}
	f.locked(func() {
		if term.round.Slept(time.Hour); !term.round.Ready() {
			t.Error("an hour of waiting has not closed the seat's offers")
		}
	})
}

// awaitLine returns a line, once something holds of it.
func (f *fixture) awaitLine(holds func(*line) bool) (found *line) {
	for ; found == nil; time.Sleep(time.Millisecond) {
		f.locked(func() {
			for l := range f.lines {
				if holds(l) {
					found = l
				}
			}
		})
	}
	return found
}

func TestSharesAreServedInTurnWhateverTheyOwe(t *testing.T) {
	l := newLimiter()
	ctx, cancel := context.WithCancel(t.Context())
	var greedy sync.WaitGroup
	for range 20 {
		greedy.Go(func() { _ = l.share().pay(ctx, time.Hour) })
	}
	start := time.Now()
	if err := l.share().pay(ctx, 2*burst); err != nil || time.Since(start) < burst/2 {
		t.Errorf("paid in %v: %v", time.Since(start), err)
	}
	cancel()
	greedy.Wait()
}

func TestALeaderThatWakesLateHasUsedLittleOfASeatsTime(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.connect(0)
	term := f.Lead(0, pulltest.NewLane(8))
	l := f.awaitLine(func(l *line) bool { return !l.writing })
	day := interval{time.Now(), time.Now().Add(24 * time.Hour)}
	l.endWait(day)
	l.foundEmpty()
	f.locked(func() {
		if term.round.Slept(time.Hour); term.round.Ready() {
			t.Error("one wait closed the seat's offers")
		}
	})
}

// Otherwise each of a turn's 60,000 smallest frames could take the lock that all lines share.
func TestOnlyOneSeenInABlockIsNews(t *testing.T) {
	f := newFixture(t, time.Second)
	c, _ := f.connect(0), f.Lead(5, pulltest.NewLane(8))
	c.send(door.Join{HeightsOnly: true}, door.Seen{Height: 5}, door.Offer{Names: pulltest.Names(0, 1)})
	must(await[door.Request](c))
	f.locked(func() {
		for l := range f.lines {
			if l.isNews(door.Seen{Height: 5}) || l.isNews(door.Offer{}) || !l.isNews(door.Seen{Height: 6}) {
				t.Errorf("the next height that is news is %d", l.unseen)
			}
		}
	})
	c.send(door.Seen{Height: 6})
	if _, err := await[door.Block](c); err == nil || f.ctx.Err() != nil {
		t.Error("a seat saw a block that had not been made, and kept its line")
	}
}
