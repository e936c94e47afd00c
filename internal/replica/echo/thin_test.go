package echo

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// A replica must be able to catch up over 1 Mbit/s. No probe to it has come back, and the leader's own link is a gigabit.
func TestProbesLeaveRoomOnAFollowersThinLink(t *testing.T) {
	p := New(Config{Peers: make([]string, 5), LinkRate: 125e6})
	bits := 8 * largest / p.gap().Seconds() / float64(len(p.peers))
	if bits >= 1e6 {
		t.Errorf("each follower is sent %.0f bits of probes a second", bits)
	}
}

// probeFor plays a replica with four peers on a simulated clock. It calls look after each probe.
func probeFor(lasts time.Duration, trip fate, look func(p *Prober, follower int, at time.Duration, now time.Time)) {
	type echo struct {
		peer    *peer
		number  uint64
		arrives time.Time
	}
	p, random := New(Config{Own: 4, Peers: make([]string, 5), LinkRate: 125e6}), rand.New(rand.NewPCG(1, 2))
	for _, peer := range p.peers {
		peer.route.to = netip.MustParseAddrPort("192.0.2.1:7701")
	}
	var coming []echo
	for at := time.Duration(0); at < lasts; at += time.Duration(random.Int64N(int64(2 * p.gap()))) {
		now := time.Unix(1, 0).Add(at)
		coming = slices.DeleteFunc(coming, func(e echo) bool {
			if e.arrives.After(now) {
				return false
			}
			e.peer.echoed(message{echo: true, number: e.number}, e.arrives)
			return true
		})
		peer, number := p.nextProbe(now)
		took := trip(peer.index, at)
		if took != never {
			coming = append(coming, echo{peer, number, now.Add(took)})
		}
		look(p, peer.index, at, now)
	}
}

// thinLink is a link that carries so many bits a second, and queues what it cannot yet carry for up to a second.
func thinLink(rate float64) func(at time.Duration) time.Duration {
	var busyUntil time.Duration
	return func(at time.Duration) time.Duration {
		if busyUntil-at > time.Second {
			return never
		}
		busyUntil = max(busyUntil, at) + time.Duration(8*packetSize/rate*float64(time.Second))
		return busyUntil - at + 20*ms
	}
}

func paceAt(p *Prober, now time.Time) float64 { return judgePeers(readAll(p.peers, now)).Pace }

// Each link carries eight such flows: the probes of four replicas, and the echoes of its own to them.
func TestFollowersOnThinLinksAreSparedAndCostNoTick(t *testing.T) {
	const lasts = 30 * time.Second
	links, sent := []func(time.Duration) time.Duration{thinLink(1e6 / 8), thinLink(0.3e6 / 8), thinLink(1e9), thinLink(1e9)}, make([]float64, 4)
	probeFor(lasts, func(f int, at time.Duration) time.Duration { return links[f](at) }, func(p *Prober, f int, at time.Duration, now time.Time) {
		sent[f] += 8 * packetSize / lasts.Seconds()
		if paceAt(p, now) != 1 {
			t.Fatalf("the clock slows after %v", at)
		}
	})
	if sent[0] > 0.2e6 || sent[1] > 0.1e6 || sent[2] < 0.95e6 || sent[3] < 0.95e6 {
		t.Errorf("the followers are sent %.0f bits a second", sent)
	}
}

// The link gives each flow an equal share, and a flood of many flows has left each 2 Mbit/s. A seat needs a hundred.
// On real processes that is FAIR=34 in tools/repro/flooded-link.sh.
func TestALinkThatLeavesEachFlowLittleMoreThanItsProbesSlowsTheClock(t *testing.T) {
	bug := known.Bug(t, 283)
	flows := []func(time.Duration) time.Duration{thinLink(2e6), thinLink(2e6), thinLink(2e6), thinLink(2e6)}
	slowest := 1.0
	probeFor(2*memory, func(f int, at time.Duration) time.Duration { return flows[f](at) }, func(p *Prober, _ int, _ time.Duration, now time.Time) {
		slowest = min(slowest, paceAt(p, now))
	})
	if slowest == 1 {
		bug.Errorf("the clock runs at full speed")
	}
}

// The attacker first has two followers rested, and then floods the leader for so short a time that their few probes may all miss it.
func TestNoFloodHidesBetweenTheProbesOfFollowersThatRest(t *testing.T) {
	const flood = 500 * ms
	for start := 4 * time.Second; start < 16*time.Second; start += 1700 * ms {
		trip := func(f int, at time.Duration) time.Duration {
			switch {
			case at >= start && at < start+flood:
				return never
			case f < 2 && at > time.Second && at < 2*time.Second:
				return 150 * ms
			}
			return 20 * ms
		}
		probeFor(start+flood+memory+time.Second, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
			if at > start+flood+lostAfter && at < start+memory && paceAt(p, now) != 0 {
				t.Fatalf("the clock runs %v after a flood that began at %v", at-start, start)
			}
			if at > start+flood+memory && paceAt(p, now) != 1 {
				t.Fatalf("the clock is still slow %v after a flood that began at %v", at-start, start)
			}
		})
	}
}

func TestAFollowerThatRestsTakesThePlaceOfOneThatDiesBeforeTheLeaderGivesUp(t *testing.T) {
	const death = 3 * time.Second
	trip := func(f int, at time.Duration) time.Duration {
		switch {
		case f == 0 && at > time.Second && at < 2*time.Second:
			return 150 * ms
		case f == 1, f == 2 && at > death:
			return never
		}
		return 20 * ms
	}
	probeFor(20*time.Second, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
		if at > death+7*time.Second && paceAt(p, now) != 1 {
			t.Fatalf("the clock is still slow after %v", at)
		}
	})
}

// Two peers meet a queue for a moment, and later the leader dies (bug 680). If two replicas' clocks stopped then, so would the ticks.
func TestAReplicaThatHearsKeepsItsPaceWhenAPeerDies(t *testing.T) {
	const death = 4 * time.Second
	trip := func(f int, at time.Duration) time.Duration {
		switch {
		case f < 2 && at > time.Second && at < 2*time.Second:
			return 150 * ms
		case f == 2 && at > death:
			return never
		}
		return 20 * ms
	}
	probeFor(12*time.Second, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
		if at > death && paceAt(p, now) != 1 {
			t.Fatalf("the pace is %v after %v", paceAt(p, now), at)
		}
	})
}

func TestProbesDoNotBackOffFromAPeerThatWaitsForAProcessor(t *testing.T) {
	var probes tally
	for at := time.Duration(0); at <= 4*time.Second; at += often {
		sent := time.Unix(1, 0).Add(at)
		number := probes.send(sent)
		if at < time.Second {
			probes.echoed(number, sent.Add(20*ms), 0)
		}
		if at <= 2*time.Second && probes.every() != often {
			t.Fatal("they do within a second of silence")
		}
	}
	if probes.every() != seldom {
		t.Error("they do not once those probes are lost")
	}
}

// A long flood makes the probes few. A second one could hide between them, so the clock waits until they have been many for all of their memory.
func TestTheClockRunsAgainOnlyOnProbesAtTheFullRate(t *testing.T) {
	const end = 10 * time.Second
	for _, length := range []time.Duration{20 * ms, 700 * ms} {
		trip := func(_ int, at time.Duration) time.Duration {
			if at < end {
				return never
			}
			return length
		}
		var fewAt [4]time.Duration
		probeFor(25*time.Second, trip, func(p *Prober, f int, at time.Duration, now time.Time) {
			if p.peers[f].tally.every() > often {
				fewAt[f] = at
			}
			if at > 2*time.Second && at < max(fewAt[f], end)+memory && p.peers[f].tally.trip(now) != lostAfter {
				t.Fatalf("a peer counts after %v, though its probes were few until %v", at, fewAt[f])
			}
			if at > end+memory+3*time.Second+2*length && paceAt(p, now) == 0 {
				t.Fatalf("with a trip of %v, the clock still stands %v after the flood", length, at-end)
			}
		})
	}
}
