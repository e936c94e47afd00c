package seatport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/replica/pull/pulltest"
)

// sharedLink reads in equal turns with the other connections, as TCP would on a full link.
type sharedLink struct {
	io.Reader
	f     *fixture
	share *share
}

func (l sharedLink) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p[:min(len(p), 16<<10)])
	if err == nil {
		err = l.share.pay(l.f.ctx, l.f.onLink(n))
	}
	return n, err
}

// The copies of the block need four block times on the link, much as the largest game's do on a gigabit.
func TestCopiesOfALargeBlockDoNotMakeATick(t *testing.T) {
	const liars, size = 20, 1 << 20
	f := newFixture(t, 2*time.Second)
	f.locked(func() { f.Rate = liars * door.MaxConnections * size / 8 })
	link, lane := newLimiter(), pulltest.NewLane(8)
	term := f.Lead(0, pulltest.NewLane(8))
	honest := f.connect(0)
	honest.send(door.Join{})
	for i := range liars * door.MaxConnections {
		c := f.connect(byte(1 + i%liars))
		c.send(door.Join{})
		go io.Copy(io.Discard, sharedLink{c, f, link.share()}) //nolint:errcheck // it ends with the test
	}
	f.awaitBuilt(term)
	began := time.Now()
	term.Committed(make([]byte, size), nil, lane)
	go func() {
		for r := (sharedLink{honest, f, link.share()}); ; {
			frame, err := door.Read(r, door.MaxFromReplica)
			if err != nil {
				return
			}
			if _, ok := frame.(door.Block); ok {
				t.Logf("the block came after %v", time.Since(began))
				// The body goes ahead of its request, so that this side's speed plays little part.
				honest.send(door.Seen{Height: 1}, door.Offer{Names: pulltest.Names(0, 1)}, door.Body{Move: pulltest.Good(0)})
				return
			}
		}
	}()
	f.awaitBuilt(term)
	t.Logf("the next was built after %v", time.Since(began))
	f.locked(func() {
		if !lane.Holds(0) {
			t.Error("a tick left out the move of a seat whose block was still on the leader's link")
		}
	})
}

// A full lane makes no tick. But if it did not wait, blocks would pile up on the link.
func TestEvenAFullLaneWaitsForTheLeadersLink(t *testing.T) {
	for name, room := range map[string]int{"with room": 8, "full": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 50*time.Millisecond)
			c, term := f.connect(0), f.Lead(0, pulltest.NewLane(8))
			c.send(door.Join{})
			f.awaitLine(func(l *line) bool { return l.joined })
			f.awaitBuilt(term)
			f.out.serving <- struct{}{} // the link is taken
			term.Committed([]byte{7}, nil, pulltest.NewLane(room))
			f.awaitLine(func(l *line) bool { return l.queued })
			built := f.built(term)
			select {
			case <-built:
				t.Error("the block was built while the last one waited for the link")
			case <-time.After(time.Second):
			}
			<-f.out.serving
			must(await[door.Block](c))
			f.awaitBuilt(term)
		})
	}
}

func TestNoBlockWaitsForTheLinkOnceASeatHasUsedItsTime(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, term := f.connect(0), f.Lead(0, pulltest.NewLane(8))
	c.send(door.Join{})
	f.awaitLine(func(l *line) bool { return l.joined })
	f.awaitBuilt(term)
	f.out.serving <- struct{}{} // the link is taken
	term.Committed([]byte{7}, nil, pulltest.NewLane(8))
	l := f.awaitLine(func(l *line) bool { return l.queued })
	f.locked(func() { l.turn.Stalled(time.Hour) })
	f.awaitBuilt(term)
}

func TestNoBlockWaitsForASeatThatHasSpentItsShareOnOtherThings(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, term := f.connect(0), f.Lead(0, pulltest.NewLane(8))
	c.send(door.Join{})
	f.awaitLine(func(l *line) bool { return l.joined }).seat.out.owed.Add(int64(time.Hour))
	for range 3 {
		f.awaitBuilt(term)
		term.Committed(make([]byte, 1<<20), nil, pulltest.NewLane(8))
	}
}

func TestJoiningAgainGetsASeatNoMoreOfTheLinkAndNoMoreTime(t *testing.T) {
	const size = 256 << 10
	f := newFixture(t, 50*time.Millisecond)
	term := f.Lead(0, pulltest.NewLane(8))
	f.awaitBuilt(term)
	term.Committed(make([]byte, size), nil, pulltest.NewLane(8))
	first, second := f.connect(0), f.connect(0)
	s := f.awaitLine(func(*line) bool { return true }).seat
	for copies, c := range []seatConn{first, second} {
		c.send(door.Join{From: 1})
		must(await[door.Block](c))
		f.locked(func() {
			if given := s.out.given(); given < f.onLink((copies+1)*size) || !s.excused() {
				t.Errorf("after %d copies the seat has paid %v, and is excused: %v", copies+1, given, s.excused())
			}
		})
	}
	f.locked(func() { s.excuse(1, f.onLink(size)) }) // as a third copy would
	if err := s.out.pay(f.ctx, f.onLink(size)); err != nil {
		t.Fatal(err)
	}
	f.locked(func() {
		if s.excused() {
			t.Error("a third copy is waited for")
		}
	})
}

// Whoever has overheard one knock can repeat it thousands of times a second.
func TestRepeatsOfAKnockRunUpNoDebtForItsSeat(t *testing.T) {
	const repeats = 400
	f := newFixture(t, time.Second)
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	overheard := must(door.SeatTLS(secret, f.authority, door.Protocol))
	// The first repeats fill the seat's places, and never finish their handshakes.
	var stalled atomic.Int64
	overheard.VerifyConnection = func(tls.ConnectionState) error {
		stalled.Add(1)
		<-f.ctx.Done()
		return context.Canceled
	}
	var calls sync.WaitGroup
	for range maxKnocks {
		go tls.Dial("tcp", f.addr, overheard) //nolint:errcheck // it ends with the test
	}
	for stalled.Load() < maxKnocks && f.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	f.greetings.serving <- struct{}{} // the other seats are having their turns
	for range repeats {
		calls.Go(func() { _, _ = (&tls.Dialer{Config: overheard}).DialContext(f.ctx, "tcp", f.addr) })
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	<-f.greetings.serving
	s := f.seatOf(chain.KeyOf(secret))
	before := s.greetings.given()
	if f.connect(0); s.greetings.given()-before > (maxKnocks+2)*handshakePrice {
		t.Errorf("the seat's own handshake cost it %v", s.greetings.given()-before)
	}
}

// TLS answers some records by itself, so the reader too can find the socket full, while the writer waits for its share.
func TestAFullSocketDoesNotHideASeatsWaitForItsShare(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	c, term := f.connect(0), f.Lead(0, pulltest.NewLane(8))
	c.send(door.Join{})
	f.awaitLine(func(l *line) bool { return l.joined }).seat.out.owed.Add(int64(time.Hour))
	f.awaitBuilt(term)
	term.Committed([]byte{7}, nil, pulltest.NewLane(8))
	f.awaitLine(func(l *line) bool { return l.queued }).foundFull(interval{})
	f.awaitBuilt(term)
}
