package links

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is five meshes on a simulated network. Each has two hosts, one that dials and one that listens, so that a test can treat the two connections of a link apart.
type world struct {
	t         *testing.T
	network   *simnet.Network
	authority ed25519.PrivateKey
	nodes     [6]*node // They are by place.
}

type node struct {
	*Mesh
	credentials place.Credentials
	stop        func()
	parts       sync.Map

	mu     sync.Mutex
	roster place.Roster
}

func dialler(place uint8) string  { return fmt.Sprint("dialler", place) }
func listener(place uint8) string { return fmt.Sprint("listener", place) }

// far is the slowest link that the design allows for.
var far = simnet.Link{Delay: 80 * time.Millisecond, Rate: MaxRate, Window: 2<<20 + 32<<10}

// play starts five meshes, each of which can dial those that a rule allows.
func play(t *testing.T, link simnet.Link, dials func(from, to uint8) bool, story func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		authority, all, err := place.Found(5)
		must(t, err)
		w := &world{t: t, network: simnet.New(1), authority: authority}
		w.network.SetDefault(link)
		w.allow(dials)
		for _, c := range all {
			w.start(c, 0)
		}
		defer func() {
			for _, n := range w.nodes[1:] {
				n.stop()
			}
		}()
		time.Sleep(time.Second)
		story(t, w)
	})
}

func everyone(_, _ uint8) bool { return true }

// line has each replica dial only the next.
func line(from, to uint8) bool { return to == from+1 }

func (w *world) allow(dials func(from, to uint8) bool) {
	allowed := map[[2]string]bool{}
	for from := uint8(1); from <= 5; from++ {
		for to := uint8(1); to <= 5; to++ {
			allowed[[2]string{dialler(from), listener(to)}] = dials(from, to)
		}
	}
	w.network.SetRule(func(from, to string) bool { return allowed[[2]string{from, to}] || allowed[[2]string{to, from}] })
}

// start runs a mesh in place of any other at its place, with a clock that is behind by so much.
func (w *world) start(c place.Credentials, behind time.Duration) *node {
	if old := w.nodes[c.Place]; old != nil {
		old.stop()
	}
	n := &node{credentials: c}
	out, in := w.network.Host(dialler(c.Place)).Start(), w.network.Host(listener(c.Place)).Start()
	n.Mesh = New(Config{
		Credentials: c, Rate: MaxRate, Log: slog.New(slog.DiscardHandler), Roster: n.known, Learn: n.learn,
		Dial: func(ctx context.Context, peer uint8) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			conn, err := out.Env().Dial(ctx, "tcp", w.network.Host(listener(peer)).Address(1))
			if err == nil {
				_, err = conn.Write([]byte{c.Place})
			}
			return conn, err
		},
		ReadPart: func(id parts.ID) ([]byte, bool) {
			found, _ := n.parts.Load(id)
			packed, ok := found.([]byte)
			return packed, ok
		},
	})
	n.board.serial -= uint64(behind)
	n.learn(c.Certificate)
	port, err := in.Env().Listen(w.network.Host(listener(c.Place)).Address(1))
	must(w.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	running.Go(func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			running.Go(func() {
				defer context.AfterFunc(ctx, func() { conn.Close() })()
				var from [1]byte
				_, _ = io.ReadFull(conn, from[:])
				n.Serve(ctx, from[0], conn)
			})
		}
	})
	n.stop = func() { cancel(); port.Close(); running.Wait(); out.Kill(); in.Kill() }
	w.nodes[c.Place] = n
	return n
}

func (n *node) known() place.Roster {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.roster
}

func (n *node) learn(c place.Certificate) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.roster, _ = n.roster.With(n.credentials.Authority, c)
}

// expect waits, and then checks the bodies that a replica takes.
func (w *world) expect(after time.Duration, at uint8, want ...string) []Message {
	w.t.Helper()
	time.Sleep(after)
	taken := w.nodes[at].Take()
	var got []string
	for _, m := range taken {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("after %v replica %d took %.40q, want %.40q", after, at, got, want)
	}
	return taken
}

func (w *world) sent(from, to uint8) int64 {
	return w.network.Sent(dialler(from), listener(to)) + w.network.Sent(listener(from), dialler(to))
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestAStatementCrossesALineOfReplicasWhicheverEndsDialled(t *testing.T) {
	play(t, far, line, func(t *testing.T, w *world) {
		w.nodes[1].Publish(Call, []byte("call"))
		w.nodes[5].Publish(Report, []byte("report"))
		w.expect(4*far.Delay+time.Millisecond, 1, "call", "report")
		if m := w.expect(0, 5, "call", "report")[0]; m.Kind != Call || m.From != 4 || m.Signer != w.nodes[1].credentials.Certificate {
			t.Errorf("it came as %+v", m)
		}
	})
}

func TestEachStatementIsTakenOnceThoughEveryPeerPassesItOn(t *testing.T) {
	play(t, far, everyone, func(t *testing.T, w *world) {
		w.nodes[1].Publish(Call, []byte("old"))
		w.nodes[1].Publish(Call, []byte("new"))
		w.expect(100*time.Millisecond, 3, "new")
		w.expect(time.Minute, 3)
	})
}

func TestAMoveGoesOnOnlyOnceItIsSharedAndNeverBack(t *testing.T) {
	play(t, far, line, func(t *testing.T, w *world) {
		w.nodes[1].Share("key", []byte("move"), 0)
		m := w.expect(time.Second, 2, "move")[0]
		w.expect(0, 3)
		w.nodes[2].Share("key", m.Body, m.From)
		w.expect(time.Second, 3, "move")
		w.expect(0, 1)
	})
}

func TestAReplicaThatRestartsIsSentAllThatStands(t *testing.T) {
	play(t, far, line, func(t *testing.T, w *world) {
		made := time.Now()
		w.nodes[2].Share("kept", []byte("its own move"), 1)
		w.nodes[2].Share("dropped", []byte("an old move"), 0)
		w.nodes[2].Retain(func(key string) bool { return key == "kept" })
		w.nodes[5].Publish(Head, []byte("head"))
		w.nodes[5].Publish(Report, []byte("report"))
		w.nodes[5].Publish(Call, []byte("call"))
		time.Sleep(time.Minute)

		n := w.start(w.nodes[1].credentials, 0)
		report := w.expect(time.Second, 1, "call", "report", "its own move")[1]
		if late := report.At.Sub(made); late < 0 || late > 5*far.Delay {
			t.Errorf("a report of a minute ago seems to be %v younger", late)
		}
		if heads, _ := n.Heads(); len(heads) != 1 || string(heads[0].Body) != "head" || len(n.known()) != 5 {
			t.Errorf("it has the heads %v and the roster %v", heads, n.known())
		}
	})
}

func TestASignerWhoseClockHasGoneBackIsStillHeard(t *testing.T) {
	for _, behind := range []time.Duration{time.Hour, 2 * time.Second} { // The second gives the old serial again.
		play(t, far, line, func(t *testing.T, w *world) {
			w.nodes[1].Publish(Report, []byte("before"))
			w.expect(time.Second, 5, "before")
			w.start(w.nodes[1].credentials, behind).Publish(Report, []byte("after"))
			w.expect(2*time.Second, 5, "after")
		})
	}
}

func TestAReplacedKeysStatementsAreDroppedEverywhere(t *testing.T) {
	play(t, far, line, func(t *testing.T, w *world) {
		thief := w.nodes[1]
		thief.Publish(Head, []byte("false"))
		time.Sleep(time.Second)
		heir, err := place.Draw(w.authority, 5, 1, 2)
		must(t, err)
		w.nodes[5].learn(heir.Certificate)
		time.Sleep(time.Second)
		must(t, w.nodes[2].hearStatement(3, thief.credentials.State(chain.ID{}, place.OfCall, 1<<64-1, []byte("false")), 0))
		for at := uint8(2); at <= 5; at++ {
			w.expect(time.Second, at)
			if heads, _ := w.nodes[at].Heads(); len(heads) > 0 || !w.nodes[at].Refuses(thief.credentials.Certificate) {
				t.Errorf("replica %d still holds %v", at, heads)
			}
		}
		w.start(heir, 0).Publish(Call, []byte("true"))
		w.expect(time.Second, 5, "true")
	})
}

func TestNoForgedStatementIsTaken(t *testing.T) {
	_, all, err := place.Found(5)
	must(t, err)
	_, strangers, err := place.Found(5)
	must(t, err)
	good := all[1].State(chain.ID{}, place.OfCall, 1, []byte("call"))
	changed := func(change func(*place.Statement)) place.Statement { s := good; change(&s); return s }
	for name, s := range map[string]place.Statement{
		"another body":      changed(func(s *place.Statement) { s.Body = []byte("fall") }),
		"another topic":     changed(func(s *place.Statement) { s.Topic = place.OfReport }),
		"another serial":    changed(func(s *place.Statement) { s.Serial++ }),
		"another signer":    changed(func(s *place.Statement) { s.Signer = all[2].Certificate }),
		"another chain":     all[1].State(chain.ID{1}, place.OfCall, 1, nil),
		"another authority": strangers[1].State(chain.ID{}, place.OfCall, 1, nil),
	} {
		n := &node{credentials: all[0]}
		m := New(Config{Credentials: all[0], Roster: n.known, Learn: n.learn})
		if err := m.hearStatement(2, s, 0); !errors.Is(err, errForged) || len(m.Take()) > 0 {
			t.Errorf("a statement with %s gave %v", name, err)
		}
		if err := m.hearStatement(2, good, 0); err != nil || len(m.Take()) != 1 {
			t.Errorf("after one with %s, the true one gave %v", name, err)
		}
	}
}

func TestALinkGoesOnAtOnceWhenEitherConnectionIsHeldInEitherDirection(t *testing.T) {
	for _, held := range [][2]string{{dialler(1), listener(2)}, {listener(2), dialler(1)}, {dialler(2), listener(1)}, {listener(1), dialler(2)}} {
		play(t, far, func(from, to uint8) bool { return from+to == 3 }, func(t *testing.T, w *world) {
			w.network.SetLink(held[0], held[1], simnet.Link{Cut: true})
			w.nodes[1].Publish(Call, []byte("call"))
			w.nodes[1].Share("key", []byte("move"), 0)
			time.Sleep(800 * time.Millisecond)
			if taken := w.nodes[2].Take(); len(taken) < 2 || taken[0].Kind != Call || taken[1].Kind != Move {
				t.Errorf("with the way from %s to %s held, it took %v", held[0], held[1], taken)
			}
		})
	}
}

func TestALinkIsMadeAgainAfterAPartition(t *testing.T) {
	play(t, far, everyone, func(t *testing.T, w *world) {
		w.allow(func(_, _ uint8) bool { return false })
		w.nodes[1].Share("key", []byte("move"), 0)
		time.Sleep(10 * time.Second)
		if linked := w.nodes[1].Linked(); linked != 0 {
			t.Errorf("it is cut off, and has %d links", linked)
		}
		w.allow(line)
		w.expect(3*time.Second, 2, "move")
	})
}

// hold gives a replica a state of so many parts, and returns their names.
func (n *node) hold(size int) []parts.ID {
	ids, data := partstoretest.Parts(partstoretest.Noise(1, size))
	for id, part := range data {
		n.parts.Store(id, partclient.Pack(id, part))
	}
	return ids
}

func ignore(parts.ID, []byte) error { return nil }

func TestStatementsGoAheadOfMovesAndMovesAheadOfParts(t *testing.T) {
	narrow := simnet.Link{Delay: time.Millisecond, Rate: 1 << 20, Window: 32 << 10}
	play(t, narrow, line, func(t *testing.T, w *world) {
		ids := w.nodes[1].hold(64)
		fetched := make(chan error, 1)
		go func() { fetched <- w.nodes[2].Downloader().Parts(t.Context(), ids, ignore) }()
		time.Sleep(500 * time.Millisecond)
		for i := range 50 {
			w.nodes[1].Share(fmt.Sprint(i), noise(byte(i), 40<<10), 0)
		}
		time.Sleep(500 * time.Millisecond)
		w.nodes[1].Publish(Report, []byte("report"))
		time.Sleep(100 * time.Millisecond)
		early := w.nodes[2].Take()
		if early[0].Kind != Report || len(early) > 20 {
			t.Errorf("it took %d messages, the first of kind %d", len(early), early[0].Kind)
		}
		time.Sleep(1500 * time.Millisecond)
		if moves := len(early) - 1 + len(w.nodes[2].Take()); moves != 50 || len(fetched) > 0 {
			t.Errorf("in the time for 50 moves, %d have come", moves)
		}
		must(t, <-fetched)
	})
}

func TestPartsCrossAFarLinkOnceAndAtItsFullRateWhicheverEndDialled(t *testing.T) {
	for _, ends := range [][2]uint8{{1, 2}, {2, 1}} {
		play(t, far, line, func(t *testing.T, w *world) {
			from, to := ends[0], ends[1]
			ids, began := w.nodes[from].hold(400), time.Now()
			must(t, w.nodes[to].Downloader().Parts(t.Context(), ids, ignore))
			if sent, took := w.sent(from, to), time.Since(began); sent > 402*parts.Span || took > 5*time.Second {
				t.Errorf("%d parts took %d bytes and %v", len(ids), sent, took)
			}
			if flooded := w.nodes[to].Received(); flooded > 1<<20 || w.nodes[to].Fetched() < 400*parts.Span {
				t.Errorf("it counts %d bytes as flooded and %d as fetched", flooded, w.nodes[to].Fetched())
			}
		})
	}
}

func TestADownloadOutlivesTheRestartOfItsOnlySource(t *testing.T) {
	play(t, far, line, func(t *testing.T, w *world) {
		ids, began := w.nodes[2].hold(200), time.Now()
		fetched := make(chan error, 1)
		go func() { fetched <- w.nodes[1].Downloader().Parts(t.Context(), ids, ignore) }()
		time.Sleep(time.Second)
		w.start(w.nodes[2].credentials, 0).hold(200)
		if must(t, <-fetched); time.Since(began) > 6*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// The list is as long as the largest game's. A twentieth of its nodes are new, and every node's pointer changes.
func TestACallCostsLittleMoreThanWhatIsNewInIt(t *testing.T) {
	const nodes, size = 6398, 99
	list := func(renewed int) (body []byte) {
		old, fresh := noise(1, nodes*size), noise(2, nodes*size)
		for i := range nodes {
			from := old
			if renewed > 0 && i%renewed == 0 {
				from = fresh
			}
			body = append(append(body, from[i*size:][:size]...), byte(i+renewed), byte((i+renewed)>>8), 0, 0)
		}
		return body
	}
	play(t, far, line, func(t *testing.T, w *world) {
		w.nodes[1].Publish(Call, list(0))
		w.expect(time.Second, 5, string(list(0)))
		before := w.sent(4, 5)
		w.nodes[1].Publish(Call, list(20))
		w.expect(time.Second, 5, string(list(20)))
		sent := w.sent(4, 5) - before
		if t.Logf("a list of %d bytes took %d", len(list(20)), sent); sent > 80<<10 {
			t.Errorf("it took %d bytes", sent)
		}
	})
}

func TestAReplicaThatTakesNothingHoldsBoundedMemoryAndLosesNoMove(t *testing.T) {
	play(t, simnet.Link{Rate: 100 << 20, Window: 1 << 20}, line, func(t *testing.T, w *world) {
		const count = 3 * maxInbox / MaxMove
		for i := range count {
			w.nodes[1].Share(fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, MaxMove), 0)
		}
		time.Sleep(time.Minute)
		seen := map[byte]bool{}
		for range 50 {
			taken := w.nodes[2].Take()
			if len(taken)*MaxMove > maxInbox {
				t.Fatalf("it held %d moves", len(taken))
			}
			for _, m := range taken {
				seen[m.Body[0]] = true
			}
			time.Sleep(100 * time.Millisecond)
		}
		if len(seen) != count {
			t.Errorf("%d of %d moves came", len(seen), count)
		}
	})
}

// One of the link's two connections is sound throughout. The other is made, and then reset, again and again. See bug 741.
func TestPartsCrossALinkWhoseOtherConnectionKeepsBeingReset(t *testing.T) {
	for _, ends := range [][2]uint8{{1, 2}, {2, 1}} {
		play(t, far, line, func(t *testing.T, w *world) {
			from, to := ends[0], ends[1]
			ids, began := w.nodes[from].hold(400), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var resetting sync.WaitGroup
			defer resetting.Wait()
			defer cancel()
			resetting.Go(func() {
				for wait.For(ctx, redialPause) {
					conn, other := net.Pipe()
					other.Close()
					if to == 1 { // Replica 1 dials the sound connection, so only the one that it accepts is free.
						w.nodes[1].Serve(ctx, 2, conn)
					} else {
						w.nodes[2].carry(ctx, w.nodes[2].peers[1], dialled, conn)
					}
				}
			})
			err := w.nodes[to].Downloader().Parts(ctx, ids, ignore)
			if sent, took := w.sent(from, to), time.Since(began); err != nil || sent > 402*parts.Span || took > 5*time.Second {
				t.Errorf("%d parts took %d bytes and %v: %v", len(ids), sent, took, err)
			}
		})
	}
}

// The requests go on one connection and the parts on the other, and then either is cut. Nothing may wait for partPatience.
func TestWhatIsLostWithOneConnectionIsSentAgainOnTheOther(t *testing.T) {
	for _, d := range []direction{dialled, accepted} {
		play(t, far, func(from, to uint8) bool { return from+to == 3 }, func(t *testing.T, w *world) {
			for _, place := range []uint8{1, 2} {
				m := w.nodes[place].Mesh
				m.mu.Lock()
				m.peers[3-place].active = m.peers[3-place].connections[d]
				m.mu.Unlock()
			}
			ids, began := w.nodes[1].hold(400), time.Now()
			time.AfterFunc(time.Second, func() { w.allow(line) })
			if must(t, w.nodes[2].Downloader().Parts(t.Context(), ids, ignore)); time.Since(began) > 8*time.Second {
				t.Errorf("it took %v", time.Since(began))
			}
		})
	}
}
