package seatwire_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// inquire takes an inquiry to the host, and lets someone on the path change the reply.
func (m *meeting) inquire(epoch uint64, change func(reply []byte)) (seatwire.EpochResult, error) {
	m.caller.Dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			tokenRequest := make([]byte, seatwire.TokenRequestSize)
			size, _ := far.Read(tokenRequest)
			_, reply, refusal := m.host.Admit(tokenRequest[:size], m.now)
			if refusal == nil || len(m.host.TokenRequested(tokenRequest)) > len(tokenRequest)/2 {
				m.t.Error("an inquiry was admitted, or a token request got a long reply")
			}
			change(reply)
			_, _ = far.Write(reply)
		}()
		return near, nil
	}
	epochResult, _, err := m.caller.Inquire(m.t.Context(), "replica", epoch)
	return epochResult, err
}

func TestAnyoneGetsAnEpochResultAndNobodyElseCanMakeOne(t *testing.T) {
	m, size := newMeeting(t), 0
	leave := func(reply []byte) { size = len(reply) }
	past := func(n byte) func(uint64) seatwire.EpochResult {
		return func(epoch uint64) seatwire.EpochResult {
			return seatwire.EpochResult{Outcome: seatwire.Outcome{Inputs: seatwire.Inputs{Inbox: chain.Inbox{Epoch: epoch}}, End: chain.StateRoot{n}}, Era: uint64(n)}
		}
	}
	m.host.Seat(nil)
	m.host.Rule(2, past(1))
	for _, epoch := range []uint64{0, 3} {
		if _, err := m.inquire(epoch, leave); !errors.Is(err, seatwire.ErrNoEpochResult) {
			t.Errorf("epoch %d is not confirmed, and the answer is %v", epoch, err)
		}
	}
	for _, n := range []byte{1, 2} { // The second ledger has another past.
		m.host.Rule(2, past(n))
		if got, err := m.inquire(1, leave); err != nil || got != past(n)(1) {
			t.Fatalf("the epoch result is %+v, %v", got, err)
		}
	}
	for i := seatwire.HeaderSize; i < size; i++ {
		if _, err := m.inquire(1, func(reply []byte) { reply[i] ^= 1 }); err == nil {
			t.Errorf("an epoch result passes with byte %d changed", i)
		}
	}
	for name, caller := range map[string]*seatwire.Caller{
		"chain": seatwire.NewCaller(secret(1), chain.ID{8}, m.authority), "authority": seatwire.NewCaller(secret(1), id, chain.KeyOf(secret(9))),
	} {
		m.caller = caller
		if _, err := m.inquire(1, leave); err == nil {
			t.Errorf("an epoch result passes under another %s", name)
		}
	}
}

func TestAnyoneLearnsOfEveryReplacedKeyInShortReplies(t *testing.T) { // bug 390
	const places = 7
	m := newMeeting(t)
	var roster place.Roster
	for number := range uint8(places) {
		own, err := place.Draw(secret(9), places, number+1, 2)
		if err != nil {
			t.Fatal(err)
		}
		roster = append(roster, own.Certificate)
	}
	m.host.ShowKeys(roster)
	for authority, want := range map[chain.Key]int{chain.KeyOf(secret(9)): places, m.authority: 0} {
		m.caller = seatwire.NewCaller(secret(1), id, authority)
		_, _ = m.inquire(1, func([]byte) {}) // This gives the caller a path, which checks the size of each reply.
		var known place.Roster
		for range 100 {
			known = m.caller.InquireKeys(t.Context(), "replica")
		}
		if len(known) != want {
			t.Errorf("it knows of %d keys, and not %d", len(known), want)
		}
	}
}
