package seat

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

func pages(n int) (moves []chain.Move) {
	for i := range n {
		moves = append(moves, chain.PayPage{Number: uint32(i)})
	}
	return moves
}

func TestAnOwedMoveIsOfferedOnceForEachBlock(t *testing.T) {
	type step func(*waiting, *offers)
	owe := func(after uint64, n int) step { return func(w *waiting, _ *offers) { w.owe(after, pages(n)) } }
	answer := func(reason chain.Reason) step {
		return func(w *waiting, o *offers) { o.answer(w, door.Receipts{Height: 5, Reasons: []chain.Reason{reason}}, 1) }
	}
	for name, c := range map[string]struct {
		script []step
		again  bool
	}{
		"a block passes that was built before it came": {[]step{owe(5, 1)}, false},
		"applied in a block yet to be seen":            {[]step{answer(chain.OK), owe(4, 1)}, false},
		"no room, in a block yet to be seen":           {[]step{answer(chain.Busy), owe(4, 1)}, false},
		"no room, and still owed":                      {[]step{answer(chain.Busy), owe(5, 1)}, true},
		"no room, in a block already seen":             {[]step{owe(5, 1), answer(chain.Busy)}, true},
		"no room, and made by another":                 {[]step{answer(chain.Busy), owe(5, 0)}, false},
		"refused, and still owed":                      {[]step{answer(chain.Expired), owe(5, 1)}, true},
		"its connection is replaced":                   {[]step{func(_ *waiting, o *offers) { *o = offers{} }}, true},
	} {
		w, o := new(waiting), new(offers)
		w.owe(4, pages(1))
		o.more(w, time.Time{})
		for _, step := range c.script {
			step(w, o)
		}
		if again := len(o.more(w, time.Time{})) == 1; again != c.again {
			t.Errorf("%s: offered again: %v", name, again)
		}
	}
}

func TestOffersStayWithinWhatTheLeaderReads(t *testing.T) {
	w, o := new(waiting), new(offers)
	w.owe(1, pages(door.MaxOffers+10))
	if n := len(o.more(w, time.Time{})); n != door.MaxOffers {
		t.Fatalf("offered %d", n)
	}
	o.answer(w, door.Receipts{Height: 2, Reasons: make([]chain.Reason, 3)}, 1)
	if names := o.more(w, time.Time{}); len(names) != 3 || names[0].Page != door.MaxOffers {
		t.Fatalf("after three receipts it offered %v", names)
	}
}

// bench is the routes of a seat that has joined replica 1, with a clock that the test moves.
type bench struct {
	routes
	now    time.Time
	direct *link
}

func newBench(leaderOnly bool) *bench {
	b := &bench{routes: newRoutes(3, 2*time.Second, leaderOnly), now: time.Unix(1000, 0)}
	b.direct = b.review(b.now, false)[0]
	for _, l := range b.links {
		b.beat(l)
	}
	return b
}

func (b *bench) beat(l *link) {
	replica := uint64(l.door + 1)
	if l.passTo != 0 {
		replica = l.passTo
	}
	l.heard = b.now
	if b.heardStatus(l, door.Status{Replica: replica, Leader: 1, Term: 1, Leading: replica == 1}, b.now) {
		l.joined, l.next = true, 1
	}
}

// pass lets time go by, in which all links but some have heartbeats, and returns those that were dialled.
func (b *bench) pass(d time.Duration, silent ...*link) (fresh []*link) {
	for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(b.pace()) {
		for _, l := range slices.Clone(b.links) {
			if l.dropped {
				b.end(l, false, b.now)
			} else if !slices.Contains(silent, l) {
				b.beat(l)
			}
		}
		fresh = append(fresh, b.review(b.now, false)...)
	}
	return fresh
}

func TestFindsAnotherWayWithinHalfABlockAndKeepsIt(t *testing.T) {
	b := newBench(false)
	if fresh := b.pass(time.Minute); len(fresh) > 0 {
		t.Fatalf("dialled %d times while all was well", len(fresh))
	}
	fresh := b.pass(time.Second, b.direct)
	if len(fresh) != 1 || fresh[0].passTo != 1 || !fresh[0].joined || b.direct.dropped {
		t.Fatalf("dialled %+v; the silent link is dropped: %v", fresh, b.direct.dropped)
	}
	b.heardBlock(fresh[0], 1, b.now)
	if again := b.pass(time.Minute); !b.direct.dropped || len(again) != 1 || again[0].joined {
		t.Fatalf("after a block by the other way, it dialled %+v; the silent link is dropped: %v", again, b.direct.dropped)
	}
}

func TestReturnsToALeaderThatWasOnlySlow(t *testing.T) {
	b := newBench(false)
	spare := b.pass(time.Second, b.direct)[0]
	b.beat(b.direct)
	if b.heardBlock(spare, 1, b.now); b.direct.dropped {
		t.Fatal("dropped a link that works")
	}
	if b.heardBlock(b.direct, 1, b.now); !spare.dropped {
		t.Fatal("kept the spare")
	}
}

func TestFindsAnotherWayWhenItHearsButIsNotHeard(t *testing.T) {
	for name, fail := range map[string]func(b *bench){
		"an offer gets no receipt": func(b *bench) {
			w := new(waiting)
			w.owe(0, pages(1))
			b.direct.more(w, b.now)
			b.pass(2 * time.Second)
			b.heardBlock(b.direct, 1, b.now)
		},
		"a join brings no block": func(b *bench) {
			b.heardStatus(b.direct, door.Status{Replica: 1, Leader: 1, Term: 1, Head: 1, Leading: true}, b.now)
		},
	} {
		b := newBench(false)
		fail(b)
		if fresh := b.pass(time.Second); len(fresh) != 1 || !fresh[0].joined {
			t.Errorf("%s: dialled %+v", name, fresh)
		}
	}
}

func TestTriesEachFollowerAndNeverHoldsMoreThanTwoWays(t *testing.T) {
	b := newBench(false)
	silent, doors := []*link{b.direct}, map[int]bool{}
	for range 100 {
		for _, l := range b.pass(b.pace(), silent...) {
			silent, doors[l.door] = append(silent, l), true
		}
		if ways := slices.DeleteFunc(slices.Clone(b.links), func(l *link) bool { return l.dropped || !l.joined && !l.spare }); len(ways) > maxWays {
			t.Fatalf("it holds %d ways", len(ways))
		}
	}
	if len(doors) != 3 || b.direct.dropped {
		t.Fatalf("tried %v; hung up on the leader: %v", doors, b.direct.dropped)
	}
}

func TestASpareThatIsSlowToConnectIsGivenMoreTime(t *testing.T) {
	b := newBench(false)
	silent := []*link{b.direct}
	for range 600 {
		silent = append(silent, b.pass(b.pace(), silent...)...)
		if newest := silent[len(silent)-1]; newest.spare && b.now.Sub(newest.began) > 3*time.Second {
			return
		}
	}
	t.Fatal("no spare was given three seconds")
}

func TestDoesNotJoinAReplicaThatNamesAnotherLeader(t *testing.T) {
	b := newBench(false)
	if b.heardStatus(b.links[1], door.Status{Replica: 2, Leader: 1, Term: 1, Leading: true}, b.now) {
		t.Fatal("it joined")
	}
}

func TestOneOfManySeatsKeepsOnlyTheLeader(t *testing.T) {
	b := newBench(true)
	if b.pass(time.Minute); len(b.links) != 1 {
		t.Fatalf("it keeps %d links", len(b.links))
	}
	b.end(b.direct, false, b.now)
	if fresh := b.review(b.now, false); len(fresh) != 3 {
		t.Fatalf("without a leader it dials %d replicas", len(fresh))
	}
}

func TestOneReplicaCannotSayThatAKeyHasNoSeat(t *testing.T) {
	r, now := newRoutes(3, time.Second, false), time.Unix(1000, 0)
	for i, l := range r.review(now, false) {
		if r.end(l, true, now); r.refusedSince(time.Time{}) != (i > 0) || r.refusedSince(now) {
			t.Fatalf("after %d refusals of 3 it is seatless: %v", i+1, r.refusedSince(time.Time{}))
		}
	}
}
