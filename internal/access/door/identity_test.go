package door

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ends are a seat and a replica of one chain.
func ends() (seat, replica *tls.Config) {
	c := must(consensus.NewCredentials(1))[0]
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return must(SeatTLS(secret, must(c.Authority()), Protocol)), must(ReplicaTLS(c.Cert, c.Key))
}

// connect returns one end of a connection whose other end is served, and then closed.
func connect(t *testing.T, serve func(net.Conn)) net.Conn {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near, far := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
	t.Cleanup(func() { near.Close() })
	go func() {
		defer far.Close()
		serve(far)
	}()
	return near
}

// greet has a replica send one frame, if the handshake succeeds.
func greet(replica *tls.Config) func(net.Conn) {
	return func(conn net.Conn) { _ = Write(tls.Server(conn, replica), Status{}) }
}

func TestEachEndRefusesWhatTheOtherMustNotUse(t *testing.T) {
	other, blank := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), new(x509.Certificate)
	otherCert := must(x509.CreateCertificate(rand.Reader, blank, blank, other.Public(), other))
	old := func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 }
	for name, spoil := range map[string]func(seat, replica *tls.Config){
		"":                                func(_, _ *tls.Config) {},
		"an old seat":                     func(seat, _ *tls.Config) { old(seat) },
		"an old replica":                  func(_, replica *tls.Config) { old(replica) },
		"a seat with another curve":       func(seat, _ *tls.Config) { seat.CurvePreferences = []tls.CurveID{tls.CurveP521} },
		"a replica with another curve":    func(_, replica *tls.Config) { replica.CurvePreferences = []tls.CurveID{tls.CurveP521} },
		"a replica with no protocol":      func(_, replica *tls.Config) { replica.NextProtos = nil },
		"a seat with no real certificate": func(seat, _ *tls.Config) { seat.Certificates[0].Certificate = [][]byte{{1}} },
		"a seat with another kind of key": func(seat, _ *tls.Config) {
			seat.Certificates = []tls.Certificate{{Certificate: [][]byte{otherCert}, PrivateKey: other}}
		},
	} {
		seat, replica := ends()
		spoil(seat, replica)
		if _, err := Read(tls.Client(connect(t, greet(replica)), seat), MaxFromReplica); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
	if _, err := ReplicaTLS([]byte("no"), []byte("PEM")); err == nil {
		t.Error("a replica starts without a certificate")
	}
}

// A session that was resumed would prove no key.
func TestAReplicaGivesNoTicketToResumeWith(t *testing.T) {
	seat, replica := ends()
	seat.ClientSessionCache, seat.ServerName = tls.NewLRUClientSessionCache(1), "replica"
	must(Read(tls.Client(connect(t, greet(replica)), seat), MaxFromReplica))
	if _, given := seat.ClientSessionCache.Get("replica"); given {
		t.Error("it gave one")
	}
}

func TestPassThrough(t *testing.T) {
	seat, replica := ends()
	_, stranger := ends()
	follower := func(then func(net.Conn), answer ...Frame) net.Conn {
		return connect(t, func(conn net.Conn) {
			if f, _ := Read(conn, MaxFromSeat); f == (Pass{3}) && Write(conn, answer...) == nil {
				then(conn)
			}
		})
	}
	inner := must(PassThrough(t.Context(), follower(greet(replica), Status{}, Pass{3}), 3, seat))
	must(Read(inner, MaxFromReplica))

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	hangUp, unwritable := func(net.Conn) {}, follower(greet(replica))
	_ = unwritable.(*net.TCPConn).CloseWrite()
	for _, c := range []struct {
		name string
		conn func() net.Conn
		want error // or nil for any
	}{
		{"a refusal", func() net.Conn { return follower(hangUp, Refusal{Reason: chain.Unbonded}) }, chain.Unbonded},
		{"no answer", func() net.Conn { return follower(hangUp) }, io.EOF},
		{"another chain's replica", func() net.Conn { return follower(greet(stranger), Pass{3}) }, nil},
		{"a broken connection", func() net.Conn { return unwritable }, syscall.EPIPE},
		{"a caller that gives up", func() net.Conn {
			return follower(func(conn net.Conn) { giveUp(); _, _ = io.Copy(io.Discard, conn) })
		}, net.ErrClosed},
	} {
		conn := c.conn()
		_, err := PassThrough(ctx, conn, 3, seat)
		if err == nil || c.want != nil && !errors.Is(err, c.want) || conn.Close() == nil {
			t.Errorf("%s: it says %v, or has left the connection open", c.name, err)
		}
	}
}

func TestAKnockIsFoundWholeAndIsSignedForItsTimeAndChain(t *testing.T) {
	secret, authority := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.Key{1}
	protocol := knock(secret, authority, 7)
	k, ok := FindKnock([]string{Protocol, protocol[len(knockPrefix):], protocol[:len(protocol)-1], protocol + "x", protocol})
	if !ok || k.Key != chain.KeyOf(secret) || k.Time != 7 || !k.Signed(authority) || k.Signed(chain.Key{2}) {
		t.Errorf("found %+v, %v", k, ok)
	}
	if k.Time++; k.Signed(authority) {
		t.Error("anyone can make a knock newer")
	}
	for _, other := range []string{Protocol, protocol[len(knockPrefix):], protocol + "x"} {
		if _, ok := FindKnock([]string{other}); ok {
			t.Errorf("%q is taken for a knock", other)
		}
	}
	seat, _ := ends()
	if _, ok := FindKnock(seat.NextProtos); !ok {
		t.Error("a seat does not knock")
	}
}
