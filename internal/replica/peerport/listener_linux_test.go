package peerport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// endpoint is one replica's transport, with its listener open. No caller gets in without a good preauth.
type endpoint struct {
	*Transport
	listener *listener
}

func openEndpoint(t *testing.T, own place.Credentials, listener net.Listener, peers map[ID]string) endpoint {
	tr := New(Config{Credentials: own, Addresses: peers, Patience: 2 * time.Second, Logger: slog.New(slog.DiscardHandler)})
	d := tr.listen(t.Context(), listener, []string{protocolHTTP})
	t.Cleanup(func() { _ = d.Close() })
	d.strangers.SetBurst(0)
	return endpoint{tr, d}
}

// visit dials a peer, and waits until its listener has let the call in.
func (from endpoint) visit(ctx context.Context, to endpoint) error {
	conn, err := from.Dial(ctx, ID(to.own.Place), protocolHTTP)
	if err != nil {
		return err
	}
	defer conn.Close()
	far, err := to.listener.Accept()
	if err != nil {
		return err
	}
	_ = far.Close()
	return nil
}

func listen(t *testing.T) net.Listener { return listenAt(t, "127.0.0.1:0") }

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
	one := openEndpoint(t, all[0], first, map[ID]string{2: second.Addr().String()})
	for _, credentials := range []place.Credentials{all[1], all[1], renewed} {
		two := openEndpoint(t, credentials, second, map[ID]string{1: first.Addr().String()})
		_ = one.visit(t.Context(), two) // It may be turned away, but it learns the key.
		must(t, two.visit(t.Context(), one))
		must(t, one.visit(t.Context(), two))
		must(t, two.listener.Close())
		second = listenAt(t, second.Addr().String())
	}
	one.Follow(place.Roster{renewed.Certificate})
	old := openEndpoint(t, all[1], second, map[ID]string{1: first.Addr().String()})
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
	two := openEndpoint(t, all[1], second, map[ID]string{1: first.Addr().String()})
	two.Follow(roster)
	for range 2 { // The second time it has restarted, and the caller's salt is old.
		ctx, stop := context.WithCancel(t.Context())
		one := openEndpoint(t, all[0], unserved{first.(*net.TCPListener), ctx}, map[ID]string{2: second.Addr().String()})
		one.Follow(roster)
		if two.visit(t.Context(), one) != nil {
			must(t, two.visit(t.Context(), one))
		}
		for i := range 30 {
			one.preauth.Lock()
			one.preauth.with[2].current.since = time.Now().Add(-saltLife * time.Duration(i%2))
			one.preauth.Unlock()
			must(t, two.visit(t.Context(), one))
		}
		stop()
		must(t, one.listener.Close())
		first = listenAt(t, first.Addr().String())
	}
	_ = first.Close()
}

func TestAnInitiationIsGoodOnceAndInOneDirection(t *testing.T) {
	_, all, err := place.Found(3)
	must(t, err)
	now := time.Now()
	callee := peerKeys{listed: newPairKey(all[0], all[1].Certificate), current: newSalt(now), previous: newSalt(now)}
	caller := peerKeys{replied: newPairKey(all[1], all[0].Certificate), theirs: callee.current.value}
	third := peerKeys{replied: newPairKey(all[2], all[0].Certificate), theirs: callee.current.value}
	keyless := peerKeys{theirs: callee.current.value}
	overheard, reflected := caller.next(2, true), caller.next(1, true)
	reflected.Place = 2
	if !callee.judge(overheard, now) {
		t.Fatal("a good initiation was refused")
	}
	for name, k := range map[string]preauth{"a repeat": overheard, "the callee's own": reflected, "a third's": third.next(2, true), "one with no key": keyless.next(2, true)} {
		if callee.judge(k, now) {
			t.Errorf("%s was admitted", name)
		}
	}
	for range 3 * maxPerSalt {
		if !callee.judge(caller.next(2, true), now) || callee.judge(overheard, now) || len(callee.current.spent) > maxPerSalt {
			t.Fatal("the change of a salt lost a good initiation, or let in an old one, or did not come")
		}
		caller.theirs = callee.current.value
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
	one := openEndpoint(t, all[0], &shortOfFiles{first, 5}, map[ID]string{2: second.Addr().String()})
	two := openEndpoint(t, all[1], second, map[ID]string{1: first.Addr().String()})
	_ = one.visit(t.Context(), two)
	must(t, two.visit(t.Context(), one))
}
