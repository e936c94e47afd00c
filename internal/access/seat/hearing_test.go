package seat

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// listener is a client with a link to each of three replicas that hear the seats.
type listener struct {
	*Client
	t         *testing.T
	authority ed25519.PrivateKey
	replicas  []place.Credentials
}

func newListener(t *testing.T) *listener {
	authority, all, err := place.Found(3)
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Authority: all[0].Authority, Ports: []string{"1", "2", "3"}})
	for port, own := range all {
		l, _ := c.dials.finish(port, nil, func() {}, time.Now())
		l.holder = own.Certificate
	}
	return &listener{c, t, authority, all}
}

// passedOn is a replica's head, in which it passes on a leader's head of a height.
func passedOn(replica uint8, leader place.Credentials, height uint64) seatwire.Head {
	summary := seatwire.Summary{Term: 1, Height: height, Standing: chain.Standing{Open: chain.Inbox{Epoch: 1}}}
	return seatwire.Head{Replica: replica, BlockTime: 2 * time.Second, Serving: true, Signed: leader.State(chain.ID{}, place.OfHead, height, summary.Encode())}
}

// hear takes a head as it comes off the wire, and returns the news.
func (l *listener) hear(h seatwire.Head) News {
	m, err := seatwire.Decode(h.Encode())
	if err == nil {
		h, err = l.check(m.(seatwire.Head))
	}
	if err != nil {
		l.t.Fatal(err)
	}
	l.heard(l.dials.links[h.Replica-1], h)
	news, _ := l.News()
	return news
}

func TestASeatBelievesOnlyWhatTheLeaderSigned(t *testing.T) {
	l := newListener(t)
	h := passedOn(2, l.replicas[0], 7)
	h.Height, h.Standing.State = 900, chain.StateRoot{1}
	if got := l.hear(h).Newest; got.Height != 7 || got.Leader != 1 || got.Standing.State != (chain.StateRoot{}) {
		t.Errorf("it believes %+v", got)
	}
	_, strangers, _ := place.Found(3)
	for name, forge := range map[string]func(*place.Statement){
		"no signature":      func(s *place.Statement) { *s = place.Statement{} },
		"another body":      func(s *place.Statement) { s.Body = passedOn(2, l.replicas[0], 8).Signed.Body },
		"another signer":    func(s *place.Statement) { s.Signer = l.replicas[2].Certificate },
		"another authority": func(s *place.Statement) { *s = passedOn(2, strangers[0], 7).Signed },
		"another chain":     func(s *place.Statement) { *s = l.replicas[0].State(chain.ID{1}, place.OfHead, 7, s.Body) },
		"another topic":     func(s *place.Statement) { *s = l.replicas[0].State(chain.ID{}, place.OfCall, 7, s.Body) },
	} {
		forged := h
		forge(&forged.Signed)
		if _, err := l.check(forged); err == nil {
			t.Errorf("it takes a head with %s", name)
		}
	}
}

// Two honest replicas have an old roster, and pass on a thief's head. They are a majority.
func TestAThiefsHeadIsForgottenThoughHonestReplicasPassItOn(t *testing.T) {
	l := newListener(t)
	thief := l.replicas[0]
	l.hear(passedOn(2, thief, 900))
	if news := l.hear(passedOn(3, thief, 900)); news.Newest.Height != 900 || !slices.Equal(news.NamedBy, []place.Certificate{thief.Certificate}) {
		t.Fatalf("it has heard of block %d, on the word of %v", news.Newest.Height, news.NamedBy)
	}
	heir, err := place.Draw(l.authority, 3, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	if news := l.hear(passedOn(3, heir, 7)); news.Newest.Height != 7 || news.Retractions != 1 {
		t.Errorf("after the heir's head it believes block %d, with %d retractions", news.Newest.Height, news.Retractions)
	}
	if news := l.hear(passedOn(2, thief, 901)); news.Newest.Height != 7 || news.Retractions != 1 {
		t.Errorf("after the thief's next it believes block %d, with %d retractions", news.Newest.Height, news.Retractions)
	}
}

func TestOneReplicaWithTheBackingShowsThatTheSeatIsAsked(t *testing.T) {
	l := newListener(t)
	backed := passedOn(2, l.replicas[0], 7)
	backed.Backed = true
	for _, h := range []seatwire.Head{backed, passedOn(1, l.replicas[0], 7), passedOn(3, l.replicas[0], 8)} {
		if shown := l.hear(h).Leader; !shown.Backed {
			t.Errorf("after a head of replica %d it goes by %+v", h.Replica, shown)
		}
	}
	if l.hear(passedOn(2, l.replicas[0], 8)).Leader.Backed {
		t.Error("it goes by a head that its sender has replaced")
	}
}

func TestASeatDialsAgainWhereverItIsLetDown(t *testing.T) {
	for name, c := range map[string]struct {
		second  func(*seatwire.Head) // The first replica leads, and is silent.
		dialled []int
	}{
		"nothing is wrong":   {func(*seatwire.Head) {}, []int{0}},
		"it missed a round":  {func(h *seatwire.Head) { h.Missed = true }, []int{0, 1}},
		"its heads are old":  {func(h *seatwire.Head) { h.Height = 5 }, []int{0, 1}},
		"it follows no call": {func(h *seatwire.Head) { h.Height, h.Serving = 0, false }, []int{0}},
	} {
		e := &exchange{dials: newDials(3), t: t, now: time.Unix(1, 0)}
		e.after(0, nil, 0, 1, 2)
		e.succeed(0)
		second, third := e.succeed(1), e.succeed(2)
		var dialled []int
		for range 4 {
			e.now = e.now.Add(500 * time.Millisecond)
			h := seatwire.Head{Replica: 3, Leader: 1, Term: 1, BlockTime: 2 * time.Second, Serving: true, Height: 9}
			e.heard(third, h, e.now)
			h.Replica = 2
			c.second(&h)
			e.heard(second, h, e.now)
			dialled = append(dialled, e.start(e.now)...)
		}
		if !slices.Equal(dialled, c.dialled) {
			t.Errorf("when at the second replica %s, it dials %v", name, dialled)
		}
	}
}

func TestAllConnectionsToAReplicaShareAFifthOfTheLinkAndTheOneWithTheTurnHasEnough(t *testing.T) {
	const link, needed = DefaultMbit * 1_000_000 / 8, 2_200_000
	e := &exchange{dials: newDials(5), t: t, now: time.Unix(1, 0)}
	e.linkRate = link
	var rates []int
	for i := range seatwire.MaxPlaying + 1 {
		l := e.succeed(0)
		rates = append(rates, link)
		l.holder.Replicas, l.limit = 5, func(rate int) { rates[i] = rate }
		e.heard(l, seatwire.Head{Replica: 1}, e.now)
		for _, turn := range []int{i, 0} {
			e.now = e.now.Add(time.Millisecond)
			e.tookTurn(e.links[turn], e.now)
			sum := 0
			for _, rate := range rates {
				sum += rate
			}
			if sum > link/5 || rates[turn] < needed || slices.Min(rates) < 2*seatwire.BackingsPerHead*seatwire.MaxBackingSize {
				t.Errorf("with the turn at %d the rates are %v", turn, rates)
			}
		}
	}
	if CheckLink(DefaultMbit, 5) != nil || CheckLink(DefaultMbit-1, 5) == nil || CheckLink(DefaultMbit, 7) == nil {
		t.Error("a link must have 20 Mbit/s for each replica, and no more")
	}
}

func TestReplicasThatAskTheSameQuestionShareItsAnswerButNotAPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared answers
		var calls atomic.Int32
		oracle := func(ctx context.Context, _ seatwire.Question) seatwire.Answer {
			calls.Add(1)
			time.Sleep(time.Second)
			if ctx.Err() != nil {
				return nil
			}
			return seatwire.Answer{1}
		}
		held, hangUp := context.WithCancel(t.Context())
		var asking sync.WaitGroup
		asking.Go(func() { shared.get(held, oracle, seatwire.Question{}, 1) })
		synctest.Wait()
		hangUp()
		ask := func(height uint64) {
			if len(shared.get(t.Context(), oracle, seatwire.Question{}, height)) == 0 {
				t.Error("a question was passed")
			}
		}
		for range 3 {
			asking.Go(func() { ask(1) })
		}
		asking.Wait()
		if ask(1); calls.Load() != 2 {
			t.Errorf("one question took %d calls, of which one was cut short", calls.Load())
		}
		if ask(2); calls.Load() != 3 {
			t.Error("an answer outlasted its block")
		}
	})
}
