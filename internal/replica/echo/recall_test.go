package echo

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

const recallTakes, roundTime, sweep = 1650 * ms, 1250 * ms, 20 * ms

// span is a time in which something held.
type span struct{ from, to time.Duration }

// recalled is what came of some faults at a replica that recalls its seats.
type recalled struct {
	hangUps []time.Duration
	rounds  []span        // These counted. Each began as soon as the last had ended, or been voided.
	void    time.Duration // No round could count for so long.
	sweeps  []swept
}

// swept is how far a round's clock ran in a sweep, or that the round was voided.
type swept struct {
	at, gain time.Duration
	void     bool
}

// roundEnds is when a round that is called at some time ends and counts.
func (r recalled) roundEnds(called time.Duration) time.Duration {
	var clock time.Duration
	for _, s := range r.sweeps {
		if clock += s.gain; s.at < called || s.void {
			clock = 0
		}
		if clock >= roundTime {
			return s.at
		}
	}
	return never
}

// recallFor plays a replica as its port would, and its rounds as its hearing would.
func recallFor(lasts time.Duration, trip fate) (got recalled) {
	r := Recall{Takes: recallTakes}
	var last, began, clock time.Duration
	probeFor(lasts, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
		gap := at - last
		if gap < sweep {
			return
		}
		last, p.WithoutUplink = at, true
		advice := r.Look(p, now)
		if advice.HangUp {
			got.hangUps = append(got.hangUps, at)
		}
		pace := p.verdictAt(now).Pace
		s := swept{at: at, void: pace == 0 || r.Waits(now)}
		if s.void {
			began, clock, got.void = at, 0, got.void+gap
		} else if !advice.Stand {
			s.gain = time.Duration(pace * float64(gap))
		}
		got.sweeps = append(got.sweeps, s)
		if clock += s.gain; clock >= roundTime {
			got.rounds, began, clock = append(got.rounds, span{began, at}), at, 0
		}
	})
	return got
}

// firstAfter returns the first round that ended after some time.
func (r recalled) firstAfter(at time.Duration) span {
	for _, round := range r.rounds {
		if round.to > at {
			return round
		}
	}
	return span{never, never}
}

func within(at time.Duration, spans ...span) bool {
	for _, s := range spans {
		if s.from <= at && at < s.to {
			return true
		}
	}
	return false
}

func ownCuts(cuts ...span) fate {
	return lostIf(func(_ int, at time.Duration) bool { return within(at, cuts...) })
}

func TestNoRoundCountsFromACutUntilTheSeatsHaveHadTimeToCallAgain(t *testing.T) {
	const turnTakes = 910 * ms
	for start := 6 * time.Second; start < 6*time.Second+roundTime; start += 250 * ms {
		for _, lasts := range []time.Duration{400 * ms, time.Second} {
			got := recallFor(start+5*time.Second, ownCuts(span{start, start + lasts}))
			if len(got.hangUps) != 1 || !within(got.hangUps[0], span{start + lasts, start + lasts + 200*ms}) {
				t.Fatalf("after a cut of %v at %v it hangs up at %v", lasts, start, got.hangUps)
			}
			round := got.firstAfter(start)
			if round.from+turnTakes <= start {
				round = got.firstAfter(round.to)
			}
			if back := got.hangUps[0] + recallTakes; !within(round.from, span{back - 2*sweep, back + 2*sweep}) {
				t.Errorf("after a cut of %v at %v, and a hang-up at %v, the round %v counts", lasts, start, got.hangUps[0], round)
			}
		}
	}
}

func TestCutsAtItsPeersCostAReplicaNothing(t *testing.T) { // bug 2601
	got := recallFor(30*time.Second, lostIf(func(peer int, at time.Duration) bool {
		return int(at/(1600*ms))%4 == peer && at%(1600*ms) < 500*ms
	}))
	if len(got.hangUps) > 0 || got.void > 0 || len(got.rounds) < 23 {
		t.Errorf("it hangs up at %v, rounds are void for %v, and %d count", got.hangUps, got.void, len(got.rounds))
	}
}

// ticksAmong plays five replicas that are cut off at some times, and a leader who calls their rounds as package hearing has it do.
// It returns the share of the blocks from some time on that are ticks.
func ticksAmong(cutOff func(replica int, at time.Duration) bool, from, until time.Duration) float64 {
	const block = 2 * time.Second
	var replicas [5]recalled
	for own := range replicas {
		replicas[own] = recallFor(until, lostIf(func(peer int, at time.Duration) bool { return cutOff(own, at) || cutOff((own+1+peer)%5, at) }))
	}
	closes := func(called time.Duration) time.Duration {
		var ends []time.Duration
		for _, r := range replicas {
			ends = append(ends, r.roundEnds(called))
		}
		slices.Sort(ends)
		return ends[2]
	}
	// Blocks go by their times here. The open call is on the block open, and closes at closing.
	open, closing, heard, ticked := from, closes(from), from-block, from
	ticks := 0
	for at := from + block; at <= until; at += block {
		for closing < at && heard < open {
			if heard = open; open < at-block {
				open, closing = at-block, closes(closing)
			}
		}
		if heard+block >= ticked {
			ticks, ticked = ticks+1, at
		}
		if heard == open {
			open, closing = at, closes(at)
		}
	}
	return float64(ticks) / float64((until-from)/block)
}

func TestReplicasThatAreCutOffInTurnLeaveAMajorityOfRounds(t *testing.T) { // bug 2601
	inTurn := func(replica int, at time.Duration) bool {
		return int(at/(1600*ms))%5 == replica && at%(1600*ms) < 500*ms
	}
	if share := ticksAmong(inTurn, 2*time.Second, 34*time.Second); share < 1 {
		t.Errorf("%.2f of the blocks are ticks", share)
	}
}

// The probes back off in the long cut. The short ones must not keep them so.
func TestTheTicksComeBackAfterALongCutThoughShortOnesGoOn(t *testing.T) {
	cutOff := func(replica int, at time.Duration) bool {
		return at < 4*time.Second || int(at/(1600*ms))%5 == replica && at%(1600*ms) < 500*ms
	}
	if share := ticksAmong(cutOff, 20*time.Second, 40*time.Second); share < 1 {
		t.Errorf("%.2f of the blocks are ticks", share)
	}
}

// Each replica is cut off for 0.5 s at a random moment of every 8 s, so the cuts overlap in every way.
func TestCutsAtRandomTimesCostFewTicks(t *testing.T) {
	needs.Time(t)
	const period, lasts = 8 * time.Second, 600 * time.Second
	random := rand.New(rand.NewPCG(2601, 1))
	var starts [5][lasts / period]time.Duration
	for replica := range starts {
		for i := range starts[replica] {
			starts[replica][i] = time.Duration(random.Int64N(int64(period - 500*ms)))
		}
	}
	share := ticksAmong(func(replica int, at time.Duration) bool {
		start := starts[replica][at/period]
		return within(at%period, span{start, start + 500*ms})
	}, 2*time.Second, lasts)
	if t.Logf("%.3f of the blocks are ticks", share); share < 0.95 {
		t.Fail()
	}
}

func TestWhatIsNoSolidBurstIsNeverForgiven(t *testing.T) {
	for name, lost := range map[string]func(int, time.Duration) bool{
		"one probe in 14":          func(_ int, at time.Duration) bool { return at/time.Microsecond%14 == 0 },
		"20 ms in every 200":       func(_ int, at time.Duration) bool { return at%(200*ms) < 20*ms },
		"200 ms in every 2 s":      func(_ int, at time.Duration) bool { return at%(2*time.Second) < 200*ms },
		"half a second in every 2": func(_ int, at time.Duration) bool { return at%(2*time.Second) < 500*ms },
		"one shares the site":      func(peer int, _ time.Duration) bool { return peer > 0 },
		"bursts hide among losses": func(peer int, at time.Duration) bool {
			return peer == 1 && at%time.Second < 400*ms || peer > 1 && at%(100*ms) < 80*ms
		},
		"cuts have losses between": func(_ int, at time.Duration) bool { return at%(8*time.Second) < 500*ms || at%(200*ms) < 20*ms },
	} {
		// The first losses may be fewer than a twentieth of what is remembered.
		got := recallFor(30*time.Second, lostIf(func(peer int, at time.Duration) bool { return at >= 6*time.Second && lost(peer, at) }))
		if round := got.firstAfter(13 * time.Second); round.to != never {
			t.Errorf("%s: the round %v counts", name, round)
		}
	}
}

// A peer at the replica's own site goes on echoing while the uplink is cut, and the other two are dead.
func TestABurstThatTooFewPeersSpeakAgainstIsTheReplicasOwn(t *testing.T) {
	cut := span{10 * time.Second, 10500 * ms}
	got := recallFor(15*time.Second, lostIf(func(peer int, at time.Duration) bool { return peer > 1 || peer == 1 && within(at, cut) }))
	if round := got.firstAfter(cut.to); len(got.hangUps) != 1 || !within(round.from, span{cut.to + recallTakes, 13 * time.Second}) {
		t.Errorf("it hangs up at %v, and the round %v counts", got.hangUps, round)
	}
}

func TestLossesOrDelaysThatAreAimedAtTheCallsStartTheWaitAfresh(t *testing.T) {
	cut := span{6 * time.Second, 6500 * ms}
	for aim := 6700 * ms; aim < 8100*ms; aim += 275 * ms {
		for _, harm := range []time.Duration{never, 400 * ms} {
			aimed := span{aim, aim + 120*ms}
			got := recallFor(12*time.Second, func(peer int, at time.Duration) time.Duration {
				if within(at, aimed) {
					return harm
				}
				return ownCuts(cut)(peer, at)
			})
			if round := got.firstAfter(cut.to); len(got.hangUps) != 1 || !within(round.from, span{aim + recallTakes, 10100 * ms}) {
				t.Errorf("with probes taking %v from %v on, it hangs up at %v, and the round %v counts", harm, aim, got.hangUps, round)
			}
		}
	}
}

func TestALongCutCostsAsMuchAsWithoutRecalls(t *testing.T) {
	for _, lasts := range []time.Duration{2500 * ms, 10 * time.Second} {
		cut := span{6 * time.Second, 6*time.Second + lasts}
		got := recallFor(cut.to+15*time.Second, ownCuts(cut))
		if round := got.firstAfter(cut.from + 340*ms); !within(round.from, span{cut.to + memory, cut.to + 10*time.Second}) {
			t.Errorf("after the cut %v, the round %v counts", cut, round)
		}
	}
}

func TestALinkThatIsOnlyLongOrALittleLossyIsNeverRecalled(t *testing.T) {
	for name, c := range map[string]struct {
		trip   fate
		rounds int
	}{
		"one probe in 50": {lostIf(func(_ int, at time.Duration) bool { return at/time.Microsecond%50 == 49 }), 15},
		"trips of 400 ms, and a peer is cut": {func(peer int, at time.Duration) time.Duration {
			if peer == 0 && at%(8*time.Second) > 7*time.Second {
				return never
			}
			return 400 * ms
		}, 7},
	} {
		if got := recallFor(20*time.Second, c.trip); len(got.hangUps) > 0 || len(got.rounds) < c.rounds {
			t.Errorf("%s: it hangs up at %v, and %d rounds count", name, got.hangUps, len(got.rounds))
		}
	}
}

func TestTimeInWhichTheReplicaServedNobodyIsNoPartOfTheWait(t *testing.T) {
	r, start := Recall{Takes: recallTakes}, time.Unix(100, 0)
	r.Begin(start)
	r.Stalled(start, time.Minute)
	r.Stalled(start.Add(3*time.Second), 2*time.Second)
	if end := start.Add(recallTakes + 2*time.Second); !r.Waits(end.Add(-ms)) || r.Waits(end) {
		t.Errorf("it waits for %v", r.until.Sub(start))
	}
}

func TestAWaitEndsOnlyOnceCallsCouldGetIn(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*Recall, time.Time)
		ends  time.Duration
	}{"slow calls": {(*Recall).Hindered, memory + recallTakes}, "no calls": {(*Recall).Shut, 20*time.Second + recallTakes}} {
		r, start := Recall{Takes: recallTakes}, time.Unix(100, 0)
		if c.fault(&r, start); r.Waits(start) {
			t.Errorf("%s begin a wait", name)
		}
		r.Begin(start)
		for at := time.Duration(0); at <= 20*time.Second; at += sweep {
			c.fault(&r, start.Add(at))
		}
		if got := r.until.Sub(start); got != c.ends {
			t.Errorf("with %s it waits for %v", name, got)
		}
	}
}

// These are the cases of TestOnlyLossToMostFollowersIsAJam. A flood of one second voids the rounds until the seats are back.
func TestOnlyLossToMostPeersVoidsTheRoundsOfAReplicaThatRecalls(t *testing.T) {
	for name, c := range map[string]struct {
		lost        func(int, time.Duration) bool
		least, most time.Duration
	}{
		"two peers are dead":              {func(f int, _ time.Duration) bool { return f < 2 }, 0, 0},
		"two lose half":                   {func(f int, at time.Duration) bool { return f < 2 && at/time.Microsecond%2 == 0 }, 0, 0},
		"the others also lose 1 in 50":    {func(f int, at time.Duration) bool { return f < 2 || at/time.Microsecond%50 == 49 }, 0, 0},
		"one shares its site":             {func(f int, _ time.Duration) bool { return f > 0 }, 18000 * ms, never},
		"pulses take a tenth of the time": {func(_ int, at time.Duration) bool { return at%(200*ms) < 20*ms }, 16000 * ms, never},
		"a flood lasts for a second":      {func(_ int, at time.Duration) bool { return at < time.Second }, recallTakes - sweep, recallTakes + 2*sweep},
	} {
		got := recallFor(20*time.Second, lostIf(c.lost))
		if got.void < c.least || got.void > c.most || c.most == 0 && (len(got.rounds) < 15 || len(got.hangUps) > 0) {
			t.Errorf("%s: rounds are void for %v, %d count, and it hangs up at %v", name, got.void, len(got.rounds), got.hangUps)
		}
	}
}

func TestShortBurstsVoidNoRoundAndBringNoRecall(t *testing.T) { // bug 1140
	for burst, period := range map[time.Duration]time.Duration{130 * ms: 3500 * ms, 200 * ms: 6500 * ms} {
		got := recallFor(time.Minute, lostIf(func(_ int, at time.Duration) bool { return at < 3*time.Second || at%period < burst }))
		for round := got.firstAfter(20 * time.Second); round.to < 58*time.Second; {
			next := got.firstAfter(round.to)
			if next.from != round.to || next.to-next.from > roundTime+burst || len(got.hangUps) > 0 {
				t.Fatalf("with a burst of %v in each %v, the round %v is followed by %v, and it hangs up at %v", burst, period, round, next, got.hangUps)
			}
			round = next
		}
	}
}

// As in TestNoFloodHidesBetweenTheProbesOfFollowersThatRest, two peers have been slow, or have been made to back off.
func TestNoFloodEscapesARecallBetweenTheProbesOfPeersThatRest(t *testing.T) {
	for start := 4 * time.Second; start < 16*time.Second; start += 1700 * ms {
		for _, rest := range []time.Duration{150 * ms, never} {
			flood := span{start, start + 500*ms}
			got := recallFor(flood.to+4*time.Second, func(peer int, at time.Duration) time.Duration {
				if peer < 2 && within(at, span{time.Second, 3500 * ms}) {
					return rest
				}
				return ownCuts(flood)(peer, at)
			})
			if round := got.firstAfter(start + 340*ms); len(got.hangUps) != 1 || !within(round.from, span{flood.to + recallTakes, flood.to + 2*time.Second}) {
				t.Errorf("after the flood %v it hangs up at %v, and the round %v counts", flood, got.hangUps, round)
			}
		}
	}
}
