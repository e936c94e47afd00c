package seatwire_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestEachReplicaIsCalledWithWhicheverHeldKeyItNames(t *testing.T) {
	n := newNetwork(t)
	owner, next := chain.KeyOf(secret(1)), chain.KeyOf(secret(7))
	admitted := func(caller *seatwire.Caller, address string) (playing chain.Key) {
		n.now = n.now.Add(time.Minute)
		for range 3 {
			packet, finish := caller.Initiation(address, seatwire.Play)
			_, reply, _ := n.hosts[address].Admit(packet, n.now)
			if cipher, err := finish(reply); !errors.Is(err, seatwire.Unproved) {
				return cipher.Playing
			}
		}
		return playing
	}
	name := func(key chain.Key) { n.hosts["1"].Seat([]seatwire.Seat{{Owner: owner, Playing: key}}) }

	n.caller.Hold(secret(1), secret(7))
	if admitted(n.caller, "1") != owner {
		t.Error("a next key keeps it from playing with the present one")
	}
	name(next)
	if admitted(n.caller, "1") != next || admitted(n.caller, "2") != owner {
		t.Error("it does not follow each replica, while only one has heard of the rekey")
	}
	restarted := n.start()
	if admitted(restarted, "1") != (chain.Key{}) {
		t.Error("the old key alone is admitted")
	}
	if restarted.Hold(secret(1), secret(7)); admitted(restarted, "1") != next {
		t.Error("a process that gets the key late is not admitted")
	}
	if name(owner); admitted(n.caller, "1") != owner {
		t.Error("it does not go back to the key that a restore has brought back")
	}
}
