package seat

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// exchange is a seat's dials to three replicas, of which the first leads.
type exchange struct {
	dials
	t   *testing.T
	now time.Time
}

func direct(port int) route  { return route{port, seatwire.Play} }
func through(port int) route { return route{port, seatwire.Relay} }

func newExchange(t *testing.T) (*exchange, []*link) {
	e := &exchange{dials: newDials(3), t: t, now: time.Unix(1, 0)}
	e.after(0, nil, direct(0), direct(1), direct(2))
	var links []*link
	for port := range 3 {
		links = append(links, e.succeed(direct(port)))
	}
	e.after(0, links)
	return e, links
}

func (e *exchange) succeed(r route) *link {
	l, _ := e.finish(r, nil, func() {}, e.now)
	return l
}

func (e *exchange) fail(r route) { e.finish(r, errors.New("refused"), nil, e.now) }

// after lets some milliseconds pass, has heads come on some links, and checks what is dialled.
func (e *exchange) after(ms int, alive []*link, want ...route) {
	e.t.Helper()
	e.now = e.now.Add(time.Duration(ms) * time.Millisecond)
	for _, l := range alive {
		head := seatwire.Head{Replica: uint8(l.port + 1), Leader: 1, Term: 1, BlockTime: 2 * time.Second}
		if l.purpose == seatwire.Relay {
			head.Replica = 1
		}
		e.heard(l, head, e.now)
	}
	if got := e.start(e.now); !slices.Equal(got, want) {
		e.t.Fatalf("it dials %v, and not %v", got, want)
	}
}

func TestASilentLeaderIsDialledDirectlyAndThenThroughEachFollowerInTurn(t *testing.T) {
	e, links := newExchange(t)
	followers := links[1:]
	e.after(999, followers)
	e.after(1, followers, direct(0))
	e.after(250, followers, through(1))
	e.fail(through(1))
	e.after(999, followers)
	e.after(1, followers, through(2))
	relayed := e.succeed(through(2))
	e.fail(direct(0))
	e.after(5000, append(followers, relayed), direct(0))
	if !slices.Contains(e.links, links[0]) {
		t.Error("the silent connection was given up")
	}
}

func TestALinkThatMissesATickGivesWayToTheOldestThatIsSound(t *testing.T) {
	e, links := newExchange(t)
	miss := func(l *link) {
		e.heard(l, seatwire.Head{Replica: 1, Leader: 1, Term: 1, BlockTime: 2 * time.Second, Missed: true}, e.now)
	}
	e.after(5000, links)
	miss(links[0])
	e.after(0, links, direct(0))
	second := e.succeed(direct(0))
	links = append(links, second)
	e.after(250, links, through(1))
	relayed := e.succeed(through(1))
	links = append(links, relayed)
	e.after(5000, links)
	if e.standsBy(second, e.now) || !e.standsBy(relayed, e.now) || e.standsBy(links[2], e.now) {
		t.Fatal("only the relay is to stand by")
	}

	miss(second)
	e.after(0, links, direct(0))
	third := e.succeed(direct(0))
	links = append(links, third)
	e.after(5000, links)
	if e.standsBy(relayed, e.now) || !e.standsBy(third, e.now) {
		t.Fatal("only the new direct link is to stand by")
	}

	var hungUp []*link
	for _, l := range links {
		l.hangUp = func() { hungUp = append(hungUp, l) }
	}
	links[1].slow = true
	e.tookTurn(second, e.now)
	e.tookTurn(relayed, e.now)
	if !slices.Equal(hungUp, []*link{links[0], second}) {
		t.Errorf("it has hung up on %v", hungUp)
	}
}

func TestALinkToTheLeaderIsLeftOnceTheChainHasLeftItBehind(t *testing.T) {
	game := chain.Standing{Stage: chain.Disputing}
	backing := seatwire.BackClaim(game, 32, chain.Span{})
	for name, c := range map[string]struct {
		port   int
		late   uint64 // Its heads are so many blocks older than another replica's.
		sent   seatwire.Backing
		backed bool
		leftAt uint64 // It is 0 if the link is kept.
	}{
		"its heads are a block late":           {late: 1, sent: backing, backed: true},
		"its heads are two blocks late":        {late: 2, sent: backing, backed: true, leftAt: 11},
		"its backing is swallowed":             {sent: backing, leftAt: 12},
		"it stands by, and has sent none":      {},
		"it leads to a follower that is stuck": {port: 1, late: 5, sent: backing},
	} {
		e, links := newExchange(t)
		l, leftAt := links[c.port], uint64(0)
		hear := func(l *link, height uint64, backed bool) {
			h := l.head
			h.Serving, h.Height, h.Standing, h.Backed = true, height, game, backed
			e.heard(l, h, e.now)
		}
		hear(l, 10-c.late, false)
		l.backing = c.sent
		for height := uint64(11); height < 20 && leftAt == 0; height++ {
			hear(links[2], height, false)
			hear(l, height-c.late, c.backed)
			if e.suspect && !e.sound(l, e.now) {
				leftAt = height
			}
		}
		if leftAt != c.leftAt {
			t.Errorf("when %s, it is left at block %d, and not %d", name, leftAt, c.leftAt)
		}
	}
}

func TestARelayIsCalledAfterALinkToTheLeaderEndsThoughTheNextIsHeard(t *testing.T) {
	e, links := newExchange(t)
	e.after(5000, links)
	e.forget(links[0])
	e.after(0, links[1:], direct(0))
	links[0] = e.succeed(direct(0))
	e.after(250, links, through(1))
}

func TestTheLinksOfARouteAreBounded(t *testing.T) {
	e, links := newExchange(t)
	hungUp := false
	links[0].hangUp = func() { hungUp = true }
	for range 20 {
		e.after(1000, nil, direct(0), direct(1), direct(2))
		e.succeed(direct(0))
		e.fail(direct(1))
		e.fail(direct(2))
	}
	if !hungUp || len(e.links) != 2+seatwire.MaxPlaying+1 {
		t.Errorf("it has %d links, and has hung up the oldest: %v", len(e.links), hungUp)
	}
}

func TestTheNewsNeverGoesBack(t *testing.T) {
	var n News
	for _, h := range []seatwire.Head{
		{Replica: 1, Leader: 1, Term: 2, Serving: true, Height: 5}, {Replica: 2, Leader: 1, Term: 2, Serving: true, Height: 6},
		{Replica: 3, Leader: 3, Term: 1, Serving: true, Height: 4}, {Replica: 4, Leader: 4, Term: 9, Height: 9},
	} {
		n = n.with(h, time.Unix(1, 0))
	}
	if n.Newest.Replica != 2 || n.Leader.Replica != 1 {
		t.Errorf("the news is %+v", n)
	}
}

func TestADeposedLeadersHeadsNameNoLeaderAndAreNotItsWord(t *testing.T) {
	e, links := newExchange(t)
	var n News
	for i, h := range []seatwire.Head{
		{Replica: 2, Leader: 2, Term: 7, Serving: true, Height: 3}, {Replica: 2, Leader: 2, Term: 7, Serving: true, Height: 4},
		{Replica: 1, Leader: 1, Term: 6, Serving: true, Height: 2},
	} {
		e.heard(links[h.Replica-1], h, e.now)
		n = n.with(h, time.Unix(int64(i), 0))
	}
	if e.leader != 2 || n.Leader.Height != 4 || n.LeaderAt.Unix() != 1 {
		t.Errorf("it would dial replica %d as the leader, and the news is %+v", e.leader, n)
	}
}

func TestAReplacedReplicasHeadsAreForgottenAndTheOthersAreKept(t *testing.T) {
	authority, credentials, err := place.Found(3)
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Secret: credentials[0].Secret, Authority: credentials[0].Authority, Ports: make([]string, 3)})
	for port, height := range []uint64{1000, 5, 6} {
		l, _ := c.dials.finish(direct(port), nil, func() {}, time.Now())
		l.holder = credentials[port].Certificate
		c.heard(l, seatwire.Head{Serving: true, Height: height})
	}
	heir := credentials[0].Certificate
	heir.Generation++
	heir, err = heir.Sign(authority)
	if err != nil {
		t.Fatal(err)
	}
	c.heard(c.dials.links[1], seatwire.Head{Serving: true, Height: 5, Roster: place.Roster{heir}})
	if news, _ := c.News(); news.Newest.Height != 6 || news.Retractions != 1 || c.dials.height > 6 {
		t.Errorf("the news is %+v", news)
	}
}

func TestALinkThatStandsByDoesNotHideThatTheLeaderHoldsTheBacking(t *testing.T) {
	c := New(Config{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Ports: make([]string, 2)})
	for i, h := range []seatwire.Head{{Replica: 1, Backed: true}, {Replica: 1}, {Replica: 2}} {
		l, _ := c.dials.finish(direct(int(h.Replica-1)), nil, func() {}, time.Now())
		h.Serving, h.BlockTime = true, time.Hour
		c.heard(l, h)
		if news, _ := c.News(); news.Newest.Backed != (h.Replica == 1) {
			t.Errorf("after head %d the news is %+v", i, news.Newest)
		}
	}
}

func TestARelayThatWasSilentDoesNotKeepAnotherFromBeingCalled(t *testing.T) {
	e, links := newExchange(t)
	followers := links[1:]
	e.after(1000, followers, direct(0))
	e.after(250, followers, through(1))
	relayed := e.succeed(through(1))
	e.after(0, append(followers, relayed))
	e.after(1000, followers)
	e.after(250, append(followers, relayed), through(2))
}

// Otherwise someone could silence each link just before it lagged, and let the next call through at once.
func TestARelayIsCalledAfterALinkToTheLeaderFallsSilentThoughTheNextIsHeard(t *testing.T) {
	e, links := newExchange(t)
	e.after(1000, links[1:], direct(0))
	links[0] = e.succeed(direct(0))
	e.after(10, links)
	e.after(250, links, through(1))
}

// run has the seat wake so many times, each some milliseconds later than it meant to, while no head comes. It returns what is dialled.
func (e *exchange) run(wakes, lateMs int) (routes []route) {
	for range wakes {
		pause := e.wake(e.now)
		routes = append(routes, e.start(e.now)...)
		e.now = e.now.Add(pause + time.Duration(lateMs)*time.Millisecond)
	}
	return routes
}

func TestASeatDoesNotBlameItsLinksForItsOwnStall(t *testing.T) {
	e, links := newExchange(t)
	e.run(1, 5000)
	// One link's head is read before the seat wakes, and the others' after.
	if !e.sound(links[1], e.now) {
		t.Error("a link was given up before the seat had woken")
	}
	e.heard(links[0], links[0].head, e.now)
	if routes := e.run(2, 0); len(routes) > 0 {
		t.Errorf("it dials %v, though it has had no time to read its heads", routes)
	}
}

func TestASilentLinkIsGivenUpAfterTenPausesHoweverLateTheyEnd(t *testing.T) {
	for _, lateMs := range []int{0, 20, 21, 100, 5000} {
		e, _ := newExchange(t)
		if routes := e.run(11, lateMs); len(routes) != 3 {
			t.Errorf("waking %d ms late, it dials %v, and not all three ports", lateMs, routes)
		}
	}
}

// A follower that has lost its roster passes on what the thief of a replaced key says. Its own key is sound, so nothing is retracted.
func TestALeaderThatAReplacedKeyMayHaveNamedGivesWay(t *testing.T) {
	stolen, next := place.Roster{{Place: 3, Generation: 1}}, place.Roster{{Place: 3, Generation: 2}}
	misled := seatwire.Head{Replica: 2, Leader: 3, Term: 1 << 60, Roster: stolen}
	for _, serving := range []bool{false, true} {
		sound := seatwire.Head{Replica: 2, Leader: 1, Term: 1, Roster: next, Serving: serving}
		for _, heads := range [][]seatwire.Head{{misled, sound}, {sound, misled}} {
			d := newDials(3)
			for _, h := range heads {
				d.heard(new(link), h, time.Unix(1, 0))
			}
			if d.leader != 1 || d.term != 1 {
				t.Errorf("after %+v, it takes %d for the leader of term %d", heads, d.leader, d.term)
			}
		}
	}
}
