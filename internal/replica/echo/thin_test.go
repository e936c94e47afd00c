package echo

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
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

func paceAt(p *Prober, now time.Time) float64 { return judgePeers(readBy(p.peers, tripAt(now))).Pace }

// A link carries one such flow, or eight: the probes of four replicas, and the echoes of its own to them.
func TestFollowersOnThinLinksAreSparedAndCostNoTick(t *testing.T) {
	const lasts = 30 * time.Second
	for _, flows := range []float64{1, 8} {
		links, sent := []func(time.Duration) time.Duration{thinLink(1e6 / flows), thinLink(0.3e6 / flows), thinLink(1e9), thinLink(1e9)}, make([]float64, 4)
		settled := make([]float64, 4) // All of a link's flows take so many bits a second in the second half.
		probeFor(lasts, func(f int, at time.Duration) time.Duration { return links[f](at) }, func(p *Prober, f int, at time.Duration, now time.Time) {
			sent[f] += 8 * packetSize / lasts.Seconds()
			if at > lasts/2 {
				settled[f] += flows * 8 * packetSize / (lasts / 2).Seconds()
			}
			if paceAt(p, now) != 1 {
				t.Fatalf("with %v flows, the clock slows after %v", flows, at)
			}
		})
		if sent[0] > 0.2e6 || sent[1] > 0.1e6 || sent[2] < 0.95e6 || sent[3] < 0.95e6 {
			t.Errorf("with %v flows, the followers are sent %.0f bits a second", flows, sent)
		}
		if settled[0] > 0.2e6 || settled[1] > 0.2e6 { // That was bug 1141.
			t.Errorf("%v flows go on taking %.0f bits a second", flows, settled)
		}
	}
}

// A flood begins after 3 s, and leaves each flow some rate. In each second on the clock, a seat must then deliver what a sound path would.
func TestTheClockKeepsToTheRateThatAFlowCanHave(t *testing.T) {
	const begins = 3 * time.Second
	for _, rate := range []float64{0.5e6, 1.2e6, 3e6, 5e6, 10e6, 18e6, 21e6, 100e6} {
		flows := []func(time.Duration) time.Duration{thinLink(rate), thinLink(rate), thinLink(rate), thinLink(rate)}
		trip := func(f int, at time.Duration) time.Duration {
			if at < begins {
				return 20 * ms
			}
			return flows[f](at)
		}
		probeFor(10*time.Second, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
			pace := paceAt(p, now)
			if at > begins+time.Second && pace > 1.01*rate/20e6 || (at < begins || rate > 20e6) && pace != 1 {
				t.Fatalf("with %.0f bits a second, the pace is %v after %v", rate, pace, at)
			}
		})
	}
}

// These bursts are too short to stop a clock that runs (bug 1140).
func TestShortBurstsDoNotKeepTheProbesBackedOff(t *testing.T) {
	for burst, period := range map[time.Duration]time.Duration{130 * ms: 3500 * ms, 200 * ms: 6500 * ms} {
		trip := func(_ int, at time.Duration) time.Duration {
			if at < 3*time.Second || at%period < burst {
				return never
			}
			return 20 * ms
		}
		looks, stopped := 0, 0
		probeFor(time.Minute, trip, func(p *Prober, f int, at time.Duration, now time.Time) {
			if at > 20*time.Second && f == 0 {
				if looks++; paceAt(p, now) == 0 {
					stopped++
				}
			}
		})
		if stopped > 0 {
			t.Errorf("with a burst of %v in each %v, the clock stood at %d looks of %d", burst, period, stopped, looks)
		}
	}
}

// The link gives each flow an equal share, and a flood of many flows has left each 2 Mbit/s. A seat needs twenty.
// On real processes that is FAIR=34 in tools/repro/flooded-link.sh.
func TestALinkThatLeavesEachFlowLittleMoreThanItsProbesSlowsTheClock(t *testing.T) {
	flows := []func(time.Duration) time.Duration{thinLink(2e6), thinLink(2e6), thinLink(2e6), thinLink(2e6)}
	slowest := 1.0
	probeFor(2*memory, func(f int, at time.Duration) time.Duration { return flows[f](at) }, func(p *Prober, _ int, _ time.Duration, now time.Time) {
		slowest = min(slowest, paceAt(p, now))
	})
	if slowest == 1 {
		t.Errorf("the clock runs at full speed")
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
