package seatwire

import (
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The port has a listener that answers no hail, and hangs up on every connection.
func TestASpareCallWithNoAnswerConnectsOnlyWhereHailsAreDropped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	caller, address := NewCaller(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.ID{}, chain.Key{}), listener.Addr().String()
	for _, hailed := range []bool{true, false} {
		caller.noteAdmitted(address, hailed)
		if _, err := caller.CallSpare(t.Context(), address); err == nil || errors.Is(err, errUnanswered) != hailed {
			t.Errorf("where hails were answered (%v), it ends with %v", hailed, err)
		}
	}
}
