package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestBulkDoesNotHoldUpOtherSenders(t *testing.T) {
	var q fairQueue
	push := func(sender byte, serial uint64, size int) *forwarded {
		item := &forwarded{serial: serial, encoded: make([]byte, size)}
		q.push(chain.Key{sender}, item)
		return item
	}
	push('a', 1, 1000)
	push('a', 2, 1)
	cancelled := push('a', 3, 1000)
	push('a', 4, 1000)
	push('b', 5, 600)
	push('b', 6, 600)
	push('c', 7, 10)
	q.remove(cancelled)
	var order []uint64
	for item, ok := q.pop(); ok; item, ok = q.pop() {
		order = append(order, item.serial)
	}
	if want := []uint64{7, 5, 1, 2, 6, 4}; !slices.Equal(order, want) || len(q.last) > 0 {
		t.Fatalf("the order is %v, want %v; %d senders are remembered", order, want, len(q.last))
	}
}

func TestAFullLobbyStillHasRoomForTheHonest(t *testing.T) {
	l := newLobby()
	var leaves []func()
	enter := func(c class, sender, size int) bool {
		_, leave, ok := l.enter(t.Context(), visitor{c, chain.Key{byte(sender), byte(sender >> 8)}}, size, 1)
		if ok {
			leaves = append(leaves, leave)
		}
		return ok
	}
	flood := func(c class, senders, size int) {
		for sender := 1; sender <= senders; sender++ {
			for enter(c, sender, size) {
			}
		}
	}
	flood(classStranger, 1000, chain.MaxEnvelopeSize)
	flood(classPublic, 1000, chain.MaxEnvelopeSize)
	flood(classSeat, 199, chain.MaxEnvelopeSize)
	flood(classUser, 1000, 200)
	if enter(classStranger, 0, 200) || l.byClass[classStranger] > 2*rooms[classStranger].shared+chain.MaxEnvelopeSize+callCost {
		t.Error("there is no bound on strangers")
	}
	if !enter(classUser, 0, 200) {
		t.Error("a new user is kept out")
	}
	for range 2 {
		if !enter(classSeat, 0, chain.MaxEnvelopeSize) {
			t.Error("a seat has no room for a full lane")
		}
	}
	for _, leave := range leaves {
		leave()
	}
	if len(l.bySender) > 0 || l.byClass != [classes]int{} || l.waiting() != 0 {
		t.Errorf("the empty lobby holds %v", l.byClass)
	}
}

// expectSecondTurn lines up a flood's calls behind its first, which holds the
// only core, and then an honest call, which must be the second to be served.
func expectSecondTurn(t *testing.T, flood []string, honest string) {
	synctest.Test(t, func(t *testing.T) {
		desk := &turns{cores: make(chan struct{}, 1), lines: map[string]*line{}}
		open, err := desk.begin(t.Context(), flood[0])
		must(t, err)
		var order []string
		var calls sync.WaitGroup
		for _, caller := range append(flood, honest) {
			calls.Go(func() {
				if end, err := desk.begin(t.Context(), caller); err == nil {
					order = append(order, caller)
					end()
				}
			})
			synctest.Wait()
		}
		open()
		calls.Wait()
		if at := slices.Index(order, honest); at != 1 || len(order) != len(flood)+1 || len(desk.lines) > 0 {
			t.Fatalf("the honest call was served after %d of %d others", at, len(order)-1)
		}
	})
}

func TestAFloodingConnectionGetsOneTurnLikeAnyOther(t *testing.T) {
	expectSecondTurn(t, slices.Repeat([]string{"flood"}, 100), "honest")
}

func TestAHostWithManyConnectionsGetsOneTurnLikeAnyOther(t *testing.T) {
	var flood []string
	for port := range 100 {
		flood = append(flood, fmt.Sprint("flood:", port))
	}
	expectSecondTurn(t, flood, "honest:1")
}

func TestUncheckedEnvelopesAreBoundedAndLeaveRoomForAnotherHost(t *testing.T) {
	p, held := newPorch(), 0
	for port := range 4096 {
		if _, ok := p.enter(fmt.Sprint("flood:", port), chain.MaxEnvelopeSize); ok {
			held += chain.MaxEnvelopeSize
		}
	}
	if held > 300<<20 {
		t.Errorf("one host has %d MiB waiting", held>>20)
	}
	for range 2 {
		if _, ok := p.enter("honest:1", chain.MaxEnvelopeSize); !ok {
			t.Error("another host has no room for a full lane")
		}
	}
}
