package seat_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const replicas = 3

// world is three seats' ports on real sockets. They send heartbeats by
// themselves, and the test plays the leader of each connection that joins.
type world struct {
	*testing.T
	ctx        context.Context
	config     seat.Config
	identities []*tls.Config
	joins      chan *joined

	leader, term atomic.Uint64
	hung         [replicas + 1]atomic.Bool // by replica: it says nothing on direct connections
	seatless     [replicas + 1]atomic.Bool
}

// joined is the replica's end of a connection on which a Join has come.
type joined struct {
	*world
	net.Conn
	door.Join
	replica uint64
	passed  bool
	frames  chan door.Frame
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // so that a hang names its test
	t.Cleanup(cancel)
	credentials := must(consensus.NewCredentials(replicas))
	w := &world{T: t, ctx: ctx, joins: make(chan *joined, 64)}
	w.config.Secret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	w.config.Genesis = &genesis.Genesis{Constants: chain.Reference(), Authority: must(credentials[0].Authority())}
	w.elect(1)
	for _, c := range credentials {
		w.identities = append(w.identities, must(door.ReplicaTLS(c.Cert, c.Key)))
	}
	for i := range uint64(replicas) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		w.config.Doors = append(w.config.Doors, listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go w.serve(conn, i+1, false)
			}
		}()
	}
	return w
}

func (w *world) elect(leader uint64) {
	w.leader.Store(0)
	w.term.Add(1)
	w.leader.Store(leader)
}

func (w *world) dial() *seat.Client {
	c := must(seat.Dial(w.config))
	w.Cleanup(c.Close)
	return c
}

func (w *world) serve(raw net.Conn, replica uint64, passed bool) {
	defer raw.Close()
	j := &joined{world: w, Conn: tls.Server(raw, w.identities[replica-1]), replica: replica, passed: passed, frames: make(chan door.Frame, 1<<10)}
	defer close(j.frames)
	if w.seatless[replica].Load() {
		j.say(door.Refusal{Reason: chain.Unbonded})
		return
	}
	ctx, hush := context.WithCancel(w.ctx)
	defer hush()
	hushed := make(chan struct{})
	go func() {
		defer close(hushed)
		j.beat(ctx)
	}()
	for {
		frame, err := door.Read(j.Conn, door.MaxFromSeat)
		switch f := frame.(type) {
		case door.Join:
			j.Join = f
			w.joins <- j
		case door.Pass:
			hush()
			<-hushed
			j.say(f)
			w.serve(j.Conn, f.Replica, true)
			return
		default:
			if err != nil {
				return
			}
			j.frames <- frame
		}
	}
}

func (j *joined) beat(ctx context.Context) {
	for more := true; more; more = wait.For(ctx, 10*time.Millisecond) {
		if leader := j.leader.Load(); j.passed || !j.hung[j.replica].Load() {
			j.say(door.Status{Chain: j.config.Genesis.ID(), Replica: j.replica, Leader: leader, Term: j.term.Load(), Leading: leader == j.replica})
		}
	}
}

// say leaves it to the reader to notice that the seat has hung up.
func (j *joined) say(f door.Frame) { _, _ = j.Write(door.Append(nil, f)) }

// awaitJoin skips connections that it was not asked for, which a loaded machine can cause.
func (w *world) awaitJoin(replica uint64, passed bool) *joined {
	w.Helper()
	for {
		select {
		case j := <-w.joins:
			if j.replica == replica && j.passed == passed {
				return j
			}
		case <-w.ctx.Done():
			w.Fatalf("nobody joined replica %d (through a follower: %v)", replica, passed)
		}
	}
}

// expect returns the next frame of a type.
func expect[F door.Frame](j *joined) (f F) {
	j.Helper()
	for ok := false; !ok; {
		select {
		case frame, open := <-j.frames:
			if !open {
				j.Fatalf("the seat hung up before it sent a %T", f)
			}
			f, ok = frame.(F)
		case <-j.ctx.Done():
			j.Fatalf("the seat sent no %T", f)
		}
	}
	return f
}

func (j *joined) expectOffer(moves ...chain.Move) {
	j.Helper()
	var want []chain.Name
	for _, m := range moves {
		want = append(want, chain.NameOf(m))
	}
	if got := expect[door.Offer](j).Names; !slices.Equal(got, want) {
		j.Fatalf("offered %v, want %v", got, want)
	}
}

func page(number uint32) chain.Move {
	return chain.PayPage{Epoch: 1, Number: number, Page: new(chain.Page)}
}

func blocks(n uint64) (all []door.Block) {
	var parent chain.Hash
	for height := range n {
		b := &chain.Block{Header: chain.Header{Height: height + 1, Parent: parent}}
		all, parent = append(all, door.Block{Head: b.Height, Encoded: b.Encode()}), b.Hash()
	}
	return all
}

// follow takes blocks from the first on, and returns their heights and the error that ends them.
func (w *world) follow(c *seat.Client) (<-chan uint64, *error) {
	heights, failure := make(chan uint64, 16), new(error)
	go func() {
		defer close(heights)
		for b, err := range c.Follow(w.ctx, 1) {
			if *failure = err; err == nil {
				heights <- b.Height
			}
		}
	}()
	return heights, failure
}

func TestServesRequestsWithoutItsCaller(t *testing.T) {
	w := newWorld(t)
	c := w.dial()
	c.Owe(0, []chain.Move{page(1), page(2)})
	j := w.awaitJoin(1, false)
	j.expectOffer(page(1), page(2))
	c.Owe(0, nil)
	j.say(door.Request{Numbers: []uint64{1}})
	if body := expect[door.Body](j); body.Number != 1 || chain.NameOf(body.Move) != chain.NameOf(page(2)) || body.Expiry == 0 {
		t.Fatalf("got %+v", body)
	}
	j.say(blocks(1)[0])
	if seen := expect[door.Seen](j); seen.Height != 1 {
		t.Fatalf("got %+v", seen)
	}
}

func TestJoinsANewLeaderThoughTheOldOneHangs(t *testing.T) {
	w := newWorld(t)
	c := w.dial()
	heights, _ := w.follow(c)
	c.Owe(0, []chain.Move{page(1)})
	old := w.awaitJoin(1, false)
	old.expectOffer(page(1))
	old.say(blocks(1)[0])
	<-heights
	w.hung[1].Store(true)
	w.elect(2)
	next := w.awaitJoin(2, false)
	next.expectOffer(page(1))
	if next.From != 2 {
		t.Fatalf("joined from block %d, want 2", next.From)
	}
	all := blocks(3)
	old.say(all[1]) // it wakes, and sends what it had
	next.say(all[1])
	next.say(all[2])
	if got := []uint64{<-heights, <-heights}; !slices.Equal(got, []uint64{2, 3}) {
		t.Fatalf("followed %v", got)
	}
}

func TestGoesThroughAFollowerToALeaderThatItCannotReach(t *testing.T) {
	w := newWorld(t)
	w.hung[1].Store(true)
	w.dial().Owe(0, []chain.Move{page(1)})
	w.awaitJoin(1, true).expectOffer(page(1))
}

func TestKeepsItsConnectionToASlowLeader(t *testing.T) {
	w := newWorld(t)
	w.dial().Owe(0, []chain.Move{page(1)})
	direct := w.awaitJoin(1, false)
	w.hung[1].Store(true)
	w.awaitJoin(1, true).expectOffer(page(1))
	direct.say(door.Request{Numbers: []uint64{0}})
	expect[door.Body](direct)
}

func TestJoinsAgainToFollowFromAnEarlierBlock(t *testing.T) {
	w := newWorld(t)
	c := w.dial()
	j := w.awaitJoin(1, false)
	j.say(blocks(1)[0])
	expect[door.Seen](j)
	w.follow(c)
	if again := w.awaitJoin(1, false); again.From != 1 {
		t.Fatalf("joined from block %d, want 1", again.From)
	}
}

func TestStopsAtAFork(t *testing.T) {
	w := newWorld(t)
	heights, failure := w.follow(w.dial())
	j := w.awaitJoin(1, false)
	j.say(blocks(1)[0])
	j.say(door.Block{Head: 2, Encoded: (&chain.Block{Header: chain.Header{Height: 2, Parent: chain.Hash{1}}}).Encode()})
	if _, second := <-heights, <-heights; second != 0 || !errors.Is(*failure, client.ErrFork) {
		t.Fatalf("followed block %d, and got %v", second, *failure)
	}
}

func TestSubmitOutlastsFullBlocksAndLeaders(t *testing.T) {
	w := newWorld(t)
	c := w.dial()
	e := chain.Envelope{Chain: w.config.Genesis.ID(), Expiry: 9, Salt: 7, Moves: []chain.Move{page(1), page(2)}}.Sign(w.config.Secret)
	answers := make(chan seat.Answer, 1)
	go func() {
		answer, _ := c.Submit(w.ctx, e) // a failure leaves it without receipts
		answers <- answer
	}()
	j := w.awaitJoin(1, false)
	j.expectOffer(page(1), page(2))
	j.say(door.Receipts{Height: 1, Reasons: []chain.Reason{chain.Late, chain.Busy}})
	j.expectOffer(page(2))
	w.elect(2)
	j.Close()
	j = w.awaitJoin(2, false)
	j.expectOffer(page(2))
	j.say(door.Request{Numbers: []uint64{0}})
	if body := expect[door.Body](j); body.Expiry != 9 || body.Salt != 7 {
		t.Fatalf("got %+v", body)
	}
	j.say(door.Receipts{Height: 2, Reasons: []chain.Reason{chain.OK}})
	entries := e.Entries()
	want := []chain.Receipt{{ID: entries[0].ID(e.Chain), Reason: chain.Late}, {ID: entries[1].ID(e.Chain), Height: 2}}
	if got := <-answers; !slices.Equal(got.Receipts, want) || got.Lost == 0 || got.Replica != 2 {
		t.Fatalf("got %+v, want %+v from replica 2 and a lost offer", got, want)
	}
}

func TestWaitsForItsKeyToTakeASeat(t *testing.T) {
	w := newWorld(t)
	for i := range w.seatless {
		w.seatless[i].Store(true)
	}
	c := w.dial()
	c.Owe(0, []chain.Move{page(1)})
	if _, err := c.Submit(w.ctx, chain.Envelope{Moves: []chain.Move{page(2)}}); !errors.Is(err, chain.Unbonded) || !errors.Is(c.Err(), chain.Unbonded) {
		t.Fatalf("got %v and %v, want unbonded", err, c.Err())
	}
	w.seatless[1].Store(false) // the others have yet to apply the block
	w.awaitJoin(1, false).expectOffer(page(1))
	if err := c.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestBelievesNoReplicaOfAnotherLedger(t *testing.T) {
	w := newWorld(t)
	for name, change := range map[string]func(*genesis.Genesis){
		"vouch": func(g *genesis.Genesis) { g.Authority[0]++ },
		"keeps": func(g *genesis.Genesis) { g.Name = "another" },
	} {
		config, other := w.config, *w.config.Genesis
		change(&other)
		config.Genesis = &other
		c := must(seat.Dial(config))
		for err := c.Err(); err == nil || !strings.Contains(err.Error(), name); err = c.Err() {
			if !wait.For(w.ctx, time.Millisecond) || len(w.joins) > 0 {
				t.Fatalf("%d joined, and the error is %v", len(w.joins), err)
			}
		}
		c.Close()
	}
}
