package daemon

import (
	"testing"
	"time"
)

// waitBesideCheaperHosts has 1,000 fresh hosts call in each second. Each asks for turns until it has had a few more than a light
// host gets, and hangs up after lasts. A user whose host is dearer than they ever are calls five times a second, and
// gives each call 4 s. It returns how long he took to be given 5 ms on one connection, or false if two minutes were not enough.
func waitBesideCheaperHosts(seed uint64, lasts time.Duration) (time.Duration, bool) {
	const user, userComes, userNeeds, hostTakes = -1, 10 * time.Second, 10, 8
	r := &rehearsal{schedule: newSchedule(1, maxPlaces, seed)}
	turns, mine, nextTry := map[*caller]int{}, (*caller)(nil), userComes
	var flood []*caller
	for host := 0; r.now < userComes+2*time.Minute; {
		if r.now >= time.Duration(host)*ms {
			if c := r.come(host); c != nil {
				flood = append(flood, c)
			}
			host++
		}
		for len(flood) > 0 && r.now-flood[0].came > lasts {
			r.leave(flood[0])
			flood = flood[1:]
		}
		if mine != nil && (mine.places == 0 || r.now-mine.came > 4*time.Second) {
			r.leave(mine)
			mine = nil
		}
		if mine == nil && r.now >= nextTry {
			if h, known := r.hosts.Get(addrOf(user)); known {
				h.setCost(r.now, max(h.cost(r.now), bearable))
			}
			mine, nextTry = r.come(user), r.now+200*ms+turnLength // So he does not keep in step with the flood.
		}
		if r.settle(); len(r.granted) == 0 {
			r.now += turnLength
			continue
		}
		c := r.play(usage{time: turnLength}, aside)
		turns[c]++
		switch {
		case c == mine && turns[c] == userNeeds:
			return r.now - userComes, true
		case c == mine || turns[c] < hostTakes:
			r.askAgain(c)
		default:
			r.leave(c)
			delete(turns, c)
		}
	}
	return 0, false
}

func TestAUserIsServedHoweverManyHostsAreCheaper(t *testing.T) {
	// Hosts that hang up soon leave places free, and those that stay fill them all.
	for _, lasts := range []time.Duration{3 * time.Second, time.Minute} {
		for seed := range uint64(5) {
			took, served := waitBesideCheaperHosts(seed, lasts)
			if !served {
				t.Errorf("beside calls that last for %v, with seed %d, he is never served", lasts, seed)
			}
			t.Logf("beside calls that last for %v he waits %v", lasts, took)
		}
	}
}

func TestANarrowPortTakesLongerOverTheSameBytes(t *testing.T) {
	r := rehearse(1, 2)
	r.narrowness = 40
	c := r.come(1)
	r.play(usage{bytes: StrangersRate / 40}, aside)
	r.askAgain(c)
	if len(r.granted) > 0 || r.again != time.Second-linkBurst {
		t.Errorf("after a second's bytes, the next turn comes at %v", r.again)
	}
}

// cunning is a flood that is aimed at the draws.
type cunning struct {
	// dearEach is how many of its calls come between two from a dear host, or zero if none does.
	dearEach int
	// drainEach is how often it hangs up all its calls, so that no heavy caller is left waiting, or zero if it never does.
	drainEach time.Duration
}

// waitBesideACunningFlood is like waitBesideCheaperHosts. The calls last for 3 s, and the user gives each of his 15 s, as the client does.
// He calls only this one port, and gives up after five minutes.
func waitBesideACunningFlood(seed uint64, how cunning) (time.Duration, bool) {
	const user, userComes, userNeeds, hostTakes = -1, 10 * time.Second, 10, 8
	r := &rehearsal{schedule: newSchedule(1, maxPlaces, seed)}
	turns, mine, nextTry, drained := map[*caller]int{}, (*caller)(nil), userComes, time.Duration(0)
	var flood []*caller
	call := func(host int) {
		if c := r.come(host); c != nil {
			flood = append(flood, c)
		}
	}
	for calls := 0; r.now < userComes+5*time.Minute; {
		if r.now >= time.Duration(calls)*ms {
			host := calls
			if how.dearEach > 0 && calls%how.dearEach == 0 {
				host = -2 - calls%100
				r.costs(host, 4*bearable)
			}
			call(host)
			calls++
		}
		drains := how.drainEach > 0 && r.now-drained >= how.drainEach
		for len(flood) > 0 && (drains || r.now-flood[0].came > 3*time.Second) {
			r.leave(flood[0])
			flood = flood[1:]
		}
		if drains { // The user, if he waits, is given one turn. Then hosts that are only just heavy fill the queue at once.
			drained = r.now
			for r.settle(); len(r.granted) > 0 && r.granted[0] != mine; {
				r.play(usage{}, aside)
			}
			for i := range 300 {
				host := 1<<23 + calls + i
				r.costs(host, lightCost)
				call(host)
			}
		}
		if mine != nil && (mine.places == 0 || r.now-mine.came > 15*time.Second) {
			r.leave(mine)
			mine = nil
		}
		if mine == nil && r.now >= nextTry {
			r.costs(user, bearable)
			mine, nextTry = r.come(user), r.now+200*ms+time.Duration(r.random.Int64N(int64(10*ms)))
		}
		if r.settle(); len(r.granted) == 0 {
			r.now += turnLength
			continue
		}
		c := r.play(usage{time: turnLength}, aside)
		turns[c]++
		switch {
		case c == mine && turns[c] == userNeeds:
			return r.now - userComes, true
		case c == mine || turns[c] < hostTakes || c.host.cost(r.now) > bearable:
			r.askAgain(c)
		default:
			r.leave(c)
			delete(turns, c)
		}
	}
	return 0, false
}

// costs makes a host at least so dear.
func (r *rehearsal) costs(number int, least time.Duration) {
	h, known := r.hosts.Get(addrOf(number))
	if !known {
		h = &host{came: r.now - betweenStays}
		h.setCost(r.now, 0)
		r.hosts.Add(addrOf(number), h)
	}
	h.setCost(r.now, max(h.cost(r.now), least))
}

func TestNeitherDearWinnersNorPausesKeepAUserOutOfTheDraws(t *testing.T) {
	for _, how := range []cunning{{dearEach: 2}, {drainEach: 900 * ms}, {drainEach: 1900 * ms}, {dearEach: 2, drainEach: 2900 * ms}} {
		for seed := range uint64(5) {
			took, served := waitBesideACunningFlood(seed, how)
			if !served {
				t.Errorf("beside %+v, with seed %d, he is never served", how, seed)
			}
			t.Logf("beside %+v he waits %v", how, took)
		}
	}
}

func TestTheOnlyHostThatWaitsIsNeverTurnedAwayForItsCost(t *testing.T) {
	r := rehearse(1, maxPlaces)
	for range 100 {
		r.come(1)
	}
	// Its calls stick on a disk, so the port is swamped, and its cost grows much from one turn to the next.
	for !r.swamped(r.now) {
		r.play(usage{time: longestTurn}, aside)
	}
	for call := range 1000 {
		if r.come(1) == nil {
			t.Fatalf("call %d is turned away, though no cheaper host waits and %d places are free", call, r.places-r.taken)
		}
	}
}
