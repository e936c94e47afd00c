package seatwire

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The port has a listener that answers no token request, and hangs up on every connection.
func TestASpareCallWithNoAnswerConnectsOnlyWhereTokenRequestsAreDropped(t *testing.T) {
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
	for _, tokenRequested := range []bool{true, false} {
		caller.noteAdmitted(address, tokenRequested)
		if _, err := caller.CallSpare(t.Context(), address); err == nil || errors.Is(err, errUnanswered) != tokenRequested {
			t.Errorf("where token requests were answered (%v), it ends with %v", tokenRequested, err)
		}
	}
}

// answerTokenRequestsAfter returns the port of a replica that answers each token request late, and with no notice.
func answerTokenRequestsAfter(t *testing.T, delay time.Duration) (port string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		for {
			tokenRequest := make([]byte, TokenRequestSize)
			_, from, err := socket.ReadFrom(tokenRequest)
			if err != nil {
				return
			}
			time.AfterFunc(delay, func() { _, _ = socket.WriteTo(echo(tokenRequest), from) })
		}
	}()
	_, port, _ = net.SplitHostPort(socket.LocalAddr().String())
	return port
}

// A queue of under 200 ms at the replica costs its rounds nothing, and adds to the 100 ms of a sound path.
func TestASpareCallWaitsOutAQueueThatTheProbesAllow(t *testing.T) { // bug 3401
	needs.RealClock(t)
	caller := NewCaller(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.ID{}, chain.Key{})
	if _, err := caller.CallSpare(t.Context(), "127.0.0.1:"+answerTokenRequestsAfter(t, 300*time.Millisecond)); errors.Is(err, errUnanswered) {
		t.Error(err)
	}
}

func TestASpareCallNeedsNoNameServer(t *testing.T) { // bug 3402
	needs.RealClock(t)
	caller := NewCaller(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.ID{}, chain.Key{})
	address := "replica:" + answerTokenRequestsAfter(t, 0)
	caller.lookUp = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }
	_, _ = caller.Call(t.Context(), address, Play) // The reply is no notice.
	caller.lookUp = func(context.Context, string) ([]string, error) { return nil, context.DeadlineExceeded }
	for range 2 {
		if _, err := caller.CallSpare(t.Context(), address); errors.Is(err, errUnanswered) {
			t.Error(err)
		}
		_, _, _ = caller.exchange(t.Context(), address, make([]byte, TokenRequestSize), patientTokenRequests)
	}
}

// An ordinary call may hang on the old address for longer than a replica waits after its start.
func TestSpareCallsFindAReplicaThatHasMoved(t *testing.T) { // bug 3521
	needs.RealClock(t)
	caller := NewCaller(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.ID{}, chain.Key{})
	address := "replica:" + answerTokenRequestsAfter(t, 0)
	var err error
	for _, ip := range []string{"127.0.0.2", "127.0.0.1", "127.0.0.1"} {
		caller.lookUp = func(context.Context, string) ([]string, error) { return []string{ip}, nil }
		_, err = caller.CallSpare(t.Context(), address)
	}
	if errors.Is(err, errUnanswered) {
		t.Error(err)
	}
}
