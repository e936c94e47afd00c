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

func newExchange(t *testing.T) (*exchange, []*link) {
	e := &exchange{dials: newDials(3), t: t, now: time.Unix(1, 0)}
	e.after(0, nil, 0, 1, 2)
	var links []*link
	for port := range 3 {
		links = append(links, e.succeed(port))
	}
	e.after(0, links)
	return e, links
}

func (e *exchange) succeed(port int) *link {
	l, _ := e.finish(port, nil, func() {}, e.now)
	return l
}

func (e *exchange) fail(port int) { e.finish(port, errors.New("refused"), nil, e.now) }

// after lets some milliseconds pass, has heads come on some links, and checks what is dialled.
func (e *exchange) after(ms int, alive []*link, want ...int) {
	e.t.Helper()
	e.now = e.now.Add(time.Duration(ms) * time.Millisecond)
	for _, l := range alive {
		head := seatwire.Head{Replica: uint8(l.port + 1), Leader: 1, Term: 1, BlockTime: 2 * time.Second}
		e.heard(l, head, e.now)
	}
	if got := e.start(e.now); !slices.Equal(got, want) {
		e.t.Fatalf("it dials %v, and not %v", got, want)
	}
}

func TestASilentReplicaIsDialledAgainAndAgainThoughItsOldLinkWakes(t *testing.T) {
	e, links := newExchange(t)
	others := links[1:]
	e.after(999, others)
	e.after(1, others, 0)
	e.after(250, others)
	e.fail(0)
	e.after(999, links)
	e.after(1, links, 0)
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
	e.after(0, links, 0)
	second := e.succeed(0)
	links = append(links, second)
	standby := e.succeed(0)
	links = append(links, standby)
	e.after(5000, links)
	if e.standsBy(second, e.now) || !e.standsBy(standby, e.now) || e.standsBy(links[2], e.now) {
		t.Fatal("only the newest link is to stand by")
	}

	miss(second)
	third := e.succeed(0)
	links = append(links, third)
	e.after(5000, links)
	if e.standsBy(standby, e.now) || !e.standsBy(third, e.now) {
		t.Fatal("only the newest link is to stand by")
	}

	var hungUp []*link
	for _, l := range links {
		l.hangUp = func() { hungUp = append(hungUp, l) }
	}
	links[1].slow = true
	e.tookTurn(second, e.now)
	e.tookTurn(standby, e.now)
	if !slices.Equal(hungUp, []*link{links[0], second}) {
		t.Errorf("it has hung up on %v", hungUp)
	}
}

func TestALinkIsLeftOnceTheChainHasLeftItBehind(t *testing.T) {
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
		"it leads to a follower that is stuck": {port: 1, late: 5, sent: backing, leftAt: 11},
	} {
		e, links := newExchange(t)
		l, leftAt := links[c.port], uint64(0)
		hear := func(l *link, height uint64, backed bool) {
			h := l.head
			h.Serving, h.Height, h.Standing, h.Backed = true, height, game, backed
			h.Settlement = seatwire.SettlementOf(game)
			e.heard(l, h, e.now)
		}
		hear(l, 10-c.late, false)
		l.backing = c.sent
		for height := uint64(11); height < 20 && leftAt == 0; height++ {
			hear(links[2], height, false)
			hear(l, height-c.late, c.backed)
			if !e.sound(l, e.now) {
				leftAt = height
			}
		}
		if leftAt != c.leftAt {
			t.Errorf("when %s, it is left at block %d, and not %d", name, leftAt, c.leftAt)
		}
	}
}

func TestTheLinksToAReplicaAreBounded(t *testing.T) {
	e, links := newExchange(t)
	hungUp := false
	links[0].hangUp = func() { hungUp = true }
	for range 20 {
		e.after(1000, nil, 0, 1, 2)
		e.succeed(0)
		e.fail(1)
		e.fail(2)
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
	if n.Newest.Replica != 2 || n.Leader.Replica != 2 {
		t.Errorf("the news is %+v", n)
	}
}

func TestAReplacedReplicasHeadsAreForgottenAndTheOthersAreKept(t *testing.T) {
	authority, credentials, err := place.Found(3)
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Secret: credentials[0].Secret, Authority: credentials[0].Authority, Ports: make([]string, 3)})
	for port, height := range []uint64{1000, 5, 6} {
		l, _ := c.dials.finish(port, nil, func() {}, time.Now())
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
		l, _ := c.dials.finish(int(h.Replica-1), nil, func() {}, time.Now())
		h.Serving, h.BlockTime = true, time.Hour
		c.heard(l, h)
		if news, _ := c.News(); news.Newest.Backed != (h.Replica == 1) {
			t.Errorf("after head %d the news is %+v", i, news.Newest)
		}
	}
}

// run has the seat wake so many times, each some milliseconds later than it meant to, while no head comes. It returns what is dialled.
func (e *exchange) run(wakes, lateMs int) (ports []int) {
	for range wakes {
		pause := e.wake(e.now)
		ports = append(ports, e.start(e.now)...)
		e.now = e.now.Add(pause + time.Duration(lateMs)*time.Millisecond)
	}
	return ports
}

func TestASeatDoesNotBlameItsLinksForItsOwnStall(t *testing.T) {
	e, links := newExchange(t)
	e.run(1, 5000)
	// One link's head is read before the seat wakes, and the others' after.
	if !e.sound(links[1], e.now) {
		t.Error("a link was given up before the seat had woken")
	}
	e.heard(links[0], links[0].head, e.now)
	if ports := e.run(2, 0); len(ports) > 0 {
		t.Errorf("it dials %v, though it has had no time to read its heads", ports)
	}
}

func TestASilentLinkIsGivenUpAfterTenPausesHoweverLateTheyEnd(t *testing.T) {
	for _, lateMs := range []int{0, 20, 21, 100, 5000} {
		e, _ := newExchange(t)
		if ports := e.run(11, lateMs); len(ports) != 3 {
			t.Errorf("waking %d ms late, it dials %v, and not all three ports", lateMs, ports)
		}
	}
}
