package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// doorstep is one replica's transport, with its door open. No caller gets in on the ration.
type doorstep struct {
	*transport
	door *door
}

func openDoorstep(t *testing.T, own place.Credentials, listener net.Listener, peers map[ID]string) doorstep {
	tr := newTransport(own, peers, DefaultElectionTimeout, slog.New(slog.DiscardHandler))
	d := tr.openDoor(t.Context(), listener)
	t.Cleanup(func() { _ = d.Close() })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ration.spentUntil = time.Now().Add(time.Hour)
	return doorstep{tr, d}
}

// visit dials a peer, and waits until its door has let the call in.
func (from doorstep) visit(ctx context.Context, to doorstep) error {
	conn, err := from.dial(ctx, ID(to.own.Place), protocolStream)
	if err != nil {
		return err
	}
	defer conn.Close()
	far, err := to.door.Accept()
	if err != nil {
		return err
	}
	_ = far.Close()
	return nil
}

func listenAt(t *testing.T, address string) net.Listener {
	needs.RealClock(t)
	listener, err := net.Listen("tcp", address)
	must(t, err)
	return listener
}

// Strangers have used up the ration for good, and neither replica has a roster.
func TestAWipedPeerOrANewKeyGetsInWithoutTheRation(t *testing.T) {
	authority, all, err := place.Found(2)
	must(t, err)
	renewed, err := place.Draw(authority, 2, 2, 2)
	must(t, err)
	first, second := listen(t), listen(t)
	one := openDoorstep(t, all[0], first, map[ID]string{2: second.Addr().String()})
	for _, credentials := range []place.Credentials{all[1], all[1], renewed} {
		two := openDoorstep(t, credentials, second, map[ID]string{1: first.Addr().String()})
		_ = one.visit(t.Context(), two) // It may be turned away, but it learns the key.
		must(t, two.visit(t.Context(), one))
		must(t, one.visit(t.Context(), two))
		must(t, two.door.Close())
		second = listenAt(t, second.Addr().String())
	}
	one.follow(place.Roster{renewed.Certificate})
	old := openDoorstep(t, all[1], second, map[ID]string{1: first.Addr().String()})
	_ = one.visit(t.Context(), old)
	if err := old.visit(t.Context(), one); !errors.Is(err, errTurnedAway) {
		t.Errorf("the holder of the replaced key knocked: %v", err)
	}
}

// unserved is a listener that takes no call, as if strangers called faster than it could hang up.
type unserved struct {
	*net.TCPListener
	ctx context.Context
}

func (l unserved) Accept() (net.Conn, error) { <-l.ctx.Done(); return nil, net.ErrClosed }

func TestAPeerGetsInThoughTheCommonQueueNeverMoves(t *testing.T) {
	_, all, err := place.Found(2)
	must(t, err)
	roster, first, second := place.Roster{all[0].Certificate, all[1].Certificate}, listen(t), listen(t)
	two := openDoorstep(t, all[1], second, map[ID]string{1: first.Addr().String()})
	two.follow(roster)
	for range 2 { // The second time it has restarted, and the caller's salt is old.
		ctx, stop := context.WithCancel(t.Context())
		one := openDoorstep(t, all[0], unserved{first.(*net.TCPListener), ctx}, map[ID]string{2: second.Addr().String()})
		one.follow(roster)
		if two.visit(t.Context(), one) != nil {
			must(t, two.visit(t.Context(), one))
		}
		for i := range 30 {
			one.knocks.Lock()
			one.knocks.with[2].current.since = time.Now().Add(-saltLife * time.Duration(i%2))
			one.knocks.Unlock()
			must(t, two.visit(t.Context(), one))
		}
		stop()
		must(t, one.door.Close())
		first = listenAt(t, first.Addr().String())
	}
	_ = first.Close()
}

func TestAKnockIsGoodOnceAndInOneDirection(t *testing.T) {
	_, all, err := place.Found(3)
	must(t, err)
	now := time.Now()
	callee := acquaintance{listed: newPairKey(all[0], all[1].Certificate), current: newSalt(now), previous: newSalt(now)}
	caller := acquaintance{noticed: newPairKey(all[1], all[0].Certificate), theirs: callee.current.value}
	third := acquaintance{noticed: newPairKey(all[2], all[0].Certificate), theirs: callee.current.value}
	keyless := acquaintance{theirs: callee.current.value}
	overheard, reflected := caller.knock(2, true), caller.knock(1, true)
	reflected.Place = 2
	if !callee.judge(overheard, now) {
		t.Fatal("a good knock was refused")
	}
	for name, k := range map[string]knock{"a repeat": overheard, "the callee's own": reflected, "a third's": third.knock(2, true), "one with no key": keyless.knock(2, true)} {
		if callee.judge(k, now) {
			t.Errorf("%s was admitted", name)
		}
	}
	for range 3 * maxKnocks {
		if !callee.judge(caller.knock(2, true), now) || callee.judge(overheard, now) || len(callee.current.spent) > maxKnocks {
			t.Fatal("the change of a salt lost a good knock, or let in an old one, or did not come")
		}
		caller.theirs = callee.current.value
	}
}

// Strangers call from the peers' own address, some in silence, some with hellos, and some with knocks that are no good.
func TestReplicasComeBackWhileStrangersCall(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	c.write(5, 100)
	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer cancel()
	hello := make([]byte, 300)
	near, far := net.Pipe()
	flooding.Go(func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() })
	_, err := io.ReadFull(far, hello)
	must(t, errors.Join(err, far.Close()))
	for id := range c.members {
		for _, first := range [][]byte{{22}, hello, encodeFixed(knock{Mark: knockMark, Place: uint8(id%3 + 1)})} {
			flooding.Go(func() {
				for wait.For(ctx, 4*time.Millisecond) {
					if r := c.node(id); r != nil {
						callAndLinger(r.address, first)
					}
				}
			})
		}
	}
	renewed, err := place.Draw(c.authority, 3, 3, 2)
	must(t, err)
	for id, change := range map[ID]func(*member){
		1: func(*member) {},
		2: func(m *member) { m.disk = emptyDisk() },
		3: func(m *member) { m.disk, m.credentials = emptyDisk(), renewed },
	} {
		c.cutPower(id)
		change(c.members[id])
		c.start(id)
		c.write(5, 100)
		c.checkAll()
	}
}

func callAndLinger(address string, first []byte) {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		_, _ = conn.Write(first)
		time.AfterFunc(200*time.Millisecond, func() { reset(conn) })
	}
}

// shortOfFiles fails to accept at first.
type shortOfFiles struct {
	net.Listener
	failures int
}

func (l *shortOfFiles) Accept() (net.Conn, error) {
	if l.failures > 0 {
		l.failures--
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestTheDoorOutlastsAShortageOfFiles(t *testing.T) {
	_, all, err := place.Found(2)
	must(t, err)
	first, second := listen(t), listen(t)
	one := openDoorstep(t, all[0], &shortOfFiles{first, 5}, map[ID]string{2: second.Addr().String()})
	two := openDoorstep(t, all[1], second, map[ID]string{1: first.Addr().String()})
	_ = one.visit(t.Context(), two)
	must(t, two.visit(t.Context(), one))
}
