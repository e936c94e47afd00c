package seatport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// patience bounds every wait in these tests. None of them measures speed.
const patience = 30 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func secret(seat int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(seat)}, 32))
}

// rig is a leader's port and a follower's on real sockets, with a game in which one proof is always due.
type rig struct {
	t         *testing.T
	authority chain.Key
	ports     []*Port // The first leads.
	listeners []net.Listener
	addresses []string
	view      View

	taken   atomic.Int64
	dialTCP func(ctx context.Context, address string) (net.Conn, error) // It may be nil.
}

var backing = seatwire.Backing{Epoch: 1, Nodes: make([]chain.Node, 1)}

var question = seatwire.Question{Move: chain.Name{Kind: chain.KindProve}}

func (r *rig) Due(backers []round.Backer) []round.Due {
	due := make([]round.Due, len(backers))
	for i := range due {
		due[i].Questions = []*seatwire.Question{&question}
	}
	return due
}

func (r *rig) Take(_ chain.Key, _ seatwire.Question, answer []byte) round.Grade {
	if answer[0] != 1 {
		return round.Wrong
	}
	r.taken.Add(1)
	return round.Taken
}

type emptyDesk struct{ round.Desk }

func (emptyDesk) Due(backers []round.Backer) []round.Due { return make([]round.Due, len(backers)) }

// firstView is the leader's, with 20 seats.
func firstView() View {
	view := View{Replica: 1, Leader: 1, Term: 1, Serving: true, Height: 1, Standing: chain.Standing{Stage: chain.Disputing}}
	view.Standing.Closed.Epoch, view.Standing.Open.Epoch = backing.Epoch, backing.Epoch+1
	for seat := range 20 {
		view.Seats = append(view.Seats, seatwire.Seat{Owner: chain.KeyOf(secret(seat)), Playing: chain.KeyOf(secret(seat))})
	}
	return view
}

func newHosts(t testing.TB, n int, blockTime time.Duration) (hosts []*seatwire.Host, authority chain.Key) {
	_, credentials, err := place.Found(n)
	must(t, err)
	for _, own := range credentials {
		hosts = append(hosts, seatwire.NewHost(chain.ID{}, own, seatwire.TimingOf(blockTime)))
	}
	return hosts, credentials[0].Authority
}

func newRig(t *testing.T, linkRate float64, readPart func(parts.ID) ([]byte, bool)) *rig {
	return newRigOf(t, 2, 100*time.Millisecond, func(_ *rig, _ int, c *Config) { c.LinkRate, c.ReadPart = linkRate, readPart })
}

func newRigOf(t *testing.T, replicas int, blockTime time.Duration, configure func(r *rig, replica int, c *Config)) *rig {
	needs.RealClock(t)
	t.Parallel()
	constants := chain.Reference()
	constants.BlockTime = chain.Duration(blockTime)
	hosts, authority := newHosts(t, replicas, blockTime)
	r := &rig{t: t, authority: authority, view: firstView()}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, host := range hosts {
		c := Config{Host: host, Constants: constants, Log: slog.New(slog.DiscardHandler), Desk: emptyDesk{}, Tunnel: r.tunnel}
		configure(r, i, &c)
		p, view := New(c), r.view
		view.Replica = uint8(i + 1)
		p.Tell(view)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		r.ports, r.listeners, r.addresses = append(r.ports, p), append(r.listeners, listener), append(r.addresses, listener.Addr().String())
		serving.Go(func() { _ = p.Serve(t.Context(), listener) })
	}
	r.ports[0].Lead(r, r.view)
	return r
}

func (r *rig) tunnel(context.Context, uint8) (net.Conn, error) {
	return connectTo(func(conn *net.TCPConn) { r.ports[0].ServeTunnel(r.t.Context(), conn) })
}

// connectTo returns one end of a new connection, and has the other served.
func connectTo(serve func(*net.TCPConn)) (net.Conn, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	go func() {
		conn, err := listener.AcceptTCP()
		listener.Close()
		if err == nil {
			serve(conn)
		}
	}()
	return net.Dial("tcp", listener.Addr().String())
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			r.t.Fatalf("still waiting for %s", what)
		}
	}
}

func (r *rig) caller(seat int) *seatwire.Caller {
	return seatwire.NewCaller(secret(seat), chain.ID{}, r.authority)
}

// dial calls the leader, or for a relay the follower.
func (r *rig) dial(seat int, purpose seatwire.Purpose) (conn *seatwire.Conn) {
	r.t.Helper()
	caller, address := r.caller(seat), r.addresses[0]
	if purpose == seatwire.Relay {
		address = r.addresses[1]
	}
	caller.Dial = r.dialTCP
	r.await("a connection", func() bool {
		conn, _ = caller.Call(r.t.Context(), address, purpose)
		return conn != nil
	})
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

// asked connects a seat that backs something, and returns once it has been asked the question.
func (r *rig) asked(seat int, purpose seatwire.Purpose) *seatwire.Conn {
	r.t.Helper()
	conn := r.dial(seat, purpose)
	must(r.t, conn.Send(backing))
	r.awaitAsk(conn)
	return conn
}

func (r *rig) awaitAsk(conn *seatwire.Conn) {
	r.t.Helper()
	r.await("a question", func() bool {
		m, err := conn.Receive(patience)
		must(r.t, err)
		_, ok := m.(seatwire.Ask)
		return ok
	})
}

func (r *rig) awaitReset(conn *seatwire.Conn, what string) {
	r.t.Helper()
	r.await("a reset after "+what, func() bool {
		_, err := conn.Receive(patience)
		if err != nil && !errors.Is(err, syscall.ECONNRESET) {
			r.t.Fatalf("after %s the connection ends with %v", what, err)
		}
		return err != nil
	})
}

func (r *rig) cut() bool { return <-r.ports[0].Cut(time.Now()) }

func (r *rig) apply() {
	r.view.Height++
	r.ports[0].Applied(r.view)
}

// endRound builds blocks until one is a tick.
func (r *rig) endRound() {
	r.await("a tick", func() bool {
		defer r.apply()
		return r.cut()
	})
}

func TestAnythingThatWasNotAskedForResetsAConnection(t *testing.T) {
	r := newRig(t, 125e6, nil)
	seat := 0
	for what, frames := range map[string]func(seatwire.Cipher) []byte{
		"a wrong answer":  func(c seatwire.Cipher) []byte { return c.Seal(nil, 0, seatwire.Answer{2}) },
		"a second answer": func(c seatwire.Cipher) []byte { return c.Seal(c.Seal(nil, 0, seatwire.Answer{}), 0, seatwire.Answer{}) },
		"a want":          func(c seatwire.Cipher) []byte { return c.Seal(nil, 0, seatwire.Want{}) },
		"a short piece":   func(c seatwire.Cipher) []byte { return c.SealFrame(nil, 0, seatwire.TagPiece, []byte{1}) },
		"a bad backing":   func(c seatwire.Cipher) []byte { return c.SealFrame(nil, 0, seatwire.TagBacking, []byte{1}) },
		"a forged frame":  func(seatwire.Cipher) []byte { return make([]byte, 100) },
		"the header of an answer that is too long": func(c seatwire.Cipher) []byte {
			return c.Seal(nil, 0, make(seatwire.Answer, chain.MaxProofSize+1))[:seatwire.HeaderSize]
		},
		"many backings": func(c seatwire.Cipher) (frames []byte) {
			for range 10 * seatwire.MaxBackings {
				frames = c.Seal(frames, 0, seatwire.Backing{})
			}
			return frames
		},
	} {
		seat++
		conn := r.asked(seat, seatwire.Play)
		_, err := conn.Write(frames(conn.Cipher))
		must(t, err)
		r.awaitReset(conn, what)
	}

	conn := r.asked(0, seatwire.Play)
	r.endRound()
	r.endRound()
	r.awaitReset(conn, "two turns without an answer")

	conn = r.dial(0, seatwire.Fetch)
	must(t, conn.Send(seatwire.Backing{}))
	r.awaitReset(conn, "a backing on a connection for downloads")

	conn = r.dial(19, seatwire.Play)
	r.view.Seats = r.view.Seats[:19]
	r.endRound()
	r.awaitReset(conn, "the loss of the seat")
}

func TestANewPlayingKeyResetsTheOldOnesConnectionsAndEarnsNoSecondTurn(t *testing.T) {
	r := newRig(t, 125e6, nil)
	const next = 99
	old := []*seatwire.Conn{r.asked(0, seatwire.Play), r.dial(0, seatwire.Fetch)}
	bystander := r.asked(1, seatwire.Play)
	r.view.Seats = slices.Clone(r.view.Seats)
	r.view.Seats[0].Playing = chain.KeyOf(secret(next))
	r.view.Seats[2].Playing = r.view.Seats[1].Playing
	r.ports[0].Tell(r.view) // The view changes, and the round goes on.
	for _, conn := range old {
		r.awaitReset(conn, "a new playing key")
	}

	caller := r.caller(next)
	caller.Owner = chain.KeyOf(secret(0))
	var conn *seatwire.Conn
	r.await("a connection", func() bool {
		conn, _ = caller.Call(t.Context(), r.addresses[0], seatwire.Play)
		return conn != nil
	})
	defer conn.Close()
	must(t, conn.Send(backing))
	for range 4 {
		m, err := conn.Receive(patience)
		must(t, err)
		if _, asked := m.(seatwire.Ask); asked {
			t.Fatal("the seat has a second turn in one round")
		}
	}
	must(t, bystander.Send(seatwire.Answer{}))
	r.endRound()
	r.awaitAsk(conn)
	r.awaitAsk(bystander)
}

func TestNoAnswerIsJudgedWhileABlockIsOnItsWay(t *testing.T) {
	r := newRig(t, 125e6, nil)
	conn := r.asked(0, seatwire.Play)
	r.cut()
	must(t, conn.Send(seatwire.Answer{1}))
	for range 3 {
		_, err := conn.Receive(patience) // Heads go on meanwhile.
		must(t, err)
	}
	if r.taken.Load() != 0 {
		t.Fatal("the answer was taken")
	}
	r.apply()
	r.await("the answer", func() bool { return r.taken.Load() == 1 })
}

func TestAFollowerRelaysWhatWasAskedForAndNoMore(t *testing.T) {
	r := newRig(t, 125e6, nil)
	conn := r.asked(0, seatwire.Relay)
	for taken := range int64(3) {
		must(t, conn.Send(seatwire.Answer(bytes.Repeat([]byte{1}, chain.MaxProofSize))))
		r.await("the answer", func() bool { return r.taken.Load() > taken })
		r.endRound()
		r.awaitAsk(conn)
	}

	r.cut() // Now the leader reads nothing, so only the follower can stop a flood.
	before := r.ports[1].Counts.BytesOut.Load()
	must(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := conn.Write(make([]byte, 32<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the flood ends with %v", err)
	}
	if passed := r.ports[1].Counts.BytesOut.Load() - before; passed > 2*chain.MaxProofSize {
		t.Errorf("the follower has passed on %d bytes", passed)
	}
}

func largest(parts.ID) ([]byte, bool) { return make([]byte, parts.MaxSize), true }

// download wants parts until the test ends, and counts those that come if it reads.
func (r *rig) download(seat int, reads bool, got *atomic.Int64) {
	conn := r.dial(seat, seatwire.Fetch)
	go func() {
		for conn.Send(seatwire.Want{}) == nil {
		}
	}()
	go func() {
		for reads {
			if m, err := conn.Receive(0); err != nil || len(m.(seatwire.Part)) != parts.MaxSize {
				return
			}
			got.Add(1)
		}
	}()
}

func TestSeatsHaveEqualSharesOfTheLinkWhateverTheOthersDo(t *testing.T) {
	const linkRate = 10e6
	r, start := newRig(t, linkRate, largest), time.Now()
	var modest, greedy, none atomic.Int64
	for seat := 2; seat < 6; seat++ {
		r.download(seat, false, &none)
	}
	r.download(1, true, &greedy)
	r.download(1, true, &greedy)
	r.download(0, true, &modest)
	greedy.Store(0)
	r.await("parts", func() bool { return modest.Load() >= 20 })
	if greedy.Load() > 26 {
		t.Errorf("a seat with two connections got %d parts while one with one got %d", greedy.Load(), modest.Load())
	}
	if sent, most := r.ports[0].Counts.BytesOut.Load(), 0.8*linkRate*time.Since(start).Seconds(); float64(sent) > most {
		t.Errorf("%d bytes were sent, and the share of the link is %.0f", sent, most)
	}
}

func TestADiskThatHangsHoldsFewReadsAndNoRound(t *testing.T) {
	var reads atomic.Int64
	r := newRig(t, 125e6, func(parts.ID) ([]byte, bool) {
		reads.Add(1)
		<-t.Context().Done()
		return nil, false
	})
	for range 4 {
		r.download(0, true, new(atomic.Int64))
	}
	must(t, r.asked(0, seatwire.Play).Send(seatwire.Answer{1}))
	r.await("the answer", func() bool { return r.taken.Load() == 1 })
	r.endRound()
	if reads.Load() != partsInHand*seatwire.MaxFetching {
		t.Errorf("one seat has started %d reads", reads.Load())
	}
}

// The kernel's pacing cannot limit these, since the replies are tiny.
func TestPartsThatAreMissingArePaidForToo(t *testing.T) {
	const linkRate = 1e6
	var reads atomic.Int64
	r := newRig(t, linkRate, func(parts.ID) ([]byte, bool) {
		reads.Add(1)
		return nil, false
	})
	start := time.Now()
	r.download(0, false, nil)
	r.await("reads", func() bool { return reads.Load() >= 20 })
	if most := 0.8*linkRate*time.Since(start).Seconds()/(32<<10) + 1 + partsInHand; float64(reads.Load()) > most {
		t.Errorf("the disk was read %d times, and the seat has paid for %.0f", reads.Load(), most)
	}
}
