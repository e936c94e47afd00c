package echo

import (
	"testing"
	"time"
)

const ms, never = time.Millisecond, time.Hour

// fate is how long a probe to a follower takes to come back, if it is sent at some time.
type fate func(follower int, at time.Duration) time.Duration

func lostIf(lost func(follower int, at time.Duration) bool) fate {
	return func(follower int, at time.Duration) time.Duration {
		if lost(follower, at) {
			return never
		}
		return 80 * ms
	}
}

// play sends four followers 20 s of probes. It returns for how long rounds were void, and how far their clock ran.
func play(trip fate) (void, clock time.Duration) {
	const every = 10 * ms
	type echo struct {
		follower int
		number   uint64
	}
	tallies, due := make([]tally, 4), map[time.Duration][]echo{}
	for at := time.Duration(0); at < 20*time.Second; at += every {
		now := time.Unix(1, 0).Add(at)
		for _, e := range due[at] {
			tallies[e.follower].echoed(e.number, now, 0)
		}
		var trips []time.Duration
		for f := range tallies {
			back := at + trip(f, at)
			due[back] = append(due[back], echo{f, tallies[f].send(now)})
			trips = append(trips, tallies[f].trip(now))
		}
		pace := judge(trips).Pace
		if pace == 0 {
			void += every
		}
		clock += time.Duration(pace * float64(every))
	}
	return void, clock
}

func TestOnlyLossToMostFollowersIsAJam(t *testing.T) {
	for name, c := range map[string]struct {
		lost        func(int, time.Duration) bool
		least, most time.Duration
	}{
		"two followers are dead":          {func(f int, _ time.Duration) bool { return f < 2 }, 0, 0},
		"two lose half":                   {func(f int, at time.Duration) bool { return f < 2 && at%(20*ms) == 0 }, 0, 0},
		"the others also lose 1 in 25":    {func(f int, at time.Duration) bool { return f < 2 || at%(250*ms) == 0 }, 0, 0},
		"one shares the leader's site":    {func(f int, _ time.Duration) bool { return f > 0 }, 18000 * ms, never},
		"pulses take a tenth of the time": {func(_ int, at time.Duration) bool { return at%(200*ms) < 20*ms }, 16000 * ms, never},
		"a flood lasts for a second":      {func(_ int, at time.Duration) bool { return at < time.Second }, 5000 * ms, 6000 * ms},
	} {
		void, clock := play(lostIf(c.lost))
		if void < c.least || void > c.most || c.most == 0 && clock != 20*time.Second {
			t.Errorf("%s: rounds are void for %v, and their clock runs for %v", name, void, clock)
		}
	}
}

func TestNoRoundEndsBetweenTheStartOfAFloodAndItsProof(t *testing.T) {
	if _, clock := play(lostIf(func(_ int, at time.Duration) bool { return at%(50*ms) < 20*ms })); clock >= 1500*ms {
		t.Errorf("the clock ran for %v", clock)
	}
}

func TestAQueueThatOnlyDelaysSlowsTheClock(t *testing.T) {
	void, clock := play(func(int, time.Duration) time.Duration { return 800 * ms })
	if void != 0 || clock < 5*time.Second || clock > 5500*ms {
		t.Errorf("rounds are void for %v, and their clock runs for %v", void, clock)
	}
}

// Such bursts can cost a seat far more than their own time, so before three replicas they must stop the ticks (bug 75).
func TestNoRoundEndsWhileBurstsLosePackets(t *testing.T) {
	void, _ := play(lostIf(func(_ int, at time.Duration) bool { return at%(2*time.Second) < 200*ms }))
	if void < 20*time.Second-lostAfter-100*ms {
		t.Errorf("bursts for 2 s in 20 made rounds void for only %v", void)
	}
}

func TestTimeInAKernelsQueueIsNoDelayAndACopyIsNoEcho(t *testing.T) {
	for copies, want := range map[int]time.Duration{1: prompt, 2: lostAfter} {
		var probes tally
		now := time.Unix(1, 0)
		for range 100 {
			number := probes.send(now)
			for range copies {
				probes.echoed(number, now.Add(time.Second), 990*ms)
			}
		}
		if got := probes.trip(now.Add(2 * time.Second)); got != want {
			t.Errorf("with %d of each echo, the trip is %v", copies, got)
		}
	}
}

func TestOnlyTheHolderOfTheKeyCanMakeADatagram(t *testing.T) {
	k, sent := key{1}, message{echo: true, number: 7, held: time.Second}
	datagram := make([]byte, 100)
	k.seal(datagram, k.token(1), sent)
	if got, ok := k.open(datagram, k.token(1)); !ok || got != sent {
		t.Fatalf("it reads as %+v", got)
	}
	for size := range len(datagram) {
		if _, ok := k.open(datagram[:size], k.token(1)); ok {
			t.Errorf("it is taken when cut to %d bytes", size)
		}
	}
	for i := range headerSize {
		datagram[i] ^= 1
		if _, ok := k.open(datagram, k.token(1)); ok {
			t.Errorf("it is taken with byte %d changed", i)
		}
		datagram[i] ^= 1
	}
}

func TestProbesAreBlindWhenPeersThatAreCloseByMakeAMajority(t *testing.T) {
	for near, want := range []bool{false, false, true, true, true} {
		p, now := New(Config{Peers: make([]string, 5)}), time.Unix(1, 0)
		for i, peer := range p.peers {
			peer.tally.send(now) // This one is lost.
			peer.tally.echoed(peer.tally.send(now), now.Add(20*ms), 0)
			if i < near {
				peer.tally.echoed(peer.tally.send(now), now.Add(ms), 0)
			}
		}
		if p.Blind() != want {
			t.Errorf("with %d peers close by, it is blind: %v", near, !want)
		}
	}
}
