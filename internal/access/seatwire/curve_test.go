package seatwire

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/flynn/noise"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestEitherEndShakesHandsWithTheLibrarysOwnCurve(t *testing.T) {
	here, there := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	p, err := newPair(chain.ID{3}, exchangeKey(here), chain.KeyOf(there))
	if err != nil {
		t.Fatal(err)
	}
	for _, calling := range []bool{false, true} {
		caller := p.handshake(calling, initiation{})
		host, err := noise.NewHandshakeState(noise.Config{
			CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256),
			Pattern:     noise.HandshakeKK, Initiator: !calling, Prologue: slices.Concat(p.chain[:], initiation{}.encode()),
			StaticKeypair: exchangeKey(there), PeerStatic: exchangeKey(here).Public,
		})
		if !calling {
			caller, host = host, caller
		}
		pass := func(from, to *noise.HandshakeState) error {
			message, _, _, unwritten := from.WriteMessage(nil, nil)
			_, _, _, unread := to.ReadMessage(nil, message)
			return errors.Join(unwritten, unread)
		}
		if err := errors.Join(err, pass(caller, host), pass(host, caller)); err != nil || !bytes.Equal(caller.ChannelBinding(), host.ChannelBinding()) {
			t.Errorf("calling %t: the two ends do not agree: %v", calling, err)
		}
	}
	if _, err := (&curve{pair: p}).DH(p.own.Bytes(), make([]byte, 32)); err == nil {
		t.Error("a point of low order is accepted")
	}
	first, _, _, _ := p.handshake(true, initiation{}).WriteMessage(nil, nil)
	if second, _, _, _ := p.handshake(true, initiation{}).WriteMessage(nil, nil); bytes.Equal(first, second) {
		t.Error("two handshakes have one ephemeral key")
	}
}
