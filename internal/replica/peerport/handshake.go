package peerport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/nowait"
)

// TLS proves only that each end holds the key in its X.509 certificate, which it signs
// itself. That carries the end's real certificate and its roster, in a field that TLS ignores.
// So no connection of any protocol is made with a holder that has been replaced, and that
// holder learns why from its first attempt.

// peerConn is a TCP connection, which the transport closes if the holder at its other end is replaced.
type peerConn struct {
	net.Conn
	transport *Transport

	// The rest is used up in the handshake. A caller puts its preauth, unsent, before its hello,
	// and runs awaited before it reads. A callee leaves in unread what it took for a preauth and was none.
	unsent, unread []byte
	awaited        func() error
	// allowance is one more than the bytes that the handshake may still read. It is zero afterwards.
	allowance int
}

func (c *peerConn) Write(b []byte) (int, error) {
	if c.unsent == nil {
		return nowait.Stream(c.Conn).Write(b)
	}
	token := c.unsent
	c.unsent = nil
	n, err := c.Conn.Write(slices.Concat(token, b))
	return max(n-len(token), 0), err
}

func (c *peerConn) Read(b []byte) (n int, err error) {
	if c.awaited != nil {
		err, c.awaited = c.awaited(), nil
	}
	switch {
	case err != nil:
	case len(c.unread) > 0:
		n = copy(b, c.unread)
		c.unread = c.unread[n:]
	case c.allowance == 0:
		n, err = nowait.Stream(c.Conn).Read(b)
	case c.allowance == 1:
		err = errors.New("the handshake is too long")
	default:
		n, err = c.Conn.Read(b[:min(len(b), c.allowance-1)])
		c.allowance -= n
	}
	return n, err
}

func (c *peerConn) Close() error {
	c.transport.mu.Lock()
	delete(c.transport.holders, c)
	c.transport.mu.Unlock()
	return c.Conn.Close()
}

// Follow gives the transport a roster, and closes every connection that it refuses.
func (t *Transport) Follow(roster place.Roster) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Equal(roster, t.roster) {
		return
	}
	t.roster = roster
	t.list(roster)
	for conn, holder := range t.holders {
		if roster.Refuses(holder) {
			_ = conn.Conn.Close() // Its user sees that, and closes it again.
		}
	}
}

// tlsConfig serves for either end of one connection. The other end must hold a place that is expected.
func (t *Transport) tlsConfig(expected func(ID) bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: protocols, SessionTicketsDisabled: true,
		CurvePreferences:     []tls.CurveID{tls.X25519}, // A stranger would choose one that costs many times as much.
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return t.introduction() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return t.introduction() },
		// VerifyConnection takes the place of X.509's checks. It runs before the other end has proved its key, so it changes nothing.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(s tls.ConnectionState) error {
			holder, _, err := introduced(s)
			switch {
			case err != nil:
				return err
			case !holder.SignedBy(t.own.Authority):
				return errors.New("this chain's authority did not sign the other end's certificate")
			case !expected(ID(holder.Place)) || holder.Replicas != t.own.Replicas:
				return fmt.Errorf("the other end is replica %d of %d, which was not expected", holder.Place, holder.Replicas)
			}
			return nil
		},
	}
}

// shakeHands runs a handshake, and only then takes in what the other end has shown, since certificates are public.
// If it fails, it closes the connection.
func (t *Transport) shakeHands(ctx context.Context, near *peerConn, conn *tls.Conn) error {
	near.allowance = 4<<10 + 128*int(t.own.Replicas) // TLS would parse a quarter of a megabyte of certificates.
	err := conn.HandshakeContext(ctx)
	near.allowance = 0
	if err == nil {
		holder, told, _ := introduced(conn.ConnectionState()) // The handshake has read it once already.
		// It is listed before it is judged, so that no change of the roster can pass it by.
		t.mu.Lock()
		t.holders[near] = holder
		t.mu.Unlock()
		err = t.meet(holder, told)
	}
	if err != nil {
		_ = near.Close() // The first error says more.
	}
	return err
}

// introduction is what this end shows in a handshake.
func (t *Transport) introduction() (*tls.Certificate, error) {
	var w wire.Writer
	t.own.Write(&w)
	t.mu.Lock()
	t.roster.Write(&w)
	t.mu.Unlock()
	leaf := &x509.Certificate{SubjectKeyId: w}
	der, err := x509.CreateCertificate(rand.Reader, leaf, leaf, t.own.Secret.Public(), t.own.Secret)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: t.own.Secret}, err
}

// introduced reads the other end's introduction. It checks no signature.
func introduced(s tls.ConnectionState) (holder place.Certificate, told place.Roster, err error) {
	leaf := s.PeerCertificates[0] // TLS has required one.
	r := wire.NewReader(leaf.SubjectKeyId)
	holder, told = place.ReadCertificate(r), place.ReadRoster(r)
	if r.Done() != nil || !ed25519.PublicKey(holder.Key[:]).Equal(leaf.PublicKey) {
		err = errors.New("the other end shows no certificate for its key")
	}
	return holder, told, err
}
