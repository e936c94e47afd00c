package drill

import (
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// tapped is a wiretap with the test at both of its ends.
type tapped struct {
	*testing.T
	*director
	validator, leader net.Conn
}

func newTapped(t *testing.T) *tapped {
	d := newDirector(t.Context(), &stage{Scenario: new(scenario.Scenario), stuffer: new(attack.Stuffer)})
	validator, near := net.Pipe()
	leader, far := net.Pipe()
	t.Cleanup(func() { validator.Close(); leader.Close() })
	w := &wiretap{gate: offerGate{d}, near: near, far: far, offers: map[uint64]tappedOffer{}}
	go w.run(t.Context(), func() {})
	return &tapped{t, d, validator, leader}
}

func (t *tapped) send(from net.Conn, f door.Frame) {
	if err := door.Write(from, f); err != nil {
		t.Fatal(err)
	}
}

func (t *tapped) expect(at net.Conn, want door.Frame) {
	t.Helper()
	if got, err := door.Read(at, door.MaxFromSeat); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func (t *tapped) locked(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
}

var pageOffer = door.Offer{Names: []chain.Name{chain.NameOf(chain.PayPage{Epoch: 1})}}

func TestACensorHoldsOffersAndNothingElse(t *testing.T) {
	tap := newTapped(t)
	constants := chain.Reference()
	constants.CensorshipBudget = 1
	tap.censorship.censors = []*censor{newCensor(scenario.Censor{Pattern: scenario.Burst, BudgetShare: 1}, constants, 10)}
	tap.send(tap.validator, pageOffer)
	for held, deadline := 0, time.Now().Add(time.Minute); held == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		tap.locked(func() { held = tap.censorship.held })
	}
	tap.send(tap.validator, door.Seen{Height: 1})
	tap.expect(tap.leader, door.Seen{Height: 1})
	tap.locked(func() {
		tap.censorship.censors[0].endBlock(true, true)
		tap.censorship.enforce()
	})
	tap.expect(tap.leader, pageOffer)
}

func TestAMoveHasWaitedSinceItsOfferOnlyThroughFullBlocks(t *testing.T) {
	// The move is offered after blocks 10 and 11, and block 12 takes it.
	for full, want := range map[bool]uint64{true: 0, false: 1} {
		tap := newTapped(t)
		start := time.Now()
		r := newRecovery(1, "v1", moment{10, start}, []duty{dutyNamed(pageOffer.Names[0])})
		tap.recoveries.all, tap.full[11] = []*recovery{r}, full
		for i, reason := range []chain.Reason{chain.Busy, chain.OK} {
			tap.locked(func() { tap.now.height = 10 + uint64(i) })
			tap.send(tap.validator, pageOffer)
			tap.expect(tap.leader, pageOffer)
			receipts := door.Receipts{Height: 11 + uint64(i), First: uint64(i), Reasons: []chain.Reason{reason}}
			tap.send(tap.leader, receipts)
			tap.expect(tap.validator, receipts)
		}
		tap.send(tap.leader, door.Status{}) // which the tap reads only when it is done with the receipts
		if blocks, _ := r.took(moment{50, start.Add(time.Hour)}); blocks != want {
			t.Errorf("with block 11 full: %v, the recovery took %d blocks, want %d", full, blocks, want)
		}
	}
}
