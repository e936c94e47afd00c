package seatwire_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestAMessageIsPutTogetherWithinALimitOfBytesAndOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeeting(t)
		m.initiation(seatwire.Fetch, seatwire.Unproved)
		_, seatCipher, replicaCipher := m.initiation(seatwire.Fetch, nil)
		near, far := net.Pipe()
		defer near.Close()
		seat, replica := seatwire.NewConn(near, seatCipher), seatwire.NewConn(far, replicaCipher)
		if _, err := seat.Receive(time.Second); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a silence ends with %v", err)
		}

		largest := seatwire.Part(bytes.Repeat([]byte{1, 2, 3, 4, 5}, parts.MaxSize/5))
		go func() {
			// The seat hangs up on the second, and the test sees what became of the first.
			_, _ = replica.Send(largest), replica.Send(make(seatwire.Part, 1<<20))
		}()
		got, err := seat.Receive(time.Second)
		if part, _ := got.(seatwire.Part); err != nil || !bytes.Equal(part, largest) {
			t.Errorf("a part of %d bytes arrives with %d: %v", len(largest), len(part), err)
		}
		if _, err := seat.Receive(time.Second); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a message of a MiB ends with %v", err)
		}
	})
}

func TestAReplyThatNoInitiationCouldHaveEarnedIsRefused(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	packet, _ := m.caller.Initiation("replica", seatwire.Play)
	_, welcome, _ := m.host.Admit(packet, m.now)
	for _, reply := range [][]byte{welcome, welcome[:seatwire.HeaderSize], nil} {
		_, finish := m.caller.Initiation("a replica that it has not met", seatwire.Play)
		if _, err := finish(reply); err == nil {
			t.Errorf("%x is taken for a welcome", reply)
		}
	}
	if _, err := seatwire.Decode(seatwire.TagPiece, nil); err == nil {
		t.Error("a piece is taken for a message")
	}
}

func TestABackingIsAboutOneGameWithOneStartAndOneInbox(t *testing.T) {
	game := chain.Standing{Stage: chain.Disputing, State: chain.StateRoot{1}, Closed: chain.Inbox{Epoch: 2, Root: chain.Hash{3}}}
	b := seatwire.BackClaim(game, 32, chain.Span{4})
	if !b.Backs(seatwire.SettlementOf(game)) || b.Nodes[0] != (chain.Node{Epoch: 2, Height: 32, Base: game.State.Base(), Span: chain.Span{4}}) {
		t.Errorf("the backing is %+v", b)
	}
	for name, change := range map[string]func(*chain.Standing, *seatwire.Backing){
		"the game is over": func(s *chain.Standing, _ *seatwire.Backing) { s.Stage = chain.Paying },
		"another epoch":    func(s *chain.Standing, _ *seatwire.Backing) { s.Closed.Epoch++ },
		"another start":    func(s *chain.Standing, _ *seatwire.Backing) { s.State[0]++ },
		"another inbox":    func(s *chain.Standing, _ *seatwire.Backing) { s.Closed.Root[0]++ },
		"no node":          func(_ *chain.Standing, b *seatwire.Backing) { b.Nodes = nil },
	} {
		s, b := game, b
		change(&s, &b)
		if b.Backs(seatwire.SettlementOf(s)) {
			t.Errorf("%s, and yet it is about the game", name)
		}
	}
}

// The promise that a tick leaves out no honest move is argued from these times.
func TestTheTimesAreThoseOfTheProtocol(t *testing.T) {
	const ms = time.Millisecond
	for _, want := range []seatwire.Timing{
		{Block: 2000 * ms, Sweep: 20 * ms, Head: 500 * ms, Redial: 1000 * ms},
		{Sweep: 3 * ms, Head: 100 * ms, Redial: 200 * ms},
	} {
		if got := seatwire.TimingOf(want.Block); got != want {
			t.Errorf("the times are %+v, and should be %+v", got, want)
		}
	}
}

// A firewall may drop token requests, and someone off the path may answer one, but cannot know its echo.
func TestASeatWhoseTokenRequestsGetNoTrueAnswerCallsAllTheSame(t *testing.T) {
	needs.RealClock(t)
	m := newMeeting(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tokenRequests, err := net.ListenPacket("udp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tokenRequests.Close()
	go func() {
		tokenRequest, nobodys := make([]byte, seatwire.TokenRequestSize), seatwire.NewHost(id, m.credentials[0], seatwire.Timing{})
		_, from, _ := tokenRequests.ReadFrom(tokenRequest)
		tokenRequest[seatwire.AdmissionTokenOffset-1]++
		_, _ = tokenRequests.WriteTo(nobodys.TokenRequested(tokenRequest), from)
	}()
	go func() {
		packet := make([]byte, seatwire.InitiationSize)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			_, _ = conn.Read(packet)
			_, reply, _ := m.host.Admit(packet, m.now)
			_, _ = conn.Write(reply)
		}
	}()
	conn, err := m.caller.Call(t.Context(), listener.Addr().String(), seatwire.Play)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

// Otherwise a replica could be made to flood whoever a datagram names as its sender.
func TestTheReplyToATokenRequestIsMuchShorterThanItAndSpendsNoTicket(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	packet, _ := m.caller.Initiation("replica", seatwire.Play)
	tokenRequest := make([]byte, seatwire.TokenRequestSize)
	copy(tokenRequest, packet)
	if reply := m.host.TokenRequested(tokenRequest); len(reply) == 0 || len(reply) > len(tokenRequest)/8 || m.host.TokenRequested(packet) != nil {
		t.Errorf("the reply has %d bytes, or a short datagram has one too", len(reply))
	}
	m.initiation(seatwire.Play, nil)
}
