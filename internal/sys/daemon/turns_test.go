package daemon

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const ms = time.Millisecond

// rehearsal plays the shell's part around a schedule, with a clock of its own.
type rehearsal struct {
	*schedule
	now     time.Duration
	granted []*caller // hold a turn that they have not used
	reset   []*caller
	again   time.Duration
}

func rehearse(turns, places int) *rehearsal {
	return &rehearsal{schedule: newSchedule(turns, places, 1)}
}

func addrOf(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(host >> 16), byte(host >> 8), byte(host)})
}

func (r *rehearsal) settle() {
	d := r.decide(r.now)
	r.granted, r.reset, r.again = append(r.granted, d.run...), append(r.reset, d.out...), d.again
}

// come returns nil if the caller is turned away.
func (r *rehearsal) come(host int) *caller {
	defer r.settle()
	if c := new(caller); r.admit(r.now, c, addrOf(host)) {
		return c
	}
	return nil
}

// play lets the next holder of a turn use it.
func (r *rehearsal) play(used usage, next activity) *caller {
	for len(r.granted) == 0 {
		r.now = r.again
		r.settle()
	}
	c := r.granted[0]
	r.granted, r.now = r.granted[1:], r.now+used.time
	r.rest(r.now, c, used, next)
	r.settle()
	return c
}

func (r *rehearsal) askAgain(c *caller) {
	r.ask(r.now, c)
	r.settle()
}

// seat lets a caller in, and has it use its first turn. Nobody else may be waiting.
func (r *rehearsal) seat(host int, cost time.Duration, next activity) *caller {
	c := r.come(host)
	if c != nil {
		r.play(usage{}, next)
		c.host.charge(r.now, cost)
	}
	return c
}

func TestACostHalvesUntilItsHostIsLight(t *testing.T) {
	var h host
	h.setCost(0, 0)
	h.charge(0, 4*lightCost)
	if got := h.cost(halfLife); (got - 2*lightCost).Abs() > time.Microsecond {
		t.Errorf("after a half-life the cost is %v", got)
	}
	if !h.heavy(2*halfLife-ms) || h.heavy(2*halfLife+ms) {
		t.Errorf("it is light at %v", h.lightAt)
	}
}

func TestOneSubscriberOfIPv6IsOneHost(t *testing.T) {
	of := func(text string) netip.Addr { return hostOf(netip.MustParseAddr(text)) }
	if of("2001:db8:0:1::1") != of("2001:db8:0:ff::2") || of("2001:db8:0:1::1") == of("2001:db8:0:100::1") || of("10.0.0.1") == of("10.0.0.2") {
		t.Error("the hosts are told apart wrongly")
	}
}

func TestACallThatBeganEarlierGoesBeforeANewcomer(t *testing.T) {
	r := rehearse(1, 10)
	early := r.seat(1, 0, aside)
	r.now += ms
	first, second := r.come(2), r.come(3)
	r.askAgain(early)
	for i, want := range []*caller{first, early, second} {
		if r.play(usage{}, aside) != want {
			t.Errorf("turn %d went to the wrong caller", i)
		}
	}
}

func TestHeavyHostsGetAQuarterOfTheTime(t *testing.T) {
	r := rehearse(1, 100)
	heavy := []*caller{r.seat(1, time.Second, aside), r.seat(2, time.Second, aside)}
	r.askAgain(heavy[0])
	r.askAgain(heavy[1])
	r.come(3)
	r.come(4)
	heavyTurns := 0
	for i := range 4000 {
		if c := r.play(usage{time: ms}, aside); slices.Contains(heavy, c) {
			heavyTurns++
			r.askAgain(c)
		} else {
			r.leave(c)
			r.come(10 + i)
		}
	}
	if heavyTurns < 990 || heavyTurns > 1010 {
		t.Errorf("they had %d of 4,000 turns", heavyTurns)
	}
}

func TestAHostWithManyConnectionsDoesNotHoldUpACheaperOne(t *testing.T) {
	r := rehearse(1, 2000)
	var flood []*caller
	for range 1000 {
		flood = append(flood, r.seat(1, 0, silent))
	}
	r.now += 5 * halfLife // so that the flood has cost less than the other
	other := r.seat(2, 50*ms, aside)
	for _, c := range append(flood, other) {
		r.askAgain(c)
	}
	for turns := 0; r.play(usage{time: ms}, aside) != other; turns++ {
		if turns > 30 {
			t.Fatal("the flood goes on at the rank that it had when it was cheap")
		}
	}
}

func TestTheCheapestHeavyHostGoesFirstEvenIfItHasLongBeenIdle(t *testing.T) {
	r := rehearse(1, 10)
	r.now = 100 * halfLife
	dear := r.seat(1, time.Second, aside)
	r.now += ms
	cheap := r.seat(2, 2*lightCost, aside)
	r.now += ms
	r.begin(r.now, cheap, "")
	r.come(3) // who keeps both waiting
	r.askAgain(dear)
	r.askAgain(cheap)
	r.play(usage{}, aside)
	if r.play(usage{}, aside) != cheap {
		t.Error("the dearer host went first")
	}
}

func TestAHostPaysForTimeAndBytesButNotForAllOfAHang(t *testing.T) {
	r := rehearse(1, 10)
	c := r.come(1)
	r.play(usage{time: time.Hour, bytes: 1e6}, aside)
	if cost, want := c.host.cost(r.now), longestTurn+1e6*byteTime; (cost - want).Abs() > ms {
		t.Errorf("it has cost %v, and not %v", cost, want)
	}
}

func TestStrangersShareTheLink(t *testing.T) {
	r := rehearse(8, 10)
	for host := range 8 {
		r.come(host)
	}
	for range 1000 {
		r.askAgain(r.play(usage{bytes: 25_000}, aside))
	}
	if r.now < 980*ms || r.now > time.Second {
		t.Errorf("200 Mbit took %v", r.now)
	}
}

func TestCallsThatStickShutTheirProcedureAndNoOther(t *testing.T) {
	r := rehearse(1, 100)
	// All have begun before the first sticks, as calls that wait for a barrier have.
	var readers []*caller
	for host := range 3 * stuckPerTurn {
		readers = append(readers, r.seat(host, 0, aside))
		r.begin(r.now, readers[host], "read")
	}
	other := r.seat(99, 0, aside)
	r.now += ms
	r.begin(r.now, other, "other")
	for _, c := range append(readers, other) {
		r.askAgain(c)
	}
	for r.again != 0 {
		r.now = r.again
		r.settle()
	}
	if len(r.granted) != stuckPerTurn+1 || r.granted[stuckPerTurn] != other || len(r.reset) != 2*stuckPerTurn || r.now > time.Second {
		t.Fatalf("after %v, %d had turns and %d were put out", r.now, len(r.granted), len(r.reset))
	}
	if r.begin(r.now, other, "read") {
		t.Error("the procedure is open")
	}
	r.end(r.granted[0])
	if !r.begin(r.now, other, "read") {
		t.Error("the procedure stays shut after a call has come back")
	}
}

func TestNewcomersAreTurnedAwayWhileTooManyHaveYetToStart(t *testing.T) {
	r := rehearse(1, maxPlaces)
	for host := range 1 + maxFresh {
		if r.come(host) == nil {
			t.Fatalf("caller %d is turned away", host)
		}
	}
	if r.come(-1) != nil {
		t.Error("one too many is let in")
	}
	r.play(usage{}, silent)
	if r.come(-2) == nil {
		t.Error("nobody is let in after one has started")
	}
}

func TestWhoMakesWayForANewcomer(t *testing.T) {
	const places = 256
	for name, c := range map[string]struct {
		odd      int // callers, among light ones who wait for a block
		cost     time.Duration
		doing    activity
		lasted   time.Duration
		newcomer time.Duration // its host's cost
		let      bool
	}{
		"no light caller":             {places, 0, aside, 2500 * ms, 0, false},
		"nor one with a slow link":    {places, 0, silent, 300 * ms, 0, false},
		"a silent one":                {places / 2, 0, silent, longSilence, 0, true},
		"a stream":                    {places / 2, 0, aside, longStay + ms, 0, true},
		"a heavy one":                 {places / 2, 2 * bearable, aside, 0, 0, true},
		"but not for a heavier":       {places / 2, 2 * bearable, aside, 0, 3 * bearable, false},
		"nor a crowd's few followers": {places / 50, time.Second, aside, longStay + ms, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := rehearse(1, places)
			r.leave(r.seat(-1, c.newcomer, aside))
			var odd []*caller
			for host := range c.odd {
				odd = append(odd, r.seat(host, c.cost, c.doing))
			}
			r.now += c.lasted
			for host := c.odd; host < places; host++ {
				r.seat(host, 0, aside)
			}
			if let := r.come(-1) != nil; let != c.let || let != (len(r.reset) == 1) || let && !slices.Contains(odd, r.reset[0]) {
				t.Errorf("let in: %t; put out: %d", let, len(r.reset))
			}
			for host := 0; c.newcomer == 0 && !c.let && host < 200; host++ {
				if r.come(1000+host) != nil {
					t.Fatal("a later newcomer put someone out")
				}
			}
		})
	}
}

func TestOneCallAfterAnotherDoesNotKeepAPlaceForGood(t *testing.T) {
	r := rehearse(1, 1)
	c := r.seat(1, 0, aside)
	for range 2 {
		r.now += 2 * time.Second
		r.askAgain(c)
		r.sent(c)
		r.begin(r.now, c, "submit")
		r.play(usage{}, aside)
	}
	if r.come(2) == nil {
		t.Error("the newcomer is turned away")
	}
}

func TestOneConnectionAfterAnotherDoesNotKeepAPlaceEither(t *testing.T) {
	r := rehearse(1, 2)
	for _, host := range []int{1, 2, 3} {
		r.leave(r.seat(host, 0, aside))
	}
	r.now += longStay + ms
	r.seat(1, 0, aside)
	r.seat(2, 0, aside)
	if r.come(3) != nil {
		t.Error("a host that has had its stay puts out another")
	}
	if r.seat(4, 0, aside) == nil || r.seat(5, 0, aside) == nil {
		t.Fatal("a host that has had no stay is turned away")
	}
	r.now += betweenStays
	if r.seat(1, 0, aside) == nil || r.seat(2, 0, aside) == nil || r.come(6) != nil {
		t.Error("a host that comes back much later gets no new stay")
	}
}

// The clients try each replica five times a second.
func TestAUserWhoIsTurnedAwayAgainAndAgainDoesNotFallBehindTheFlood(t *testing.T) {
	r := rehearse(1, 1)
	r.seat(1, 0, aside)
	for ; r.now < longStay; r.now += 200 * ms {
		if r.come(2) != nil {
			t.Fatal("the user puts out a caller who has just come")
		}
	}
	r.now += ms
	if user := r.come(2); user == nil || !user.heavy || user.host.cost(r.now) > lightCost+2*entryCost {
		t.Errorf("the user is let in as %+v", user)
	}
}

// The hosts come at a pace that keeps the light queue full, and waste nothing on being turned away.
func TestThousandsOfFreshHostsSpendLittleAheadOfUsers(t *testing.T) {
	const hosts, bound = 4000, 2500 * time.Microsecond
	r, ahead := rehearse(1, maxPlaces), time.Duration(0)
	for came := 0; came < hosts || len(r.light) > 0; {
		for ; came < hosts && r.fresh < maxFresh; came++ {
			r.come(came)
		}
		c := r.play(usage{time: turnLength}, aside)
		if !c.heavy {
			ahead += turnLength
		}
		r.askAgain(c)
	}
	if ahead > hosts*bound {
		t.Errorf("each spent %v while it was light", ahead/hosts)
	}
}

func TestFreshHostsDearCallsGoBehindAUserWhoHasJustBecomeHeavy(t *testing.T) {
	r := rehearse(1, 200)
	var flood []*caller
	for host := range 100 {
		flood = append(flood, r.seat(host, 0, aside))
	}
	user := r.seat(-1, lightCost, aside)
	for _, c := range flood {
		c.dear = true
		r.askAgain(c)
	}
	r.askAgain(user)
	first := r.play(usage{time: 5 * ms}, aside) // It had its turn before the user asked.
	if r.play(usage{}, aside) != user {
		t.Error("a dear call went before the user")
	}
	r.end(first)
	if first.dear {
		t.Error("a connection's next call is dear too")
	}
}

func TestAHostThatWakesManyConnectionsAtOnceIsLightForOnlyOneCall(t *testing.T) {
	r := rehearse(1, 200)
	var flood []*caller
	for range 100 {
		flood = append(flood, r.seat(1, 0, silent))
	}
	r.now += 10 * halfLife
	for _, c := range flood {
		r.askAgain(c)
	}
	user := r.come(2)
	for turns := 0; r.play(usage{time: turnLength}, aside) != user; turns++ {
		if turns > 10 {
			t.Fatal("the flood goes on ahead of the user, though its host is heavy")
		}
	}
}

// The shell closes a channel for each caller that is put out, and would panic at the second.
func TestACallerThatMakesRoomForItsOwnAnswerInVainIsPutOutOnce(t *testing.T) {
	r := rehearse(1, 2)
	c := r.seat(1, 0, aside)
	r.now += 2 * longStay
	r.hold(r.now, c, 5*placeBytes)
	if r.settle(); len(r.reset) != 1 {
		t.Errorf("it is put out %d times", len(r.reset))
	}
}

func TestDribblingIsSilence(t *testing.T) {
	r := rehearse(1, 1)
	c := r.seat(1, 0, silent)
	for range 10 {
		r.now += longSilence / 10
		r.askAgain(c)
		r.play(usage{bytes: 1}, silent)
	}
	if r.come(2) == nil {
		t.Error("a caller keeps its place by sending a byte now and then")
	}
}

func TestAnAnswerThatIsReadEndsASilence(t *testing.T) {
	r := rehearse(1, 1)
	c := r.seat(1, 0, silent)
	r.now += longSilence
	r.askAgain(c)
	r.sent(c)
	r.play(usage{}, aside)
	if r.come(2) != nil {
		t.Error("it is put out for a silence that is over")
	}
}

func TestALongAnswerTakesMorePlacesUntilItIsSent(t *testing.T) {
	r := rehearse(1, 12)
	first, second := r.seat(1, 0, aside), r.seat(2, 0, aside)
	r.hold(r.now, first, 10*placeBytes)
	r.hold(r.now, second, 10*placeBytes)
	r.settle()
	if len(r.reset) != 1 || r.taken != 11 {
		t.Fatalf("%d were put out, and %d places are taken", len(r.reset), r.taken)
	}
	r.sent(first)
	r.sent(second)
	if r.taken != 1 {
		t.Errorf("%d places stay taken", r.taken)
	}
}

func TestASecondPlaceIsGivenUpToANewcomer(t *testing.T) {
	r := rehearse(1, 2)
	r.hold(r.now, r.seat(1, 0, aside), placeBytes)
	if r.come(2) == nil {
		t.Error("the newcomer is turned away")
	}
}

func TestTheScheduleKeepsItsBoundsAndLosesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rehearse(2, 6)
		var all []*caller
		those := func(doing ...activity) *caller {
			some := slices.DeleteFunc(slices.Clone(all), func(c *caller) bool { return !slices.Contains(doing, c.activity) })
			if len(some) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(some).Draw(t, "caller")
		}
		t.Repeat(map[string]func(*rapid.T){
			"come": func(t *rapid.T) {
				if c := r.come(rapid.IntRange(0, 3).Draw(t, "host")); c != nil {
					all = append(all, c)
				}
			},
			"wait": func(t *rapid.T) { r.now += time.Duration(rapid.IntRange(0, 600).Draw(t, "ms")) * ms },
			"rest": func(t *rapid.T) {
				used := usage{time.Duration(rapid.IntRange(0, 20).Draw(t, "ms")) * ms, rapid.IntRange(0, 1<<20).Draw(t, "bytes")}
				r.rest(r.now, those(running, stuck), used, rapid.SampledFrom([]activity{aside, silent}).Draw(t, "next"))
			},
			"ask":   func(*rapid.T) { r.ask(r.now, those(aside, silent)) },
			"begin": func(*rapid.T) { r.begin(r.now, those(running, stuck), "read") },
			"end":   func(*rapid.T) { r.end(those(running, stuck)) },
			"hold": func(t *rapid.T) {
				r.hold(r.now, those(running, stuck), rapid.IntRange(0, 8*placeBytes).Draw(t, "bytes"))
			},
			"sent":  func(*rapid.T) { r.sent(those(running, stuck)) },
			"leave": func(*rapid.T) { r.leave(those(aside, silent)) },
			"": func(t *rapid.T) {
				r.settle()
				places, doing := 0, map[activity]int{}
				for _, c := range all {
					places += c.places
					doing[c.activity]++
				}
				if places != r.taken || places > r.places || doing[running] != len(r.running) || doing[running] > r.turns ||
					doing[queued] != r.waiting() || doing[stuck] != r.stuck[""]+r.stuck["read"] || r.fresh > doing[queued] {
					t.Fatalf("callers hold %d places and do %v, but the schedule is %+v", places, doing, r.schedule)
				}
				if r.waiting() > 0 && r.again <= r.now {
					t.Fatal("callers wait, and nothing will wake them")
				}
			},
		})
	})
}
