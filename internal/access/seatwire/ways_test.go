package seatwire_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// network is a seat with a path to each of two replicas. The path to the first is called "1", and the other "2".
type network struct {
	*meeting
	hosts map[string]*seatwire.Host
}

func newNetwork(t *testing.T) network {
	n := network{newMeeting(t), map[string]*seatwire.Host{}}
	for replica, address := range []string{"1", "2"} {
		n.boot(replica)
		n.hosts[address] = n.host
	}
	n.caller = n.start()
	return n
}

// start returns a new process with the seat's key.
func (n network) start() *seatwire.Caller {
	caller := seatwire.NewCaller(secret(1), id, n.authority)
	caller.Places = map[string]uint8{"1": 1, "2": 2}
	return caller
}

// call initiations as often as Caller.Call does.
func (n network) call(caller *seatwire.Caller, address string, purpose seatwire.Purpose) (packet []byte, err error) {
	err = seatwire.Unproved
	for try := 0; try < 4 && errors.Is(err, seatwire.Unproved); try++ {
		var finish func([]byte) (seatwire.Cipher, error)
		packet, finish = caller.Initiation(address, purpose)
		_, reply, _ := n.hosts[address].Admit(packet, n.now)
		_, err = finish(reply)
	}
	return packet, err
}

func (n network) mustCall(address string, purpose seatwire.Purpose) []byte {
	n.t.Helper()
	packet, err := n.call(n.caller, address, purpose)
	if err != nil {
		n.t.Fatal(err)
	}
	return packet
}

// notice is what anyone can fetch from a replica, with the ticket raised by some number.
func (n network) notice(address string, purpose seatwire.Purpose, ahead uint64) []byte {
	spoilt, _ := n.caller.Initiation(address, purpose) // He repeats the fields that name the seat's process.
	spoilt[seatwire.InitiationSize-1]++
	_, frame, _ := n.hosts[address].Admit(spoilt, n.now)
	ticket := frame[seatwire.HeaderSize+2:]
	binary.LittleEndian.PutUint64(ticket, binary.LittleEndian.Uint64(ticket)+ahead)
	return frame
}

func TestNoInitiationForOneReplicaIsSentOnThePathToAnother(t *testing.T) {
	n := newNetwork(t)
	_, finish := n.caller.Initiation("2", seatwire.Play)
	_, err := finish(n.notice("1", seatwire.Play, 0))
	if !errors.Is(err, seatwire.ErrMisplaced) {
		t.Errorf("the other replica's notice gets %v", err)
	}
	packet, _ := n.caller.Initiation("2", seatwire.Play)
	_, _, err = n.hosts["1"].Admit(packet, n.now)
	if err == nil {
		t.Error("the other replica admits the next initiation")
	}
}

// He answers each initiation with a notice of a ticket yet to come.
func TestOfTheInitiationsThatAreKeptOnAPathOnlyOneIsEverGood(t *testing.T) {
	for _, purpose := range []seatwire.Purpose{seatwire.Play, seatwire.Fetch} {
		n := newNetwork(t)
		n.mustCall("1", seatwire.Play)
		var kept [][]byte
		for i := range uint64(30) {
			packet, finish := n.caller.Initiation("2", purpose)
			kept = append(kept, packet)
			reply := n.notice("2", purpose, i/3)
			_, _ = finish(reply) // Only the next initiation matters.
		}
		good := 0
		for _, packet := range slices.Repeat(kept, 3) {
			n.now = n.now.Add(time.Minute)
			_, _, err := n.hosts["2"].Admit(packet, n.now)
			if err == nil {
				good++
			}
		}
		if good != 1 {
			t.Errorf("for purpose %d, %d of his initiations are admitted", purpose, good)
		}
	}
}

// He holds the paths of one, and spends its next initiation the moment that the replica would admit a call.
func TestTheInitiationsOfOneValidatorCannotKeepItsTwinOut(t *testing.T) {
	n := newNetwork(t)
	twin := n.start()
	for step := range 30 {
		n.now = n.now.Add(100 * time.Millisecond)
		_, _ = n.call(n.caller, "1", seatwire.Play) // Most are too soon.
		if step%11 != 5 {
			continue
		}
		_, err := n.call(twin, "1", seatwire.Play)
		if err == nil {
			return
		}
	}
	t.Error("the twin is kept out")
}

// A validator that calls for relays at each follower in turn comes back to one only after many seconds. He spends an initiation just before each visit.
func TestATwinThatCallsSeldomIsNeverTooSoon(t *testing.T) {
	n := newNetwork(t)
	twin := n.start()
	for visit := range 10 {
		for range 4 + visit {
			n.now = n.now.Add(time.Second)
			_, _ = n.call(n.caller, "1", seatwire.Play) // Some are too soon.
		}
		n.now = n.now.Add(time.Duration(visit) * 50 * time.Millisecond)
		_, err := n.call(twin, "1", seatwire.Play)
		if err != nil {
			t.Fatalf("visit %d gets %v", visit, err)
		}
	}
}

// He spends an initiation of the held validator's between each notice to its twin and the initiation that follows.
func TestTheInitiationsOfOneValidatorCannotSpoilItsTwinsTicket(t *testing.T) {
	n := newNetwork(t)
	n.mustCall("1", seatwire.Play)
	for restart := range 3 {
		twin := n.start()
		for call := range 3 {
			n.now = n.now.Add(time.Minute)
			err := error(seatwire.Unproved)
			for try := 0; try < 4 && errors.Is(err, seatwire.Unproved); try++ {
				_, _ = n.call(n.caller, "1", seatwire.Play) // Even one that is too soon spends a ticket.
				packet, finish := twin.Initiation("1", seatwire.Play)
				_, reply, _ := n.hosts["1"].Admit(packet, n.now)
				_, err = finish(reply)
			}
			if err != nil {
				t.Fatalf("after %d restarts, call %d gets %v", restart, call, err)
			}
		}
	}
}

// Each initiation is repeated after its process has been forgotten, and so counts as a newcomer again.
func TestNamingMoreProcessesEarnsOneCallInAllAndMakesNoInitiationGoodAgain(t *testing.T) {
	n := newNetwork(t)
	const seconds = 20
	var admitted [][]byte
	for range 10 * seconds {
		packet, err := n.call(n.start(), "1", seatwire.Play)
		if err == nil {
			admitted = append(admitted, packet)
		}
		n.now = n.now.Add(100 * time.Millisecond)
	}
	if len(admitted) > seconds+1 {
		t.Errorf("%d calls are admitted in %d s", len(admitted), seconds)
	}
	for _, packet := range admitted {
		n.now = n.now.Add(time.Minute)
		_, _, err := n.hosts["1"].Admit(packet, n.now)
		if err == nil {
			t.Fatal("an initiation is admitted twice")
		}
	}
}
