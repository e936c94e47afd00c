package seatwire_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// salt gives replica 1 a new salt, and returns the badges of the seat's lobbies there.
func (n network) salt(salt uint64) []seatwire.Badge {
	return n.hosts["1"].Badges([]seatwire.Seat{{Owner: chain.KeyOf(secret(1))}}, salt)
}

// hail shows replica 1 the fields of a process's knock, and returns the frame of the notice.
func (n network) hail(caller *seatwire.Caller) []byte {
	packet, _ := caller.Knock("1", seatwire.Play)
	packet[seatwire.KnockSize-1]++
	_, frame, _ := n.hosts["1"].Admit(packet, n.now)
	return frame
}

// shown gives a process a notice, and returns what its next knock has in a badge's place.
func shown(caller *seatwire.Caller, notice []byte) seatwire.Badge {
	_, finish := caller.Knock("1", seatwire.Play)
	_, _ = finish(notice) // It is always a refusal.
	packet, _ := caller.Knock("1", seatwire.Play)
	return seatwire.Badge(packet[seatwire.BadgeOffset:])
}

// settle has a process hail twice, and returns its badge.
func (n network) settle(caller *seatwire.Caller) seatwire.Badge {
	shown(caller, n.hail(caller))
	return shown(caller, n.hail(caller))
}

// He holds the path of one validator. He passes on its hails or not, and gives it any notice that he can get.
func TestNoNoticeDrawsATwinsBadgeFromAValidator(t *testing.T) {
	for _, heard := range []bool{true, false} {
		n := newNetwork(t)
		lobbies, held, twin := n.salt(1), n.start(), n.start()
		twins := n.settle(twin)
		if !slices.Contains(lobbies, twins) {
			t.Fatal("the twin shows no badge")
		}
		notices := [][]byte{n.hail(twin), n.hail(n.start())}
		for range 3 {
			if heard {
				notices = append(notices, n.hail(held))
			}
			for _, notice := range notices {
				if shown(held, notice) == twins {
					t.Fatal("it shows its twin's badge")
				}
			}
		}
		if shown(twin, n.hail(twin)) != twins {
			t.Error("the twin has lost its lobby")
		}
	}
}

func TestNoStrangerAndNoOldRequestTakesALobby(t *testing.T) {
	n := newNetwork(t)
	n.salt(1)
	gone := n.start()
	shown(gone, n.hail(gone))
	old, _ := gone.Knock("1", seatwire.Play)
	old[seatwire.KnockSize-1]++

	n.salt(2)
	callers := []*seatwire.Caller{n.start(), n.start()}
	badges := []seatwire.Badge{n.settle(callers[0]), n.settle(callers[1])}
	for process := range uint32(10) {
		_, _, _ = n.hosts["1"].Admit(old, n.now) // It is refused.
		binary.LittleEndian.PutUint32(old[seatwire.BadgeOffset-12:], process)
	}
	for i, caller := range callers {
		if shown(caller, n.hail(caller)) != badges[i] {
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
