package door

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// SeatTLS is a seat's end of a connection that speaks one protocol. It accepts
// any replica whose certificate the authority signed, at whatever address.
// It holds a [Knock] of this moment, so make a new one for each connection.
func SeatTLS(secret ed25519.PrivateKey, authority chain.Key, protocol string) (*tls.Config, error) {
	// The certificate only carries the key. The ledger says whether it holds a seat.
	blank := new(x509.Certificate)
	cert, err := x509.CreateCertificate(rand.Reader, blank, blank, secret.Public(), secret)
	if err != nil {
		return nil, fmt.Errorf("making the seat's certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		CurvePreferences:   []tls.CurveID{tls.X25519},
		NextProtos:         []string{protocol, knock(secret, authority, uint64(time.Now().UnixNano()))},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: secret}},
		InsecureSkipVerify: true, // VerifyConnection checks the signature, and there is no host name to check
		VerifyConnection: func(s tls.ConnectionState) error {
			cert := s.PeerCertificates[0] // TLS 1.3 has refused a server without one
			if !ed25519.Verify(authority[:], cert.RawTBSCertificate, cert.Signature) {
				return errors.New("the genesis does not vouch for the certificate at this address")
			}
			if s.NegotiatedProtocol != protocol {
				return fmt.Errorf("the replica does not speak %s", protocol)
			}
			return nil
		},
	}, nil
}

// ReplicaTLS is a replica's end of both protocols, given its certificate and
// key in PEM. It accepts any Ed25519 key, which [KeyOf] then gives.
func ReplicaTLS(certPEM, keyPEM []byte) (*tls.Config, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("reading the replica's certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		NextProtos:             []string{Protocol, ProtocolHTTP},
		Certificates:           []tls.Certificate{pair},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// This runs before the caller's signature is checked, so a stranger
		// cannot choose a kind of key that is slow to check.
		VerifyPeerCertificate: func(certs [][]byte, _ [][]*x509.Certificate) error {
			cert, err := x509.ParseCertificate(certs[0])
			if err != nil || cert.PublicKeyAlgorithm != x509.Ed25519 {
				return errors.New("the caller's key is not an Ed25519 key")
			}
			return nil
		},
	}, nil
}

// KeyOf is the key that the caller proved in a finished handshake with [ReplicaTLS].
func KeyOf(s tls.ConnectionState) chain.Key {
	return chain.Key(s.PeerCertificates[0].PublicKey.(ed25519.PublicKey))
}

// PassThrough asks the follower at the far end of conn for a connection to
// another replica, and makes the handshake with that one. If it fails, or ctx
// ends first, conn is closed.
func PassThrough(ctx context.Context, conn net.Conn, replica uint64, config *tls.Config) (*tls.Conn, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	inner, err := tls.Client(conn, config), awaitPass(conn, replica)
	if err == nil {
		err = inner.HandshakeContext(ctx)
	}
	if err != nil {
		_ = conn.Close() // the first error says more
		return nil, fmt.Errorf("reaching replica %d through another: %w", replica, err)
	}
	return inner, nil
}

func awaitPass(conn net.Conn, replica uint64) error {
	if err := Write(conn, Pass{replica}); err != nil {
		return err
	}
	for {
		f, err := Read(conn, MaxFromReplica)
		if err != nil {
			return err
		}
		switch f := f.(type) {
		case Pass:
			return nil
		case Refusal:
			return f.Reason
		}
	}
}
