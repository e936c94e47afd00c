package seatport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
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
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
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

// rig is some replicas' ports and links on real sockets, with a game whose moves stay due until a block has them.
type rig struct {
	t           *testing.T
	authority   chain.Key
	credentials []place.Credentials
	ports       []*Port
	listeners   []net.Listener
	addresses   []string
	view        View
	term        Leadership
	tick        bool // The last block that was cut is one.

	// After each block so many moves of this height are due. There is one proof of a seal unless a test says otherwise.
	pile, height int
	due          []chain.Node
	named        uint64 // So many nodes have been due.

	taken   atomic.Int64                                                // It counts the right moves that any replica has checked.
	dialTCP func(ctx context.Context, address string) (net.Conn, error) // It may be nil.
}

var backing = seatwire.Backing{Epoch: 1, Nodes: []chain.Node{{Epoch: 1, Height: 32, Base: chain.StateRoot{}.Base()}}}

// answerTo is as long as it may be.
func answerTo(q seatwire.Question) seatwire.Answer {
	c, n := chain.Reference(), q.Move.Node
	if n.Height > 0 {
		return chain.AppendMove(nil, chain.Split{Node: n, Spans: make([]chain.Span, 1<<c.SplitWidth(n.Height))})
	}
	return chain.AppendMove(nil, chain.Prove{Node: n, Witness: make([]byte, worklist.Weight(c, q.Move)-chain.Size(chain.Prove{}))})
}

func oracle(_ context.Context, q seatwire.Question) seatwire.Answer { return answerTo(q) }

// proof answers for the oldest node that is due.
func (r *rig) proof() seatwire.Answer {
	return answerTo(seatwire.Question{Move: chain.NameOf(chain.Prove{Node: r.due[0]})})
}

// list tops up the due nodes, and lists them all under the one claim.
func (r *rig) list() *worklist.List {
	for len(r.due) < r.pile {
		r.named++
		r.due = append(r.due, chain.Node{Epoch: 1, Start: r.named*trace.FrameLeaves - 1, Height: r.height})
	}
	dispute := worklist.Game{Epoch: 1, Inputs: trace.EpochInputs{Bits: 32}}
	for i, n := range r.due {
		dispute.Due = append(dispute.Due, game.WorkNode{Node: n, Before: int32(i - 1)})
	}
	dispute.Claims = []game.WorkClaim{{Last: int32(len(r.due) - 1)}}
	list := &worklist.List{Games: []worklist.Game{dispute}}
	for _, s := range r.view.Seats {
		list.Seats = append(list.Seats, worklist.Seat{Owner: s.Owner, Playing: s.Playing})
	}
	return list
}

// shelf lacks some parts, keeps none, and notes how long the last was.
type shelf struct {
	lacking []parts.ID
	length  atomic.Int64
}

func (s *shelf) Lacking() []parts.ID { return s.lacking }

func (s *shelf) Put(_ parts.ID, data []byte) (bool, error) {
	s.length.Store(int64(len(data)))
	return false, nil
}

// firstView is the leader's, with 20 seats.
func firstView() View {
	view := View{Replica: 1, Leader: 1, Term: 1, Serving: true, Height: 1, Standing: chain.Standing{Stage: chain.Disputing}}
	view.Standing.Closed.Epoch, view.Standing.Open.Epoch = backing.Epoch, backing.Epoch+1
	view.Settlement = seatwire.SettlementOf(view.Standing)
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
	return newRigOf(t, 1, 100*time.Millisecond, func(c *Config) { c.LinkRate, c.ReadPart = linkRate, readPart })
}

func newRigOf(t *testing.T, replicas int, blockTime time.Duration, configure func(*Config)) *rig {
	needs.RealClock(t)
	t.Parallel()
	r := startRig(t, replicas, blockTime, configure, func(int) (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") })
	r.t = t
	return r
}

// startRig founds a chain, and has the first replica lead.
func startRig(t testing.TB, replicas int, blockTime time.Duration, configure func(*Config), listen func(port int) (net.Listener, error)) *rig {
	return startRigAt(t, 0, replicas, blockTime, configure, listen)
}

func startRigAt(t testing.TB, height uint64, replicas int, blockTime time.Duration, configure func(*Config), listen func(port int) (net.Listener, error)) *rig {
	constants, log := chain.Reference(), slog.New(slog.DiscardHandler)
	constants.BlockTime = chain.Duration(blockTime)
	_, credentials, err := place.Found(replicas)
	must(t, err)
	r := &rig{authority: credentials[0].Authority, credentials: credentials, view: firstView(), pile: 1}
	var simulated atomic.Bool
	var roster place.Roster
	var meshes []*links.Mesh
	for _, own := range credentials {
		roster = append(roster, own.Certificate)
		meshes = append(meshes, links.New(links.Config{
			Credentials: own, Rate: links.MaxRate, Log: log, Roster: func() place.Roster { return roster }, Learn: func(place.Certificate) {},
			Dial: func(ctx context.Context, peer uint8) (net.Conn, error) {
				if simulated.Load() {
					near, far := net.Pipe()
					go meshes[peer-1].Serve(t.Context(), own.Place, far)
					return near, nil
				}
				return connectTo(func(conn *net.TCPConn) { meshes[peer-1].Serve(ctx, own.Place, conn) })
			},
		}))
	}
	r.view.Roster, r.view.Height = roster, height
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, own := range credentials {
		c := Config{Host: seatwire.NewHost(chain.ID{}, own, seatwire.TimingOf(blockTime)), Constants: constants, LinkRate: 125e6, Log: log}
		c.Own, c.Links, c.Parts = own.Certificate, meshes[i], new(shelf)
		c.Valid = func(*worklist.Index, chain.Move) bool { return r.taken.Add(1) > 0 }
		configure(&c)
		simulated.Store(!c.Env.HasKernel())
		p := New(c)
		listener, err := listen(i)
		must(t, err)
		r.ports, r.listeners, r.addresses = append(r.ports, p), append(r.listeners, listener), append(r.addresses, listener.Addr().String())
		serving.Go(func() { _ = p.Serve(t.Context(), listener) })
		serving.Go(func() { _ = meshes[i].Run(t.Context()) })
	}
	r.tell()
	r.term = r.ports[0].BeginTerm(r.view.Term, r.view.Height, r.list())
	return r
}

// tell shows every port the view, as its leader has signed it.
func (r *rig) tell() {
	v := r.view
	summary := seatwire.Summary{Term: v.Term, Height: v.Height, Standing: v.Standing}
	v.Signed = r.credentials[v.Leader-1].State(chain.ID{}, place.OfHead, v.Height, summary.Encode())
	for i, p := range r.ports {
		v.Replica = uint8(i + 1)
		p.Tell(v)
	}
}

func (r *rig) elect(port int) {
	r.term.Resign()
	r.view.Leader, r.view.Term = uint8(port+1), r.view.Term+1
	r.tell()
	r.term = r.ports[port].BeginTerm(r.view.Term, r.view.Height, r.list())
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

// dial calls the first replica.
func (r *rig) dial(seat int, purpose seatwire.Purpose) (conn *seatwire.Conn) {
	r.t.Helper()
	caller, address := r.caller(seat), r.addresses[0]
	caller.Dial = r.dialTCP
	r.await("a connection", func() bool {
		conn, _ = caller.Call(r.t.Context(), address, purpose)
		return conn != nil
	})
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

// asked connects a seat that backs something, and returns once it has been asked the question.
func (r *rig) asked(seat int) *seatwire.Conn {
	r.t.Helper()
	conn := r.dial(seat, seatwire.Play)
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

// cut builds a block, and reports whether it is a tick.
func (r *rig) cut() bool {
	lane, made := r.term.Cut(), map[chain.Node]bool{}
	for _, e := range lane.Entries {
		made[chain.NameOf(e.Move).Node] = true
	}
	r.due, r.tick = slices.DeleteFunc(r.due, func(n chain.Node) bool { return made[n] }), lane.Tick
	return r.tick
}

func (r *rig) apply() {
	r.view.Height++
	r.tell()
	r.term.Applied(hearing.Block{Height: r.view.Height, Tick: r.tick, List: r.list()})
}

// endRound builds blocks until a round has closed, and the next is called. One closed round allows two ticks at most.
func (r *rig) endRound() {
	for _, tick := range []bool{false, true} {
		r.await("a round to end", func() bool {
			defer r.apply()
			return r.cut() == tick
		})
	}
}

// expectNoRoundToEnd waits for the time of many.
func (r *rig) expectNoRoundToEnd() {
	r.t.Helper()
	// A round that had ended allows two ticks. A new term has had none, so its very first block must be no tick.
	for _, earned := range []int{2, 0} {
		for i := range 13 {
			if r.cut() {
				if earned--; earned < 0 || i >= 3 {
					r.t.Fatal("a block is a tick")
				}
			}
			r.apply()
			r.awaitSweeps(10)
		}
		r.inLoop(r.beginTermIn)
	}
}

// inLoop runs f between two of the leader's sweeps, and waits for it.
func (r *rig) inLoop(f func(*loop)) {
	done := make(chan struct{})
	r.ports[0].order(func(l *loop) { defer close(done); f(l) })
	<-done
}

func (r *rig) awaitSweeps(n int) {
	for range n {
		before := r.ports[0].Counts.SweepTime.Load()
		r.await("a sweep", func() bool { return r.ports[0].Counts.SweepTime.Load() > before })
	}
}
