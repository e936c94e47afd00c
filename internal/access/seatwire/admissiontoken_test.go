package seatwire_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// salt gives replica 1 a new salt, and returns the admission tokens of the seat's lobbies there.
func (n network) salt(salt uint64) []seatwire.AdmissionToken {
	return n.hosts["1"].AdmissionTokens([]seatwire.Seat{{Owner: chain.KeyOf(secret(1))}}, salt)
}

// tokenRequest shows replica 1 the fields of a process's initiation, and returns the frame of the notice.
func (n network) tokenRequest(caller *seatwire.Caller) []byte {
	packet, _ := caller.Initiation("1", seatwire.Play)
	packet[seatwire.InitiationSize-1]++
	_, frame, _ := n.hosts["1"].Admit(packet, n.now)
	return frame
}

// shown gives a process a notice, and returns what its next initiation has in an admission token's place.
func shown(caller *seatwire.Caller, notice []byte) seatwire.AdmissionToken {
	_, finish := caller.Initiation("1", seatwire.Play)
	_, _ = finish(notice) // It is always a refusal.
	packet, _ := caller.Initiation("1", seatwire.Play)
	return seatwire.AdmissionToken(packet[seatwire.AdmissionTokenOffset:])
}

// settle has a process token request twice, and returns its admission token.
func (n network) settle(caller *seatwire.Caller) seatwire.AdmissionToken {
	shown(caller, n.tokenRequest(caller))
	return shown(caller, n.tokenRequest(caller))
}

// He holds the path of one validator. He passes on its token requests or not, and gives it any notice that he can get.
func TestNoNoticeDrawsATwinsAdmissionTokenFromAValidator(t *testing.T) {
	for _, heard := range []bool{true, false} {
		n := newNetwork(t)
		lobbies, held, twin := n.salt(1), n.start(), n.start()
		twins := n.settle(twin)
		if !slices.Contains(lobbies, twins) {
			t.Fatal("the twin shows no admission token")
		}
		notices := [][]byte{n.tokenRequest(twin), n.tokenRequest(n.start())}
		for range 3 {
			if heard {
				notices = append(notices, n.tokenRequest(held))
			}
			for _, notice := range notices {
				if shown(held, notice) == twins {
					t.Fatal("it shows its twin's admission token")
				}
			}
		}
		if shown(twin, n.tokenRequest(twin)) != twins {
			t.Error("the twin has lost its lobby")
		}
	}
}

func TestNoStrangerAndNoOldRequestTakesALobby(t *testing.T) {
	n := newNetwork(t)
	n.salt(1)
	gone := n.start()
	shown(gone, n.tokenRequest(gone))
	old, _ := gone.Initiation("1", seatwire.Play)
	old[seatwire.InitiationSize-1]++

	n.salt(2)
	callers := []*seatwire.Caller{n.start(), n.start()}
	admissionTokens := []seatwire.AdmissionToken{n.settle(callers[0]), n.settle(callers[1])}
	for process := range uint32(10) {
		_, _, _ = n.hosts["1"].Admit(old, n.now) // It is refused.
		binary.LittleEndian.PutUint32(old[seatwire.AdmissionTokenOffset-12:], process)
	}
	for i, caller := range callers {
		if shown(caller, n.tokenRequest(caller)) != admissionTokens[i] {
			t.Errorf("validator %d has lost its lobby", i)
		}
	}
}

// A restart may take the lobby of the twin that still runs, which then takes that of the process that is gone.
func TestTwinsHaveALobbyEachAfterAnyNumberOfRestarts(t *testing.T) {
	n := newNetwork(t)
	lobbies, steady := n.salt(1), n.start()
	for range 5 {
		restarted := n.start()
		n.settle(restarted)
		first, second := n.settle(steady), n.settle(restarted)
		if first == second || !slices.Contains(lobbies, first) || !slices.Contains(lobbies, second) {
			t.Fatalf("they show %x and %x, of %x", first, second, lobbies)
		}
	}
}
